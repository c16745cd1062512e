#include "tests/simulation/world/idle_repair_check.h"

#include <set>

#include "base/coverage.h"
#include "policy/snapshot_copies.h"
#include "protocol/messages.h"
#include "tests/simulation/world/trace.h"

namespace sidewinder {
namespace {

std::set<SnapshotId> ListSnapshotCopies(World& world, const pb::ReplicaLocation& replica, bool is_damaged) {
  std::set<SnapshotId> snapshot_ids;
  const pb::ListReplicasReply listing = world.FindServer(replica.server()).ListReplicas();
  for (const pb::StoredReplica& stored : listing.replicas()) {
    for (const pb::SnapshotCopy& copy : stored.snapshots()) {
      const bool has_damage = copy.has_damage() && world.corruption().HasCorruptDisk();
      if (stored.replica_id() == replica.replica_id() && IsCompleteCopy(copy) && has_damage == is_damaged)
        snapshot_ids.insert(copy.description().snapshot_id());
    }
  }
  return snapshot_ids;
}

// True if `replica` has a snapshot of which no other replica has a copy without damage. Unless
// `is_readable`, it may have any snapshot that the others have only with damage.
bool MayHoldLastSnapshotCopy(World& world, const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                             bool is_readable) {
  std::set<SnapshotId> intact_ids;
  std::set<SnapshotId> damaged_ids;
  for (const pb::ReplicaLocation& peer : volume.layout().replicas()) {
    if (peer.replica_id() == replica.replica_id()) continue;
    intact_ids.merge(ListSnapshotCopies(world, peer, /*is_damaged=*/false));
    if (!is_readable) damaged_ids.merge(ListSnapshotCopies(world, peer, /*is_damaged=*/true));
  }
  return std::ranges::any_of(volume.catalog().snapshots(), [&](const pb::SnapshotRecord& snapshot) {
    return (IsSnapshotHolder(snapshot, replica) || damaged_ids.contains(snapshot.snapshot_id())) &&
           !intact_ids.contains(snapshot.snapshot_id());
  });
}

}  // namespace

void CheckIdleRepair(World& world, VolumeId volume_id) {
  CountRareBranch("world.idle_repair_checked");
  SeededRandom& random = world.scheduler().random();
  const pb::VolumeRecord& volume = world.GetVolumeRecord(volume_id);
  const int index = static_cast<int>(random.DrawIndex(volume.layout().replicas_size()));
  const pb::ReplicaLocation replica = volume.layout().replicas(index);
  world.corruption().SetDeadDisk(MakeDiskSubject(replica.server(), replica.disk_index()));
  SimulatedServer& server = world.FindServer(replica.server());
  const DiskFault fault =
      random.DrawElement<DiskFault>({FailFault{}, FailFault{OperationFilter::kReads}, ReadOnlyFault{},
                                     FreezeFault{}, FreezeFault{OperationFilter::kReads}});
  server.SetDiskFault(replica.disk_index(), fault);
  server.ProbeDisks();
  const auto is_repaired = [&] {
    return FindReplica(volume, replica.replica_id()) == nullptr && world.IsSettled(volume_id);
  };
  const auto get_snapshot_error = [&] {
    SimulatedAttachment* owner = world.FindOwner(volume_id);
    return owner == nullptr ? std::string() : owner->product().GetStatus().snapshot_error();
  };
  const auto is_kept_for_snapshot = [&] {
    return !IsInSync(volume.membership(), replica.replica_id()) &&
           volume.membership().in_sync_replica_ids_size() == GetReplicaCount(volume.layout()) &&
           MayHoldLastSnapshotCopy(world, volume, replica, std::holds_alternative<ReadOnlyFault>(fault));
  };
  if (!world.WaitUntil(is_repaired, world.config().control.rebuild_delay + 180s) && !is_kept_for_snapshot())
    world.ReportViolation("not healed: an idle volume stays on a failed disk: " +
                          DescribeVolumeRecord(volume) + get_snapshot_error());
  server.ClearDiskFaults(replica.disk_index());
  world.corruption().SetDeadDisk("");
}

}  // namespace sidewinder
