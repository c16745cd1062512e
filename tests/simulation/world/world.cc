#include "tests/simulation/world/world.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/coverage.h"
#include "base/status_macros.h"
#include "controller/operations/volume_creation.h"
#include "mirror/io/write_path.h"
#include "policy/fencing.h"
#include "protocol/messages.h"
#include "tests/simulation/world/clone_source.h"
#include "tests/simulation/world/trace.h"

namespace sidewinder {
namespace {

constexpr Duration kPollInterval = 10ms;
// By MirrorEvent::Kind.
constexpr std::array kEventBranchNames = {
    "world.serving",    "world.ejected", "world.retired",  "world.rejoined",   "world.rolled_back",
    "world.unverified", "world.fenced",  "world.repaired", "world.unreadable", "world.unverified_copy"};

template <typename Node>
Node& FindNode(std::deque<Node>& nodes, const std::string& name) {
  const auto node = std::ranges::find(nodes, name, &SimulatedNode::name);
  SW_CHECK(node != nodes.end());
  return *node;
}

// CreateVolume would choose the ids and the disks.
absl::Status CreateFixedVolume(const pb::VolumeLayout& layout, const ControllerContext& context) {
  SW_CHECK(context.cache.SynchronizeWithEtcd());
  for (const pb::ReplicaLocation& replica : layout.replicas())
    SW_RETURN_IF_ERROR(context.nodes.CreateReplica(layout, replica));
  return CommitVolume(context, layout, /*request_id=*/0, {.kind = "volume_created", .volume = layout.name()})
      .status();
}

absl::Status CreateFixedClone(const pb::VolumeLayout& layout, const ControllerContext& context) {
  SW_CHECK(context.cache.SynchronizeWithEtcd());
  const auto [parent_id, snapshot_id] = CloneSource::kSnapshotKey;
  for (const pb::ReplicaLocation& replica : layout.replicas()) {
    CloneParent parent{replica, snapshot_id, /*origin_snapshot_id=*/snapshot_id};
    parent.replica.set_replica_id(parent_id);
    SW_RETURN_IF_ERROR(context.nodes.CreateReplica(layout, replica, /*is_replacement=*/false, parent));
  }
  return CommitVolume(context, layout, /*request_id=*/0, {.kind = "volume_created", .volume = layout.name()},
                      /*has_data=*/true)
      .status();
}

}  // namespace

World::World(const WorldConfig& config)
    : config_(config), scheduler_(config.seed), network_(scheduler_, config.network) {
  SetTraceClock(&scheduler_);
  controller_.Start();
  for (int index = 0; index < config.server_count; ++index)
    servers_.emplace_back(*this, fmt::format("server{}", index)).Start();
  for (int index = 0; index < config.host_count; ++index)
    hosts_.emplace_back(*this, fmt::format("host{}", index)).Start();
  for (int index = 0; index < config.volume_count; ++index) guests_.emplace_back(*this, index + 1);
  CreateVolumes();
}

World::~World() {
  controller_.Crash();  // Its threads refer to the other nodes while they unwind.
  SetTraceClock(nullptr);
}

void World::CreateVolumes() {
  for (const SimulatedServer& server : servers_) {
    SW_CHECK(WaitUntil(
        [&] { return std::ranges::count(server.GetReport().disks(), 0, &pb::DiskReport::disk_id) == 0; }));
  }
  SW_CHECK(WaitUntil([&] { return controller_.etcd().servers.size() == servers_.size(); }));
  for (const Guest& guest : guests_) {
    const pb::VolumeLayout layout = MakeInitialLayout(guest.volume_id());
    config_.cloned_replica_count > 0
        ? CreateClone(layout)
        : controller_.StartOperation("create a volume", std::bind_front(CreateFixedVolume, layout));
  }
  SW_CHECK(WaitUntil([&] { return controller_.etcd().volumes.size() == guests_.size(); }));
  for (const Guest& guest : guests_)
    AttachVolume(guest.volume_id(), hosts_[(guest.volume_id() - 1) % hosts_.size()], AttachKind::kGuest);
  for (const Guest& guest : guests_) {
    if (!WaitUntil([&] { return IsSettled(guest.volume_id()); }))
      ReportViolation("not healed: a new volume does not serve");
  }
}

void World::CreateClone(pb::VolumeLayout layout) {
  constexpr uint64_t kWriteCount = 8;
  constexpr uint64_t kWriteSize = 20 * kKiB + kSectorSize;
  LinearizabilityChecker& checker = guest(layout.volume_id()).checker();
  std::deque<Frame> writes;
  for (uint64_t index = 0; index < kWriteCount; ++index) {
    const ByteRange range{AlignDown(layout.size_bytes() / kWriteCount * index, kSectorSize), kWriteSize};
    const auto write_id = checker.StartWrite(range);
    const Buffer data = checker.BuildWriteData(write_id);
    writes.push_back({MakeWriteHeader(range, data, write_id), data});
    checker.FinishWrite(write_id, /*is_acknowledged=*/true);
  }
  while (layout.replicas_size() > config_.cloned_replica_count) layout.mutable_replicas()->RemoveLast();
  std::deque<CloneSource> sources;
  for (const pb::ReplicaLocation& replica : layout.replicas()) {
    SimulatedServer& server = FindServer(replica.server());
    sources.emplace_back(server.service(replica.disk_index()), network_, server.loop(), writes);
  }
  SW_CHECK(WaitUntil([&] { return std::ranges::all_of(sources, &CloneSource::IsReady); }));
  controller_.StartOperation("create a clone", std::bind_front(CreateFixedClone, layout));
  SW_CHECK(WaitUntil([&] { return controller_.etcd().volumes.contains(layout.volume_id()); }));
  sources.clear();
  RunFor(100ms);
}

pb::VolumeLayout World::MakeInitialLayout(VolumeId volume_id) {
  pb::VolumeLayout layout;
  layout.set_volume_id(volume_id);
  layout.set_name(fmt::format("vol{}", volume_id));
  layout.set_size_bytes(config_.volume_size);
  std::vector<uint64_t> server_indexes{volume_id - 1, volume_id};
  if (std::cmp_less_equal(volume_id, config_.three_replica_volume_count))
    server_indexes.push_back(volume_id + 1);
  if (config_.has_common_server) server_indexes = {0, 1 + (volume_id - 1) % (servers_.size() - 1)};
  SetReplicaCount(layout, server_indexes.size());
  layout.set_is_quorum_requested(std::cmp_less_equal(volume_id, config_.quorum_volume_count));
  for (const uint64_t server_index : server_indexes) {
    const SimulatedServer& server = servers_[server_index % servers_.size()];
    pb::ReplicaLocation& replica = *layout.add_replicas();
    replica.set_replica_id(scheduler_.random().DrawBits());
    replica.set_server(server.name());
    replica.set_data_address(server.GetAddress());
    replica.set_disk_index((volume_id - 1) % config_.disks_per_server);
    replica.set_disk_id(server.GetReport().disks(replica.disk_index()).disk_id());
  }
  return layout;
}

SimulatedServer& World::FindServer(const std::string& name) { return FindNode(servers_, name); }

SimulatedHost& World::FindHost(const std::string& name) { return FindNode(hosts_, name); }

SimulatedAttachment* World::FindOwner(VolumeId volume_id) {
  const std::string& host = GetVolumeRecord(volume_id).owner_host();
  return host.empty() ? nullptr : FindHost(host).FindAttachment(volume_id);
}

bool World::IsSettled(VolumeId volume_id) {
  const pb::VolumeRecord& volume = GetVolumeRecord(volume_id);
  SimulatedAttachment* owner = FindOwner(volume_id);
  const int replica_count = GetReplicaCount(volume.layout());
  if (owner == nullptr || guest(volume_id).attachments() != std::vector{owner} ||
      volume.transition() != pb::VolumeRecord::NONE || volume.layout().replicas_size() != replica_count ||
      HasRetiringReplica(volume) || !controller_.IsVerified(volume) ||
      IsQuorumEffective(volume) != volume.layout().is_quorum_requested() ||
      volume.membership().in_sync_replica_ids_size() != replica_count) {
    return false;
  }
  const pb::AttachmentStatus status = owner->product().GetStatus();
  return status.state() == pb::AttachmentStatus::HEALTHY && status.generation() == volume.generation() &&
         status.unreconciled_bytes() == 0 &&
         status.assignment().layout().revision() == volume.layout().revision() &&
         std::ranges::all_of(status.replicas(), &pb::AttachmentStatus::Replica::is_connected) &&
         std::ranges::none_of(status.replicas(), &pb::AttachmentStatus::Replica::is_rolled_back);
}

bool World::WaitUntil(absl::FunctionRef<bool()> condition, Duration timeout) {
  // Far more events than any workload causes in one interval.
  constexpr uint64_t kMaxEventsPerInterval = 2'000'000;
  const MonotonicTime deadline = scheduler_.GetTime() + timeout;
  while (!IsStopped()) {
    if (condition()) return true;
    if (scheduler_.GetTime() >= deadline) break;
    const uint64_t max_event_count = scheduler_.GetEventCount() + kMaxEventsPerInterval;
    if (scheduler_.RunUntil([&] { return scheduler_.GetEventCount() > max_event_count; },
                            std::min(kPollInterval, deadline - scheduler_.GetTime()))) {
      ReportViolation("busy loop: virtual time does not advance");
    }
  }
  return false;
}

void World::RunFor(Duration duration) {
  WaitUntil([] { return false; }, duration);
}

void World::AttachVolume(VolumeId volume_id, const SimulatedHost& host, AttachKind kind) {
  controller_.UpdateVolume(volume_id, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    AssignHost(volume, host.name(), kind, unix_milliseconds).IgnoreError();
  });
}

void World::SetBlocked(const SimulatedNode& source, const SimulatedNode& destination, bool is_blocked) {
  spdlog::info("{} to {} is_blocked={}", source.name(), destination.name(), is_blocked);
  impairments_.SetImpaired(MakePathSubject(source.name(), destination.name()), source.name(), is_blocked);
  network_.SetBlocked(source.name(), destination.name(), is_blocked);
}

void World::SetCallsDelayed(bool are_calls_delayed) {
  spdlog::info("are_calls_delayed={}", are_calls_delayed);
  impairments_.SetImpaired(controller_.name(), "delay", are_calls_delayed);
  are_calls_delayed_ = are_calls_delayed;
}

Duration World::DrawCallDelay() {
  return scheduler_.random().DrawLogDuration(100us, are_calls_delayed_ ? 5s : 3ms);
}

void World::ReplaceDisk(SimulatedServer& server, uint32_t disk_index, SparseImage contents) {
  spdlog::info("{} is replaced", MakeDiskSubject(server.name(), disk_index));
  server.LoseDiskPower();
  server.ReplaceDisk(disk_index, std::move(contents));
  RecordDamagedDisk(server, disk_index);
}

void World::RecordDamagedDisk(SimulatedServer& server, uint32_t disk_index) {
  for (const ReplicaId replica_id : server.ListCreatedReplicas(disk_index)) {
    damage_times_[replica_id] = scheduler_.GetTime();
    ever_damaged_ids_.insert(replica_id);
  }
}

void World::RecordReplicaInUse(ReplicaId replica_id, MonotonicTime time) {
  if (const auto entry = unreadable_journal_times_.find(replica_id);
      entry != unreadable_journal_times_.end() && entry->second < time)
    unreadable_journal_times_.erase(entry);
  const auto damage = damage_times_.find(replica_id);
  if (damage == damage_times_.end() || damage->second >= time) return;
  damage_times_.erase(damage);
}

void World::RecordFlagWithoutMarks(ReplicaId replica_id) {
  if (unreadable_journal_times_.contains(replica_id) &&
      damage_times_.emplace(replica_id, scheduler_.GetTime()).second)
    CountRareBranch("world.unverifiable_replica_flagged");
}

void World::RecordCommit(VolumeId volume_id, const pb::MembershipRecord& record) {
  if (record.in_sync_replica_ids().empty())
    ReportViolation(fmt::format("empty set: vol{} committed no replica", volume_id));
  if (GetVersion(record) <= GetVersion(committed_records_[volume_id])) return;
  spdlog::info("vol{} commits {}", volume_id, DescribeMembership(record));
  corruption_.UpdateLostSectors(volume_id);
  intact_copies_.RecordCommit(volume_id, record);
  committed_records_[volume_id] = record;
}

void World::RecordStoredRecord(const pb::StoredReplica& replica, bool is_final) {
  spdlog::info("replica_id={:016x} holds {}", replica.replica_id(), DescribeMembership(replica.record()));
  pb::MembershipRecord& record = stored_records_[replica.volume_id()][replica.replica_id()];
  if (is_final || !IsDamaged(replica.replica_id()) || GetVersion(replica.record()) > GetVersion(record))
    record = replica.record();
}

pb::MembershipRecord World::GetHighestStoredRecord(VolumeId volume_id) {
  pb::MembershipRecord highest_record;
  for (const auto& [replica_id, record] : stored_records_[volume_id]) {
    // A withdrawal that was destroyed with its disk no longer refutes the prepared record.
    if (IsDamaged(replica_id) &&
        std::ranges::is_permutation(record.in_sync_replica_ids(),
                                    committed_records_[volume_id].in_sync_replica_ids()))
      continue;
    if (GetVersion(record) > GetVersion(highest_record)) highest_record = record;
  }
  return highest_record;
}

void World::RecordMirrorEvent(const MirrorEvent& event) {
  mirror_events_.push_back(event);
  CountRareBranch(kEventBranchNames.at(static_cast<size_t>(event.kind)));
}

void World::AbandonRun() {
  CountRareBranch("world.run_abandoned");
  is_abandoned_ = true;
}

void World::ReportViolation(const std::string& description) {
  if (IsStopped()) return;
  spdlog::error("VIOLATION {}", description);
  violation_ = fmt::format("{} (at {:.6f} s)", description, ToSeconds(scheduler_.GetElapsedTime()));
}

}  // namespace sidewinder
