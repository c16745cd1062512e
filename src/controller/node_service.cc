#include "controller/grpc_services.h"
#include "controller/node_admission.h"
#include "controller/operations/node_requests.h"
#include "policy/node_claims.h"
#include "proto/node.grpc.pb.h"
#include "service/cluster_binding.h"

namespace sidewinder {
namespace {

class NodeService final : public pb::NodeService::Service {
 public:
  explicit NodeService(Controller& controller)
      : context_(controller.context()),
        admission_(context_),
        handler_(controller, std::bind_front(&NodeAdmission::RecordRefusal, &admission_)) {}

  grpc::Status SendHostHeartbeat(grpc::ServerContext* call, const pb::HostHeartbeat* request,
                                 pb::HeartbeatReply* reply) override {
    grpc::Status status = ServeCall(
        AuthorizeRegistration(*call, Role::kHost, request->registration(), {.host_heartbeat = request}),
        &NodeRequestHandler::HandleHostHeartbeat, *request, reply);
    reply->set_cluster_id(FindClusterId(context_.cache));
    return status;
  }

  grpc::Status SendServerHeartbeat(grpc::ServerContext* call, const pb::ServerHeartbeat* request,
                                   pb::HeartbeatReply* reply) override {
    const ClusterClaim claim{
        .cluster_ids = {request->disk_cluster_ids().begin(), request->disk_cluster_ids().end()},
        .server_heartbeat = request};
    grpc::Status status =
        ServeCall(AuthorizeRegistration(*call, Role::kServer, request->registration(), claim),
                  &NodeRequestHandler::HandleServerHeartbeat, *request, reply);
    if (status.ok()) CreateClusterIdIfDue(context_, request->registration().name()).IgnoreError();
    reply->set_cluster_id(FindClusterId(context_.cache));
    return status;
  }

  grpc::Status ProbeController(grpc::ServerContext* call, const pb::ProbeControllerRequest* request,
                               pb::NodeReply*) override {
    absl::Status authorization = RequireNode(*call, Role::kHost, request->host());
    if (IsForeignCluster(GetCallerClusterId(*call).value_or(0)))
      authorization.Update(absl::UnavailableError("the controller belongs to another cluster"));
    return ToGrpcStatus(authorization.ok() ? handler_.ProbeController() : authorization);
  }

  grpc::Status ReportEvents(grpc::ServerContext* call, const pb::ReportEventsRequest* request,
                            pb::NodeReply* reply) override {
    const Role role = RequireRole(*call, {Role::kServer}).ok() ? Role::kServer : Role::kHost;
    const auto store_events = [role](NodeRequestHandler& handler, const pb::ReportEventsRequest& claim) {
      return handler.StoreEvents(role, claim);
    };
    return ServeCall(admission_.AuthorizeNode(*call, {request->node(), role}), store_events, *request, reply);
  }

  grpc::Status AcquireVolume(grpc::ServerContext* call, const pb::AcquireVolumeRequest* request,
                             pb::Grant* reply) override {
    return ServeCall(AuthorizeHostDaemon(*call, request->caller()), &NodeRequestHandler::AcquireVolume,
                     *request, reply);
  }

  grpc::Status FetchRecord(grpc::ServerContext* call, const pb::FetchRecordRequest* request,
                           pb::MembershipRecord* reply) override {
    return ServeCall(AuthorizeHost(*call, request->caller()), &NodeRequestHandler::FetchRecord, *request,
                     reply);
  }

  grpc::Status FetchBackfillOrder(grpc::ServerContext* call, const pb::BackfillOrderRequest* request,
                                  pb::BackfillOrder* reply) override {
    return ServeCall(AuthorizeHost(*call, request->caller()), &NodeRequestHandler::FetchBackfillOrder,
                     *request, reply);
  }

  grpc::Status ReportRecord(grpc::ServerContext* call, const pb::ReportRecordRequest* request,
                            pb::NodeReply* reply) override {
    return ServeCall(AuthorizeHost(*call, request->caller()), &NodeRequestHandler::ReportRecord, *request,
                     reply);
  }

  grpc::Status ReportDetach(grpc::ServerContext* call, const pb::ReportRecordRequest* request,
                            pb::NodeReply* reply) override {
    return ServeCall(AuthorizeHost(*call, request->caller()), &NodeRequestHandler::ReportDetach, *request,
                     reply);
  }

  grpc::Status RequestHandover(grpc::ServerContext* call, const pb::HandoverRequest* request,
                               pb::NodeReply* reply) override {
    return ServeCall(AuthorizeHostDaemon(*call, request->caller()), &NodeRequestHandler::RequestHandover,
                     *request, reply);
  }

 private:
  template <typename Method, typename Request, typename Reply>
  grpc::Status ServeCall(const absl::Status& authorization, Method method, const Request& request,
                         Reply* reply) {
    if (!authorization.ok()) return ToGrpcStatus(authorization);
    const absl::StatusOr<Request> claim = SanitizeClaim(request);
    return claim.ok() ? FinishCall(std::invoke(method, handler_, *claim), reply)
                      : ToGrpcStatus(claim.status());
  }

  template <typename Registration>
  absl::Status AuthorizeRegistration(const grpc::ServerContext& call, Role role,
                                     const Registration& registration, const ClusterClaim& claim) {
    return admission_.AuthorizeDaemon(call, {registration.name(), role}, registration.instance_id(), claim);
  }

  absl::Status AuthorizeHost(const grpc::ServerContext& call, const pb::VolumeCaller& caller) {
    return admission_.AuthorizeNode(call, {caller.host(), Role::kHost});
  }

  absl::Status AuthorizeHostDaemon(const grpc::ServerContext& call, const pb::VolumeCaller& caller) {
    return admission_.AuthorizeDaemon(call, {caller.host(), Role::kHost}, caller.instance_id());
  }

  const ControllerContext& context_;
  NodeAdmission admission_;
  NodeRequestHandler handler_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateNodeService(Controller& controller) {
  return std::make_unique<NodeService>(controller);
}

}  // namespace sidewinder
