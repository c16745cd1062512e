#include "runtime/cpu_wait_meter.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <string_view>
#include <utility>

namespace sidewinder {
namespace {

// Returns the process's new total.
Duration AddProcessWaitTime(Duration wait_time) {
  static std::atomic<Duration::rep> total;
  return Duration(total += wait_time.count());
}

}  // namespace

CpuWaitMeter::CpuWaitMeter(MonotonicTime current_time)
    : statistics_file_(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)),
      sample_time_(current_time),
      thread_wait_time_(ReadThreadWaitTime()),
      process_wait_time_(AddProcessWaitTime(0s)) {}

std::optional<double> CpuWaitMeter::SampleWaitingThreadCount(MonotonicTime current_time) {
  const Duration elapsed_time = current_time - sample_time_;
  if (elapsed_time < kSampleInterval) return std::nullopt;
  sample_time_ = current_time;
  const Duration previous_thread_time = std::exchange(thread_wait_time_, ReadThreadWaitTime());
  const Duration previous_process_time =
      std::exchange(process_wait_time_, AddProcessWaitTime(thread_wait_time_ - previous_thread_time));
  return std::chrono::duration<double>(process_wait_time_ - previous_process_time) / elapsed_time;
}

// The second field has the nanoseconds spent in a run queue.
Duration CpuWaitMeter::ReadThreadWaitTime() const {
  std::array<char, 64> buffer;
  const ssize_t size = pread(statistics_file_.get(), buffer.data(), buffer.size(), 0);
  if (size <= 0) return 0s;
  std::string_view text(buffer.data(), size);
  text.remove_prefix(text.find(' ') + 1);
  int64_t nanoseconds = 0;
  std::from_chars(text.data(), text.data() + text.size(), nanoseconds);
  return std::chrono::nanoseconds(nanoseconds);
}

}  // namespace sidewinder
