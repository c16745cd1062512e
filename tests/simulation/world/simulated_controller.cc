#include "tests/simulation/world/simulated_controller.h"

#include <spdlog/spdlog.h>

#include "base/coverage.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/volume_operations.h"
#include "protocol/messages.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

constexpr Duration kLeaseCheckInterval = 500ms;

auto GetAssignmentVersion(const pb::VolumeRecord& volume) {
  return std::pair(volume.assignment_sequence(), volume.layout().revision());
}

auto GetRecordVersion(const pb::VolumeRecord& volume) {
  return std::tuple(GetAssignmentVersion(volume), volume.restore_id(), volume.generation(), volume.clean(),
                    GetVersion(volume.membership()), volume.has_recovery(), volume.recovery().wait_reason());
}

}  // namespace

void SimulatedController::CreateProcess() {
  for (int index = 0; index < world_.config().controller_count; ++index)
    processes_.emplace_back(world_, fmt::format("controller{}", index), etcd_);
  SetClockOffset(clock_offset_);
  RunPeriodically(kLeaseCheckInterval, [this] { etcd_.AdvanceTime(kLeaseCheckInterval); });
}

void SimulatedController::DestroyProcess() {
  SetControllerPaused(false);
  processes_.clear();
}

ControllerProcess& SimulatedController::DrawProcess() {
  return processes_[world_.scheduler().random().DrawIndex(processes_.size())];
}

void SimulatedController::SetClockOffset(Duration offset) {
  clock_offset_ = offset;
  if (IsRunning()) processes_.front().environment().SetClockOffset(offset);
}

void SimulatedController::SetControllerPaused(bool is_paused) {
  if (!IsRunning() || processes_.front().loop().IsPaused() == is_paused) return;
  spdlog::info("controller0 is_paused={}", is_paused);
  world_.impairments().SetImpaired(name(), "paused", is_paused);
  is_paused ? processes_.front().loop().Pause() : processes_.front().loop().Resume();
}

void SimulatedController::HandleEtcdChanges(const etcd::WatchResponse& changes) {
  for (ControllerProcess& process : processes_) process.etcd_client().QueueChanges(changes);
  has_created_volumes_ |= std::ssize(etcd().volumes) >= world_.config().volume_count;
  if (!has_created_volumes_) early_snapshots_.push_back(etcd());
  ObserveVolumes();
}

const pb::VolumeRecord& SimulatedController::GetVolumeRecord(VolumeId volume_id) const {
  const auto entry = etcd().volumes.find(volume_id);
  const bool is_lost = entry == etcd().volumes.end() || entry->second.layout().replicas().empty();
  return is_lost ? lost_volumes_.at(volume_id) : entry->second;
}

bool SimulatedController::AreVolumesVerified() const {
  const auto is_verified = [this](const auto& entry) { return IsVerified(GetVolumeRecord(entry.first)); };
  return std::ranges::all_of(etcd().volumes,
                             [this](const auto& entry) { return IsVerified(entry.second); }) &&
         std::ranges::all_of(lost_volumes_, is_verified);
}

void SimulatedController::ObserveVolumes() {
  for (const auto& [volume_id, volume] : etcd().volumes) {
    pb::VolumeRecord& observed = observed_volumes_[volume_id];
    if (GetRecordVersion(observed) == GetRecordVersion(volume)) continue;
    if (observed.assignment_sequence() != volume.assignment_sequence() ||
        observed.restore_id() != volume.restore_id())
      world_.impairments().RecordIncident(volume.layout().name());
    spdlog::info("etcd: {}", DescribeVolumeRecord(volume));
    CountRareBranch("world.etcd_transaction");
    observed = volume;
  }
  world_.impairments().SetImpaired(name(), "restore", !AreVolumesVerified());
}

void SimulatedController::StartOperation(std::string description,
                                         std::function<absl::Status(const ControllerContext&)> operation,
                                         std::function<void()> handle_success) {
  if (!IsRunning()) return;
  spdlog::info("{}", description);
  ControllerProcess& process = DrawProcess();
  process.environment().StartDetachedThread([&process, description = std::move(description),
                                             operation = std::move(operation),
                                             handle_success = std::move(handle_success)] {
    const absl::Status status = operation(process.context());
    if (process.environment().is_stopped()) return spdlog::info("{}: no reply", description);
    spdlog::info("{}: {}", description, status.ToString());
    if (status.ok() && handle_success) handle_success();
  });
}

void SimulatedController::MoveReplica(VolumeId volume_id, ReplicaId replica_id) {
  const pb::VolumeRecord& volume = GetVolumeRecord(volume_id);
  pb::admin::MoveVolumeRequest request;
  request.set_name(volume.layout().name());
  request.set_from_server(FindReplica(volume, replica_id)->server());
  StartAdminCall(MoveVolume, request);
}

void SimulatedController::ResizeVolume(VolumeId volume_id, uint64_t size_bytes) {
  pb::admin::ResizeVolumeRequest request;
  request.set_name(GetVolumeRecord(volume_id).layout().name());
  request.set_size_bytes(size_bytes);
  StartAdminCall(sidewinder::ResizeVolume, request);
}

void SimulatedController::UpdateVolume(VolumeId volume_id,
                                       absl::FunctionRef<void(pb::VolumeRecord&, uint64_t)> update) {
  pb::VolumeRecord volume = GetVolumeRecord(volume_id);
  if (!IsRunning() || !IsVerified(volume)) return;
  const auto assignment_version = GetAssignmentVersion(volume);
  update(volume, processes_.front().environment().GetUnixTime() / 1ms);
  StoreVolume(volume);
  if (GetAssignmentVersion(volume) == assignment_version) return;
  StartOperation("deliver the assignments of " + volume.layout().name(),
                 [volume](const ControllerContext& context) mutable {
                   return DeliverAssignments(context, volume).status();
                 });
}

void SimulatedController::StoreVolume(const pb::VolumeRecord& volume) {
  pb::StoredValue value;
  *value.mutable_volume() = volume;
  etcd_.ApplyOperation(MakePutOperation(MakeVolumeKey(volume.layout().name()), value));
}

void SimulatedController::UpdateServer(const std::string& server,
                                       absl::FunctionRef<void(pb::ServerRecord&)> update) {
  pb::StoredValue value;
  *value.mutable_server() = etcd().servers.at(server);
  update(*value.mutable_server());
  etcd_.ApplyOperation(MakePutOperation(MakeServerKey(server), value));
}

void SimulatedController::SetServerDraining(const std::string& server, bool is_draining) {
  UpdateServer(server, [&](pb::ServerRecord& record) { record.set_draining(is_draining); });
}

void SimulatedController::RestoreEtcd(EtcdContent snapshot) {
  snapshot.raft_index = EtcdContent::kInitialRaftIndex;
  snapshot_restore_id_ = snapshot.cluster.restore_id();
  RollBackEtcd(std::move(snapshot));
}

void SimulatedController::RollBackEtcd(EtcdContent copy) {
  Crash();
  spdlog::info("etcd is restored");
  for (const Guest& guest : world_.guests()) {
    pb::VolumeRecord volume = GetVolumeRecord(guest.volume_id());
    volume.mutable_recovery();
    lost_volumes_[guest.volume_id()] = std::move(volume);
  }
  ++copy.raft_term;
  etcd_.Restart(std::move(copy));
  observed_volumes_.clear();
  ObserveVolumes();
  Start();
}

}  // namespace sidewinder
