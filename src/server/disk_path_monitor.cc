#include "server/disk_path_monitor.h"

#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr Duration kPathCheckInterval = 1s;

}  // namespace

DiskPathMonitor::DiskPathMonitor(std::vector<std::filesystem::path> paths,
                                 std::function<void()> change_handler)
    : paths_(std::move(paths)),
      change_handler_(std::move(change_handler)),
      disks_(paths_.size()),
      thread_([this](const std::stop_token& stop_token) { RunChecks(stop_token); }) {}

void DiskPathMonitor::SetOpenDisk(uint32_t disk_index, std::optional<DiskFileIdentity> identity) {
  const std::lock_guard lock(mutex_);
  disks_[disk_index] = {identity};
}

bool DiskPathMonitor::IsPathLost(uint32_t disk_index) const {
  const std::lock_guard lock(mutex_);
  return disks_[disk_index].is_path_lost;
}

bool DiskPathMonitor::CheckPath(uint32_t disk_index) {
  std::unique_lock lock(mutex_);
  DiskState& disk = disks_[disk_index];
  const std::optional<DiskFileIdentity> identity = disk.identity;
  lock.unlock();
  const bool is_lost = identity && !IsDiskAtPath(*identity, paths_[disk_index]);
  lock.lock();
  if (disk.identity != identity || disk.is_path_lost == is_lost) return disk.is_path_lost;
  disk.is_path_lost = is_lost;
  lock.unlock();
  spdlog::log(is_lost ? spdlog::level::err : spdlog::level::info, "disk {} ({}) {}", disk_index,
              paths_[disk_index].string(),
              is_lost ? "is no longer at its path, so a restart would not find it" : "is at its path again");
  change_handler_();
  return is_lost;
}

bool DiskPathMonitor::WaitForNewCheck(MonotonicTime deadline) {
  std::unique_lock lock(mutex_);
  const uint64_t request_number = ++request_count_;
  condition_.notify_all();
  return condition_.wait_until(lock, deadline, [&] { return answered_request_count_ >= request_number; });
}

void DiskPathMonitor::RunChecks(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const uint64_t request_count = request_count_;
    lock.unlock();
    for (uint32_t disk_index = 0; disk_index < paths_.size(); ++disk_index) CheckPath(disk_index);
    lock.lock();
    answered_request_count_ = request_count;
    condition_.notify_all();
    condition_.wait_for(lock, stop_token, kPathCheckInterval,
                        [&] { return request_count_ != request_count; });
  }
}

}  // namespace sidewinder
