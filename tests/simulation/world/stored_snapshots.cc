#include "tests/simulation/world/stored_snapshots.h"

#include "absl/cleanup/cleanup.h"
#include "base/coverage.h"
#include "base/damage.h"
#include "base/status_macros.h"
#include "store/snapshot_store.h"
#include "store/store.h"
#include "tests/simulation/world/final_checks.h"

namespace sidewinder {
namespace {

absl::StatusOr<LinearizabilityChecker::Contents> ReadSnapshotContents(Scheduler& scheduler,
                                                                      SnapshotStore& snapshots,
                                                                      SnapshotKey key,
                                                                      const LinearizabilityChecker& checker) {
  LinearizabilityChecker::Contents contents;
  SW_ASSIGN_OR_RETURN(const auto ranges, snapshots.GetSnapshotAllocation(key, {0, kMaxVolumeSize}));
  for (RangeSet unread_ranges(ranges); !unread_ranges.IsEmpty();) {
    for (ByteRange range : unread_ranges.GetRuns()) {
      range.length = std::min(range.length, kMiB);
      const absl::StatusOr<Buffer> data = WaitForResult<Buffer>(scheduler, [&](auto callback) {
        snapshots.ReadSnapshot(key, range, TrafficClass::kGuest, callback);
      });
      const std::vector<ByteRange> damaged_ranges = GetDamagedRanges(data.status());
      for (const ByteRange damaged : damaged_ranges) contents.damaged_ranges.Add(damaged);
      unread_ranges.Remove(RangeSet(damaged_ranges));
      if (!damaged_ranges.empty()) continue;
      SW_RETURN_IF_ERROR(data.status());
      SW_RETURN_IF_ERROR(checker.IdentifySectors(range.offset, data->span(), contents));
      unread_ranges.Remove(range);
    }
  }
  return contents;
}

}  // namespace

absl::StatusOr<std::vector<StoredSnapshot>> ReadStoredSnapshots(World& world, VolumeId volume_id,
                                                                const pb::ReplicaLocation& replica,
                                                                SnapshotId snapshot_id) {
  const absl::Cleanup restore_hook = [hook = std::exchange(rare_branch_hook, nullptr)] {
    rare_branch_hook = hook;
  };
  Scheduler scheduler;
  SimulatedMedium medium(scheduler, world.config().medium);
  medium.RestoreSnapshot(world.FindServer(replica.server()).medium(replica.disk_index()).TakeSnapshot());
  SimulatedLoop loop(scheduler);
  SimulatedDisk disk(loop, medium);
  const auto store = WaitForResult<std::unique_ptr<Store>>(
      scheduler, [&](auto callback) { MountStore(loop, disk, {replica.server()}, callback); });
  std::vector<StoredSnapshot> copies;
  if (!store.ok()) return copies;
  SnapshotStore& snapshots = (*store)->GetSnapshotStore();
  for (const SnapshotInfo& info : snapshots.ListSnapshots(replica.replica_id())) {
    const SnapshotKey key{replica.replica_id(), info.label.snapshot_id};
    if (info.state != SnapshotState::kConfirmed || info.has_lost_writes ||
        (snapshot_id != 0 && key.snapshot_id != snapshot_id))
      continue;
    SW_ASSIGN_OR_RETURN(auto contents,
                        ReadSnapshotContents(scheduler, snapshots, key, world.guest(volume_id).checker()));
    copies.push_back({key.snapshot_id, std::move(contents)});
  }
  return copies;
}

}  // namespace sidewinder
