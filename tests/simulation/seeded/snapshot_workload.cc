#include "tests/simulation/seeded/snapshot_workload.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "tests/simulation/world/final_checks.h"
#include "tests/simulation/world/managed_snapshot_tracker.h"

namespace sidewinder {
namespace {

constexpr Duration kSnapshotWorkTimeout = 900s;

}  // namespace

SnapshotWorkload::SnapshotWorkload(World& world, VolumeId volume_id)
    : world_(world),
      volume_id_(volume_id),
      random_(world.scheduler().random()),
      tracker_(world.config().controller_manages_snapshots
                   ? std::make_unique<ManagedSnapshotTracker>(world, volume_id)
                   : std::make_unique<SnapshotTracker>(world, volume_id)),
      max_interval_(random_.DrawElement<Duration>({300ms, 1s, 3s})),
      max_snapshot_count_(random_.DrawElement({1, 3, 8})),
      loop_(world.scheduler()) {
  RunPeriodically();
}

void SnapshotWorkload::RunPeriodically() {
  loop_.ScheduleIo(random_.DrawDuration(0s, max_interval_), [this] {
    RunStep();
    RunPeriodically();
  });
}

void SnapshotWorkload::ScheduleImmediateStep() {
  loop_.ScheduleIo(random_.DrawLogDuration(10us, 20ms), [this] { RunStep(); });
}

// Stands for the controller's space limits.
bool SnapshotWorkload::HasRoom() {
  return std::ranges::all_of(world_.servers(), [](const SimulatedServer& server) {
    return std::ranges::all_of(server.GetReport().disks(), [](const pb::DiskReport& disk) {
      return disk.snapshots().snapshot_bytes() <= disk.capacity_bytes() / 8;
    });
  });
}

void SnapshotWorkload::RunStep() {
  tracker_->RepeatDeletions();
  if (is_stopped_) return;
  const std::vector<SnapshotId> snapshot_ids = tracker_->ListSnapshots();
  if (snapshot_ids.size() < max_snapshot_count_ && (snapshot_ids.empty() || random_.DrawBool(0.7))) {
    if (HasRoom()) tracker_->StartSnapshot();
  } else if (random_.DrawBool()) {
    const SnapshotId snapshot_id = snapshot_ids[random_.DrawIndex(snapshot_ids.size())];
    tracker_->CheckCopies(snapshot_id);
    tracker_->DeleteSnapshot(snapshot_id);
  }
}

void SnapshotWorkload::InjectRevertFault() {
  SimulatedAttachment* owner = world_.FindOwner(volume_id_);
  if (remaining_fault_count_ == 0 || active_fault_count_ > 0 || owner == nullptr ||
      !owner->product().GetStatus().has_snapshot_work() || random_.DrawBool())
    return;
  --remaining_fault_count_;
  ++active_fault_count_;
  CountRareBranch("world.revert_disturbed");
  const auto& replicas = world_.GetVolumeRecord(volume_id_).layout().replicas();
  SimulatedServer& server =
      world_.FindServer(replicas[static_cast<int>(random_.DrawIndex(replicas.size()))].server());
  SimulatedNode& node = random_.DrawBool() ? static_cast<SimulatedNode&>(server) : owner->host();
  if (random_.DrawBool(0.3)) {
    server.SetFault(random_.DrawElement<DiskFault>({FreezeFault{}, FailFault{.probability = 0.5}}));
  } else {
    random_.DrawBool() ? node.Crash() : node.LosePower();
  }
  loop_.ScheduleIo(random_.DrawLogDuration(1ms, 3s), [this, &server, &node] {
    node.Start();
    server.ClearFaults();
    --active_fault_count_;
  });
}

// The slowest disks take minutes to copy the largest snapshots, so the short timeout applies to progress.
bool SnapshotWorkload::WaitUntilBackfilled() {
  constexpr Duration kProgressTimeout = 120s;
  std::string last_copies;
  MonotonicTime progress_time = loop_.GetTime();
  const auto is_complete = [&] { return world_.IsSettled(volume_id_) && tracker_->AreCopiesComplete(); };
  const auto has_ended = [&] {
    world_.RunFor(200ms);
    if (std::string copies = tracker_->DescribeCopies(); std::exchange(last_copies, copies) != copies)
      progress_time = loop_.GetTime();
    return is_complete() || loop_.GetTime() - progress_time > kProgressTimeout;
  };
  return world_.WaitUntil(has_ended, kSnapshotWorkTimeout) && is_complete();
}

void SnapshotWorkload::CheckSnapshots() {
  if (!world_.IsSettled(volume_id_)) return tracker_->CheckCopies();
  if (!WaitUntilBackfilled()) {
    spdlog::info("copies:\n{}", tracker_->DescribeCopies());
    SimulatedAttachment* owner = world_.FindOwner(volume_id_);
    return world_.ReportViolation(
        fmt::format("snapshots not healed: vol{}: {}", volume_id_,
                    owner ? owner->product().GetStatus().snapshot_error() : "no owner"));
  }
  tracker_->CheckDurability();
  tracker_->CheckCopies();
  const std::vector<SnapshotId> snapshot_ids = tracker_->ListSnapshots();
  if (snapshot_ids.empty() || world_.corruption().HasCorruptDisk() || random_.DrawBool()) return;
  const SnapshotId snapshot_id = snapshot_ids[random_.DrawIndex(snapshot_ids.size())];
  if (tracker_->ListHolders(snapshot_id).empty() ||
      !world_.WaitUntil([&] { return world_.guest(volume_id_).GetOutstandingCount() == 0; }))
    return;
  CountRareBranch("world.revert_started");
  remaining_fault_count_ = random_.DrawElement({0, 1, 3});
  tracker_->RevertVolume(snapshot_id, [this] { InjectRevertFault(); });
  world_.WaitUntil([this] { return active_fault_count_ == 0; });
  tracker_->CheckCopies();
}

void SnapshotWorkload::ScrubSnapshots() {
  const auto status = std::make_shared<absl::Status>(absl::UnknownError("no scrub has ended"));
  const auto is_scrubbed = [&] {
    if (!status->ok() && status.use_count() == 1)
      StartCheckedScrub(world_, volume_id_, [status](absl::Status result) { *status = std::move(result); });
    return status->ok();
  };
  if (!world_.WaitUntil(is_scrubbed, kSnapshotWorkTimeout))
    world_.ReportViolation(
        fmt::format("snapshots not healed: the scrub of vol{} gave {}", volume_id_, status->ToString()));
}

bool SnapshotWorkload::HasLayers() {
  return std::ranges::any_of(
      world_.GetVolumeRecord(volume_id_).layout().replicas(), [this](const auto& replica) {
        const pb::ServerReport report = world_.FindServer(replica.server()).GetReport();
        return std::ranges::any_of(report.disks(), [&](const pb::DiskReport& disk) {
          return std::ranges::count(disk.snapshots().replica_ids(),
                                    static_cast<uint32_t>(replica.replica_id())) > 0;
        });
      });
}

void SnapshotWorkload::ScrubAndDeleteSnapshots() {
  if (world_.IsSettled(volume_id_)) ScrubSnapshots();
  for (const SnapshotId snapshot_id : tracker_->ListSnapshots()) tracker_->DeleteSnapshot(snapshot_id);
  // A merge waits for unreadable sectors.
  const auto is_merged = [&] {
    world_.RunFor(200ms);
    return !world_.IsSettled(volume_id_) ||
           (world_.corruption().HasCorruptDisk() ? tracker_->AreCopiesComplete() : !HasLayers());
  };
  if (!world_.WaitUntil(is_merged, kSnapshotWorkTimeout))
    world_.ReportViolation(fmt::format("not deleted: layers of vol{} remain", volume_id_));
}

}  // namespace sidewinder
