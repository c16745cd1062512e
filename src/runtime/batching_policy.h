#pragma once

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Decides how far apart an event loop's iterations are. While requests take many milliseconds anyway, on slow
// disks or an overloaded machine, handling their events in batches saves most wake-ups and system calls. The
// batches grow while the thread has to wait for a CPU. See journal/event-batching.md.
class BatchingPolicy {
 public:
  bool AreRequestsSlow() const { return max_interval_ > 0s; }

  // Returns the minimum time from the start of the current iteration to the start of the next.
  Duration GetIterationInterval() const;
  // Returns when the next iteration starts, given the deadline of the loop's earliest timer.
  MonotonicTime GetIntervalEnd(MonotonicTime timer_deadline) const;

  // The `source` with the lowest mean in a period decides, so a slow volume does not delay a fast one. The
  // policy discounts its own delay, and so does not keep fast requests slow.
  void RecordLatency(const void* source, Duration latency);
  // `delay` is the time from the end of an interval until the thread ran again.
  void RecordWakeUpDelay(Duration delay);
  // Takes each sample of CpuWaitMeter. While the process's threads queue for CPUs, even fast requests are
  // handled in batches.
  void RecordWaitingThreadCount(double thread_count);
  void RecordUnixSocketTransfer(uint64_t byte_count);

  // `has_batch` is true if the iteration follows an interval during which an event became ready.
  void StartIteration(MonotonicTime current_time, bool has_batch);

 private:
  struct LatencySum {
    Duration total{};  // Without the time that completions may have waited for their batch.
    int64_t sample_count = 0;
    int64_t slow_sample_count = 0;
  };

  Duration ComputeSlowRequestInterval() const;

  Duration interval_{};
  Duration max_interval_{};
  Duration contention_interval_{};
  Duration batch_delay_{};  // The longest that an event of this iteration can have waited for it.
  // Exponential moving averages.
  double short_gap_fraction_ = 0;
  Duration wake_up_delay_{};
  bool has_large_transfer_ = false;
  MonotonicTime period_start_time_;
  MonotonicTime iteration_start_time_;
  absl::flat_hash_map<const void*, LatencySum> latency_sums_;  // Of the current period.
};

}  // namespace sidewinder
