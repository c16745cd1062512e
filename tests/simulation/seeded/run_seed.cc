#include "tests/simulation/seeded/run_seed.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "policy/layout_changes.h"
#include "policy/replica_loss.h"
#include "protocol/messages.h"
#include "tests/simulation/seeded/fault_generator.h"
#include "tests/simulation/seeded/fault_rules.h"
#include "tests/simulation/seeded/snapshot_workload.h"
#include "tests/simulation/world/final_checks.h"
#include "tests/simulation/world/idle_repair_check.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/workload.h"

namespace sidewinder {
namespace {

// Exceeds the longest rejoin back-off plus a resync at the lowest bandwidth.
constexpr Duration kHealTimeout = 120s;
// Exceeds the controller's startup delay and its first search.
constexpr Duration kRestoreTimeout = 10s;
// How long a volume without an intact copy is observed for wrong answers.
constexpr Duration kLostVolumeObservationPeriod = 5s;

WorldConfig DrawWorldConfig(uint64_t seed, bool uses_snapshots, bool uses_quorum) {
  SeededRandom random(seed);
  WorldConfig config{.seed = random.DrawBits()};
  config.server_count = random.DrawElement({2, 3, 3, 4});
  config.disks_per_server = random.DrawElement({1, 1, 2});
  config.host_count = random.DrawElement({2, 2, 3});
  config.volume_count = random.DrawElement({1, 1, 1, 2, 3});
  config.volume_size = random.DrawElement({kMiB + kSectorSize, 8 * kMiB, 256 * kMiB, 256 * kMiB, 6 * kGiB});
  config.disk_bytes_per_second = random.DrawElement({8 * kMiB, 50 * kMiB, 500 * kMiB});
  if (random.DrawBool(0.4)) config.medium.size = kSmallDiskSize;
  config.medium.sector_size = random.DrawElement({512, 4096});
  config.disk.max_latency = random.DrawElement<Duration>({200us, 2ms, 10ms});
  config.network.max_latency = random.DrawElement<Duration>({50us, 500us, 3ms});
  config.network.window_bytes = random.DrawElement({256 * kKiB, 4 * kMiB});
  config.network.bytes_per_second = random.DrawElement<uint64_t>({0, 100 * kMiB});
  if (random.DrawBool(0.3)) config.mirror.stall_timeout = random.DrawDuration(400ms, 1100ms);
  if (random.DrawBool(0.3)) config.mirror.unavailable_timeout = 2s;
  if (random.DrawBool(0.35) || uses_quorum)
    config.quorum_volume_count = random.DrawInteger(1, config.volume_count);
  if (random.DrawBool(0.3)) config.replica.server_bandwidth_bytes_per_second = config.disk_bytes_per_second;
  config.replica.max_resyncs_per_disk = random.DrawElement({1, 2});
  if (random.DrawBool(0.4)) config.control.rebuild_delay = config.control.failed_disk_rebuild_delay = 1s;
  // Most simulated resyncs are shorter than the default.
  if (random.DrawBool(0.8)) config.mirror.resync_checkpoint_interval = random.DrawLogDuration(200us, 50ms);
  config.uses_grants = random.DrawBool();
  config.controller_count = random.DrawElement({1, 2});
  if (random.DrawBool(0.2)) config.control.startup_delay = ControlPolicy{}.startup_delay;
  if (config.server_count > 2 && random.DrawBool(0.4)) {
    config.three_replica_volume_count = random.DrawInteger(1, config.volume_count);
    config.server_count += random.DrawElement({0, 1, 2});
  }
  // Such a disk has units of 16 KiB.
  if (uses_snapshots && config.medium.size > kSmallDiskSize && random.DrawBool(0.2))
    config.medium.size = 2560 * kGiB;
  if (uses_snapshots) config.cloned_replica_count = random.DrawElement({0, 0, 0, 1, 3});
  config.controller_manages_snapshots = uses_snapshots && random.DrawBool();
  spdlog::info("seed={} volume_size={} disk_bytes_per_second={} stall_timeout={}ms quorum_volume_count={}",
               seed, config.volume_size, config.disk_bytes_per_second, config.mirror.stall_timeout / 1ms,
               config.quorum_volume_count);
  return config;
}

WorkloadConfig DrawWorkloadConfig(SeededRandom& random, uint64_t disk_size) {
  WorkloadConfig config;
  config.max_batch_size = random.DrawElement({1, 1, 4, 16});
  config.mean_interval = random.DrawLogDuration(8ms, 200ms) * (config.max_batch_size + 1) / 2;
  config.write_fraction = random.DrawElement({0.05, 0.4, 0.65, 0.65, 0.95});
  config.zeroes_fraction = random.DrawElement({0.0, 0.05, 0.3});
  config.unaligned_fraction = random.DrawElement({0.0, 0.2, 1.0});
  config.large_fraction = random.DrawElement({0.0, 0.0, 0.01});
  if (disk_size > kSmallDiskSize) config.cold_fraction = random.DrawElement({0.02, 0.1, 0.3});
  config.hot_range_count = random.DrawElement({1, 2, 4});
  config.hot_range_size = random.DrawElement({8 * kKiB, 64 * kKiB, 400 * kKiB});
  return config;
}

void DeclareReplicaLost(World& world, VolumeId volume_id, const pb::ReplicaLocation& replica) {
  CountRareBranch("world.attach_needed_operator");
  if (std::ranges::all_of(world.guests(),
                          [&](const Guest& guest) { return HasIntactCopy(world, guest.volume_id()); }))
    return world.admin().DeclareServerLost(replica.server(), /*allows_data_loss=*/true);
  // The command would also accept the loss of another volume's data.
  world.controller().UpdateVolume(volume_id, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    AcceptReplicaLoss(volume, replica.replica_id(), unix_milliseconds);
  });
}

// What an operator does after the faults: attach the volume to one host, and declare a damaged replica lost
// if an attach waits for it.
void AdministerVolume(World& world, VolumeId volume_id) {
  const pb::VolumeRecord& volume = world.GetVolumeRecord(volume_id);
  if (volume.owner_host().empty() || volume.is_repair())
    world.admin().AttachVolume(volume_id, world.hosts().front().name(), AttachKind::kGuest);
  world.admin().DetachStandby(volume_id);
  if (volume.status().state() != pb::AttachmentStatus::OPENING || !HasIntactCopy(world, volume_id)) return;
  // A declaration may leave a stale replica as it is, so the members go first.
  for (const bool is_member : {true, false}) {
    for (const auto& replica : volume.status().replicas()) {
      const pb::ReplicaLocation* location = FindReplica(volume, replica.replica_id());
      if (location != nullptr && (replica.is_missing() || replica.is_rolled_back()) &&
          IsInSync(volume.membership(), replica.replica_id()) == is_member &&
          !ContainsId(volume.layout().lost_replica_ids(), replica.replica_id()))
        return DeclareReplicaLost(world, volume_id, *location);
    }
  }
}

// The runbook's remedy for DATA_UNREADABLE. A target whose version of such a sector may be current waits for
// it.
void OverwriteUnreadableSectors(World& world, VolumeId volume_id) {
  SimulatedAttachment* owner = world.FindOwner(volume_id);
  if (owner == nullptr || world.guest(volume_id).attachments() != std::vector{owner}) return;
  const pb::AttachmentStatus status = owner->product().GetStatus();
  if (status.state() != pb::AttachmentStatus::RESYNCING) return;
  for (const auto& range : status.unreadable().ranges()) {
    const ByteRange volume_range{0, owner->device().GetSize()};
    if (range.offset() >= volume_range.end()) continue;
    for (uint64_t offset = range.offset(); offset < range.offset() + range.length(); offset += kSectorSize) {
      if (!world.corruption().HasLostSector(volume_id, {offset, kSectorSize}, MonotonicTime{}))
        return world.ReportViolation(
            fmt::format("not healed: vol{} cannot read offset={}", volume_id, offset));
    }
    CountRareBranch("world.unreadable_range_overwritten");
    world.guest(volume_id).SubmitRequest(*owner, GuestRequest::Kind::kWrite,
                                         volume_range.Intersect({range.offset(), range.length()}));
  }
}

// Ends drains and declarations.
void AdministerServers(World& world, bool is_restore_overdue) {
  const auto& records = world.controller().etcd().servers;
  for (const SimulatedServer& server : world.servers()) {
    if (!records.contains(server.name())) continue;
    const pb::ServerRecord& record = records.at(server.name());
    if (record.draining() || record.lost() || !record.draining_disk_ids().empty())
      world.admin().DrainServer(server.name(), /*is_cancellation=*/true);
  }
  if (is_restore_overdue && !world.controller().AreVolumesVerified()) world.admin().UnblockRestore();
  world.admin().CheckLastCopies();
}

// The controller replaces such a replica even if it is in sync.
bool HasLostReplica(const pb::VolumeRecord& volume) {
  return std::ranges::any_of(volume.layout().lost_replica_ids(), [&](ReplicaId replica_id) {
    return FindReplica(volume, replica_id) != nullptr;
  });
}

void WaitUntilHealed(World& world, const SeedResult& result) {
  const MonotonicTime observation_end = world.scheduler().GetTime() + kLostVolumeObservationPeriod;
  const MonotonicTime restore_deadline = world.scheduler().GetTime() + kRestoreTimeout;
  const MonotonicTime overwrite_time = world.scheduler().GetTime() + kHealTimeout / 2;
  VolumeId unsettled_volume_id = 0;
  const auto count_kept_sectors = [&] {
    const auto entry = result.branch_counts.find("mirror.unverifiable_sector_kept");
    return entry == result.branch_counts.end() ? 0 : entry->second;
  };
  uint64_t kept_sector_count = count_kept_sectors();
  const auto are_volumes_healed = [&] {
    world.RunFor(200ms);
    AdministerServers(world, world.scheduler().GetTime() >= restore_deadline);
    unsettled_volume_id = 0;
    // A blocked resync meets its sector again in each pass.
    const uint64_t earlier_count = std::exchange(kept_sector_count, count_kept_sectors());
    for (const Guest& guest : world.guests()) {
      const VolumeId volume_id = guest.volume_id();
      AdministerVolume(world, volume_id);
      if (world.scheduler().GetTime() >= overwrite_time && kept_sector_count > earlier_count)
        OverwriteUnreadableSectors(world, volume_id);
      if ((!world.IsSettled(volume_id) || HasLostReplica(world.GetVolumeRecord(volume_id))) &&
          (HasIntactCopy(world, volume_id) || world.scheduler().GetTime() < observation_end))
        unsettled_volume_id = volume_id;
    }
    return unsettled_volume_id == 0;
  };
  if (world.WaitUntil(are_volumes_healed, kHealTimeout) || unsettled_volume_id == 0) return;
  SimulatedAttachment* owner = world.FindOwner(unsettled_volume_id);
  const pb::AttachmentStatus status =
      owner != nullptr ? owner->product().GetStatus() : pb::AttachmentStatus();
  world.ReportViolation(fmt::format("not healed: {} {} copied_bytes={}; {}",
                                    pb::AttachmentStatus::State_Name(status.state()), status.wait_reason(),
                                    status.mirror_counters().resync_copied_bytes(),
                                    DescribeVolumeRecord(world.GetVolumeRecord(unsettled_volume_id))));
}

// Returns the replicas that were declared lost and that a server still holds for a salvage.
std::set<ReplicaId> ListSalvageableReplicas(World& world) {
  std::set<ReplicaId> replica_ids;
  for (SimulatedServer& server : world.servers()) {
    for (const auto listing = server.ListReplicas(); const auto& stored : listing.replicas()) {
      for (const Guest& guest : world.guests()) {
        const auto& volumes = world.controller().etcd().volumes;
        if (volumes.contains(guest.volume_id()) &&
            ContainsId(volumes.at(guest.volume_id()).layout().lost_replica_ids(), stored.replica_id()))
          replica_ids.insert(stored.replica_id());
      }
    }
  }
  return replica_ids;
}

void CheckFinalState(World& world) {
  std::vector<VolumeId> healed_volume_ids;
  for (const Guest& guest : world.guests()) {
    if (world.IsStopped()) return;
    if (!world.IsSettled(guest.volume_id()) && !HasIntactCopy(world, guest.volume_id())) {
      CountRareBranch("world.last_copy_destroyed");
      continue;
    }
    ReadBackVolume(world, guest.volume_id());
    healed_volume_ids.push_back(guest.volume_id());
  }
  if (!world.IsStopped()) CheckStoredReplicas(world, healed_volume_ids);
}

// Counts the rare branches of the calling thread while it exists, and aims faults and snapshots at them.
class BranchRecorder {
 public:
  BranchRecorder(SeedResult& result, World& world, FaultGenerator& faults,
                 std::deque<SnapshotWorkload>& snapshots) {
    static thread_local std::function<void(const char*)> record_branch;
    SeededRandom& random = world.scheduler().random();
    record_branch = [&, fault_probability = random.DrawElement({0.0, 0.2, 0.6})](const char* name) {
      spdlog::log(std::string_view(name).starts_with("fault.") ? spdlog::level::info : spdlog::level::debug,
                  "[{}]", name);
      if (random.DrawBool(fault_probability / static_cast<double>(++result.branch_counts[name])))
        faults.ScheduleImmediateFault();
      for (SnapshotWorkload& workload : snapshots) {
        if (random.DrawBool(0.1 / static_cast<double>(result.branch_counts[name])))
          workload.ScheduleImmediateStep();
      }
    };
    rare_branch_hook = [](const char* name) { record_branch(name); };
  }
  ~BranchRecorder() { rare_branch_hook = nullptr; }
};

}  // namespace

SeedResult RunSeed(uint64_t seed, const std::vector<std::string>& forced_fault_kinds, bool uses_snapshots) {
  SeedResult result;
  World world(DrawWorldConfig(seed, uses_snapshots,
                              std::ranges::count(forced_fault_kinds, "change_fencing_mode") > 0));
  SeededRandom& random = world.scheduler().random();
  std::deque<Workload> workloads;
  for (Guest& guest : world.guests())
    workloads.emplace_back(world.scheduler(), guest, DrawWorkloadConfig(random, world.config().medium.size));
  FaultGenerator faults(world, forced_fault_kinds);
  std::deque<SnapshotWorkload> snapshots;
  for (const Guest& guest : world.guests()) {
    if (uses_snapshots) snapshots.emplace_back(world, guest.volume_id());
  }
  const BranchRecorder recorder(result, world, faults, snapshots);

  world.RunFor(random.DrawDuration(3s, 20s));
  faults.Stop();
  for (SnapshotWorkload& workload : snapshots) workload.Stop();
  // Without load, no later write hides a difference between the replicas.
  if (random.DrawBool()) workloads.clear();
  world.RunFor(SimulatedController::kRecoveryDuration);
  const std::set<ReplicaId> salvageable_ids = ListSalvageableReplicas(world);
  WaitUntilHealed(world, result);
  if (world.violation().empty() && !std::ranges::includes(ListSalvageableReplicas(world), salvageable_ids))
    world.ReportViolation("a replica that was declared lost has been deleted");
  workloads.clear();
  const auto wait_for_recovery = [&] {
    world.RunFor(SimulatedController::kRecoveryDuration);
    WaitUntilHealed(world, result);
  };
  if (faults.RestartCorruptServer()) wait_for_recovery();
  if (world.config().server_count > GetReplicaCount(world.GetVolumeRecord(1).layout()) &&
      world.IsSettled(1) && random.DrawBool(0.1)) {
    CheckIdleRepair(world, 1);
    wait_for_recovery();
  }
  for (SnapshotWorkload& workload : snapshots) {
    workload.CheckSnapshots();
    wait_for_recovery();
    workload.ScrubAndDeleteSnapshots();
    wait_for_recovery();
  }
  snapshots.clear();
  faults.scratch_volume().CheckAndDelete();
  CheckFinalState(world);
  const bool is_restore_suspected = world.controller().etcd().cluster.restore_id() != 0 ||
                                    result.branch_counts.contains("mirror.grant_outdated");
  if (is_restore_suspected && !result.branch_counts.contains("fault.restore_etcd") &&
      !result.branch_counts.contains("fault.roll_back_etcd"))
    world.ReportViolation("false restore: etcd was not restored");

  result.violation = world.violation();
  result.event_count = world.scheduler().GetEventCount();
  for (Guest& guest : world.guests())
    result.request_count += guest.statistics().read_count + guest.statistics().write_count;
  result.final_random_number = random.DrawBits();
  return result;
}

}  // namespace sidewinder
