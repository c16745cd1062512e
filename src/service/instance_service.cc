#include "service/instance_service.h"

#include <random>

#include "base/revocation_list.h"
#include "proto/access.grpc.pb.h"
#include "service/cluster_binding.h"

namespace sidewinder {
namespace {

class InstanceService final : public pb::InstanceService::Service {
 public:
  explicit InstanceService(const Identity& node) {
    instance_.set_instance_id(GetInstanceId());
    instance_.set_subject(MakeNodeSubject(GetRoleName(node.role), node.name));
  }

  grpc::Status GetInstance(grpc::ServerContext* context, const pb::GetInstanceRequest*,
                           pb::Instance* reply) override {
    // A controller asks this before it answers the heartbeat that binds the node.
    const absl::Status status =
        GetClusterId() == 0 ? RequireRole(*context, {Role::kController}) : RequireOwnController(*context);
    if (status.ok()) *reply = instance_;
    return ToGrpcStatus(status);
  }

 private:
  pb::Instance instance_;
};

}  // namespace

uint64_t GetInstanceId() {
  static const uint64_t instance_id = [] {
    std::random_device device;
    return std::uniform_int_distribution<uint64_t>(1)(device);
  }();
  return instance_id;
}

std::shared_ptr<grpc::Service> CreateInstanceService(const Identity& node) {
  return std::make_shared<InstanceService>(node);
}

}  // namespace sidewinder
