#include "tests/simulation/seeded/fault_generator.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"

namespace sidewinder {

const std::vector<FaultGenerator::FaultKind>& FaultGenerator::ListFaultKinds() {
  static const std::vector<FaultKind> kinds = {
      {"fault.freeze_disks", &FaultGenerator::FreezeDisks},
      {"fault.pause_disks", &FaultGenerator::PauseDisks},
      {"fault.start_burst", &FaultGenerator::StartBurst},
      {"fault.overload_disks", &FaultGenerator::OverloadDisks},
      {"fault.fail_disks", &FaultGenerator::FailDisks},
      {"fault.hang_disks", &FaultGenerator::HangDisks},
      {"fault.fill_disk", &FaultGenerator::FillDisk},
      {"fault.wipe_disk", &FaultGenerator::WipeDisk},
      {"fault.roll_back_disk", &FaultGenerator::RollBackDisk},
      {"fault.remove_device", &FaultGenerator::RemoveDevice},
      {"fault.flip_bits", &FaultGenerator::FlipBits},
      {"fault.add_unreadable_block", &FaultGenerator::AddUnreadableBlock},
      {"fault.add_unwritable_block", &FaultGenerator::AddUnwritableBlock},
      {"fault.misplace_writes", &FaultGenerator::MisplaceWrites},
      {"fault.make_disks_read_only", &FaultGenerator::MakeDisksReadOnly},
      {"fault.crash_server", &FaultGenerator::CrashServer},
      {"fault.crash_host", &FaultGenerator::CrashHost},
      {"fault.crash_controller", &FaultGenerator::CrashController},
      {"fault.pause_server", &FaultGenerator::PauseServer},
      {"fault.pause_host", &FaultGenerator::PauseHost},
      {"fault.cut_host_power", &FaultGenerator::CutHostPower},
      {"fault.lose_host_for_long", &FaultGenerator::LoseHostForLong},
      {"fault.cut_all_power", &FaultGenerator::CutAllPower},
      {"fault.partition_data_path", &FaultGenerator::PartitionDataPath},
      {"fault.partition_controller", &FaultGenerator::PartitionController},
      {"fault.reset_connections", &FaultGenerator::ResetConnections},
      {"fault.congest_network", &FaultGenerator::CongestNetwork},
      {"fault.delay_calls", &FaultGenerator::DelayCalls},
      {"fault.lose_state_files", &FaultGenerator::LoseStateFiles},
      {"fault.restore_etcd", &FaultGenerator::RestoreEtcd},
      {"fault.roll_back_etcd", &FaultGenerator::RollBackEtcd},
      {"fault.pause_controller", &FaultGenerator::PauseController},
      {"fault.skew_clock", &FaultGenerator::SkewClock},
      {"fault.lose_host_and_disk", &FaultGenerator::LoseHostAndDisk},
      {"fault.take_over_volume", &FaultGenerator::TakeOverVolume},
      {"fault.take_over_isolated_volume", &FaultGenerator::TakeOverIsolatedVolume},
      {"fault.change_fencing_mode", &FaultGenerator::ChangeFencingMode},
      {"fault.detach_volume", &FaultGenerator::DetachVolume},
      {"fault.migrate_volume", &FaultGenerator::MigrateVolume},
      {"fault.move_replica", &FaultGenerator::MoveReplica},
      {"fault.change_replica_count", &FaultGenerator::ChangeReplicaCount},
      {"fault.drain_server", &FaultGenerator::DrainServer},
      {"fault.resize_volume", &FaultGenerator::ResizeVolume},
      {"fault.create_or_delete_volume", &FaultGenerator::CreateOrDeleteVolume},
      {"fault.scrub_volume", &FaultGenerator::ScrubVolume},
      {"fault.declare_server_lost", &FaultGenerator::DeclareServerLost},
  };
  return kinds;
}

std::vector<std::string> FaultGenerator::ListKindNames() {
  std::vector<std::string> names;
  for (const FaultKind& kind : ListFaultKinds()) names.push_back(kind.GetShortName());
  return names;
}

FaultGenerator::FaultGenerator(World& world, const std::vector<std::string>& forced_kinds)
    : world_(world),
      random_(world.scheduler().random()),
      loop_(world.scheduler()),
      max_interval_(random_.DrawElement<Duration>({400ms, 1500ms, 4s})) {
  // A kind that is drawn twice has twice the weight.
  for (uint64_t count = random_.DrawElement({2, 3, 4, 6, 9, 14, 30}); count > 0; --count)
    enabled_kinds_.push_back(ListFaultKinds()[random_.DrawIndex(ListFaultKinds().size())]);
  std::vector<std::string> added_kinds = forced_kinds;
  for (const char* name : {"take_over_isolated_volume", "change_fencing_mode"}) {
    if (world.config().quorum_volume_count > 0 && random_.DrawBool(0.4)) added_kinds.emplace_back(name);
  }
  for (const FaultKind& kind : ListFaultKinds())
    enabled_kinds_.insert(enabled_kinds_.end(), std::ranges::count(added_kinds, kind.GetShortName()), kind);
  InjectPeriodically();
}

void FaultGenerator::InjectPeriodically() {
  TakeSnapshot();
  loop_.ScheduleIo(random_.DrawDuration(0s, max_interval_), [this] {
    InjectFault();
    InjectPeriodically();
  });
}

void FaultGenerator::ScheduleImmediateFault() {
  loop_.ScheduleIo(random_.DrawBool(0.3) ? 0s : random_.DrawLogDuration(10us, 20ms),
                   [this] { InjectFault(); });
}

void FaultGenerator::InjectFault() {
  if (resume_condition_ && !resume_condition_()) return;
  resume_condition_ = nullptr;
  const FaultKind& kind = enabled_kinds_[random_.DrawIndex(enabled_kinds_.size())];
  if (std::invoke(kind.inject, this)) CountRareBranch(kind.name);
}

void FaultGenerator::TakeSnapshot() {
  const auto is_enabled = [this](auto inject) {
    return std::ranges::count(enabled_kinds_, inject, &FaultKind::inject) > 0;
  };
  Snapshot& snapshot = snapshots_.emplace_back();
  if (is_enabled(&FaultGenerator::RestoreEtcd) || is_enabled(&FaultGenerator::RollBackEtcd))
    snapshot.etcd = world_.controller().etcd();
  if (is_enabled(&FaultGenerator::LoseStateFiles)) {
    for (SimulatedHost& host : world_.hosts()) snapshot.state_files.emplace(host.name(), host.state_files());
  }
  if (!is_enabled(&FaultGenerator::RollBackDisk) && !is_enabled(&FaultGenerator::LoseHostAndDisk)) return;
  for (SimulatedServer& server : world_.servers()) {
    snapshot.server_reports[server.name()] = server.GetReport();
    for (int disk_index = 0; disk_index < world_.config().disks_per_server; ++disk_index)
      snapshot.disks[MakeDiskSubject(server.name(), disk_index)] = server.medium(disk_index).TakeSnapshot();
  }
}

void FaultGenerator::ScheduleEnd(Duration delay, Task end) {
  loop_.ScheduleIo(delay, [this, index = pending_ends_.size()] {
    if (pending_ends_[index]) std::exchange(pending_ends_[index], nullptr)();
  });
  pending_ends_.push_back(std::move(end));
}

void FaultGenerator::EndFaults() {
  for (Task& end : pending_ends_) {
    if (end) std::exchange(end, nullptr)();
  }
}

void FaultGenerator::Stop() {
  spdlog::info("faults stop");
  loop_.Crash();
  EndFaults();
}

Duration FaultGenerator::DrawFaultDuration() {
  const Duration stall_timeout = world_.config().mirror.stall_timeout;
  if (random_.DrawBool(0.2)) return random_.DrawDuration(stall_timeout - 150ms, stall_timeout + 50ms);
  return random_.DrawBool(0.3) ? random_.DrawLogDuration(100us, 500ms) : random_.DrawLogDuration(500ms, 8s);
}

VolumeId FaultGenerator::DrawVolume() { return random_.DrawInteger(1, world_.config().volume_count); }

FaultGenerator::DiskLocation FaultGenerator::DrawDisk() {
  const auto& replicas = world_.GetVolumeRecord(DrawVolume()).layout().replicas();
  const pb::ReplicaLocation& replica = replicas[static_cast<int>(random_.DrawIndex(replicas.size()))];
  return {world_.FindServer(replica.server()), replica.disk_index()};
}

SimulatedServer& FaultGenerator::DrawServer() { return DrawDisk().server; }

SimulatedHost& FaultGenerator::DrawHost() {
  const std::string& owner = world_.GetVolumeRecord(DrawVolume()).owner_host();
  if (!owner.empty() && random_.DrawBool()) return world_.FindHost(owner);
  return world_.hosts()[random_.DrawIndex(world_.hosts().size())];
}

const FaultGenerator::Snapshot& FaultGenerator::DrawSnapshot() {
  return random_.DrawBool() ? snapshots_.back() : snapshots_[random_.DrawIndex(snapshots_.size())];
}

OperationFilter FaultGenerator::DrawOperationFilter() {
  return random_.DrawElement(
      {OperationFilter::kAll, OperationFilter::kAll, OperationFilter::kReads, OperationFilter::kWrites});
}

}  // namespace sidewinder
