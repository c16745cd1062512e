#include "server/disk_pool.h"

#include "base/status_macros.h"
#include "fmt/format.h"
#include "replica/missing_disk_connection.h"

namespace sidewinder {
namespace {

constexpr Duration kSnapshotTimeout = 250ms;

}  // namespace

absl::StatusOr<std::unique_ptr<DiskPool>> DiskPool::Create(
    const ServerConfig& config, const std::function<void()>& state_change_handler) {
  SW_ASSIGN_OR_RETURN(auto missing_disk_thread, LoopThread::Start("missing-disk"));
  std::unique_ptr<DiskPool> pool(new DiskPool(config, std::move(missing_disk_thread)));
  pool->paths_ = std::make_shared<DiskPathMonitor>(config.disk_paths, state_change_handler);
  DiskPathMonitor::StartChecks(pool->paths_);
  const size_t shared_thread_count =
      config.thread_sharing == ThreadSharing::kNever ? 0 : config.disk_paths.size() / 2;
  SW_ASSIGN_OR_RETURN(
      pool->shared_threads_,
      SharedThreadPool::Create(shared_thread_count, config.thread_sharing == ThreadSharing::kAlways));
  for (uint32_t index = 0; index < config.disk_paths.size(); ++index) {
    SW_ASSIGN_OR_RETURN(auto thread, LoopThread::Start(fmt::format("disk{}", index)));
    pool->shared_threads_->AddLoop(*thread);
    pool->workers_.push_back(std::make_unique<DiskWorker>(config, index, std::move(thread), *pool->paths_,
                                                          pool->cluster_gate_, state_change_handler));
  }
  return pool;
}

DiskPool::DiskPool(const ServerConfig& config, std::unique_ptr<LoopThread> missing_disk_thread)
    : config_(config),
      group_(
          config.replica, config.disk_paths.size(), [this](bool is_slow) { BroadcastLatencyChange(is_slow); },
          [this](const Throughput& rate) {
            PostToServices([rate](DiskService& service) { service.ProbeCapacity(rate); }).IgnoreError();
          }),
      missing_disk_thread_(std::move(missing_disk_thread)) {}

DiskPool::~DiskPool() {
  paths_->StopChecks();
  for (const auto& worker : workers_) worker->Stop();
  missing_disk_thread_->Call([this] { missing_disk_connections_ = {}; });
}

void DiskPool::StartMounts() {
  for (const auto& worker : workers_) worker->StartMount(group_);
}

std::optional<absl::Status> DiskPool::GetMountResult() const {
  std::string errors;
  bool is_mounting = false;
  for (size_t index = 0; index < workers_.size(); ++index) {
    const bool is_checking = workers_[index]->IsCheckingBlankDisk();
    const std::optional<absl::Status> result = workers_[index]->GetMountResult();
    if (!result) {
      is_mounting = true;
    } else if (result->ok() || is_checking || workers_[index]->IsCheckingBlankDisk()) {
      return absl::OkStatus();
    } else {
      errors += fmt::format("; disk {} ({}): {}", index, config_.disk_paths[index].string(),
                            std::string(result->message()));
    }
  }
  if (is_mounting) return std::nullopt;
  return absl::FailedPreconditionError("no disk is usable" + errors);
}

void DiskPool::AcceptConnection(DiskId disk_id, EstablishedSocket socket, std::unique_ptr<HostPeer> peer) {
  if (const absl::StatusOr<uint32_t> disk_index = group_.FindDiskIndex(disk_id); disk_index.ok()) {
    DiskWorker& worker = GetWorker(*disk_index);
    auto accept = [disk_id, &loop = worker.loop(), socket = std::move(socket),
                   peer = std::move(peer)](DiskService& service) mutable {
      service.AcceptConnection(disk_id, CreateSocketConnection(loop, std::move(socket)), std::move(peer));
    };
    // A dropped task closes the socket, and the host reconnects.
    return worker.PostServiceTask(std::move(accept)).IgnoreError();
  }
  missing_disk_thread_->Post([this, disk_id, socket = std::move(socket), peer = std::move(peer)]() mutable {
    missing_disk_connections_.AddConnection(std::make_unique<MissingDiskConnection>(
        CreateSocketConnection(missing_disk_thread_->loop(), std::move(socket)), group_, disk_id,
        std::move(peer)));
  });
}

absl::Status DiskPool::ApplyGrants(const pb::AccessGrantList& list) {
  const auto grants = std::make_shared<std::map<VolumeId, pb::AccessGrant>>();
  for (const pb::AccessGrant& grant : list.grants()) grants->emplace(grant.volume_id(), grant);
  return PostToServices([grants](DiskService& service) { service.ApplyGrants(*grants); });
}

// A disk that drops the task asks again with the next heartbeat.
void DiskPool::ConfirmGenerations(const GenerationMap& generations) {
  PostToServices([generations](DiskService& service) {
    service.ConfirmGenerations(generations);
  }).IgnoreError();
}

void DiskPool::StoreClusterId(ClusterId cluster_id) {
  PostToServices([cluster_id](DiskService& service) { service.StoreClusterId(cluster_id); }).IgnoreError();
}

absl::Status DiskPool::PostToServices(const std::function<void(DiskService&)>& task) {
  absl::Status status;
  for (const auto& worker : workers_) status.Update(worker->PostServiceTask(task));
  return status;
}

void DiskPool::BroadcastLatencyChange(bool is_slow) {
  PostToServices([is_slow](DiskService& service) {
    service.HandleNeighborLatencyChange(is_slow);
  }).IgnoreError();
}

pb::ServerReport DiskPool::GetReport() {
  const MonotonicTime deadline = MonotonicTime::clock::now() + kSnapshotTimeout;
  std::vector<uint64_t> snapshot_numbers;
  for (const auto& worker : workers_) snapshot_numbers.push_back(worker->RequestSnapshot());
  pb::ServerReport report;
  for (size_t index = 0; index < workers_.size(); ++index) {
    pb::DiskReport& disk = *report.add_disks();
    disk = workers_[index]->WaitForSnapshot(snapshot_numbers[index], deadline);
    report.set_guest_bytes_total(report.guest_bytes_total() + disk.guest_bytes_total());
    report.set_resync_bytes_total(report.resync_bytes_total() + disk.resync_bytes_total());
  }
  report.set_bandwidth_bytes_per_second(group_.GetServerBandwidth());
  report.set_background_fraction(group_.GetBackgroundFraction());
  return report;
}

}  // namespace sidewinder
