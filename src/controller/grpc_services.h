#pragma once

#include <grpcpp/impl/codegen/service_type.h>

#include "controller/controller.h"
#include "service/rpc.h"

namespace sidewinder {

// The services of proto/admin.proto, proto/node.proto and proto/snapshot_admin.proto. The arguments must
// outlive them.
std::unique_ptr<grpc::Service> CreateAdminService(Controller& controller);
std::unique_ptr<grpc::Service> CreateNodeService(Controller& controller);
std::unique_ptr<grpc::Service> CreateSnapshotService(Controller& controller);

template <typename Reply>
grpc::Status FinishCall(absl::StatusOr<Reply> result, Reply* reply) {
  if (!result.ok()) return ToGrpcStatus(result.status());
  *reply = *std::move(result);
  return grpc::Status::OK;
}

// For a call with an empty reply.
inline grpc::Status FinishCall(const absl::Status& status, google::protobuf::Message*) {
  return ToGrpcStatus(status);
}

}  // namespace sidewinder
