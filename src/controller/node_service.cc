#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/grpc_services.h"
#include "controller/node_admission.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/attachment_operations.h"
#include "controller/operations/host_reconciliation.h"
#include "policy/grants.h"
#include "policy/server_record.h"
#include "policy/traffic.h"
#include "proto/node.grpc.pb.h"
#include "service/address.h"

namespace sidewinder {
namespace {

// Beyond these rates for the whole fleet, heartbeats become less frequent than one a second. A server's
// heartbeat usually writes its disks' marks to etcd; a host's usually writes nothing.
constexpr int kHostHeartbeatsPerSecond = 1000;
constexpr int kServerHeartbeatsPerSecond = 100;
constexpr int kMaxReportedEventCount = 100;
constexpr size_t kMaxEventBytes = 4096;
// PermissionDenied would stop a running guest, although the volume may be missing only from a restored
// snapshot.
constexpr absl::StatusCode kUnknownServedVolumeCode = absl::StatusCode::kUnavailable;

class NodeService final : public pb::NodeService::Service {
 public:
  NodeService(const ControllerContext& context, ControllerSession& session, WorkQueue& reconciliation_queue)
      : context_(context),
        session_(session),
        reconciliation_queue_(reconciliation_queue),
        admission_(context) {}

  grpc::Status SendHostHeartbeat(grpc::ServerContext* call, const pb::HostHeartbeat* request,
                                 pb::HeartbeatReply* reply) override {
    return FinishCall(HandleHostHeartbeat(*call, *request), reply);
  }

  grpc::Status SendServerHeartbeat(grpc::ServerContext* call, const pb::ServerHeartbeat* request,
                                   pb::HeartbeatReply* reply) override {
    return FinishCall(HandleServerHeartbeat(*call, *request), reply);
  }

  grpc::Status ReportEvents(grpc::ServerContext* call, const pb::ReportEventsRequest* request,
                            pb::NodeReply*) override {
    return ToGrpcStatus(StoreEvents(*call, *request));
  }

  grpc::Status AcquireVolume(grpc::ServerContext* call, const pb::AcquireVolumeRequest* request,
                             pb::Grant* grant) override {
    if (const absl::Status status = AuthorizeDaemon(*call, request->caller()); !status.ok())
      return ToGrpcStatus(status);
    const auto result =
        UpdateCallerVolume(*call, request->caller(), [&](pb::VolumeRecord& volume, Transaction&) {
          SW_RETURN_IF_ERROR(context_.restore_detector.CheckStartupDelay(
              context_.cache.GetCreateRevision(MakeVolumeKey(volume.layout().name()))));
          SW_ASSIGN_OR_RETURN(*grant, GrantVolume(volume, *request, GetUnixMilliseconds()));
          return absl::OkStatus();
        });
    if (!result.ok()) return ToGrpcStatus(result.status());
    AddServerMarks(*grant);
    grant->set_signed_grant(context_.access.SignGrant(*result));
    return grpc::Status::OK;
  }

  grpc::Status FetchRecord(grpc::ServerContext* call, const pb::FetchRecordRequest* request,
                           pb::MembershipRecord* record) override {
    const auto fetch = [&](pb::VolumeRecord& volume, Transaction&) {
      SW_ASSIGN_OR_RETURN(*record, FetchMembership(volume, request->caller().host(), request->generation()));
      return absl::OkStatus();
    };
    return ToGrpcStatus(
        UpdateCallerVolume(*call, request->caller(), fetch, kUnknownServedVolumeCode).status());
  }

  grpc::Status ReportRecord(grpc::ServerContext* call, const pb::ReportRecordRequest* request,
                            pb::NodeReply*) override {
    absl::Status report_status;
    const auto store = [&](pb::VolumeRecord& volume, Transaction&) {
      report_status = StoreMembership(volume, request->caller().host(), request->record());
      // A refusal of the owner can change the volume too.
      return IsAssignedHost(volume, request->caller().host()) ? absl::OkStatus() : report_status;
    };
    const auto volume = UpdateCallerVolume(*call, request->caller(), store, kUnknownServedVolumeCode);
    return ToGrpcStatus(volume.ok() ? report_status : volume.status());
  }

  grpc::Status ReportDetach(grpc::ServerContext* call, const pb::ReportRecordRequest* request,
                            pb::NodeReply*) override {
    const auto store = [&](pb::VolumeRecord& volume, Transaction&) {
      return StoreDetachReport(volume, request->caller().host(), request->record());
    };
    return ToGrpcStatus(UpdateCallerVolume(*call, request->caller(), store).status());
  }

  grpc::Status RequestHandover(grpc::ServerContext* call, const pb::HandoverRequest* request,
                               pb::NodeReply*) override {
    if (const absl::Status status = AuthorizeDaemon(*call, request->caller()); !status.ok())
      return ToGrpcStatus(status);
    ControllerContext context = context_;
    context.actor = request->caller().host();
    auto volume =
        UpdateCallerVolume(*call, request->caller(), std::bind_front(RecordHandover, context, context.actor));
    return ToGrpcStatus(volume.ok() ? DeliverAssignments(context, *volume).status() : volume.status());
  }

 private:
  absl::Status AuthorizeDaemon(const grpc::ServerContext& call, const pb::VolumeCaller& caller) {
    return admission_.AuthorizeDaemon(call, {caller.host(), Role::kHost}, caller.instance_id());
  }

  absl::StatusOr<pb::HeartbeatReply> HandleHostHeartbeat(const grpc::ServerContext& call,
                                                         const pb::HostHeartbeat& heartbeat) {
    const pb::HostRegistration& registration = heartbeat.registration();
    SW_RETURN_IF_ERROR(
        admission_.AuthorizeDaemon(call, {registration.name(), Role::kHost}, registration.instance_id()));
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
    context_.access.AddUpdates(heartbeat, reply);
    ReconcileHost(context_, registration.name(), heartbeat.status(), reconciliation_queue_);
    return reply;
  }

  absl::StatusOr<pb::HeartbeatReply> HandleServerHeartbeat(const grpc::ServerContext& call,
                                                           const pb::ServerHeartbeat& heartbeat) {
    const pb::ServerRegistration& registration = heartbeat.registration();
    SW_RETURN_IF_ERROR(
        admission_.AuthorizeDaemon(call, {registration.name(), Role::kServer}, registration.instance_id()));
    SW_RETURN_IF_ERROR(ParseHostPort(registration.control_address()).status());
    SW_RETURN_IF_ERROR(ParseHostPort(registration.data_address()).status());
    SW_ASSIGN_OR_RETURN(auto reply,
                        AcceptHeartbeat({registration.name(), Role::kServer}, heartbeat.etcd_position(), {}));
    const auto store = [&](Transaction& transaction) {
      ApplyServerHeartbeat(*transaction.value.mutable_server(), heartbeat);
      return absl::OkStatus();
    };
    SW_ASSIGN_OR_RETURN(const auto value,
                        context_.store.UpdateValue(MakeServerKey(registration.name()), store));
    context_.access.AddUpdates(heartbeat, reply);
    *reply.mutable_stored_marks() = value.server().marks();
    return reply;
  }

  absl::StatusOr<pb::HeartbeatReply> AcceptHeartbeat(const Identity& node, const pb::EtcdPosition& mark,
                                                     const pb::HostStatus& status) {
    const Duration interval = std::max<Duration>(1s, context_.cache.ReadIndex([&](const FleetIndex& index) {
      return node.role == Role::kHost ? 1000ms * index.topology().hosts.size() / kHostHeartbeatsPerSecond
                                      : 1000ms * index.topology().servers.size() / kServerHeartbeatsPerSecond;
    }));
    SW_RETURN_IF_ERROR(context_.cache.CheckReady());
    session_.RecordHeartbeat(node, interval, SumTrafficCounters(status));
    pb::HeartbeatReply reply;
    reply.set_interval_milliseconds(interval / 1ms);
    SW_ASSIGN_OR_RETURN(*reply.mutable_etcd_position(),
                        context_.restore_detector.ExchangePosition(context_.cache, node.name, mark));
    return reply;
  }

  absl::Status StoreEvents(const grpc::ServerContext& call, const pb::ReportEventsRequest& request) {
    const bool is_server = RequireRole(call, {Role::kServer}).ok();
    SW_RETURN_IF_ERROR(
        admission_.AuthorizeNode(call, {request.node(), is_server ? Role::kServer : Role::kHost}));
    if (request.events_size() > kMaxReportedEventCount) {
      return absl::InvalidArgumentError(
          fmt::format("{} events exceed the limit of {}", request.events_size(), kMaxReportedEventCount));
    }
    std::vector<etcd::RequestOp> operations;
    for (pb::Event event : request.events()) {
      if (event.ByteSizeLong() > kMaxEventBytes) {
        return absl::InvalidArgumentError(fmt::format("an event of {} bytes exceeds the limit of {}",
                                                      event.ByteSizeLong(), kMaxEventBytes));
      }
      event.set_actor(request.node());
      if (!is_server) ConfineHostEvent(event);
      operations.push_back(MakePutOperation(event));
    }
    return context_.store.ApplyOperations(operations);
  }

  // A host speaks only of itself and of its volumes. An event can arrive after a detach, so it is kept, but
  // outside the volume's history.
  void ConfineHostEvent(pb::Event& event) const {
    if (event.kind() != "access_refused") event.set_host(event.actor());
    if (event.volume().empty() || event.kind() == "volume_fenced") return;
    const SharedVolume volume = context_.cache.ReadIndex(
        [&](const FleetIndex& index) { return index.FindVolumeByName(event.volume()); });
    if (!volume || IsAssignedHost(*volume, event.actor()) || volume->session().host() == event.actor())
      return;
    event.set_detail(
        fmt::format("about volume {}, which the host does not own: {}", event.volume(), event.detail()));
    event.clear_volume();
  }

  // Fails with `unknown_volume_code` if etcd lacks the volume.
  absl::StatusOr<pb::VolumeRecord> UpdateCallerVolume(
      const grpc::ServerContext& call, const pb::VolumeCaller& caller,
      const RecordStore::VolumeMutation& mutate,
      absl::StatusCode unknown_volume_code = absl::StatusCode::kPermissionDenied) {
    SW_RETURN_IF_ERROR(admission_.AuthorizeNode(call, {caller.host(), Role::kHost}));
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
    // The original message would reveal the volume's name and generation.
    const std::string reason =
        fmt::format("host {} does not own volume_id={:016x}", caller.host(), caller.volume_id());
    if (is_foreign) admission_.RecordRefusal({caller.host(), Role::kHost}, reason);
    return absl::Status(is_unknown ? unknown_volume_code : volume.status().code(), reason);
  }

  void AddServerMarks(pb::Grant& grant) const {
    std::set<std::string> servers;
    for (const auto& replica : grant.layout().replicas()) servers.insert(replica.server());
    context_.cache.ReadIndex([&](const FleetIndex& index) {
      for (const std::string& name : servers) {
        const pb::ServerRecord* server = index.topology().FindServer(name);
        if (server != nullptr) AddDiskMarks(grant, *server);
      }
    });
  }

  const ControllerContext& context_;
  ControllerSession& session_;
  WorkQueue& reconciliation_queue_;
  NodeAdmission admission_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateNodeService(const ControllerContext& context, ControllerSession& session,
                                                 WorkQueue& reconciliation_queue) {
  return std::make_unique<NodeService>(context, session, reconciliation_queue);
}

}  // namespace sidewinder
