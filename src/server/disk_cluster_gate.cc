#include "server/disk_cluster_gate.h"

#include "absl/strings/match.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr Duration kClusterIdPollInterval = 10ms;
constexpr char kForeignDiskAdvice[] =
    "; return the disk to its cluster, or discard its data by writing zeroes to the whole disk";

}  // namespace

void DiskClusterGate::CheckDisk(uint32_t disk_index, const StoreIdentity& identity, Timer& timer,
                                StatusCallback callback) {
  const ClusterId cluster_id = identity.cluster_id;
  std::unique_lock lock(mutex_);
  if (cluster_id != 0 && GetClusterId() == 0) {
    if (waiting_disks_.emplace(disk_index, identity).second) {
      spdlog::info("disk {} has cluster_id={}, and is mounted once a controller confirms that", disk_index,
                   FormatClusterId(cluster_id));
    }
    return timer.Start(kClusterIdPollInterval, [=, this, &timer, callback = std::move(callback)]() mutable {
      CheckDisk(disk_index, identity, timer, std::move(callback));
    });
  }
  waiting_disks_.erase(disk_index);
  lock.unlock();
  if (!IsForeignCluster(cluster_id)) return callback(absl::OkStatus());
  callback(absl::FailedPreconditionError(DescribeClusterMismatch("the disk", cluster_id, "this server") +
                                         kForeignDiskAdvice));
}

void DiskClusterGate::AddToHeartbeat(pb::ServerHeartbeat& heartbeat) const {
  heartbeat.clear_disk_cluster_ids();
  heartbeat.clear_disk_ids();
  for (const pb::DiskReport& disk : heartbeat.report().disks()) heartbeat.add_disk_ids(disk.disk_id());
  const std::lock_guard lock(mutex_);
  for (const auto& [disk_index, identity] : waiting_disks_) {
    heartbeat.add_disk_cluster_ids(identity.cluster_id);
    heartbeat.add_disk_ids(identity.disk_id);
  }
}

size_t DiskClusterGate::GetWaitingDiskCount() const {
  const std::lock_guard lock(mutex_);
  return waiting_disks_.size();
}

bool DiskClusterGate::IsForeignDiskError(const absl::Status& status) {
  return absl::EndsWith(status.message(), kForeignDiskAdvice);
}

}  // namespace sidewinder
