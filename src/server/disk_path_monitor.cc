#include "server/disk_path_monitor.h"

#include <thread>

#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr Duration kPathCheckInterval = 1s;
constexpr Duration kPathLookupTimeout = 5s;

}  // namespace

DiskPathMonitor::DiskPathMonitor(std::vector<std::filesystem::path> paths,
                                 std::function<void()> change_handler)
    : paths_(std::move(paths)), change_handler_(std::move(change_handler)), disks_(paths_.size()) {}

void DiskPathMonitor::StartChecks(std::shared_ptr<DiskPathMonitor> monitor) {
  std::thread(&DiskPathMonitor::RunChecks, std::move(monitor)).detach();
}

void DiskPathMonitor::StopChecks() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  condition_.notify_all();
}

void DiskPathMonitor::SetOpenDisk(uint32_t disk_index, std::optional<DiskFileIdentity> identity) {
  const std::lock_guard lock(mutex_);
  disks_[disk_index] = {identity};
}

bool DiskPathMonitor::IsPathLost(uint32_t disk_index) const {
  const std::lock_guard lock(mutex_);
  const DiskState& disk = disks_[disk_index];
  return disk.is_path_lost ||
         (disk.lookup_start_time &&
          std::chrono::steady_clock::now() - *disk.lookup_start_time >= kPathLookupTimeout);
}

bool DiskPathMonitor::CheckPath(uint32_t disk_index) {
  std::unique_lock lock(mutex_);
  DiskState& disk = disks_[disk_index];
  const std::optional<DiskFileIdentity> identity = disk.identity;
  disk.lookup_start_time = std::chrono::steady_clock::now();
  lock.unlock();
  const bool is_lost = identity && !IsDiskAtPath(*identity, paths_[disk_index]);
  lock.lock();
  disk.lookup_start_time.reset();
  if (is_stopped_ || disk.identity != identity || disk.is_path_lost == is_lost) return disk.is_path_lost;
  disk.is_path_lost = is_lost;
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

void DiskPathMonitor::RunChecks() {
  std::unique_lock lock(mutex_);
  while (!is_stopped_) {
    const uint64_t request_count = request_count_;
    lock.unlock();
    for (uint32_t disk_index = 0; disk_index < paths_.size(); ++disk_index) CheckPath(disk_index);
    lock.lock();
    answered_request_count_ = request_count;
    condition_.notify_all();
    condition_.wait_for(lock, kPathCheckInterval,
                        [&] { return is_stopped_ || request_count_ != request_count; });
  }
}

}  // namespace sidewinder
