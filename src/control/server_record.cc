#include "control/server_record.h"

#include "base/coverage.h"
#include "base/time.h"
#include "control/volume_record.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr int kMaxRemovedDiskMarkCount = 32;
// Exceeds any delay of a call, and bounds how long a server whose clock was set back is ignored.
constexpr Duration kMaxHeartbeatDelay = 30s;

// Such a heartbeat can list disks that have been replaced since, and so make their successors look missing.
bool IsFromEarlierProcess(const pb::ServerHeartbeat& heartbeat, const pb::ServerRegistration& stored) {
  const uint64_t start_time = stored.start_unix_microseconds();
  return heartbeat.registration().start_unix_microseconds() != start_time &&
         heartbeat.unix_microseconds() < start_time &&
         std::cmp_less(start_time - heartbeat.unix_microseconds(), kMaxHeartbeatDelay / 1us);
}

pb::DiskReport SummarizeDisk(const pb::DiskReport& disk, const pb::ServerReport& report,
                             const pb::ServerReport& previous_report) {
  pb::DiskReport summary;
  if (disk.disk_id() != 0) {
    summary.set_disk_id(disk.disk_id());
    summary.set_capacity_bytes(disk.capacity_bytes());
    summary.set_allocated_bytes(disk.allocated_bytes());
    summary.set_bandwidth_bytes_per_second(disk.bandwidth_bytes_per_second());
    *summary.mutable_rolled_back_replica_ids() = disk.rolled_back_replica_ids();
  } else if (const pb::DiskReport* previous = FindDiskByIndex(previous_report, disk.index())) {
    if (FindDiskById(report, previous->disk_id()) == nullptr) summary = *previous;
  }
  summary.set_index(disk.index());
  summary.set_path(disk.path());
  summary.set_state(disk.state());
  summary.set_error(disk.error());
  summary.set_is_out_of_space(disk.is_out_of_space());
  return summary;
}

void AdvanceMark(pb::ServerRecord& server, const pb::DiskReport& disk, const pb::ServerHeartbeat& heartbeat) {
  const auto stored = std::ranges::find(*server.mutable_marks(), disk.disk_id(), &pb::DiskMark::disk_id);
  if (stored == server.mutable_marks()->end()) {
    pb::DiskMark& added = *server.add_marks();
    added.set_disk_id(disk.disk_id());
    *added.mutable_mark() = disk.mark();
    return;
  }
  const auto is_stored_mark = [&](const pb::DiskMark& checked) {
    return checked.disk_id() == disk.disk_id() && DecodeMark(checked.mark()) == DecodeMark(stored->mark());
  };
  if (stored->mark().mount_id() == disk.mark().mount_id()) {
    if (disk.mark().sequence() > stored->mark().sequence()) *stored->mutable_mark() = disk.mark();
  } else if (std::ranges::any_of(heartbeat.checked_marks(), is_stored_mark)) {
    *stored->mutable_mark() = disk.mark();
  } else {
    CountRareBranch("control.unchecked_disk_mark");
  }
}

void TrimMarks(pb::ServerRecord& server) {
  auto& marks = *server.mutable_marks();
  const int max_count = server.report().disks_size() + kMaxRemovedDiskMarkCount;
  for (auto mark = marks.begin(); mark != marks.end() && marks.size() > max_count;) {
    mark = FindDiskById(server.report(), mark->disk_id()) == nullptr ? marks.erase(mark) : mark + 1;
  }
}

}  // namespace

void ApplyServerHeartbeat(pb::ServerRecord& server, const pb::ServerHeartbeat& heartbeat) {
  if (IsFromEarlierProcess(heartbeat, server.registration()))
    return CountRareBranch("control.delayed_heartbeat");
  *server.mutable_registration() = heartbeat.registration();
  pb::ServerReport summary;
  summary.set_bandwidth_bytes_per_second(heartbeat.report().bandwidth_bytes_per_second());
  summary.set_background_fraction(heartbeat.report().background_fraction());
  for (const auto& disk : heartbeat.report().disks()) {
    *summary.add_disks() = SummarizeDisk(disk, heartbeat.report(), server.report());
    if (disk.disk_id() != 0 && disk.mark().mount_id() != 0) AdvanceMark(server, disk, heartbeat);
  }
  *server.mutable_report() = std::move(summary);
  TrimMarks(server);
}

void DropRestoredMarks(pb::ServerRecord& server, uint64_t restore_epoch) {
  if (server.restore_epoch() >= restore_epoch) return;
  server.clear_marks();
  server.set_restore_epoch(restore_epoch);
}

const pb::DiskReport* FindDiskById(const pb::ServerReport& report, DiskId disk_id) {
  const auto disk = std::ranges::find(report.disks(), disk_id, &pb::DiskReport::disk_id);
  return disk == report.disks().end() ? nullptr : &*disk;
}

const pb::DiskReport* FindDiskByIndex(const pb::ServerReport& report, uint32_t disk_index) {
  const auto disk = std::ranges::find(report.disks(), disk_index, &pb::DiskReport::index);
  return disk == report.disks().end() ? nullptr : &*disk;
}

bool IsDiskDraining(const pb::ServerRecord& server, DiskId disk_id) {
  return server.draining() || ContainsId(server.draining_disk_ids(), disk_id);
}

const std::string& GetFailureDomain(const pb::ServerRecord& server) {
  const pb::ServerRegistration& registration = server.registration();
  return registration.failure_domain().empty() ? registration.name() : registration.failure_domain();
}

}  // namespace sidewinder
