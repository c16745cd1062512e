#include "server/server_rpc_service.h"

#include <future>
#include <set>

#include "base/status_macros.h"
#include "proto/server.grpc.pb.h"
#include "protocol/messages.h"
#include "server/fault_request.h"
#include "service/certificates.h"
#include "service/cluster_binding.h"
#include "service/recent_entry_file.h"
#include "service/rpc.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr Duration kRequestedProbeTimeout = 1s;

absl::Status Authorize(const grpc::ServerContext& context) { return RequireOwnController(context); }

template <typename Result>
absl::Status WaitUntilReady(const grpc::ServerContext& context, const std::future<Result>& result) {
  while (result.wait_for(50ms) != std::future_status::ready) {
    if (context.IsCancelled()) return absl::DeadlineExceededError("the disk has not answered");
  }
  return absl::OkStatus();
}

bool IsCertificateExpired(const NodeConfig& config) {
  if (!config.tls) return false;
  const absl::StatusOr<std::chrono::sys_seconds> expiry_time = ReadChainExpiryTime(*config.tls);
  return expiry_time.ok() && *expiry_time <= std::chrono::system_clock::now();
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
    const absl::Status status = CallDisk(*context, request->disk_id(), &DiskService::DeleteReplica, *request);
    if (status.ok() && request->is_volume_deleted()) deletions_.AddEntry({request->volume_id()});
    return ToGrpcStatus(status);
  }

  grpc::Status SetReplicaLabel(grpc::ServerContext* context, const pb::ReplicaRequest* request,
                               pb::ReplicaReply*) override {
    return ToGrpcStatus(CallDisk(*context, request->disk_id(), &DiskService::SetReplicaLabel, *request));
  }

  grpc::Status CopyReplica(grpc::ServerContext* context, const pb::CopyReplicaRequest* request,
                           pb::ReplicaReply*) override {
    return ToGrpcStatus(CallDisk(*context, request->target().disk_id(), &DiskService::CopyReplica, *request));
  }

  grpc::Status DeleteSnapshot(grpc::ServerContext* context, const pb::DeleteSnapshotRequest* request,
                              pb::ReplicaReply*) override {
    return ToGrpcStatus(CallDisk(*context, request->disk_id(), &DiskService::DeleteSnapshot, *request));
  }

  grpc::Status CompareSnapshots(grpc::ServerContext* context, const pb::CompareSnapshotsRequest* request,
                                pb::RangeList* reply) override {
    const auto ranges = std::make_shared<std::vector<ByteRange>>();
    const auto compare = [ranges](DiskService& service, const auto& query, StatusCallback callback) {
      const absl::StatusOr<std::vector<ByteRange>> result = service.CompareSnapshots(query);
      if (result.ok()) *ranges = *result;
      callback(result.status());
    };
    const absl::Status status = CallDisk(*context, request->disk_id(), compare, *request);
    if (status.ok()) *reply = EncodeRanges(*ranges);
    return ToGrpcStatus(status);
  }

  grpc::Status ListReplicas(grpc::ServerContext* context, const pb::ListReplicasRequest* request,
                            pb::ListReplicasReply* reply) override {
    return ToGrpcStatus(
        CollectReplicas(*context, {request->volume_ids().begin(), request->volume_ids().end()}, *reply));
  }

  grpc::Status GetServerReport(grpc::ServerContext* context, const pb::GetServerReportRequest* request,
                               pb::ServerReport* reply) override {
    const absl::Status status = Authorize(*context);
    if (!status.ok()) return ToGrpcStatus(status);
    *reply = ProbeDisks(*request);
    reply->set_is_certificate_expired(IsCertificateExpired(config_.node));
    return grpc::Status::OK;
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
  // Invokes `method` with the disk's service, `request` and a StatusCallback.
  template <typename Method, typename Request>
  absl::Status CallDisk(const grpc::ServerContext& context, DiskId disk_id, Method method,
                        const Request& request) {
    SW_RETURN_IF_ERROR(Authorize(context));
    SW_ASSIGN_OR_RETURN(const uint32_t disk_index, disks_.group().FindDiskIndex(disk_id));
    const auto promise = std::make_shared<std::promise<absl::Status>>();
    std::future<absl::Status> result = promise->get_future();
    const auto refuse = [=] {
      promise->set_value(absl::UnavailableError(fmt::format("disk_id={:016x} is not mounted", disk_id)));
    };
    const auto call = [=](DiskService& service) {
      if (service.GetDiskId() != disk_id) return refuse();
      std::invoke(method, service, request,
                  [promise](const absl::Status& status) { promise->set_value(status); });
    };
    SW_RETURN_IF_ERROR(disks_.GetWorker(disk_index).PostServiceTask(call, refuse));
    SW_RETURN_IF_ERROR(WaitUntilReady(context, result));
    return result.get();
  }

  pb::ServerReport ProbeDisks(const pb::GetServerReportRequest& request) {
    const auto deadline = std::chrono::steady_clock::now() + kRequestedProbeTimeout;
    // The promises are held here too, since a disk that closes drops its callbacks.
    std::vector<std::pair<DiskId, std::shared_ptr<std::promise<bool>>>> probes;
    for (const DiskId disk_id : request.probed_disk_ids()) {
      const auto add_probe = [&] {
        return [promise = probes.emplace_back(disk_id, std::make_shared<std::promise<bool>>()).second](
                   const absl::Status& status) { promise->set_value(status.ok()); };
      };
      const auto send_probes = [disk_id, read_callback = add_probe(),
                                write_callback = add_probe()](DiskService& service) {
        if (service.GetDiskId() == disk_id) service.SendProbes(read_callback, write_callback);
      };
      if (const absl::StatusOr<uint32_t> index = disks_.group().FindDiskIndex(disk_id); index.ok())
        disks_.GetWorker(*index).PostServiceTask(send_probes, [] {}).IgnoreError();
    }
    const bool are_paths_checked = probes.empty() || disks_.paths().WaitForNewCheck(deadline);
    std::set<DiskId> failed_disk_ids;
    for (const auto& [disk_id, promise] : probes) {
      std::future<bool> result = promise->get_future();
      if (!are_paths_checked || result.wait_until(deadline) != std::future_status::ready || !result.get())
        failed_disk_ids.insert(disk_id);
    }
    pb::ServerReport report = disks_.GetReport();
    for (pb::DiskReport& disk : *report.mutable_disks()) {
      if (disk.state() == pb::DiskReport::UP && failed_disk_ids.contains(disk.disk_id()))
        disk.set_state(pb::DiskReport::STALLED);
    }
    return report;
  }

  absl::Status CollectReplicas(const grpc::ServerContext& context, const std::set<VolumeId>& volume_ids,
                               pb::ListReplicasReply& reply) {
    SW_RETURN_IF_ERROR(Authorize(context));
    for (const auto& deletion : deletions_.ListEntries()) reply.add_deleted_volume_ids(deletion[0]);
    for (uint32_t index = 0; index < config_.disk_paths.size(); ++index) {
      if (disks_.group().GetMember(index).disk_id == 0) continue;
      const auto promise = std::make_shared<std::promise<std::vector<pb::StoredReplica>>>();
      auto replicas = promise->get_future();
      SW_RETURN_IF_ERROR(disks_.GetWorker(index).PostServiceTask(
          [promise](DiskService& service) { promise->set_value(service.ListReplicas()); },
          [promise] { promise->set_value({}); }));
      SW_RETURN_IF_ERROR(WaitUntilReady(context, replicas));
      for (pb::StoredReplica& replica : replicas.get()) {
        if (volume_ids.empty() || volume_ids.contains(replica.volume_id()))
          *reply.add_replicas() = std::move(replica);
      }
    }
    return absl::OkStatus();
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

    // Held here too, so that a disk that closes and drops its callback does not break the promise.
    std::vector<std::shared_ptr<std::promise<absl::Status>>> promises;
    std::vector<std::future<absl::Status>> results;
    for (uint32_t index = 0; index < disk_count; ++index) {
      if (request.has_disk_index() && index != request.disk_index()) continue;
      const auto promise = promises.emplace_back(std::make_shared<std::promise<absl::Status>>());
      results.push_back(promise->get_future());
      SW_RETURN_IF_ERROR(disks_.GetWorker(index).PostTask([=](DiskWorker::Resources& resources) {
        ApplyFaultCommand(command, resources.loop, *resources.defects, resources.fault_disk,
                          [promise](const absl::Status& status) { promise->set_value(status); });
      }));
    }
    for (std::future<absl::Status>& result : results) {
      SW_RETURN_IF_ERROR(WaitUntilReady(context, result));
      SW_RETURN_IF_ERROR(result.get());
    }
    return absl::OkStatus();
  }

  const ServerConfig& config_;
  DiskPool& disks_;
  // The ids of the latest volumes that an operator has deleted from this server in this boot. After a restore
  // of etcd, they keep a volume's record and its replicas on other servers from being recovered.
  RecentEntryFile deletions_{config_.run_directory / "deletions", /*field_count=*/1,
                             /*max_entry_count=*/4096};
};

}  // namespace

std::shared_ptr<grpc::Service> CreateServerRpcService(const ServerConfig& config, DiskPool& disks) {
  return std::make_shared<ServerRpcService>(config, disks);
}

}  // namespace sidewinder
