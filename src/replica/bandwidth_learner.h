#pragma once

#include "replica/bandwidth_estimator.h"
#include "replica/monitored_disk.h"

namespace sidewinder {

// Feeds a BandwidthEstimator with the completions of a disk, and sends the reads that it asks for.
class BandwidthLearner {
 public:
  BandwidthLearner(EventLoop& loop, MonitoredDisk& disk, uint64_t initial_bandwidth,
                   absl::AnyInvocable<void(uint64_t)> change_handler);

 private:
  void RecordCompletion(uint64_t byte_count, MonotonicTime start_time, bool shows_saturation);
  void ProbeIfNeeded();

  EventLoop& loop_;
  MonitoredDisk& disk_;
  BandwidthEstimator estimator_;
  absl::AnyInvocable<void(uint64_t)> change_handler_;
  bool is_probing_ = false;
  CallbackScope scope_;
};

}  // namespace sidewinder
