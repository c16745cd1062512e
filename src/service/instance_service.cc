#include "service/instance_service.h"

#include <random>

#include "proto/access.grpc.pb.h"

namespace sidewinder {
namespace {

class InstanceService final : public pb::InstanceService::Service {
  grpc::Status GetInstance(grpc::ServerContext* context, const pb::GetInstanceRequest*,
                           pb::Instance* reply) override {
    const absl::Status status = RequireRole(*context, {Role::kController});
    if (status.ok()) reply->set_instance_id(GetInstanceId());
    return ToGrpcStatus(status);
  }
};

}  // namespace

uint64_t GetInstanceId() {
  static const uint64_t instance_id = [] {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>(1)(device);
  }();
  return instance_id;
}

std::shared_ptr<grpc::Service> CreateInstanceService() { return std::make_shared<InstanceService>(); }

}  // namespace sidewinder
