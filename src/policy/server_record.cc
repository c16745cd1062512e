#include "policy/server_record.h"

#include "base/coverage.h"
#include "policy/delayed_call.h"
#include "policy/volume_record.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr int kMaxEarlierMarkCount = 128;

// Such a heartbeat can list disks that have been replaced since, and so make their successors look missing.
bool IsFromEarlierProcess(const pb::ServerHeartbeat& heartbeat, const pb::ServerRegistration& stored) {
  const uint64_t start_time = stored.start_unix_microseconds();
  return heartbeat.registration().start_unix_microseconds() != start_time &&
         IsDelayedCall(heartbeat.unix_microseconds(), start_time);
}

pb::DiskReport SummarizeDisk(const pb::DiskReport& disk, const pb::ServerReport& report,
                             const pb::ServerReport& previous_report) {
  pb::DiskReport summary;
  if (disk.disk_id() != 0) {
    summary.set_disk_id(disk.disk_id());
    summary.set_capacity_bytes(disk.capacity_bytes());
    summary.set_allocated_bytes(disk.allocated_bytes());
    *summary.mutable_nonempty_replica_ids() = disk.nonempty_replica_ids();
    *summary.mutable_replica_allocated_mib() = disk.replica_allocated_mib();
    if (disk.has_trend()) *summary.mutable_trend() = disk.trend();
    if (disk.has_snapshots()) *summary.mutable_snapshots() = disk.snapshots();
    summary.set_extent_size_bytes(disk.extent_size_bytes());
    summary.set_bandwidth_bytes_per_second(disk.bandwidth_bytes_per_second());
    *summary.mutable_rolled_back_replica_ids() = disk.rolled_back_replica_ids();
    *summary.mutable_unconfirmed_volume_ids() = disk.unconfirmed_volume_ids();
    *summary.mutable_unprotected_replica_ids() = disk.unprotected_replica_ids();
    *summary.mutable_abandoned_replica_ids() = disk.abandoned_replica_ids();
    *summary.mutable_damaged_replica_ids() = disk.damaged_replica_ids();
    *summary.mutable_damage_summaries() = disk.damage_summaries();
    summary.set_tracks_damage(disk.tracks_damage());
    summary.set_lacks_checksum_space(disk.lacks_checksum_space());
    summary.set_remapped_block_count(disk.remapped_block_count());
    summary.set_spare_block_count(disk.spare_block_count());
  } else if (const pb::DiskReport* previous = FindLastMountedDisk(disk, report, previous_report)) {
    summary = *previous;
  }
  summary.set_index(disk.index());
  summary.set_path(disk.path());
  summary.set_state(disk.state());
  summary.set_error(disk.error());
  summary.set_is_out_of_space(disk.is_out_of_space());
  summary.set_is_being_checked(disk.is_being_checked());
  summary.set_is_path_lost(disk.is_path_lost());
  summary.set_is_foreign(disk.is_foreign());
  summary.set_is_read_only(disk.is_read_only());
  return summary;
}

bool IsOfCurrentMount(const pb::DiskMark& stored, const pb::DiskReport& disk) {
  return stored.disk_id() == disk.disk_id() && stored.mark().mount_id() == disk.mark().mount_id();
}

// Leaves in `stored` the replicas that `disk` lacks or has flagged. Returns false if none is left.
bool RemoveIntactReplicas(pb::DiskMark& stored, const pb::DiskReport& disk) {
  if (!stored.has_replicas()) *stored.mutable_replicas()->mutable_ids() = disk.rolled_back_replica_ids();
  for (const ReplicaId replica_id : disk.intact_replicas().ids())
    SetIdPresent(*stored.mutable_replicas()->mutable_ids(), replica_id, false);
  return !stored.replicas().ids().empty();
}

void AdvanceMarks(pb::ServerRecord& server, const pb::DiskReport& disk,
                  const pb::ServerHeartbeat& heartbeat) {
  auto& marks = *server.mutable_marks();
  const auto is_current = [&](const pb::DiskMark& stored) { return IsOfCurrentMount(stored, disk); };
  const auto is_earlier = [&](const pb::DiskMark& stored) {
    return stored.disk_id() == disk.disk_id() && !is_current(stored);
  };
  const auto is_unchecked = [&](const pb::DiskMark& stored) {
    return is_earlier(stored) && std::ranges::count(heartbeat.checked_marks(), stored.SerializeAsString(),
                                                    &pb::DiskMark::SerializeAsString) == 0;
  };
  if (std::ranges::none_of(marks, is_current)) {
    if (std::ranges::any_of(marks, is_unchecked)) return CountRareBranch("control.unchecked_disk_mark");
    for (auto stored = marks.begin(); stored != marks.end();)
      stored = is_earlier(*stored) && !RemoveIntactReplicas(*stored, disk) ? marks.erase(stored) : stored + 1;
    pb::DiskMark& added = *marks.Add();
    added.set_disk_id(disk.disk_id());
    *added.mutable_mark() = disk.mark();
  }
  pb::DiskMark& current = *std::ranges::find_if(marks, is_current);
  if (disk.mark().sequence() < current.mark().sequence()) return;
  *current.mutable_mark() = disk.mark();
  *current.mutable_replicas() = disk.intact_replicas();
}

void TrimMarks(pb::ServerRecord& server) {
  auto& marks = *server.mutable_marks();
  const int max_count = server.report().disks_size() + kMaxEarlierMarkCount;
  for (auto mark = marks.begin(); mark != marks.end() && marks.size() > max_count;) {
    const bool is_latest =
        std::ranges::count(mark, marks.end(), mark->disk_id(), &pb::DiskMark::disk_id) == 1;
    mark =
        is_latest && FindDiskById(server.report(), mark->disk_id()) != nullptr ? mark + 1 : marks.erase(mark);
  }
}

// A declaration of loss is about the server's disks, so it does not apply to a replacement with its name.
void ClearLossOfReplacedServer(pb::ServerRecord& server) {
  const auto is_new = [&](const pb::DiskReport& disk) {
    return disk.disk_id() != 0 && !ContainsId(server.lost_disk_ids(), disk.disk_id());
  };
  if (server.lost_disk_ids().empty() || !std::ranges::all_of(server.report().disks(), is_new)) return;
  server.clear_lost();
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
    if (disk.disk_id() != 0 && disk.mark().mount_id() != 0 && !disk.is_mark_volatile())
      AdvanceMarks(server, disk, heartbeat);
  }
  // A restored etcd may not know the disks of a lost server, and then cannot tell it from a replacement.
  if (server.report().disks().empty()) server.clear_lost();
  if (!server.lost()) server.clear_lost_disk_ids();
  if (server.lost() && server.lost_disk_ids().empty()) {
    for (const pb::DiskReport& disk : server.report().disks()) server.add_lost_disk_ids(disk.disk_id());
  }
  *server.mutable_report() = std::move(summary);
  ClearLossOfReplacedServer(server);
  TrimMarks(server);
}

google::protobuf::Map<VolumeId, uint64_t> FindUnconfirmedGenerations(
    const pb::ServerReport& report, uint64_t restore_id,
    absl::FunctionRef<const pb::VolumeRecord*(VolumeId)> find_volume) {
  google::protobuf::Map<VolumeId, uint64_t> generations;
  for (const pb::DiskReport& disk : report.disks()) {
    for (const VolumeId volume_id : disk.unconfirmed_volume_ids()) {
      const pb::VolumeRecord* volume = find_volume(volume_id);
      if (volume != nullptr && IsVolumeVerified(*volume, restore_id))
        generations[volume_id] = volume->generation();
    }
  }
  return generations;
}

const pb::DiskReport* FindDiskById(const pb::ServerReport& report, DiskId disk_id) {
  const auto disk = std::ranges::find(report.disks(), disk_id, &pb::DiskReport::disk_id);
  return disk == report.disks().end() ? nullptr : &*disk;
}

const pb::DiskReport* FindDiskByIndex(const pb::ServerReport& report, uint32_t disk_index) {
  const auto disk = std::ranges::find(report.disks(), disk_index, &pb::DiskReport::index);
  return disk == report.disks().end() ? nullptr : &*disk;
}

const pb::DiskReport* FindLastMountedDisk(const pb::DiskReport& disk, const pb::ServerReport& report,
                                          const pb::ServerReport& stored_report) {
  const pb::DiskReport* same_index_disk = nullptr;
  for (const pb::DiskReport& stored : stored_report.disks()) {
    if (FindDiskById(report, stored.disk_id()) != nullptr) continue;
    if (stored.path() == disk.path() && (!disk.path().empty() || stored.index() == disk.index()))
      return &stored;
    const bool is_at_other_index = std::ranges::any_of(report.disks(), [&](const pb::DiskReport& other) {
      return other.disk_id() == 0 && other.path() == stored.path();
    });
    if (stored.index() == disk.index() && !is_at_other_index) same_index_disk = &stored;
  }
  return same_index_disk;
}

bool IsDiskDraining(const pb::ServerRecord& server, DiskId disk_id) {
  return server.draining() || ContainsId(server.draining_disk_ids(), disk_id);
}

const std::string& GetFailureDomain(const pb::ServerRecord& server) {
  const pb::ServerRegistration& registration = server.registration();
  return registration.failure_domain().empty() ? registration.name() : registration.failure_domain();
}

}  // namespace sidewinder
