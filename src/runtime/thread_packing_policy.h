#pragma once

#include <mutex>
#include <optional>
#include <vector>

#include "base/time.h"

namespace sidewinder {

// Packs lightly loaded event loops onto as few shared threads as their load needs, first fit. A busy thread
// sleeps less often and keeps its caches warm. Thread-safe. See journal/server-threads.md.
class ThreadPackingPolicy {
 public:
  // A thread reports its load at the first iteration after this time.
  static constexpr Duration kSampleInterval = 50ms;

  struct LoadSample {
    Duration busy_time{};
    Duration elapsed_time{};
    MonotonicTime end_time;
    Duration cpu_time = busy_time;
    double waiting_thread_count = 0;  // See CpuWaitMeter.
  };

  ThreadPackingPolicy(size_t shared_thread_count, bool shares_when_idle)
      : shares_when_idle_(shares_when_idle),
        thread_loads_(shared_thread_count),
        request_latencies_(shared_thread_count) {}

  // Records a sample of a loop on its own thread.
  void RecordLoopLoad(const LoadSample& sample);
  // Returns the index of the shared thread that such a loop must move to, and reserves the capacity.
  std::optional<size_t> AssignThread(const LoadSample& sample);
  // Records a sample of a shared thread. Returns how many of its loops must return to their own threads.
  size_t RecordThreadLoad(size_t thread_index, const LoadSample& sample, size_t loop_count,
                          Duration request_latency);

 private:
  // An exponential moving average, in cores.
  struct Load {
    void AddSample(const LoadSample& sample);

    double value = 0;
    MonotonicTime update_time;
  };

  double GetMaxLoad(size_t thread_index) const;
  std::optional<size_t> FindThread(double load) const;

  const bool shares_when_idle_;
  std::mutex mutex_;
  Load total_load_;
  std::vector<Load> thread_loads_;
  std::vector<Duration> request_latencies_;
};

}  // namespace sidewinder
