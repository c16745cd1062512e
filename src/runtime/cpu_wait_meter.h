#pragma once

#include <optional>

#include "base/time.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// Measures how many of the process's threads are runnable without a CPU. It counts the threads that sample a
// meter of their own. Only the thread that created a meter may use it.
class CpuWaitMeter {
 public:
  static constexpr Duration kSampleInterval = 100ms;

  explicit CpuWaitMeter(MonotonicTime current_time);

  // Returns the mean since the previous sample, or nothing if that is younger than kSampleInterval. Without
  // scheduler statistics in the kernel, the mean is 0.
  std::optional<double> SampleWaitingThreadCount(MonotonicTime current_time);

 private:
  Duration ReadThreadWaitTime() const;

  const FileDescriptor statistics_file_;
  // At the previous sample.
  MonotonicTime sample_time_;
  Duration thread_wait_time_;
  Duration process_wait_time_;
};

}  // namespace sidewinder
