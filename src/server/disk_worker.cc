#include "server/disk_worker.h"

#include "base/status_macros.h"
#include "disk/file_disk.h"
#include "disk/volatile_cache_disk.h"
#include "server/foreign_data.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr uint32_t kMaxWaitingTaskCount = 4096;
constexpr Duration kThreadStallDuration = 1s;
constexpr Duration kMountRetryStep = 250ms;
constexpr Duration kMaxMountRetryDelay = 5s;
constexpr Duration kIdleProbeInterval = 5s;
constexpr Duration kBlankCheckReportDelay = 5s;

// Such a disk is not tried again: an operator may be restoring it, and a partial copy must not be mounted.
bool IsContentRefused(const absl::Status& mount_status) {
  return absl::IsDataLoss(mount_status) || absl::IsFailedPrecondition(mount_status);
}

absl::Status CreateDiskFile(const std::filesystem::path& path, uint64_t size) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) return absl::ErrnoToStatus(error.value(), "cannot create " + path.parent_path().string());
  return CreateSparseFile(path, size);
}

}  // namespace

DiskWorker::DiskWorker(const ServerConfig& config, uint32_t disk_index, std::unique_ptr<LoopThread> thread,
                       DiskPathMonitor& paths, DiskClusterGate& cluster_gate,
                       std::function<void()> state_change_handler)
    : config_(config),
      disk_index_(disk_index),
      paths_(paths),
      cluster_gate_(cluster_gate),
      state_change_handler_(std::move(state_change_handler)),
      resources_{thread->loop()},
      thread_(std::move(thread)) {}

void DiskWorker::StartMount(DiskGroup& group) {
  thread_->Post([this, &group] {
    mount_pin_ = resources_.loop.PinToOwnThread();
    resources_.loop.PostToOwnThread([this, &group] {
      if (!is_stopped_) MountDisk(group);
    });
  });
}

void DiskWorker::Stop() {
  thread_->Call([this] {
    is_stopped_ = true;
    timer_.Cancel();
    CloseDisk();
  });
}

absl::Status DiskWorker::PostTask(absl::AnyInvocable<void(Resources&)> task) {
  if (waiting_task_count_ >= kMaxWaitingTaskCount) {
    return absl::UnavailableError(fmt::format("the thread of disk {} is blocked", disk_index_));
  }
  ++waiting_task_count_;
  thread_->Post([this, task = std::move(task)]() mutable {
    --waiting_task_count_;
    if (!is_stopped_) task(resources_);
  });
  return absl::OkStatus();
}

absl::Status DiskWorker::PostServiceTask(absl::AnyInvocable<void(DiskService&)> task, Task closed_handler) {
  return PostTask([this, task = std::move(task), closed_handler = std::move(closed_handler)](
                      Resources&) mutable { service_ ? task(*service_) : closed_handler(); });
}

uint64_t DiskWorker::RequestSnapshot() {
  std::unique_lock lock(mutex_);
  const uint64_t snapshot_number = snapshot_count_ + 1;
  if (snapshot_request_time_) return snapshot_number;
  snapshot_request_time_ = MonotonicTime::clock::now();
  lock.unlock();
  thread_->Post([this] { UpdateSnapshot(); });
  return snapshot_number;
}

pb::DiskReport DiskWorker::WaitForSnapshot(uint64_t snapshot_number, MonotonicTime deadline) {
  std::unique_lock lock(mutex_);
  const bool is_current =
      snapshot_updated_.wait_until(lock, deadline, [&] { return snapshot_count_ >= snapshot_number; });
  pb::DiskReport report = snapshot_;
  report.set_index(disk_index_);
  report.set_path(GetPath());
  report.set_is_path_lost(paths_.IsPathLost(disk_index_));
  if (report.is_path_lost() && report.error().empty())
    report.set_error("the open disk is no longer at this path, so a restart would not find it");
  if (mount_result_ && !mount_result_->ok()) {
    report.set_state(pb::DiskReport::FAILED);
    report.set_error(std::string(mount_result_->message()));
    report.set_is_out_of_space(absl::IsResourceExhausted(*mount_result_));
    report.set_is_foreign(DiskClusterGate::IsForeignDiskError(*mount_result_));
    report.set_is_being_checked(mount_result_ == GetBlankCheckStatus());
  } else if (!is_current && report.state() == pb::DiskReport::UP &&
             deadline - *snapshot_request_time_ >= kThreadStallDuration) {
    report.set_state(pb::DiskReport::STALLED);
  }
  return report;
}

std::optional<absl::Status> DiskWorker::GetMountResult() const {
  const std::lock_guard lock(mutex_);
  return mount_result_;
}

void DiskWorker::MountDisk(DiskGroup& group) {
  if (const absl::Status status = OpenDisk(); !status.ok()) {
    PublishMountResult(status);
    return ScheduleMountRetry(group);
  }
  DiskServiceOptions options{config_.node.name, disk_index_, config_.disk_bandwidth_bytes_per_second,
                             [this, &group] {
                               HandleStateChange();
                               RemountIfRemoved(group);
                             }};
  options.allows_read_only_mount = true;
  options.unix_time = std::chrono::system_clock::now().time_since_epoch();
  options.get_free_space = [this] {
    std::error_code error;
    const uint64_t free_space = std::filesystem::space(GetPath(), error).available;
    return error ? 0 : free_space;
  };
  options.check_blank_disk = std::bind_front(&DiskWorker::CheckBlankDisk, this);
  options.check_cluster = [this](const StoreIdentity& identity, StatusCallback callback) {
    cluster_gate_.CheckDisk(disk_index_, identity, timer_, std::move(callback));
  };
  const auto handle_result = [this, &group](const absl::Status& status) {
    PublishMountResult(status);
    is_checking_blank_disk_ = false;
    if (status.ok()) {
      was_mounted_ = true;
      mount_pin_.reset();
      mount_retry_delay_ = {};
      ScheduleIdleProbe(group);
    } else if (!IsContentRefused(status)) {
      ScheduleMountRetry(group);
    }
  };
  service_ = StartDiskService(resources_.loop, *resources_.disk, group, generations_, std::move(options),
                              handle_result);
}

absl::Status DiskWorker::GetBlankCheckStatus() {
  return absl::UnavailableError(
      "the disk has no store, and is formatted once all of it has been read and is blank");
}

// The check can take hours, and the controller must not wait that long for the disk's former replicas.
void DiskWorker::CheckBlankDisk(StatusCallback callback) {
  // The read error of an earlier check stays visible, since this one is likely to meet it again.
  if (!has_blank_check_failed_)
    timer_.Start(kBlankCheckReportDelay, [this] { PublishMountResult(GetBlankCheckStatus()); });
  is_checking_blank_disk_ = true;
  const auto publish_read_status = [this](const absl::Status& status) {
    PublishMountResult(status.ok() ? GetBlankCheckStatus() : status);
  };
  CheckForeignData(GetPath(), *resources_.disk, timer_, publish_read_status,
                   [this, callback = std::move(callback)](absl::Status status) mutable {
                     timer_.Cancel();
                     has_blank_check_failed_ = !status.ok();
                     callback(std::move(status));
                   });
}

absl::Status DiskWorker::OpenDisk() {
  // A file that has disappeared may return, so a new one must not take its path.
  if (config_.create_disk_size != 0 && !was_mounted_) {
    SW_RETURN_IF_ERROR(CreateDiskFile(GetPath(), config_.create_disk_size));
  }
  SW_ASSIGN_OR_RETURN(DiskFile file, OpenDiskFile(GetPath()));
  paths_.SetOpenDisk(disk_index_, file.identity);
  std::unique_ptr<Disk>& disk = resources_.disk;
  disk = CreateFileDisk(resources_.loop, std::move(file));
  if (config_.simulate_power_loss) disk = CreateVolatileCacheDisk(resources_.loop, std::move(disk));
  if (config_.fault_injection) {
    auto fault_disk =
        std::make_unique<FaultInjectingDisk>(resources_.loop, std::move(disk), resources_.defects);
    resources_.fault_disk = fault_disk.get();
    disk = std::move(fault_disk);
  }
  return absl::OkStatus();
}

void DiskWorker::CloseDisk() {
  service_.reset();
  resources_.fault_disk = nullptr;
  resources_.disk.reset();
  paths_.SetOpenDisk(disk_index_, std::nullopt);
}

void DiskWorker::ScheduleMountRetry(DiskGroup& group) {
  mount_pin_ = resources_.loop.PinToOwnThread();
  mount_retry_delay_ = std::min(mount_retry_delay_ + kMountRetryStep, kMaxMountRetryDelay);
  timer_.Start(mount_retry_delay_, [this, &group] {
    CloseDisk();
    MountDisk(group);
  });
}

void DiskWorker::ScheduleIdleProbe(DiskGroup& group) {
  timer_.Start(kIdleProbeInterval, [this, &group] {
    if (RemountIfRemoved(group)) return;
    service_->ProbeIfIdle();
    ScheduleIdleProbe(group);
  });
}

// The device may have lost its cache, or be another one, so only a new mount can trust it again.
bool DiskWorker::RemountIfRemoved(DiskGroup& group) {
  // A readable disk without a path could not be opened again.
  if (!resources_.disk->IsRemoved() && (!service_->NeedsRemount() || paths_.CheckPath(disk_index_)))
    return false;
  ScheduleMountRetry(group);
  return true;
}

void DiskWorker::PublishMountResult(const absl::Status& status) {
  if (GetMountResult() == status) return;
  if (status.ok()) {
    spdlog::info("disk {} ({}) is mounted with disk_id={:016x}", disk_index_, GetPath().string(),
                 service_->GetDiskId());
  } else {
    spdlog::error("disk {} ({}) is not used: {}", disk_index_, GetPath().string(), status.ToString());
  }
  {
    const std::lock_guard lock(mutex_);
    mount_result_ = status;
  }
  UpdateSnapshot();
  state_change_handler_();
}

void DiskWorker::HandleStateChange() {
  const pb::DiskReport report = service_->GetReport();
  spdlog::log(report.state() == pb::DiskReport::UP ? spdlog::level::info : spdlog::level::warn,
              "disk {} ({}) is {} {}", disk_index_, GetPath().string(),
              pb::DiskReport::State_Name(report.state()), report.error());
  state_change_handler_();
}

void DiskWorker::UpdateSnapshot() {
  const std::lock_guard lock(mutex_);
  if (service_) snapshot_ = service_->GetReport();
  ++snapshot_count_;
  snapshot_request_time_.reset();
  snapshot_updated_.notify_all();
}

}  // namespace sidewinder
