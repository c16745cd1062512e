#pragma once

#include <memory>
#include <string>

#include "store/store.h"

namespace sidewinder {

// Mounts a disk. A blank one is first formatted under a new disk id.
class StoreMounter {
 public:
  static constexpr uint64_t kRoundSize = 8 * kMiB;  // What the bandwidth measurement writes in parallel.

  // If `bandwidth` is 0, the format stores a measured value. `callback` gets the errors of MountStore.
  StoreMounter(EventLoop& loop, Disk& disk, std::string server, uint64_t bandwidth,
               ResultCallback<std::unique_ptr<Store>> callback);

 private:
  void HandleBlankDisk();
  void WriteMeasurementRound();
  void FinishMeasurementRound();
  void FormatAndMount();

  EventLoop& loop_;
  Disk& disk_;
  const std::string server_;
  uint64_t bandwidth_;
  ResultCallback<std::unique_ptr<Store>> callback_;

  int finished_round_count_ = 0;
  MonotonicTime round_start_time_;
  uint64_t outstanding_write_count_ = 0;
  absl::Status measurement_status_;
};

}  // namespace sidewinder
