#include "base/coverage.h"
#include "tests/simulation/seeded/fault_generator.h"
#include "tests/simulation/seeded/fault_rules.h"
#include "tests/simulation/world/reference_faults.h"

namespace sidewinder {

bool FaultGenerator::InjectDiskFault(const DiskFault& fault, bool keeps_disk_healthy, Duration duration) {
  keeps_disk_healthy &= world_.config().medium.size > kSmallDiskSize;
  if (random_.DrawBool(0.4)) {
    const DiskLocation disk = DrawDisk();
    disk.server.SetDiskFault(disk.disk_index, fault, keeps_disk_healthy);
    ScheduleEnd(duration, [disk] { disk.server.ClearDiskFaults(disk.disk_index); });
    return true;
  }
  const SimulatedServer* only_server = random_.DrawBool(0.75) ? &DrawServer() : nullptr;
  for (SimulatedServer& server : world_.servers()) {
    if (only_server != nullptr && only_server != &server) continue;
    server.SetFault(fault, keeps_disk_healthy);
    ScheduleEnd(duration, [&server] { server.ClearFaults(); });
  }
  return true;
}

bool FaultGenerator::FreezeDisks() {
  const FreezeFault fault{DrawOperationFilter()};
  return InjectDiskFault(fault, /*keeps_disk_healthy=*/false, DrawFaultDuration());
}

bool FaultGenerator::PauseDisks() {
  return InjectDiskFault(FreezeFault{}, /*keeps_disk_healthy=*/true, kHealthyPauseDuration);
}

bool FaultGenerator::StartBurst() {
  const SlowFault fault = random_.DrawElement({kReferenceBurst, kConstantDelay});
  return InjectDiskFault(fault, /*keeps_disk_healthy=*/true, random_.DrawDuration(1s, 10s));
}

bool FaultGenerator::OverloadDisks() {
  const DiskFault fault =
      random_.DrawElement<DiskFault>({SlowFault{1200ms, 3s}, SlowFault{100ms, 5s},
                                      LimitFault{.operations_per_second = random_.DrawInteger(3, 100)}});
  return InjectDiskFault(fault, /*keeps_disk_healthy=*/false, DrawFaultDuration());
}

bool FaultGenerator::FailDisks() {
  const FailFault fault{DrawOperationFilter(), random_.DrawElement({0.03, 0.3, 1.0})};
  return InjectDiskFault(fault, /*keeps_disk_healthy=*/false, DrawFaultDuration());
}

bool FaultGenerator::HangDisks() {
  const HangFault fault{random_.DrawElement({0.01, 0.1, 0.5})};
  return InjectDiskFault(fault, /*keeps_disk_healthy=*/false, DrawFaultDuration());
}

bool FaultGenerator::FillDisk() {
  if (world_.config().medium.size > kSmallDiskSize) return false;
  const DiskLocation disk = DrawDisk();
  disk.server.FillDisk(disk.disk_index);
  ScheduleEnd([disk] { disk.server.ClearDiskFaults(disk.disk_index); });
  return true;
}

bool FaultGenerator::WipeDisk() {
  const DiskLocation disk = DrawDisk();
  if (!CanDamageDisks(world_, disk.server.name())) return false;
  world_.ReplaceDisk(disk.server, disk.disk_index, {});
  return StopNode(disk.server, /*loses_power=*/random_.DrawBool());
}

bool FaultGenerator::RollBackDisk() {
  const DiskLocation disk = DrawDisk();
  if (!CanDamageDisks(world_, disk.server.name())) return false;
  if (!AreLatestMarksKnown(world_)) return false;
  world_.ReplaceDisk(disk.server, disk.disk_index,
                     DrawSnapshot().disks.at(MakeDiskSubject(disk.server.name(), disk.disk_index)));
  return StopNode(disk.server, /*loses_power=*/random_.DrawBool());
}

// Leaves etcd as the only holder of evidence against the disk, also through a restore.
bool FaultGenerator::LoseHostAndDisk() {
  const DiskLocation disk = DrawDisk();
  const std::string& server = disk.server.name();
  if (AreMarksNeeded(world_) || !CanDamageDisks(world_, server)) return false;
  const Snapshot& snapshot = DrawSnapshot();
  const bool is_rollback =
      DoesEtcdExposeCopy(world_, server, disk.disk_index, snapshot.server_reports.at(server));
  if (!is_rollback && random_.DrawBool(0.8)) {
    StopNode(disk.server, /*loses_power=*/false);  // Its next mount makes a rollback possible.
    return false;
  }
  if (is_rollback) CountRareBranch("world.rollback_without_host");
  for (SimulatedHost& host : world_.hosts()) StopNode(host, /*loses_power=*/true);
  world_.ReplaceDisk(
      disk.server, disk.disk_index,
      is_rollback ? snapshot.disks.at(MakeDiskSubject(server, disk.disk_index)) : SparseImage());
  if (is_rollback && random_.DrawBool()) {
    CountRareBranch("fault.restore_etcd");
    world_.controller().RestoreEtcd(world_.controller().etcd());
  }
  return StopNode(disk.server, /*loses_power=*/random_.DrawBool());
}

}  // namespace sidewinder
