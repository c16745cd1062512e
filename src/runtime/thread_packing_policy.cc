#include "runtime/thread_packing_policy.h"

#include <algorithm>
#include <cmath>

namespace sidewinder {
namespace {

constexpr Duration kLoadTimeConstant = 400ms;

// All in cores. Below these total loads, which include threads that wait for a CPU, a shared thread would
// sleep between most events too, and save less than its kernel workers cost.
constexpr double kMinTotalLoadToShare = 0.35;
constexpr double kMinTotalLoadToKeepSharing = 0.25;
constexpr double kMaxLoopLoad = 0.4;
// A thread releases one loop above its maximum load, and all when it is saturated. It takes loops up to
// kLoadMargin below the maximum.
constexpr double kLowestMaxLoad = 0.72;
constexpr double kHighestMaxLoad = 0.88;
constexpr double kLoadMargin = 0.1;
constexpr double kSaturatedLoad = 0.97;
// A request waits for its thread for about this time multiplied by load / (1 - load).
constexpr Duration kServiceTime = 25us;
constexpr double kMaxWaitFraction = 0.2;  // Of the disks' latency.
// A load that moves to a shared thread shrinks by these factors, from a loop's own thread and from a shared
// one.
constexpr double kSharedCostFactor = 0.7;
constexpr double kMergedCostFactor = 0.9;
// A thread that gets less than 1 / kMaxCpuShortfall of a CPU is starved, and more threads would only divide
// that share. Above it, they may get more CPU time in total.
constexpr int kMaxCpuShortfall = 2;

// A task that blocks occupies its thread too, so only a wait for a CPU reduces the load.
double GetLoad(const ThreadPackingPolicy::LoadSample& sample) {
  const double busy_fraction = ToSeconds(sample.busy_time) / ToSeconds(sample.elapsed_time);
  const double cpu_fraction = ToSeconds(sample.cpu_time) / ToSeconds(sample.elapsed_time);
  return std::min(busy_fraction,
                  kMaxCpuShortfall * std::max(cpu_fraction, busy_fraction - sample.waiting_thread_count));
}

double GetDecay(Duration elapsed_time) {
  return std::exp(-ToSeconds(elapsed_time) / ToSeconds(kLoadTimeConstant));
}

}  // namespace

// The samples of several threads overlap, and then add up.
void ThreadPackingPolicy::Load::AddSample(const LoadSample& sample) {
  const MonotonicTime end_time = std::max(update_time, sample.end_time);
  value = value * GetDecay(end_time - update_time) + GetLoad(sample) * (1 - GetDecay(sample.elapsed_time));
  update_time = end_time;
}

void ThreadPackingPolicy::RecordLoopLoad(const LoadSample& sample) {
  const std::lock_guard lock(mutex_);
  total_load_.AddSample(sample);
}

std::optional<size_t> ThreadPackingPolicy::AssignThread(const LoadSample& sample) {
  const std::lock_guard lock(mutex_);
  const double load = GetLoad(sample);
  const bool is_idle =
      !shares_when_idle_ && total_load_.value - load + sample.waiting_thread_count < kMinTotalLoadToShare;
  if (is_idle || load > kMaxLoopLoad) return std::nullopt;
  const std::optional<size_t> thread_index = FindThread(kSharedCostFactor * load);
  if (thread_index) {
    Load& thread_load = thread_loads_[*thread_index];
    if (thread_load.value == 0) thread_load.update_time = sample.end_time;
    thread_load.value += kSharedCostFactor * load;
  }
  return thread_index;
}

size_t ThreadPackingPolicy::RecordThreadLoad(size_t thread_index, const LoadSample& sample, size_t loop_count,
                                             Duration request_latency) {
  const std::lock_guard lock(mutex_);
  Load& load = thread_loads_[thread_index];
  total_load_.AddSample(sample);
  load.AddSample(sample);
  request_latencies_[thread_index] = request_latency;
  const bool is_idle =
      !shares_when_idle_ && total_load_.value + sample.waiting_thread_count < kMinTotalLoadToKeepSharing;
  if (loop_count == 0 || GetLoad(sample) > kSaturatedLoad || is_idle ||
      FindThread(kMergedCostFactor * load.value).value_or(thread_index) < thread_index) {
    load.value = 0;
    return loop_count;
  }
  if (load.value <= GetMaxLoad(thread_index)) return 0;
  load.value -= load.value / loop_count;
  return 1;
}

double ThreadPackingPolicy::GetMaxLoad(size_t thread_index) const {
  const double max_wait_seconds = kMaxWaitFraction * ToSeconds(request_latencies_[thread_index]);
  return std::clamp(max_wait_seconds / (max_wait_seconds + ToSeconds(kServiceTime)), kLowestMaxLoad,
                    kHighestMaxLoad);
}

std::optional<size_t> ThreadPackingPolicy::FindThread(double load) const {
  for (size_t index = 0; index < thread_loads_.size(); ++index) {
    if (thread_loads_[index].value + load <= GetMaxLoad(index) - kLoadMargin) return index;
  }
  return std::nullopt;
}

}  // namespace sidewinder
