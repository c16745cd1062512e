#include "tests/simulation/world/simulated_operator.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "controller/operations/attachment_operations.h"
#include "controller/operations/fencing_operations.h"
#include "controller/operations/node_operations.h"
#include "controller/operations/replica_count_operations.h"
#include "controller/operations/restore_operations.h"
#include "policy/fencing.h"
#include "policy/restore_progress.h"
#include "protocol/messages.h"
#include "protocol/replica_label.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

std::vector<ReplicaId> ListIntactMembers(World& world, VolumeId volume_id) {
  std::vector<ReplicaId> replica_ids;
  for (const SimulatedServer& server : world.servers()) {
    for (const auto listing = server.ListReplicas(); const pb::StoredReplica& replica : listing.replicas()) {
      if (IsInSync(world.GetCommittedRecord(volume_id), replica.replica_id()) &&
          !world.IsDamaged(replica.replica_id()))
        replica_ids.push_back(replica.replica_id());
    }
  }
  return replica_ids;
}

// A verification must never wait for such a server.
bool IsServerIntact(World& world, SimulatedServer& server) {
  const auto is_intact = [&](const pb::DiskReport& disk) {
    return disk.disk_id() != 0 && std::ranges::none_of(server.ListCreatedReplicas(disk.index()),
                                                       std::bind_front(&World::IsDamaged, &world));
  };
  return std::ranges::all_of(server.GetReport().disks(), is_intact);
}

}  // namespace

void SimulatedOperator::AttachVolume(VolumeId volume_id, const std::string& host, AttachKind kind) {
  pb::admin::AttachVolumeRequest request;
  request.set_name(world_.GetVolumeRecord(volume_id).layout().name());
  request.set_host(host);
  request.set_takeover(kind == AttachKind::kTakeover);
  request.set_standby(kind == AttachKind::kStandby);
  request.set_request_id(world_.scheduler().random().DrawBits());
  const auto call = world_.controller().StartAdminCall(sidewinder::AttachVolume, request);
  if (request.takeover()) risky_calls_.push_back(call);
}

void SimulatedOperator::DetachStandby(VolumeId volume_id) {
  const std::string& host = world_.GetVolumeRecord(volume_id).standby_host();
  if (!host.empty()) DetachHost(volume_id, host, /*is_forced=*/false);
}

void SimulatedOperator::DetachHost(VolumeId volume_id, const std::string& host, bool is_forced) {
  pb::admin::DetachVolumeRequest request;
  request.set_name(world_.GetVolumeRecord(volume_id).layout().name());
  request.set_host(host);
  request.set_force(is_forced);
  request.set_request_id(world_.scheduler().random().DrawBits());
  const auto call = world_.controller().StartAdminCall(sidewinder::DetachVolume, request);
  if (is_forced) risky_calls_.push_back(call);
}

void SimulatedOperator::SetReplicaCount(VolumeId volume_id, int replica_count) {
  pb::admin::SetReplicaCountRequest request;
  request.set_name(world_.GetVolumeRecord(volume_id).layout().name());
  request.set_replica_count(replica_count);
  request.set_request_id(world_.scheduler().random().DrawBits());
  world_.controller().StartAdminCall(ChangeReplicaCount, request);
}

void SimulatedOperator::SetFencingMode(VolumeId volume_id, bool is_quorum) {
  pb::admin::SetVolumeFencingRequest request;
  request.set_name(world_.GetVolumeRecord(volume_id).layout().name());
  request.set_fencing(FormatFencingMode(is_quorum));
  request.set_request_id(world_.scheduler().random().DrawBits());
  world_.controller().StartAdminCall(SetVolumeFencing, request);
}

void SimulatedOperator::DrainServer(const std::string& server, bool is_cancellation) {
  pb::admin::DrainServerRequest request;
  request.set_server(server);
  request.set_cancel(is_cancellation);
  world_.controller().StartAdminCall(sidewinder::DrainServer, request);
}

void SimulatedOperator::DeclareServerLost(const std::string& server, bool allows_data_loss) {
  pb::admin::DeclareServerLostRequest request;
  request.set_server(server);
  request.set_apply_if_safe(true);
  request.set_allow_data_loss(allows_data_loss);
  const auto call = world_.controller().StartAdminCall(sidewinder::DeclareServerLost, request);
  if (allows_data_loss) risky_calls_.push_back(call);
}

void SimulatedOperator::UnblockRestore() {
  SimulatedController& controller = world_.controller();
  const pb::ClusterRecord& cluster = controller.etcd().cluster;
  if (!controller.HasNoticedRestore()) {
    CountRareBranch("world.restore_unnoticed");
    return controller.AssumeNothingLost();
  }
  CountRareBranch("world.restore_needed_operator");
  if (cluster.confirmed_restore_id() != cluster.restore_id())
    return controller.StartOperation("confirm the servers", ConfirmServers);
  for (const SimulatedServer& server : world_.servers()) AbandonAwaitedServer(server.name());
}

void SimulatedOperator::AbandonAwaitedServer(const std::string& server) {
  std::vector<pb::VolumeRecord> volumes;
  bool has_excluded_volume = false;
  for (const auto& [volume_id, volume] : world_.controller().etcd().volumes) {
    const auto& hashes = volume.recovery().awaited_server_hashes();
    // Rule 3 covers such a volume even if its verification does not wait for `server`.
    if (volume_id <= world_.guests().size() && ListIntactMembers(world_, volume_id).empty()) {
      has_excluded_volume = true;
      continue;
    }
    if (std::ranges::count(hashes, HashServerName(server)) + std::ranges::count(hashes, 0) == 0) continue;
    if (volume_id > world_.guests().size() || !IsServerIntact(world_, world_.FindServer(server))) {
      volumes.push_back(volume);
      if (volume_id <= world_.guests().size()) RecordLastCopy(volume_id, server);
    } else {
      has_excluded_volume = true;
    }
  }
  if (volumes.empty()) return;
  if (!has_excluded_volume) return DeclareServerLost(server, /*allows_data_loss=*/true);
  // The command would also cover that volume.
  for (pb::VolumeRecord& volume : volumes) {
    AbandonServer(volume, server, world_.controller().etcd().cluster.restore_id());
    world_.controller().StoreVolume(volume);
  }
}

void SimulatedOperator::RecordLastCopy(VolumeId volume_id, const std::string& server) {
  const std::vector<ReplicaId> replica_ids = ListIntactMembers(world_, volume_id);
  const auto is_member = [&](const pb::StoredReplica& replica) {
    return replica.replica_id() == replica_ids.front();
  };
  if (replica_ids.size() == 1 &&
      std::ranges::any_of(world_.FindServer(server).ListReplicas().replicas(), is_member))
    last_copies_[volume_id] = replica_ids.front();
}

void SimulatedOperator::CheckLastCopies() {
  for (const auto& [volume_id, replica_id] : last_copies_) {
    if (ContainsId(world_.GetVolumeRecord(volume_id).layout().lost_replica_ids(), replica_id))
      world_.ReportViolation(
          fmt::format("volume lost: the only intact replica of vol{} was given up", volume_id));
  }
  std::erase_if(last_copies_, [this](const auto& entry) { return world_.IsSettled(entry.first); });
}

bool SimulatedOperator::FinishRestore(const std::string& lost_server) {
  const auto is_verified = [this] { return world_.controller().AreVolumesVerified(); };
  if (world_.WaitUntil(is_verified, 5s)) return true;
  world_.controller().StartOperation("confirm the servers", ConfirmServers);
  if (!lost_server.empty()) DeclareServerLost(lost_server, /*allows_data_loss=*/true);
  return world_.WaitUntil(is_verified);
}

bool SimulatedOperator::IsRunningRiskyCall() const {
  return std::ranges::any_of(risky_calls_, [](const auto& call) { return !call.expired(); });
}

}  // namespace sidewinder
