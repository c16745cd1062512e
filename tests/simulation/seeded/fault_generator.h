#pragma once

#include "tests/simulation/seeded/scratch_volume.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

// Injects random faults and operator commands. Each run uses a random subset of the kinds, so that rare
// combinations are not drowned out by the others. fault_rules.h lists the combinations that it avoids.
class FaultGenerator {
 public:
  // `forced_kinds`, from ListKindNames, are enabled in addition to the random subset.
  FaultGenerator(World& world, const std::vector<std::string>& forced_kinds);

  static std::vector<std::string> ListKindNames();

  // Injects a fault within about one network round trip, to hit the step that follows a rare event.
  void ScheduleImmediateFault();
  // Ends every fault, and injects no more.
  void Stop();
  ScratchVolume& scratch_volume() { return scratch_volume_; }
  // Empties the caches that hide damage from a scrub. Returns false if no disk is corrupt.
  bool RestartCorruptServer();

 private:
  struct FaultKind {
    const char* name;
    // Returns false if the fault is not possible or not allowed now.
    bool (FaultGenerator::*inject)();

    std::string GetShortName() const { return name + std::string_view("fault.").size(); }
  };
  struct DiskLocation {
    SimulatedServer& server;
    uint32_t disk_index;
  };
  struct Snapshot {
    std::map<std::string, SparseImage> disks;  // By MakeDiskSubject.
    std::map<std::string, pb::ServerReport> server_reports;
    std::map<std::string, SimulatedHost::StateFiles> state_files;  // By host.
    EtcdContent etcd;
  };
  static const std::vector<FaultKind>& ListFaultKinds();

  void InjectPeriodically();
  void InjectFault();
  void TakeSnapshot();
  void EndFaults();
  void ScheduleEnd(Task end) { ScheduleEnd(DrawFaultDuration(), std::move(end)); }
  void ScheduleEnd(Duration delay, Task end);

  Duration DrawFaultDuration();
  SimulatedServer& DrawServer();
  SimulatedHost& DrawHost();
  VolumeId DrawVolume();
  DiskLocation DrawDisk();
  const Snapshot& DrawSnapshot();
  OperationFilter DrawOperationFilter();

  // In disk_faults.cc.
  bool InjectDiskFault(const DiskFault& fault, bool keeps_disk_healthy, Duration duration);
  bool FreezeDisks();
  bool PauseDisks();
  bool StartBurst();
  bool OverloadDisks();
  bool FailDisks();
  bool HangDisks();
  bool FillDisk();
  bool WipeDisk();
  bool RollBackDisk();
  bool LoseHostAndDisk();

  // In media_faults.cc. Only one disk of a run corrupts data, so a volume with two in-sync replicas loses
  // none.
  std::optional<ByteRange> DrawWrittenBlock(DiskLocation disk, ByteRange area);
  DiskLocation GetCorruptDisk();
  // The data, the checksums, or the journal and the other metadata.
  ByteRange DrawArea();
  bool FlipBits();
  bool AddUnreadableBlock();
  bool AddUnwritableBlock();
  bool MisplaceWrites();
  bool RemoveDevice();
  bool MakeDisksReadOnly();

  // In node_faults.cc.
  bool StopNode(SimulatedNode& node, bool loses_power);
  bool PauseNode(SimulatedNode& node);
  bool PartitionNodes(SimulatedNode& first, SimulatedNode& second);
  bool CrashServer() { return StopNode(DrawServer(), random_.DrawBool()); }
  bool CrashHost() { return StopNode(DrawHost(), /*loses_power=*/false); }
  bool CrashController() { return StopNode(world_.controller(), /*loses_power=*/false); }
  bool PauseServer() { return PauseNode(DrawServer()); }
  bool PauseHost() { return PauseNode(DrawHost()); }
  bool CutHostPower();
  bool CutAllPower();
  // Long enough for the suspension of its volumes, if rebuild_delay is short.
  bool LoseHostForLong();
  bool PartitionDataPath();
  bool PartitionController();
  bool ResetConnections();
  bool CongestNetwork();
  bool DelayCalls();
  bool LoseStateFiles();
  bool RestoreEtcd();
  bool RollBackEtcd();
  bool PauseController();
  bool SkewClock();

  // In operator_commands.cc.
  bool TakeOverVolume();
  // Cuts off the owner together with one server, while its guest keeps running.
  bool TakeOverIsolatedVolume();
  bool ChangeFencingMode();
  bool DetachVolume();
  bool MigrateVolume();
  bool MoveReplica();
  bool ChangeReplicaCount();
  bool DrainServer();
  bool ResizeVolume();
  bool ScrubVolume();
  bool CreateOrDeleteVolume() { return scratch_volume_.ToggleExistence(); }
  bool DeclareServerLost();
  bool LoseServerAndHosts(SimulatedServer& server);

  World& world_;
  SeededRandom& random_;
  SimulatedLoop loop_;
  const Duration max_interval_;
  std::vector<FaultKind> enabled_kinds_;
  std::optional<DiskLocation> corrupt_disk_;
  // Writes are lost in only this area. Losing both data and checksums would leave no evidence on that disk.
  ByteRange corrupt_area_;
  bool has_scattered_damage_ = false;  // Other damage is in any area.
  std::vector<Task> pending_ends_;
  std::vector<Snapshot> snapshots_;
  ScratchVolume scratch_volume_{world_};
  // While set and false, no fault is injected.
  absl::AnyInvocable<bool()> resume_condition_;
};

}  // namespace sidewinder
