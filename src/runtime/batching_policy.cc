#include "runtime/batching_policy.h"

#include <algorithm>
#include <utility>

#include "base/event_loop.h"

namespace sidewinder {
namespace {

constexpr Duration kBatchingPeriod = 100ms;
constexpr Duration kMinSlowLatency = 8ms;
constexpr Duration kMaxLatencySample = 100ms;
// With fewer slow requests, pauses of a process raise the mean, and the requests between them are fast.
constexpr double kMinSlowFraction = 0.35;
// The interval is the latency over the first divisor on an idle machine, and over the second under overload.
constexpr int kIdleLatencyDivisor = 12;
constexpr int kOverloadLatencyDivisor = 2;
constexpr Duration kMaxInterval = 32ms;
// Longer intervals end on multiples of this, so that the threads of a CPU share timer interrupts.
constexpr Duration kAlignment = 2ms;
// The timer slack and the wake-up of an idle CPU. Any further delay is a wait for a CPU.
constexpr Duration kIdleWakeUpDelay = 100us;
constexpr int kCpuWaitFactor = 64;
// Above this, the process's own threads compete for the CPUs, so each one's batching relieves the others.
constexpr double kMaxWaitingThreadCount = 5;
constexpr Duration kContentionStep = 2ms;
constexpr Duration kMaxContentionInterval = 16ms;
// The interval shrinks before a Unix socket's buffer fills, since it would then limit the bandwidth.
constexpr uint64_t kLargeTransferSize = 96 * kKiB;
// It grows with time, not with iterations, since those of a backlogged socket follow each other closely.
constexpr int kGrowthDivisor = 4;
// Below this, the intervals that end without an event add more wake-ups than the others save.
constexpr double kMinShortGapFraction = 0.65;
constexpr int kAveragedSampleCount = 8;

}  // namespace

Duration BatchingPolicy::GetIterationInterval() const {
  return short_gap_fraction_ > kMinShortGapFraction ? interval_ : 0s;
}

MonotonicTime BatchingPolicy::GetIntervalEnd(MonotonicTime timer_deadline) const {
  const Duration interval = GetIterationInterval();
  MonotonicTime end_time = iteration_start_time_ + interval;
  if (interval > 2 * kAlignment)
    end_time += kAlignment / 2 - (end_time + kAlignment / 2).time_since_epoch() % kAlignment;
  return std::min(end_time - EventLoop::kMaxTimerDelay, timer_deadline) + EventLoop::kMaxTimerDelay;
}

void BatchingPolicy::RecordLatency(const void* source, Duration latency) {
  LatencySum& sum = latency_sums_[source];
  sum.total += std::clamp<Duration>(latency - batch_delay_, 0s, kMaxLatencySample);
  ++sum.sample_count;
  if (latency >= kMinSlowLatency) ++sum.slow_sample_count;
}

void BatchingPolicy::RecordWakeUpDelay(Duration delay) {
  wake_up_delay_ += (std::min(delay, kMaxInterval) - wake_up_delay_) / kAveragedSampleCount;
}

void BatchingPolicy::RecordWaitingThreadCount(double thread_count) {
  contention_interval_ = thread_count > kMaxWaitingThreadCount
                             ? std::min(contention_interval_ + kContentionStep, kMaxContentionInterval)
                             : std::max<Duration>(contention_interval_ - kContentionStep, 0s);
}

void BatchingPolicy::RecordUnixSocketTransfer(uint64_t byte_count) {
  has_large_transfer_ |= byte_count >= kLargeTransferSize;
}

void BatchingPolicy::StartIteration(MonotonicTime current_time, bool has_batch) {
  const Duration gap = current_time - std::exchange(iteration_start_time_, current_time);
  batch_delay_ = has_batch ? gap : 0s;
  const bool is_short_gap = gap - batch_delay_ < interval_;
  short_gap_fraction_ += ((is_short_gap ? 1 : 0) - short_gap_fraction_) / kAveragedSampleCount;
  if (current_time - period_start_time_ >= kBatchingPeriod) {
    period_start_time_ = current_time;
    if (latency_sums_.empty()) contention_interval_ = 0s;
    max_interval_ = std::max(contention_interval_, ComputeSlowRequestInterval());
    latency_sums_.clear();
  }
  const Duration step = gap / kGrowthDivisor;
  interval_ =
      std::min(std::exchange(has_large_transfer_, false) ? interval_ / 2 : interval_ + step, max_interval_);
}

Duration BatchingPolicy::ComputeSlowRequestInterval() const {
  Duration latency = Duration::max();
  for (const auto& [source, sum] : latency_sums_) {
    if (sum.slow_sample_count < kMinSlowFraction * sum.sample_count) return 0s;
    latency = std::min(latency, sum.total / sum.sample_count);
  }
  if (latency_sums_.empty() || latency < kMinSlowLatency) return 0s;
  const Duration cpu_wait = std::max<Duration>(wake_up_delay_ - kIdleWakeUpDelay, 0s);
  return std::min({latency / kIdleLatencyDivisor + kCpuWaitFactor * cpu_wait,
                   latency / kOverloadLatencyDivisor, kMaxInterval});
}

}  // namespace sidewinder
