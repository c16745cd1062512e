#pragma once

#include <memory>
#include <string>

#include "disk/write_protectable_disk.h"
#include "store/store.h"

namespace sidewinder {

// Runs before a disk is formatted. An error prevents that.
using BlankDiskCheck = std::function<void(StatusCallback)>;

// Mounts a disk. A blank one is first formatted under a new disk id.
class StoreMounter {
 public:
  static constexpr uint64_t kRoundSize = 8 * kMiB;  // What the bandwidth measurement writes in parallel.

  // If `bandwidth` is 0, the format stores a measured value. `callback` gets the errors of MountStore.
  // `device` lies below `disk`.
  StoreMounter(EventLoop& loop, Disk& disk, WriteProtectableDisk& device, std::string server,
               uint64_t bandwidth, BlankDiskCheck check_blank_disk, DiskClusterCheck check_cluster,
               bool allows_read_only, Duration unix_time, ResultCallback<std::unique_ptr<Store>> callback);

  bool IsReadOnly() const { return options_.is_read_only; }
  // Not OK if the mount is read-only for lack of space or of spare blocks.
  const absl::Status& GetSpaceError() const { return options_.space_error; }

 private:
  void StartMount();
  void HandleMountError(const absl::Status& error);
  void HandleBlankDisk();
  void WriteMeasurementRound();
  void FinishMeasurementRound();
  void FormatAndMount();

  EventLoop& loop_;
  Disk& disk_;
  WriteProtectableDisk& device_;
  MountOptions options_;
  uint64_t bandwidth_;
  const BlankDiskCheck check_blank_disk_;
  const bool allows_read_only_;
  ResultCallback<std::unique_ptr<Store>> callback_;

  Timer retry_timer_{loop_};
  std::optional<MonotonicTime> read_error_time_;
  absl::Status first_error_;
  int finished_round_count_ = 0;
  MonotonicTime round_start_time_;
  uint64_t outstanding_write_count_ = 0;
  absl::Status measurement_status_;
};

}  // namespace sidewinder
