#include "controller/operations/restore_operations.h"

#include <fmt/format.h>

#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "policy/restore_progress.h"

namespace sidewinder {
namespace {

absl::Status RegisterListedServer(const ControllerContext& context, const std::string& name) {
  const bool is_known = context.cache.ReadIndex(
      [&](const FleetIndex& index) { return index.topology().FindServer(name) != nullptr; });
  if (is_known || !ValidateName("server", name).ok()) return absl::OkStatus();
  const auto store = [&](Transaction& transaction) {
    if (transaction.value.has_server()) return absl::OkStatus();
    transaction.value.mutable_server()->mutable_registration()->set_name(name);
    transaction.value.mutable_server()->mutable_search();
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeServerKey(name), store).status();
}

}  // namespace

absl::Status DeclareRestore(const ControllerContext& context) {
  SW_RETURN_IF_ERROR(context.cache.CheckReady());
  SW_RETURN_IF_ERROR(context.restore_detector.RecordRestore("declared by " + context.actor, UINT64_MAX,
                                                            /*is_detected=*/false));
  context.cache.SynchronizeWithEtcd();
  return absl::OkStatus();
}

absl::Status ConfirmServers(const ControllerContext& context) {
  const auto confirm = [&](Transaction& transaction) {
    pb::ClusterRecord& cluster = *transaction.value.mutable_cluster();
    if (cluster.restore_id() == 0)
      return absl::FailedPreconditionError(
          "no restore of etcd is recorded; run `controller declare-restore` first");
    cluster.set_confirmed_restore_id(cluster.restore_id());
    transaction.events.push_back(MakeEvent({.kind = "servers_confirmed", .actor = context.actor}));
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), confirm).status();
}

absl::Status ConfirmEtcd(const ControllerContext& context) {
  SW_RETURN_IF_ERROR(EndUnconfirmedRestart(context, UINT64_MAX));
  context.store.RecordEvent(MakeEvent({.kind = "etcd_confirmed", .actor = context.actor}));
  return absl::OkStatus();
}

absl::Status EndUnconfirmedRestart(const ControllerContext& context, uint64_t max_term_id) {
  const auto clear = [&](Transaction& transaction) {
    pb::ClusterRecord& cluster = *transaction.value.mutable_cluster();
    if (cluster.unconfirmed_restart().term_id() <= max_term_id) cluster.clear_unconfirmed_restart();
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), clear).status();
}

absl::Status AbandonAwaitedOwner(const ControllerContext& context, const std::string& name,
                                 uint64_t request_id, absl::FunctionRef<absl::Status()> check_request) {
  constexpr Duration kVerificationTimeout = 6s;
  const auto get_recovery = [&] {
    const SharedVolume volume =
        context.cache.ReadIndex([&](const FleetIndex& index) { return index.FindVolumeByName(name); });
    return volume ? volume->recovery() : pb::VolumeRecord::Recovery();
  };
  if (!get_recovery().awaits_owner()) return absl::OkStatus();
  SW_RETURN_IF_ERROR(check_request());
  const auto abandon = [&](Transaction& transaction) {
    const pb::VolumeRecord& volume = transaction.value.volume();
    if (volume.recovery().awaits_owner() && !WasRequestApplied(volume, request_id))
      transaction.value.mutable_volume()->mutable_recovery()->set_is_owner_abandoned(true);
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateValue(MakeVolumeKey(name), abandon).status());
  const MonotonicTime deadline = GetMonotonicTime() + kVerificationTimeout;
  while (get_recovery().is_owner_abandoned() && GetMonotonicTime() < deadline) SleepFor(100ms);
  // The caller is about to fail, so the owner must not be given up later.
  const auto withdraw = [](Transaction& transaction) {
    if (transaction.value.volume().recovery().is_owner_abandoned())
      transaction.value.mutable_volume()->mutable_recovery()->clear_is_owner_abandoned();
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeVolumeKey(name), withdraw).status();
}

std::string DescribeDeletedVolume(VolumeId volume_id) { return fmt::format("volume_id={:016x}", volume_id); }

std::set<std::string> ListDeletionDetails(const FleetIndex& index) {
  std::set<std::string> details;
  for (const auto& [key, event] : index.events()) {
    if (event->kind() == "volume_deleted" && event->host().empty()) details.insert(event->detail());
  }
  return details;
}

absl::StatusOr<bool> DeleteUnverifiedVolume(const ControllerContext& context, const std::string& name,
                                            VolumeId volume_id, VolumeCheck check) {
  const SharedVolume cached =
      context.cache.ReadIndex([&](const FleetIndex& index) { return index.FindVolumeByName(name); });
  if (!cached || !cached->has_recovery()) return false;
  bool is_deleted = false;
  const auto erase_record = [&](Transaction& transaction) {
    const pb::VolumeRecord& volume = transaction.value.volume();
    const pb::VolumeRecord::Recovery& recovery = volume.recovery();
    is_deleted = recovery.restore_id() == context.cache.GetRestoreId() &&
                 !recovery.awaited_server_hashes().empty() && !recovery.is_attached() &&
                 (volume_id == 0 || volume_id == volume.layout().volume_id());
    if (!is_deleted) return absl::OkStatus();
    SW_RETURN_IF_ERROR(check(volume));
    transaction.events.push_back(MakeEvent({.kind = "volume_deleted",
                                            .volume = name,
                                            .detail = DescribeDeletedVolume(volume.layout().volume_id()),
                                            .actor = context.actor}));
    transaction.value.clear_record();
    return absl::OkStatus();
  };
  SW_RETURN_IF_ERROR(context.store.UpdateValue(MakeVolumeKey(name), erase_record).status());
  return is_deleted;
}

absl::Status RevokeVerification(const ControllerContext& context, const pb::VolumeLayout& layout) {
  const auto revoke = [&](Transaction& transaction) {
    const uint64_t restore_id = context.cache.GetRestoreId();
    const pb::VolumeRecord& volume = transaction.value.volume();
    // A takeover must get through even if the host repeats its claim.
    if (volume.layout().volume_id() == layout.volume_id() && IsVolumeVerified(volume, restore_id))
      EditRecovery(*transaction.value.mutable_volume(), restore_id).set_awaits_owner(true);
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeVolumeKey(layout.name()), revoke).status();
}

absl::Status RecordSkippedServers(const ControllerContext& context,
                                  const std::vector<pb::SkippedServer>& servers) {
  const bool are_listed = context.cache.ReadIndex([&](const FleetIndex& index) {
    return std::ranges::all_of(servers,
                               std::bind_front(IsServerListedAsSkipped, std::cref(index.topology().cluster)));
  });
  if (are_listed) return absl::OkStatus();
  const auto add_servers = [&](Transaction& transaction) {
    for (const auto& server : servers) AddSkippedServer(*transaction.value.mutable_cluster(), server);
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), add_servers).status();
}

absl::StatusOr<pb::EtcdPosition> ExchangePosition(const ControllerContext& context, const Identity& node,
                                                  const pb::EtcdPosition& position) {
  RestoreDetector& detector = context.restore_detector;
  SW_ASSIGN_OR_RETURN(const bool is_lost, IsPositionLost(context.cache, position));
  if (!is_lost) {
    detector.CountRestartWitness(context.cache, MakeNodeSubject(GetRoleName(node.role), node.name), position);
  } else if (node.role == Role::kServer || context.access.IsPositionAuthentic(position)) {
    SW_RETURN_IF_ERROR(detector.CheckPosition(context.cache, node.name, position));
  } else {
    for (const SharedVolume& volume :
         context.cache.ReadIndex([&](const FleetIndex& index) { return index.ListHostVolumes(node.name); }))
      SW_RETURN_IF_ERROR(RevokeVerification(context, volume->layout()));
  }
  pb::EtcdPosition next_position = GetCachedPosition(context.cache);
  if (node.role == Role::kHost) context.access.SignPosition(next_position);
  return next_position;
}

absl::StatusOr<pb::ServerList> ExchangeServerList(const ControllerContext& context,
                                                  const pb::ServerHeartbeat& heartbeat) {
  SW_ASSIGN_OR_RETURN(const bool is_lost, IsPositionLost(context.cache, heartbeat.etcd_position()));
  if (is_lost) {
    for (const std::string& name : heartbeat.servers().names())
      SW_RETURN_IF_ERROR(RegisterListedServer(context, name));
    const auto& skipped_servers = heartbeat.servers().skipped_servers();
    SW_RETURN_IF_ERROR(RecordSkippedServers(context, {skipped_servers.begin(), skipped_servers.end()}));
  }
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    return MakeServerList(index.topology(), heartbeat.servers(), heartbeat.etcd_position(), is_lost);
  });
}

}  // namespace sidewinder
