#include "replica/congestion_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr Duration kTargetQueueDelay = 50ms;
constexpr Duration kMinQueueDelay = kTargetQueueDelay / 4;
constexpr Duration kMaxBaseLatency = 1300ms;  // The target then stays within the 2 s.
constexpr Duration kMaxReorderingAllowance = 175ms;
// A mean latency above this is a queue, unless all operations take about as long.
constexpr Duration kMaxRandomLatency = 300ms;
constexpr Duration kMeanLatencyPeriod = 1s;
constexpr double kMaxOrderedReordering = 0.03;  // Of the latency.
constexpr double kMinAveragedCount = 8;
constexpr double kInitialWindow = 8 * kOperationCost;
// The initial windows of a server's disks add up if they share a queue.
constexpr double kInitialServerWindow = 4 * kInitialWindow;
constexpr double kMaxSilentWindow = 512 * kInitialWindow;
// A fall of the load to the first ratio can prove a queue, and to the second refute it.
constexpr double kProvingLoadRatio = 0.8;
constexpr double kRefutingLoadRatio = 0.6;
constexpr double kMaxUnqueuedFraction = 0.625;  // Of a latency that counts as a queue.
// In cost per second. A load that implies a lower rate is no queue, and too small for a test.
constexpr double kMinDeviceRate = 28 * kOperationCost;
// Drains start at multiples of this, so that all disks of a machine empty a shared queue together.
constexpr Duration kDrainInterval = 2s;
constexpr double kDrainedWindowRatio = 0.25;

Duration Scale(Duration value, double factor) { return std::chrono::duration_cast<Duration>(value * factor); }

}  // namespace

CongestionWindow::CongestionWindow(const CpuWaitClock& clock, SharedQueue& shared_queue, size_t disk_count)
    : clock_(clock),
      shared_queue_(shared_queue),
      initial_size_(std::min(kInitialWindow, kInitialServerWindow / disk_count)) {}

Duration CongestionWindow::GetUnqueuedLatency() const {
  return base_latency_ * 5 / 4 + (MayBeRandom() ? std::min(3 * reordering_, kMaxReorderingAllowance) : 0s);
}

bool CongestionWindow::MayBeRandom() const {
  return !HasStandingQueue() && mean_latency_ <= kMaxRandomLatency * 5 / 4;
}

Duration CongestionWindow::GetTargetLatency() const { return GetUnqueuedLatency() + kTargetQueueDelay; }

// A queue completes in order. An operation that later ones have passed shows only a tail of the latency.
Duration CongestionWindow::GetQueueLatency() const {
  return MayBeRandom() ? std::min(latency_, head_latency_ * 5 / 4) : latency_;
}

double CongestionWindow::GetCredit() const {
  const Duration age = GetTime() - completion_time_;
  return age <= 0s ? credit_ : credit_ * std::exp(-ToSeconds(age) / ToSeconds(GetTargetLatency()));
}

double CongestionWindow::GetParallelCost() const {
  return GetCredit() * ToSeconds(base_latency_) / ToSeconds(GetTargetLatency());
}

bool CongestionWindow::IsNearlyClosed() const { return IsSaturated() && GetCredit() < kInitialWindow; }

bool CongestionWindow::IsSaturated() const { return GetTime() < saturation_time_ + kDrainInterval; }

// Other servers may share a proven queue, and all would raise each other's base latency without end. But a
// queue does not reorder.
bool CongestionWindow::HasProvenQueue() const {
  return HasStandingQueue() || (GetTime() < proof_time_ + 2 * kDrainInterval && IsOrdered());
}

// A file system's queue neither keeps the order nor completes work continuously, and other servers may share
// it. But no device has a long base latency if some of its operations are much faster.
bool CongestionWindow::HasErraticQueue() const {
  return mean_latency_ > kMaxRandomLatency * 5 / 4 && latency_ > kMaxRandomLatency &&
         GetTime() < fast_completion_time_ + 2 * kDrainInterval;
}

bool CongestionWindow::IsOrdered() const { return reordering_ < latency_ * kMaxOrderedReordering; }

// The bursts of other servers then explain any silence, until a drain proves nothing.
bool CongestionWindow::HasStandingQueue() const {
  return proof_run_end_time_ - proof_run_start_time_ >= kDrainInterval / 2 &&
         busy_time_ < proof_run_end_time_ + kDrainInterval * 3 / 2;
}

// A queue completes work continuously, on this disk or on another. So a time without that is base latency.
Duration CongestionWindow::GetSilence() const {
  const Duration own_silence = GetTime() - busy_time_;
  if (own_silence < kMinQueueDelay) return own_silence;
  const CpuWaitClock::Reading current = clock_.GetReading();
  const SharedQueue::Completion& other = shared_queue_.last_slow;
  const Duration shared_silence = current.time - other.GetTimeIfAheadOf(busy_time_ + current.cpu_wait);
  return std::min(own_silence, std::max(shared_silence, other.base_latency.load()));
}

bool CongestionWindow::HasRoom(uint64_t reserved_cost) const {
  const double load = GetLoad() + reserved_cost;
  if (load < kOperationCost) return true;
  const double size = kOperationCost + GetCredit();
  if (IsDraining()) return load < size * kDrainedWindowRatio;
  if (load < size || HasStandingQueue() || busy_time_ < saturation_time_ + kDrainInterval) return load < size;
  if (load < kOperationCost + initial_size_) return true;
  const double doubling_count =
      ToSeconds(GetLoad() > 0 ? GetSilence() : 0s) / ToSeconds(kTargetQueueDelay) - 1;
  return doubling_count > 0 &&
         load < size + std::min(kInitialWindow * std::exp2(doubling_count), kMaxSilentWindow);
}

CongestionWindow::Operation CongestionWindow::StartOperation(uint64_t cost, bool is_durable) {
  if (cost == 0) return {.start_time = GetTime()};
  if (GetLoad() == 0) busy_time_ = GetTime();
  loads_[0] += cost;
  return {++last_number_,
          cost,
          GetLoad(),
          shared_queue_.load += cost,
          generation_,
          GetTime(),
          clock_.GetReading().cpu_wait,
          is_durable,
          std::exchange(started_durable_count_, started_durable_count_ + is_durable)};
}

void CongestionWindow::RemoveLoad(const Operation& operation) {
  const uint64_t old_load = GetLoad();
  const uint64_t age = generation_ - operation.generation;
  if (age < loads_.size()) loads_[age] -= operation.cost;
  if (age == 0 && GetTime() >= generation_start_time_ + 2 * GetTargetLatency()) {
    loads_ = {0, loads_[0]};
    ++generation_;
    generation_start_time_ = GetTime();
  }
  shared_queue_.load -= old_load - GetLoad();
}

void CongestionWindow::UpdateAverages(const Operation& operation, Duration cpu_wait) {
  const Duration latency = GetTime() - operation.start_time;
  const double count =
      std::max(kMinAveragedCount, std::min<double>(operation.load, mean_load_) / kOperationCost / 4);
  // Sparse completions weigh more, so that the averages lag by at most one round trip.
  double weight = std::clamp(ToSeconds(GetTime() - completion_time_) / ToSeconds(latency + kTargetQueueDelay),
                             1 / count, 1.0);
  // The first operation after a silence shows whether that was a pause.
  if (operation.start_time >= resume_time_ && latest_start_time_ < resume_time_) weight = 1;
  if (operation.number > latest_number_) {
    latest_number_ = operation.number;
    latest_start_time_ = operation.start_time;
    head_latency_ = latency;
  }
  last_latency_ = latency;
  latency_ += Scale(latency - latency_, weight);
  wall_latency_ += Scale(latency + cpu_wait - wall_latency_, weight);
  mean_load_ += (operation.load - mean_load_) * weight;
  mean_server_load_ += (operation.server_load - mean_server_load_) * weight;
  const Duration reordering = std::min(latency - head_latency_, 2 * kMaxReorderingAllowance);
  reordering_ += Scale(reordering - reordering_, std::min(weight, 1 / kMinAveragedCount) / 2);
}

// Weighted by time, since a device completes the most operations while it is fast.
void CongestionWindow::UpdateMeanLatency() {
  const Duration elapsed_time = GetTime() - std::exchange(mean_update_time_, GetTime());
  mean_latency_ += Scale(std::min(latency_, 2 * kMeanLatencyPeriod) - mean_latency_,
                         ToSeconds(elapsed_time) / ToSeconds(elapsed_time + kMeanLatencyPeriod));
}

void CongestionWindow::UpdateBaseLatency(Duration silence, Duration cpu_wait) {
  if (HasErraticQueue()) {
    base_latency_ = std::min(base_latency_, kMaxRandomLatency);
    return;
  }
  const bool is_step = !HasStandingQueue() && silence > GetTargetLatency() * (HasProvenQueue() ? 1.5 : 1);
  if (is_step) {
    resume_time_ = GetTime();
    latency_ = std::max(latency_, std::min(silence, last_latency_));
    wall_latency_ = std::max(wall_latency_, latency_ + cpu_wait);
    saturation_time_ = proof_time_ = drain_end_time_ = {};
  }
  if (is_step || !(IsSaturated() || HasProvenQueue())) {
    base_latency_ = std::max(base_latency_, is_step ? silence + cpu_wait : silence);
    // The window that has opened during the silence must not close at the first completion.
    if (is_step || silence > 4 * kTargetQueueDelay) credit_ = std::max<double>(credit_, GetLoad());
  }
  base_latency_ = std::min({base_latency_, wall_latency_, kMaxBaseLatency});
}

// Returns the latency of which kMaxUnqueuedFraction would remain at no load, on a line from `queue_sample_`.
Duration CongestionWindow::GetUndecidedLatency() const {
  const double load_ratio = mean_server_load_ / queue_sample_.server_load;
  return Scale(queue_sample_.latency, load_ratio / (1 - kMaxUnqueuedFraction * (1 - load_ratio)));
}

// A queue's latency is proportional to its load. If less load takes as long, the base latency has risen.
void CongestionWindow::TestQueue(const Operation& operation) {
  QueueSample& sample = queue_sample_;
  if (GetTime() > sample.time + kDrainInterval + sample.latency) sample = {};
  if (mean_server_load_ >= sample.server_load * 7 / 8) {
    sample = {std::max(mean_server_load_, sample.server_load),
              std::max(mean_load_ / ToSeconds(latency_), sample.cost_per_second), latency_, GetTime()};
  }
  const bool is_trickle = mean_server_load_ < kMinDeviceRate * ToSeconds(latency_);
  if ((HasStandingQueue() && !is_trickle) || (HasProvenQueue() && !IsDrained(operation))) return;
  const SharedQueue::Completion& other = shared_queue_.last_refuted;
  const bool is_unchanged = mean_server_load_ <= kRefutingLoadRatio * sample.server_load &&
                            std::min(latency_, last_latency_) >= GetUndecidedLatency();
  if (is_unchanged || is_trickle) {
    CountRareBranch("replica.device_queue_refuted");
    base_latency_ = std::min(latency_, kMaxBaseLatency);
    if (GetSilence() > latency_ / 2) {
      resume_time_ = GetTime();  // It may have been a pause.
    } else {
      PublishCompletion(operation.start_time, shared_queue_.last_refuted);
    }
  } else if (clock_.GetReading().time < other.end_time.load() + kDrainInterval / 2 &&
             latency_ < other.base_latency.load() * 5 / 4) {
    // That disk raises the server's load again, which ends the test for all.
    base_latency_ = std::min(latency_, other.base_latency.load());
  } else {
    return;
  }
  credit_ = std::max(credit_, sample.cost_per_second * ToSeconds(GetTargetLatency()));
  sample = {};
  saturation_time_ = proof_time_ = proof_run_end_time_ = drain_end_time_ = {};
}

void CongestionWindow::RecordProof(const Operation& operation) {
  if (GetTime() >= queue_sample_.time + kDrainInterval + queue_sample_.latency) return;
  const double load_ratio = mean_server_load_ / queue_sample_.server_load;
  if (load_ratio >= kProvingLoadRatio || latency_ >= GetUndecidedLatency()) return;
  proof_time_ = GetTime();
  if (IsOrdered() || HasStandingQueue()) {
    if (proof_time_ > proof_run_end_time_ + 2 * kDrainInterval) proof_run_start_time_ = proof_time_;
    proof_run_end_time_ = proof_time_;
  }
  if (load_ratio > kRefutingLoadRatio || !IsDrained(operation)) return;
  // A drain leaves a part of the queue, so this extrapolates to no load.
  const Duration intercept = Scale(latency_ - Scale(queue_sample_.latency, load_ratio), 1 / (1 - load_ratio));
  base_latency_ = std::clamp<Duration>(intercept, 0s, base_latency_);
}

bool CongestionWindow::IsDrained(const Operation& operation) const {
  return operation.start_time < drain_end_time_ && operation.start_time > drain_end_time_ - latency_ / 2;
}

// A standing queue hides the base latency.
void CongestionWindow::StartDrainIfDue() {
  const CpuWaitClock::Reading current = clock_.GetReading();
  const int64_t interval_number = current.time.time_since_epoch() / kDrainInterval;
  if (std::exchange(drain_interval_number_, interval_number) == interval_number || !IsSaturated() ||
      GetQueueLatency() < GetTargetLatency() / 2)
    return;
  CountRareBranch("replica.device_queue_drained");
  drain_end_time_ = GetTime() - current.time.time_since_epoch() % kDrainInterval +
                    std::min(latency_, kMaxBaseLatency) * 5 / 4;
}

void CongestionWindow::PublishCompletion(MonotonicTime start_time,
                                         SharedQueue::Completion& completion) const {
  const CpuWaitClock::Reading current = clock_.GetReading();
  completion.start_time.store(start_time + current.cpu_wait, std::memory_order_relaxed);
  completion.end_time.store(current.time, std::memory_order_relaxed);
  completion.base_latency.store(base_latency_, std::memory_order_relaxed);
}

void CongestionWindow::ShareProgress(MonotonicTime start_time) const {
  const Duration latency = GetTime() - start_time;
  if (latency <= kMinQueueDelay || start_time < latest_start_time_) return;
  PublishCompletion(start_time, shared_queue_.last_slow);
  if (latency > GetUnqueuedLatency() + kMinQueueDelay)
    PublishCompletion(start_time, shared_queue_.last_queued);
}

// Without a queue, the window doubles per round trip, and twice while nothing suggests a limit.
double CongestionWindow::GetGain(const Operation& operation) const {
  // A device that completes its whole queue in one batch would otherwise get the same queue again.
  const double gain = std::min(1.0, ToSeconds(GetTargetLatency()) / ToSeconds(GetQueueLatency() + 1ns));
  if (std::max(operation.load, GetLoad()) <= credit_ / 8 || operation.start_time < drain_end_time_)
    return gain;
  return gain *
         ((HasStandingQueue() ? latency_ : head_latency_) <= GetUnqueuedLatency() + kMinQueueDelay ? 2 : 1) *
         (IsSaturated() || HasProvenQueue() ? 1 : 2);
}

bool CongestionWindow::FinishOperation(const Operation& operation) {
  if (operation.cost == 0) {
    ShareProgress(operation.start_time);
    return false;
  }
  const MonotonicTime current_time = GetTime();
  credit_ = GetCredit();
  RemoveLoad(operation);
  finished_durable_count_ += operation.is_durable;
  if (latency_ > kMaxRandomLatency && 2 * (current_time - operation.start_time) < latency_)
    fast_completion_time_ = current_time;
  // A cache can complete volatile writes while durable ones wait in a queue.
  if (!operation.is_durable && finished_durable_count_ < operation.earlier_durable_count) {
    completion_time_ = current_time;
    credit_ += GetGain(operation) * operation.cost;
    return false;
  }
  // Too low a base latency closes the window on a slow device, and too high a one lengthens a queue.
  const Duration cpu_wait = IsSaturated() ? 0s : clock_.GetReading().cpu_wait - operation.start_cpu_wait;
  // At a constant latency, operations that have started together also complete together.
  const bool ends_silence = operation.start_time != latest_start_time_;
  UpdateAverages(operation, cpu_wait);
  UpdateMeanLatency();
  if (GetQueueLatency() > GetTargetLatency() && !HasErraticQueue()) TestQueue(operation);
  UpdateBaseLatency(ends_silence ? GetSilence() : 0s, cpu_wait);
  busy_time_ = completion_time_ = current_time;
  if (GetQueueLatency() > GetTargetLatency()) saturation_time_ = current_time;
  RecordProof(operation);
  StartDrainIfDue();
  credit_ += GetGain(operation) * operation.cost;
  if (operation.number == latest_number_) ShareProgress(operation.start_time);
  return GetQueueLatency() > GetUnqueuedLatency() + kMinQueueDelay;
}

}  // namespace sidewinder
