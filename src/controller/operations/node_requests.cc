#include "controller/operations/node_requests.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "controller/operations/access_operations.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/attachment_operations.h"
#include "controller/operations/host_reconciliation.h"
#include "controller/operations/restore_operations.h"
#include "controller/operations/volume_operations.h"
#include "policy/delayed_call.h"
#include "policy/etcd_restart.h"
#include "policy/grants.h"
#include "policy/guest_hosts.h"
#include "policy/restore_progress.h"
#include "policy/server_record.h"
#include "policy/snapshot_catalog.h"
#include "policy/traffic.h"
#include "service/address.h"

namespace sidewinder {
namespace {

// Beyond these rates for the whole fleet, heartbeats become less frequent than one a second. A server's
// heartbeat usually writes its disks' marks to etcd; a host's usually writes nothing.
constexpr int kHostHeartbeatsPerSecond = 1000;
constexpr int kServerHeartbeatsPerSecond = 100;
// The log drops its oldest events, so events from a later time would displace all real ones for good.
constexpr Duration kMaxEventClockLead = 10min;
// For how long etcd may be silent before a waiting call, and before all hosts, move to another controller.
// The latter outlasts an election in etcd.
constexpr Duration kProbeEtcdTimeout = 500ms;
constexpr Duration kHeartbeatEtcdTimeout = 2s;
// PermissionDenied would stop a running guest, although the volume may be missing only from a restored
// snapshot.
constexpr absl::StatusCode kUnknownServedVolumeCode = absl::StatusCode::kUnavailable;

void AddGenerations(const ControllerContext& context, const pb::ServerReport& report,
                    pb::HeartbeatReply& reply) {
  reply.set_supports_generations(true);
  const auto find_generations = [&](const FleetIndex& index) {
    return FindUnconfirmedGenerations(report, index.topology().cluster.restore_id(), [&](VolumeId volume_id) {
      return index.FindVolumeById(volume_id).get();
    });
  };
  // An orphaned replica stays unconfirmed, and must not cost a read of etcd per heartbeat.
  if (!context.cache.ReadIndex(find_generations).empty() &&
      context.restore_detector.CheckStartupDelay(/*create_revision=*/0).ok() &&
      context.cache.SynchronizeWithEtcd())
    *reply.mutable_generations() = context.cache.ReadIndex(find_generations);
}

// Heartbeats are ordered by the server's clock, which may have been set back during a restart. Returns the id
// of the registered process if `heartbeat` seems to precede it, but its sender is the one that runs now.
std::optional<uint64_t> FindSupersededInstance(const ControllerContext& context,
                                               const pb::ServerHeartbeat& heartbeat) {
  const pb::ServerRegistration& sender = heartbeat.registration();
  const auto stored_id = context.cache.ReadIndex([&](const FleetIndex& index) -> std::optional<uint64_t> {
    const pb::ServerRecord* server = index.topology().FindServer(sender.name());
    if (server == nullptr || server->registration().instance_id() == sender.instance_id() ||
        !IsDelayedCall(heartbeat.unix_microseconds(), server->registration().start_unix_microseconds()))
      return std::nullopt;
    return server->registration().instance_id();
  });
  if (!stored_id) return std::nullopt;
  const absl::StatusOr<pb::Instance> running =
      context.nodes.GetInstance({sender.name(), Role::kServer}, sender.control_address());
  return running.ok() && running->instance_id() == sender.instance_id() ? stored_id : std::nullopt;
}

}  // namespace

absl::StatusOr<pb::Grant> NodeRequestHandler::AcquireVolume(const pb::AcquireVolumeRequest& request) {
  pb::Grant grant;
  const auto acquire = [&](pb::VolumeRecord& volume, Transaction&) {
    SW_RETURN_IF_ERROR(context_.restore_detector.CheckStartupDelay(
        context_.cache.GetCreateRevision(MakeVolumeKey(volume.layout().name()))));
    if (IsAssignedHost(volume, request.caller().host())) {
      SW_RETURN_IF_ERROR(context_.cache.ReadIndex(
          [&](const FleetIndex& index) { return CheckCleanFlagCurrent(volume, index.topology()); }));
    }
    SW_ASSIGN_OR_RETURN(grant, GrantVolume(volume, request, GetUnixMilliseconds()));
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, UpdateCallerVolume(request.caller(), acquire));
  if (grant.has_conflicting_generation()) return grant;
  AddServerMarks(grant);
  grant.set_signed_grant(context_.access.SignGrant(volume));
  return grant;
}

absl::StatusOr<pb::MembershipRecord> NodeRequestHandler::FetchRecord(const pb::FetchRecordRequest& request) {
  pb::MembershipRecord record;
  const auto fetch = [&](pb::VolumeRecord& volume, Transaction&) {
    SW_ASSIGN_OR_RETURN(record, FetchMembership(volume, request.caller().host(), request.generation()));
    return absl::OkStatus();
  };
  // Read first, since the record of a restore ends both conditions.
  const bool may_etcd_be_copy = context_.cache.ReadIndex(
      [](const FleetIndex& index) { return index.topology().cluster.has_unconfirmed_restart(); });
  const bool is_starting = !context_.restore_detector.CheckStartupDelay(/*create_revision=*/0).ok();
  SW_RETURN_IF_ERROR(UpdateCallerVolume(request.caller(), fetch, kUnknownServedVolumeCode).status());
  if (may_etcd_be_copy || is_starting) record.clear_quorum_generation();
  return record;
}

absl::Status NodeRequestHandler::ReportRecord(const pb::ReportRecordRequest& request) {
  absl::Status report_status;
  const auto store = [&](pb::VolumeRecord& volume, Transaction&) {
    // This lets the owner rely on one replica, which a takeover that etcd has lost may have skipped.
    if (request.record().quorum_generation() != 0 && request.record().in_sync_replica_ids_size() == 1) {
      SW_RETURN_IF_ERROR(context_.restore_detector.CheckStartupDelay(
          context_.cache.GetCreateRevision(MakeVolumeKey(volume.layout().name()))));
    }
    report_status = StoreMembership(volume, request.caller().host(), request.record());
    if (!context_.access.UsesGrants()) AdoptClaimedSize(volume, kMaxVolumeSize);
    // A refusal of the owner can change the volume too.
    return IsAssignedHost(volume, request.caller().host()) ? absl::OkStatus() : report_status;
  };
  SW_RETURN_IF_ERROR(UpdateCallerVolume(request.caller(), store, kUnknownServedVolumeCode).status());
  return report_status;
}

absl::Status NodeRequestHandler::ReportDetach(const pb::ReportRecordRequest& request) {
  const auto store = [&](pb::VolumeRecord& volume, Transaction&) {
    SW_RETURN_IF_ERROR(StoreDetachReport(volume, request.caller().host(), request.record()));
    if (request.is_unwritten()) RecordUnwrittenGeneration(volume);
    if (!context_.access.UsesGrants()) AdoptClaimedSize(volume, kMaxVolumeSize);
    return absl::OkStatus();
  };
  return UpdateCallerVolume(request.caller(), store).status();
}

absl::StatusOr<pb::BackfillOrder> NodeRequestHandler::FetchBackfillOrder(
    const pb::BackfillOrderRequest& request) {
  const auto check_owner = [&](const pb::VolumeRecord& volume, Transaction&) {
    return volume.owner_host() == request.caller().host()
               ? absl::OkStatus()
               : absl::PermissionDeniedError("only the volume's owner copies its snapshots");
  };
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume,
                      UpdateCallerVolume(request.caller(), check_owner, kUnknownServedVolumeCode));
  SW_ASSIGN_OR_RETURN(const pb::SnapshotOrder order, MakeBackfillOrder(volume, request.snapshot_id()));
  pb::BackfillOrder reply;
  reply.set_signed_order(context_.access.SignSnapshotOrder(volume.owner_host(), order));
  return reply;
}

absl::Status NodeRequestHandler::RequestHandover(const pb::HandoverRequest& request) {
  ControllerContext context = context_;
  context.actor = request.caller().host();
  SW_ASSIGN_OR_RETURN(
      pb::VolumeRecord volume,
      UpdateCallerVolume(request.caller(), std::bind_front(RecordHandover, context, context.actor)));
  return DeliverAssignments(context, volume).status();
}

absl::StatusOr<pb::HeartbeatReply> NodeRequestHandler::HandleHostHeartbeat(
    const pb::HostHeartbeat& heartbeat) {
  const pb::HostRegistration& registration = heartbeat.registration();
  SW_ASSIGN_OR_RETURN(auto reply, AcceptHeartbeat({registration.name(), Role::kHost},
                                                  heartbeat.etcd_position(), heartbeat.status()));
  const bool is_registered = context_.cache.ReadIndex([&](const FleetIndex& index) {
    const pb::HostRegistration* stored = index.topology().FindHost(registration.name());
    return stored != nullptr && stored->SerializeAsString() == registration.SerializeAsString();
  });
  if (!is_registered) {
    SW_RETURN_IF_ERROR(ParseHostPort(registration.control_address()).status());
    const auto store = [&](Transaction& transaction) {
      *transaction.value.mutable_host() = registration;
      return absl::OkStatus();
    };
    SW_RETURN_IF_ERROR(context_.store.UpdateValue(MakeHostKey(registration.name()), store).status());
  }
  SW_RETURN_IF_ERROR(AdoptRevocations(context_, heartbeat.revocations()));
  context_.access.AddUpdates(heartbeat, reply);
  CollectScrubResults(context_, registration.name(), heartbeat.status(), controller_.reconciliation_queue());
  ReconcileHost(context_, registration.name(), heartbeat.status(), controller_.reconciliation_queue());
  reply.set_is_controller_isolated(!CheckNotIsolated(kHeartbeatEtcdTimeout).ok());
  return reply;
}

absl::Status NodeRequestHandler::ProbeController() const { return CheckNotIsolated(kProbeEtcdTimeout); }

absl::Status NodeRequestHandler::CheckNotIsolated(Duration etcd_timeout) const {
  if (context_.cache.GetUnsynchronizedDuration() > etcd_timeout)
    return absl::UnavailableError("etcd does not answer");
  return controller_.session().CheckNodeAccess();
}

absl::StatusOr<pb::HeartbeatReply> NodeRequestHandler::HandleServerHeartbeat(
    const pb::ServerHeartbeat& heartbeat) {
  const pb::ServerRegistration& registration = heartbeat.registration();
  SW_RETURN_IF_ERROR(ParseHostPort(registration.control_address()).status());
  SW_RETURN_IF_ERROR(ParseHostPort(registration.data_address()).status());
  SW_ASSIGN_OR_RETURN(auto reply,
                      AcceptHeartbeat({registration.name(), Role::kServer}, heartbeat.etcd_position(), {}));
  SW_ASSIGN_OR_RETURN(*reply.mutable_servers(), ExchangeServerList(context_, heartbeat));
  const std::optional<uint64_t> superseded_id = FindSupersededInstance(context_, heartbeat);
  const auto store = [&](Transaction& transaction) {
    if (transaction.value.server().registration().instance_id() == superseded_id)
      *transaction.value.mutable_server()->mutable_registration() = registration;
    context_.cache.ReadIndex([&](const FleetIndex& index) {
      ApplyHeartbeatToSearch(*transaction.value.mutable_server(), heartbeat.report(), reply.servers(),
                             index.topology().cluster);
    });
    ApplyServerHeartbeat(*transaction.value.mutable_server(), heartbeat);
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const auto value,
                      context_.store.UpdateValue(MakeServerKey(registration.name()), store));
  SW_RETURN_IF_ERROR(AdoptRevocations(context_, heartbeat.revocations()));
  context_.access.AddUpdates(heartbeat, reply);
  *reply.mutable_stored_marks() = value.server().marks();
  AddGenerations(context_, heartbeat.report(), reply);
  return reply;
}

absl::StatusOr<pb::HeartbeatReply> NodeRequestHandler::AcceptHeartbeat(const Identity& node,
                                                                       const pb::EtcdPosition& position,
                                                                       const pb::HostStatus& status) {
  const Duration interval = std::max<Duration>(1s, context_.cache.ReadIndex([&](const FleetIndex& index) {
    return node.role == Role::kHost ? 1000ms * index.topology().hosts.size() / kHostHeartbeatsPerSecond
                                    : 1000ms * index.topology().servers.size() / kServerHeartbeatsPerSecond;
  }));
  SW_RETURN_IF_ERROR(context_.cache.CheckReady());
  SW_RETURN_IF_ERROR(controller_.session().RecordHeartbeat(node, interval, SumTrafficCounters(status)));
  pb::HeartbeatReply reply;
  reply.set_interval_milliseconds(interval / 1ms);
  SW_ASSIGN_OR_RETURN(*reply.mutable_etcd_position(), ExchangePosition(context_, node, position));
  return reply;
}

absl::Status NodeRequestHandler::StoreEvents(Role role, const pb::ReportEventsRequest& request) {
  const Duration unix_time = GetExecutionEnvironment().GetUnixTime();
  std::vector<etcd::RequestOp> operations;
  for (pb::Event event : request.events()) {
    if (std::cmp_greater(event.unix_microseconds(), (unix_time + kMaxEventClockLead) / 1us))
      event.set_unix_microseconds(unix_time / 1us);
    event.set_actor(request.node());
    if (role == Role::kHost) ConfineHostEvent(event);
    operations.push_back(MakePutOperation(event));
  }
  return context_.store.ApplyOperations(operations);
}

// A host speaks only of itself and of its volumes. An event can arrive after a detach, so it is kept, but
// outside the volume's history.
void NodeRequestHandler::ConfineHostEvent(pb::Event& event) const {
  if (event.kind() != "access_refused") event.set_host(event.actor());
  if (event.volume().empty() || event.kind() == "volume_fenced") return;
  const SharedVolume volume = context_.cache.ReadIndex(
      [&](const FleetIndex& index) { return index.FindVolumeByName(event.volume()); });
  // An unverified record may name an earlier owner.
  if (!volume || volume->restore_id() < context_.cache.GetRestoreId() ||
      IsAssignedHost(*volume, event.actor()) || volume->session().host() == event.actor())
    return;
  event.set_detail(
      fmt::format("about volume {}, which the host does not own: {}", event.volume(), event.detail()));
  event.clear_volume();
}

absl::StatusOr<pb::VolumeRecord> NodeRequestHandler::UpdateCallerVolume(
    const pb::VolumeCaller& caller, const RecordStore::VolumeMutation& mutate,
    absl::StatusCode unknown_volume_code) {
  // Read first, since a search stores its volumes before it ends.
  if (!context_.restore_detector.CheckStartupDelay(/*create_revision=*/0).ok() ||
      context_.cache.ReadIndex([&](const FleetIndex& index) {
        return !index.FindVolumeById(caller.volume_id()) && IsSearchPending(index.topology());
      }))
    unknown_volume_code = kUnknownServedVolumeCode;
  const uint64_t restore_id = context_.cache.GetRestoreId();
  // A volume that was recovered after a restore may have another name than the caller knows.
  const SharedVolume cached = context_.cache.FindVolumeById(caller.volume_id());
  pb::VolumeLayout layout;
  layout.set_volume_id(caller.volume_id());
  layout.set_name(cached ? cached->layout().name() : caller.volume());
  bool is_foreign = false;
  absl::StatusOr<pb::VolumeRecord> volume =
      context_.store.UpdateVolume(layout, [&](pb::VolumeRecord& record, Transaction& transaction) {
        is_foreign = !IsAssignedHost(record, caller.host());
        return mutate(record, transaction);
      });
  const bool is_unknown = absl::IsNotFound(volume.status());
  if (volume.ok() || (!is_unknown && !is_foreign)) return volume;
  if (context_.cache.GetRestoreId() != restore_id) unknown_volume_code = kUnknownServedVolumeCode;
  // The original message would reveal the volume's name and generation.
  const std::string reason =
      fmt::format("host {} does not own volume_id={:016x}", caller.host(), caller.volume_id());
  if (is_foreign) handle_refusal_({caller.host(), Role::kHost}, reason);
  return absl::Status(is_unknown ? unknown_volume_code : volume.status().code(), reason);
}

void NodeRequestHandler::AddServerMarks(pb::Grant& grant) const {
  std::set<std::string> servers;
  for (const auto& replica : grant.layout().replicas()) servers.insert(replica.server());
  context_.cache.ReadIndex([&](const FleetIndex& index) {
    for (const std::string& name : servers) {
      const pb::ServerRecord* server = index.topology().FindServer(name);
      if (server != nullptr) AddDiskMarks(grant, *server);
    }
  });
}

}  // namespace sidewinder
