#include "tests/simulation/world/idle_repair_check.h"

#include "base/coverage.h"
#include "tests/simulation/world/trace.h"

namespace sidewinder {

void CheckIdleRepair(World& world, VolumeId volume_id) {
  CountRareBranch("world.idle_repair_checked");
  SeededRandom& random = world.scheduler().random();
  const pb::VolumeRecord& volume = world.GetVolumeRecord(volume_id);
  const int index = static_cast<int>(random.DrawIndex(volume.layout().replicas_size()));
  const pb::ReplicaLocation replica = volume.layout().replicas(index);
  world.corruption().SetDeadDisk(MakeDiskSubject(replica.server(), replica.disk_index()));
  SimulatedServer& server = world.FindServer(replica.server());
  server.SetDiskFault(
      replica.disk_index(),
      random.DrawElement<DiskFault>({FailFault{}, FailFault{OperationFilter::kReads}, ReadOnlyFault{},
                                     FreezeFault{}, FreezeFault{OperationFilter::kReads}}));
  server.ProbeDisks();
  const auto is_repaired = [&] {
    return FindReplica(volume, replica.replica_id()) == nullptr && world.IsSettled(volume_id);
  };
  if (!world.WaitUntil(is_repaired, world.config().control.rebuild_delay + 180s))
    world.ReportViolation("not healed: an idle volume stays on a failed disk: " +
                          DescribeVolumeRecord(volume));
  server.ClearDiskFaults(replica.disk_index());
  world.corruption().SetDeadDisk("");
}

}  // namespace sidewinder
