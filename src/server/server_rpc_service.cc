#include "server/server_rpc_service.h"

#include <future>

#include "base/status_macros.h"
#include "proto/server.grpc.pb.h"
#include "server/fault_request.h"
#include "service/rpc.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

absl::Status Authorize(const grpc::ServerContext& context) {
  return RequireRole(context, {Role::kController, Role::kAdmin});
}

absl::Status WaitForResult(const grpc::ServerContext& context, std::future<absl::Status>& result) {
  while (result.wait_for(50ms) != std::future_status::ready) {
    if (context.IsCancelled()) return absl::DeadlineExceededError("the disk has not answered");
  }
  return result.get();
}

class ServerRpcService final : public pb::ServerService::Service {
 public:
  ServerRpcService(const ServerConfig& config, DiskPool& disks) : config_(config), disks_(disks) {}

  grpc::Status CreateReplica(grpc::ServerContext* context, const pb::ReplicaRequest* request,
                             pb::ReplicaReply*) override {
    return ToGrpcStatus(CallDisk(*context, request->disk_id(), &DiskService::CreateReplica, *request));
  }

  grpc::Status DeleteReplica(grpc::ServerContext* context, const pb::ReplicaRequest* request,
                             pb::ReplicaReply*) override {
    return ToGrpcStatus(CallDisk(*context, request->disk_id(), &DiskService::DeleteReplica, *request));
  }

  grpc::Status SetReplicaLabel(grpc::ServerContext* context, const pb::ReplicaRequest* request,
                               pb::ReplicaReply*) override {
    return ToGrpcStatus(CallDisk(*context, request->disk_id(), &DiskService::SetReplicaLabel, *request));
  }

  grpc::Status CopyReplica(grpc::ServerContext* context, const pb::CopyReplicaRequest* request,
                           pb::ReplicaReply*) override {
    return ToGrpcStatus(CallDisk(*context, request->target().disk_id(), &DiskService::CopyReplica, *request));
  }

  grpc::Status ListReplicas(grpc::ServerContext* context, const pb::ListReplicasRequest*,
                            pb::ListReplicasReply* reply) override {
    const absl::Status status = Authorize(*context);
    if (!status.ok()) return ToGrpcStatus(status);
    for (const DiskSnapshot& snapshot : disks_.TakeSnapshots()) {
      reply->mutable_replicas()->Add(snapshot.replicas.begin(), snapshot.replicas.end());
    }
    return grpc::Status::OK;
  }

  grpc::Status GetServerReport(grpc::ServerContext* context, const pb::GetServerReportRequest*,
                               pb::ServerReport* reply) override {
    const absl::Status status = Authorize(*context);
    if (status.ok()) *reply = disks_.GetReport();
    return ToGrpcStatus(status);
  }

  grpc::Status SetBackgroundLimit(grpc::ServerContext* context, const pb::BackgroundLimitRequest* request,
                                  pb::BackgroundLimitReply*) override {
    return ToGrpcStatus(SetBackgroundFraction(*context, request->background_fraction()));
  }

  grpc::Status SetDiskFault(grpc::ServerContext* context, const pb::DiskFaultRequest* request,
                            pb::DiskFaultReply*) override {
    return ToGrpcStatus(ApplyFault(*context, *request));
  }

 private:
  template <typename Request>
  absl::Status CallDisk(const grpc::ServerContext& context, DiskId disk_id,
                        void (DiskService::*method)(const Request&, StatusCallback), const Request& request) {
    SW_RETURN_IF_ERROR(Authorize(context));
    SW_ASSIGN_OR_RETURN(const uint32_t disk_index, disks_.group().FindDiskIndex(disk_id));
    const auto promise = std::make_shared<std::promise<absl::Status>>();
    std::future<absl::Status> result = promise->get_future();
    SW_RETURN_IF_ERROR(disks_.GetWorker(disk_index).PostTask([=](DiskWorker::Resources& resources) {
      (*resources.service.*method)(request,
                                   [promise](const absl::Status& status) { promise->set_value(status); });
    }));
    return WaitForResult(context, result);
  }

  absl::Status SetBackgroundFraction(const grpc::ServerContext& context, double fraction) {
    SW_RETURN_IF_ERROR(Authorize(context));
    if (fraction == 0) fraction = config_.replica.background_fraction;
    if (!(fraction >= kMinBackgroundFraction && fraction <= 1)) {
      return absl::InvalidArgumentError(
          fmt::format("background_fraction={} must be between {} and 1", fraction, kMinBackgroundFraction));
    }
    disks_.group().SetBackgroundFraction(fraction);
    spdlog::info("background_fraction is now {}", fraction);
    return absl::OkStatus();
  }

  absl::Status ApplyFault(const grpc::ServerContext& context, const pb::DiskFaultRequest& request) {
    SW_RETURN_IF_ERROR(Authorize(context));
    if (!config_.fault_injection) {
      return absl::FailedPreconditionError(
          fmt::format("the configuration of {} does not set fault_injection = true", config_.node.name));
    }
    const uint32_t disk_count = config_.disk_paths.size();
    if (request.disk_index() >= disk_count) {
      return absl::InvalidArgumentError(fmt::format("{} has no disk {}; its disks are 0 to {}",
                                                    config_.node.name, request.disk_index(), disk_count - 1));
    }
    SW_ASSIGN_OR_RETURN(const FaultCommand command, DecodeFaultRequest(request));
    spdlog::warn("injecting a fault: {}", request.ShortDebugString());

    std::vector<std::future<absl::Status>> results;
    for (uint32_t index = 0; index < disk_count; ++index) {
      if (request.has_disk_index() && index != request.disk_index()) continue;
      std::packaged_task<absl::Status(DiskWorker::Resources&)> task(
          std::bind_front(ApplyFaultCommand, command));
      results.push_back(task.get_future());
      SW_RETURN_IF_ERROR(disks_.GetWorker(index).PostTask(std::move(task)));
    }
    absl::Status status;
    for (std::future<absl::Status>& result : results) status.Update(WaitForResult(context, result));
    return status;
  }

  static absl::Status ApplyFaultCommand(const FaultCommand& command, DiskWorker::Resources& resources) {
    if (FaultInjectingDisk* disk = resources.fault_disk) {
      command.fault ? disk->SetFault(*command.fault, command.duration) : disk->ClearFaults();
    }
    return absl::OkStatus();
  }

  const ServerConfig& config_;
  DiskPool& disks_;
};

}  // namespace

std::shared_ptr<grpc::Service> CreateServerRpcService(const ServerConfig& config, DiskPool& disks) {
  return std::make_shared<ServerRpcService>(config, disks);
}

}  // namespace sidewinder
