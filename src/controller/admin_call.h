#pragma once

#include "controller/grpc_services.h"

namespace sidewinder {

// Calls `run(context, request)` if the caller has a role that RequireApiRole admits to `method`.
template <typename Request, typename Reply, typename Operation>
grpc::Status HandleAdminCall(Controller& controller, std::string_view method, const grpc::ServerContext& call,
                             const Request& request, Reply* reply, Operation run) {
  ControllerContext context = controller.context();
  absl::Status status = context.access.RefreshRevocationList();
  status.Update(RequireApiRole(call, method));
  status.Update(controller.session().CheckNodeAccess());  // It would report running nodes as down.
  if (!status.ok()) return ToGrpcStatus(status);
  context.actor = GetPeerIdentity(call).value_or(Identity{"anonymous"}).name;
  return FinishCall(run(context, request), reply);
}

// Defines the handler of one method, in a class with the member `controller_`. `expression` sees `context`
// and `request`.
#define SW_ADMIN_METHOD(Method, Request, Reply, expression)                                                \
  grpc::Status Method(grpc::ServerContext* call, const pb::admin::Request* input, pb::admin::Reply* reply) \
      override {                                                                                           \
    return HandleAdminCall(controller_, #Method, *call, *input, reply,                                     \
                           [](const ControllerContext& context,                                            \
                              [[maybe_unused]] const pb::admin::Request& request) { return expression; }); \
  }

}  // namespace sidewinder
