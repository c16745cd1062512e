#include "replica/device_window.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/coverage.h"

namespace sidewinder {
namespace {

constexpr DeviceWindow::Amount kMinWindow{8, 256 * kKiB};
// The minimum windows of the disks that share a queue add up.
constexpr double kSaturatedMinimumFactor = 0.5;
constexpr Duration kTargetQueueDelay = 50ms;
constexpr Duration kMinQueueDelay = kTargetQueueDelay / 4;
constexpr Duration kIdleQueueDelay = 2ms;
constexpr Duration kMaxBaseLatency = 1s;
// One doubling per round trip is too slow for a device with a long latency. Its window grows by this factor
// while it serves operations in parallel, and up to kMaxMinimumFactor before its first completion.
constexpr double kParallelGain = 4;
constexpr uint64_t kMinParallelCount = 4;
constexpr double kMaxMinimumFactor = 256;
// Drains are aligned to multiples of this, because disks behind one controller share a queue.
constexpr Duration kDrainInterval = 2s;
constexpr Duration kMinDrainInterval = 500ms;  // While the latency stays above its target.
constexpr int kOvertakenSampleCount = 16;
constexpr int kExcessSampleCount = 4;
// Independent disks also complete continuously and in order, but irregularly, and with less backlog.
constexpr Duration kMinSharedBacklog = 900ms;
constexpr Duration kMinSparseInterval = 1ms;
constexpr int64_t kMinSparseRunLength = 12;
// A queue is gone once it has completed nothing for this time.
constexpr Duration kQueueLifetime = 250ms;
// A queue is refuted if at most this part of the work has lowered the rate of completions by this factor.
constexpr double kMaxTestedWorkRatio = 0.5;
constexpr double kMinRateLoss = 1.75;
// A refutation by the work of all disks lets each of them test its own queue for this time.
constexpr Duration kSharedRefutationLifetime = 3 * kDrainInterval;
constexpr uint64_t kMaxDrainedCount = 3;  // A drain admits one operation of each kind.
constexpr Duration kMaxOrderedOvertakenTime = 4ms;
// A drain lasts for three latencies, so it cannot measure a longer one.
constexpr Duration kMaxDrainedLatency = kMaxBaseLatency / 3;

double GetRatio(uint64_t amount, uint64_t reference) {
  return static_cast<double>(amount) / std::max<uint64_t>(reference, 1);
}

}  // namespace

Duration DeviceWindow::Queue::GetTargetLatency() const {
  return (base_latency + mean_overtaken_time) * 5 / 4 + kTargetQueueDelay;
}

Duration DeviceWindow::Queue::GetMaxUnqueuedLatency() const {
  return GetTargetLatency() - kTargetQueueDelay + kMinQueueDelay;
}

bool DeviceWindow::Queue::HasLongBaseLatency() const { return base_latency > 2 * kMaxThrottlePeriod; }

double DeviceWindow::Queue::GetCreditDecay(MonotonicTime current_time) const {
  if (current_time == credit_time) return 1;
  return std::exp(-ToSeconds(current_time - credit_time) / ToSeconds(GetTargetLatency()));
}

// A fast operation that overtakes others does not show that they could have been as fast.
Duration DeviceWindow::Queue::GetHeadLatency(const Operation& operation, MonotonicTime current_time) const {
  const bool has_overtaken = operation.started_total.operation_count > finished.operation_count + 1;
  return current_time - (has_overtaken ? std::max(finished_start_time, empty_time) : operation.start_time);
}

void DeviceWindow::Queue::RecordOrder(const Operation& operation, MonotonicTime current_time) {
  const uint64_t index = operation.started_total.operation_count;
  while (!overtakings.empty() && overtakings.front().second < current_time - kMaxBaseLatency)
    overtakings.pop_front();
  Duration overtaken_time{};
  if (index <= finished.operation_count) {
    const auto entry = std::ranges::lower_bound(overtakings, std::pair(index, MonotonicTime{}));
    if (entry != overtakings.end()) overtaken_time = current_time - entry->second;
  } else if (index > finished.operation_count + 1) {
    if (overtakings.empty() || overtakings.back().second < current_time - 1ms)
      overtakings.emplace_back(index, current_time);
    overtakings.back().first = index;
  }
  mean_overtaken_time += (overtaken_time - mean_overtaken_time) / kOvertakenSampleCount;
}

DeviceWindow::Amount DeviceWindow::GetWorkAhead(const Queue& queue) const {
  Amount work;
  for (const Queue& other : queues_) {
    if (other.wait_start_time + kTargetQueueDelay < queue.finished_start_time) continue;
    work.operation_count += other.GetLength();
    work.byte_count += other.started.byte_count - other.finished.byte_count;
  }
  return work;
}

// A device that was saturated and now completes nothing has paused. More work would only lengthen its queue.
double DeviceWindow::GetMinimumFactor(MonotonicTime current_time) const {
  const Duration silence = GetUnexplainedWait(busy_start_time_, current_time) - kTargetQueueDelay;
  if (outstanding_count_ == 0 || silence <= 0s || IsCongested(current_time)) return minimum_factor_;
  return std::clamp(std::exp2(ToSeconds(silence) / ToSeconds(kTargetQueueDelay)), minimum_factor_,
                    kMaxMinimumFactor);
}

bool DeviceWindow::IsCongested(MonotonicTime current_time) const {
  return busy_start_time_ < saturation_time_ + kDrainInterval || IsSharedQueueMoving(current_time);
}

bool DeviceWindow::IsSharedQueueMoving(MonotonicTime current_time) const {
  return current_time < shared_queue_.completion_time.load() + kQueueLifetime &&
         current_time >= shared_queue_.refutation_end_time.load();
}

void DeviceWindow::RecordSharedFinish(const Operation& operation, MonotonicTime current_time) {
  const Duration interval = current_time - shared_queue_.last_finish_time.exchange(current_time);
  shared_queue_.last_finished_start_time.store(operation.start_time, std::memory_order_relaxed);
  if (interval >= kMinSparseInterval && interval <= kTargetQueueDelay) {
    if (shared_queue_.sparse_run_length++ == 0) shared_queue_.sparse_run_start_time = current_time - interval;
  } else if (shared_queue_.sparse_run_length != 0) {
    shared_queue_.sparse_run_length = 0;
  }
}

bool DeviceWindow::HasLongSharedBacklog() const {
  const int64_t run_length = shared_queue_.sparse_run_length;
  if (run_length < kMinSparseRunLength) return false;
  const uint64_t count = shared_queue_.outstanding_count;
  const Duration run_duration =
      shared_queue_.last_finish_time.load() - shared_queue_.sparse_run_start_time.load();
  return count > outstanding_count_ &&
         run_duration / run_length * static_cast<int64_t>(count) > kMinSharedBacklog;
}

// A queue that disks share completes the work of some disk continuously, and in the order of its start.
Duration DeviceWindow::GetUnexplainedWait(MonotonicTime start_time, MonotonicTime current_time) const {
  if (!HasLongSharedBacklog() ||
      shared_queue_.last_finished_start_time.load() > start_time + kTargetQueueDelay)
    return current_time - start_time;
  return current_time - std::max(start_time, shared_queue_.last_finish_time.load());
}

// After a pause, the next operations lower the base latency again. After a rise of the base latency, only a
// drain of every kind could raise it, and the window would stay at its minimum until then.
void DeviceWindow::ForgetQueue(MonotonicTime current_time) {
  if (!IsCongested(current_time)) return;
  resume_time_ = busy_start_time_ = current_time;
  queue_sample_ = {};
  EndCongestion();
}

void DeviceWindow::EndCongestion() {
  saturation_time_ = {};
  drain_end_time_ = {};
  queued_run_length_ = 0;
  drain_start_time_ = {};
}

MonotonicTime DeviceWindow::GetSharedProgressTime(OperationKind kind) const {
  const Queue& queue = GetQueue(kind);
  const MonotonicTime completion_time = shared_queue_.completion_time;
  return queue.GetLength() > 0 && shared_queue_.start_time.load() <= queue.wait_start_time ? completion_time
                                                                                           : MonotonicTime{};
}

bool DeviceWindow::IsQueueMoving(MonotonicTime current_time) const {
  const MonotonicTime own_time = completion_times_[0] + 2 * (completion_times_[0] - completion_times_[1]);
  return HasStandingQueue() &&
         current_time <
             std::max(own_time, GetSharedProgressTime(OperationKind::kDurableWrite)) + kTargetQueueDelay / 2;
}

bool DeviceWindow::IsOpen(OperationKind kind, MonotonicTime current_time) const {
  const Queue& queue = GetQueue(kind);
  const uint64_t batch_bytes = GetBatchBytes(current_time);
  if (queue.GetLength() == 0 && batch_bytes < kMinWindow.byte_count) return true;
  if (current_time < drain_end_time_) return false;

  const Amount work = GetWorkAhead(queue);
  const bool is_saturated =
      HasStandingQueue() || (HasLongSharedBacklog() && IsSharedQueueMoving(current_time));
  const double factor = is_saturated ? kSaturatedMinimumFactor : GetMinimumFactor(current_time);
  double max_operation_count = factor * kMinWindow.operation_count;
  double max_byte_count = factor * kMinWindow.byte_count;
  const bool joins_batch = kind == OperationKind::kDurableWrite && batch_bytes > 0;
  const auto has_room = [&] {
    return (joins_batch || work.operation_count < max_operation_count) &&
           work.byte_count + batch_bytes < max_byte_count;
  };
  for (const Queue& other : queues_) {
    if (has_room()) return true;
    const double decay = other.GetCreditDecay(current_time);
    max_operation_count += other.operation_credit * decay;
    max_byte_count += other.byte_credit * decay;
  }
  return has_room();
}

bool DeviceWindow::HasRoomForIdleWrite(MonotonicTime current_time) const {
  const Queue& queue = GetQueue(OperationKind::kVolatileWrite);
  // A base latency that is too high sustains the very queue that hides it. Draining a fast device costs
  // little.
  if (queue.base_latency < kTargetQueueDelay && current_time > queue.empty_time + kQueueLifetime)
    return queue.GetLength() == 0;
  const Duration target_latency = queue.GetTargetLatency();
  const double fraction = queue.GetCreditDecay(current_time) *
                          ToSeconds(target_latency - kTargetQueueDelay + kIdleQueueDelay) /
                          ToSeconds(target_latency);
  return queue.GetLength() < 1 + fraction * queue.operation_credit;
}

DeviceWindow::Operation DeviceWindow::StartOperation(OperationKind kind, uint64_t byte_count,
                                                     MonotonicTime current_time) {
  Queue& queue = GetQueue(kind);
  Operation operation{
      .kind = kind,
      .is_alone =
          queue.GetLength() == 0 &&
          GetWorkAhead(queue)
              .operation_count<queues_.size(), .is_parallel = queue.GetLength() >= kMinParallelCount,
                               .has_contender = shared_queue_.contender_count>(is_contender_ ? 1 : 0) &&
          queue.mean_overtaken_time < kMaxOrderedOvertakenTime,
      .byte_count = static_cast<uint32_t>(byte_count),
      .outstanding = {outstanding_count_, outstanding_byte_count_ + byte_count},
      .server_outstanding = {shared_queue_.outstanding_count++,
                             shared_queue_.outstanding_byte_count += byte_count},
      .start_time = current_time};
  if (outstanding_count_ == 0) busy_start_time_ = current_time;
  if (queue.GetLength() == 0) queue.wait_start_time = queue.empty_time = current_time;
  ++outstanding_count_;
  outstanding_byte_count_ += byte_count;
  ++queue.started.operation_count;
  queue.started.byte_count += byte_count;
  operation.started_total = queue.started;
  if (kind == OperationKind::kDurableWrite) batch_byte_count_ -= std::min(batch_byte_count_, byte_count);
  return operation;
}

DeviceWindow::Completion DeviceWindow::FinishOperation(const Operation& operation,
                                                       MonotonicTime current_time) {
  Queue& queue = GetQueue(operation.kind);
  const Duration latency = current_time - operation.start_time;
  Completion completion{
      .is_in_order = operation.started_total.operation_count > queue.finished.operation_count,
      .busy_time = current_time - busy_start_time_};
  const Duration unexplained_wait = GetUnexplainedWait(busy_start_time_, current_time);
  if (completion.busy_time >= kQueueLifetime && !IsSharedQueueMoving(current_time)) ForgetQueue(current_time);
  if (std::min(completion.busy_time, latency - last_latency_) > kTargetQueueDelay)
    silence_end_times_ = {current_time, silence_end_times_[0]};
  last_latency_ = latency;
  if (completion.is_in_order && operation.is_parallel && operation.start_time < silence_end_times_[1] &&
      !(queue.HasLongBaseLatency() && latency <= queue.GetTargetLatency())) {
    saturation_time_ = delay_time_ = current_time;
    minimum_factor_ = 1;
  }
  const bool is_draining = current_time < drain_end_time_;
  UpdateBaseLatency(operation, unexplained_wait, current_time);
  queue.RecordOrder(operation, current_time);
  if (current_time != completion_times_[0]) completion_times_ = {current_time, completion_times_[0]};
  completion.last_pending_time = completion_times_[1];
  completion.was_queued = completion.is_in_order && WasQueued(operation, current_time);
  // A device with random latencies also delays operations, but reorders them widely.
  if (queue.finished_start_time - operation.start_time > latency / 2) {
    queued_run_length_ = 0;
  } else if (completion.is_in_order && !is_draining) {
    queued_run_length_ = completion.was_queued ? queued_run_length_ + 1 : 0;
  }
  const Queue& writes = GetQueue(OperationKind::kDurableWrite);
  completion.advances_writes =
      completion.is_in_order &&
      (&queue == &writes || (writes.GetLength() > 0 && operation.start_time <= writes.wait_start_time));

  UpdateCongestion(operation, completion.was_queued, current_time);
  completion.shows_saturation = completion.was_queued || (latency > queue.GetMaxUnqueuedLatency() &&
                                                          current_time < saturation_time_ + kQueueLifetime);
  RecordSharedFinish(operation, current_time);
  RemoveWork({1, operation.byte_count});
  busy_start_time_ = current_time;
  if (completion.is_in_order) {
    queue.finished = operation.started_total;
    queue.finished_start_time = operation.start_time;
    queue.wait_start_time = current_time;
  }
  AddCredit(operation, current_time);
  return completion;
}

void DeviceWindow::RemoveWork(const Amount& work) {
  outstanding_count_ -= work.operation_count;
  outstanding_byte_count_ -= work.byte_count;
  shared_queue_.outstanding_count -= work.operation_count;
  shared_queue_.outstanding_byte_count -= work.byte_count;
  SetBacklogged(is_backlogged_);
}

void DeviceWindow::SetBacklogged(bool is_backlogged) {
  is_backlogged_ = is_backlogged;
  const bool is_contender =
      (is_backlogged || saturation_time_ != MonotonicTime{}) && outstanding_count_ > kMaxDrainedCount;
  if (std::exchange(is_contender_, is_contender) != is_contender)
    shared_queue_.contender_count += is_contender ? 1 : -1;
}

// A thread that is short of CPU time sees completions late. An operation has certainly been at the device
// only until the previous batch of completions.
bool DeviceWindow::WasQueued(const Operation& operation, MonotonicTime current_time) const {
  const MonotonicTime shared_time = shared_queue_.completion_time;
  const bool follows_shared_queue =
      shared_time < current_time && shared_queue_.start_time.load() <= operation.start_time;
  const MonotonicTime previous_time =
      std::max(completion_times_[1], follows_shared_queue ? shared_time : MonotonicTime{});
  return previous_time - operation.start_time > GetQueue(operation.kind).GetMaxUnqueuedLatency();
}

void DeviceWindow::UpdateCongestion(const Operation& operation, bool was_queued, MonotonicTime current_time) {
  const Duration latency = current_time - operation.start_time;
  minimum_factor_ = was_queued || outstanding_count_ == 1 || latency < kTargetQueueDelay
                        ? 1
                        : GetMinimumFactor(current_time);
  if (latency > GetQueue(operation.kind).GetMaxUnqueuedLatency()) delay_time_ = current_time;
  const Queue& queue = GetQueue(operation.kind);
  const bool has_met_no_queue = queue.HasLongBaseLatency() && operation.is_parallel &&
                                operation.start_time > delay_time_ &&
                                latency <= queue.base_latency + kMinQueueDelay;
  if (has_met_no_queue || current_time >= delay_time_ + kDrainInterval / 2) saturation_time_ = {};
  if (was_queued && latency > GetQueue(operation.kind).GetTargetLatency()) saturation_time_ = current_time;
  if (was_queued) RecordQueueSample(operation, current_time);
  mean_excess_latency_ +=
      (latency - GetQueue(operation.kind).GetTargetLatency() * 5 / 4 - mean_excess_latency_) /
      kExcessSampleCount;
  if (mean_excess_latency_ <= 0s) on_target_time_ = current_time;
  if (was_queued && (current_time < saturation_time_ + kDrainInterval || HasStandingQueue()))
    StartDrainIfDue(operation, current_time);
  UpdateSharedQueue(operation, was_queued, current_time);
}

void DeviceWindow::UpdateSharedQueue(const Operation& operation, bool was_queued,
                                     MonotonicTime current_time) {
  // With many disks, each may have too few operations in a shared queue to see it stand.
  if (was_queued) {
    ++shared_queue_.queued_run_length;
  } else if (current_time - operation.start_time > kMinQueueDelay && shared_queue_.queued_run_length != 0) {
    shared_queue_.queued_run_length = 0;
  }
  if (!HasStandingQueue() && !(was_queued && shared_queue_.queued_run_length >= kStandingRunLength)) return;
  shared_queue_.start_time = operation.start_time;
  shared_queue_.completion_time = current_time;
}

void DeviceWindow::AddCredit(const Operation& operation, MonotonicTime current_time) {
  Queue& queue = GetQueue(operation.kind);
  const Duration latency = current_time - operation.start_time;
  const bool has_spare_capacity = operation.is_parallel && latency <= queue.GetMaxUnqueuedLatency() &&
                                  latency > kTargetQueueDelay / 2 && !IsCongested(current_time) &&
                                  operation.start_time >= resume_time_;
  double gain = has_spare_capacity ? kParallelGain : 1;
  // A device that completes its whole queue in one batch would otherwise get the same queue again.
  const Duration known_latency = completion_times_[1] - operation.start_time;
  if (known_latency > queue.GetTargetLatency() && IsCongested(current_time))
    gain = ToSeconds(queue.GetTargetLatency()) / ToSeconds(known_latency);
  const double decay = queue.GetCreditDecay(current_time);
  queue.operation_credit = queue.operation_credit * decay + gain;
  queue.byte_credit = queue.byte_credit * decay + gain * operation.byte_count;
  queue.credit_time = current_time;
}

void DeviceWindow::RecordQueueSample(const Operation& operation, MonotonicTime current_time) {
  const uint64_t operation_count = operation.outstanding.operation_count;
  if (current_time >= queue_sample_.expiry_time || operation_count >= queue_sample_.peak_operation_count) {
    queue_sample_.peak_operation_count = operation_count;
  } else if (8 * operation_count < 7 * queue_sample_.peak_operation_count) {
    return;
  }
  queue_sample_.operation = operation;
  queue_sample_.latency = current_time - operation.start_time;
  queue_sample_.expiry_time = current_time + kDrainInterval + 2 * queue_sample_.latency;
}

// A queue's latency is proportional to its length, which is the work of this disk or that of all disks.
bool DeviceWindow::RefutesQueue(const Operation& operation, MonotonicTime current_time) {
  const Operation& sample = queue_sample_.operation;
  const bool is_overtaken =
      operation.started_total.operation_count <= GetQueue(operation.kind).finished.operation_count;
  if (is_overtaken || current_time >= queue_sample_.expiry_time || operation.start_time <= sample.start_time)
    return false;
  const Duration latency = current_time - operation.start_time;
  // A throttle delays even a short queue until its next period. Only a drain without effect excludes that.
  const bool is_unchanged = current_time < drain_end_time_ && operation.start_time >= drain_start_time_ &&
                            latency >= drained_latency_ * 7 / 8;
  const Duration min_unexplained_time = std::max(GetBaseLatency(operation.kind) + kTargetQueueDelay / 2,
                                                 is_unchanged ? 0s : kMaxThrottlePeriod);
  const auto is_unexplained = [&](const Amount& work, const Amount& sample_work) {
    const double ratio = std::max(GetRatio(work.operation_count, sample_work.operation_count),
                                  GetRatio(work.byte_count, sample_work.byte_count));
    const auto queue_time = queue_sample_.latency * ratio;
    return ratio <= kMaxTestedWorkRatio && latency >= kMinRateLoss * queue_time &&
           latency - queue_time > min_unexplained_time;
  };
  if (!is_unexplained(operation.outstanding, sample.outstanding)) return false;
  if (is_unexplained(operation.server_outstanding, sample.server_outstanding))
    shared_queue_.refutation_end_time = current_time + kSharedRefutationLifetime;
  return current_time < shared_queue_.refutation_end_time.load() || !operation.has_contender;
}

void DeviceWindow::RestoreWindow(Queue& queue, MonotonicTime current_time) {
  const Throughput credit = GetSampledRate(current_time).Scale(ToSeconds(queue.GetTargetLatency()));
  const double decay = queue.GetCreditDecay(current_time);
  queue.operation_credit = std::max(queue.operation_credit * decay, credit.operations_per_second);
  queue.byte_credit = std::max(queue.byte_credit * decay, credit.bytes_per_second);
  queue.credit_time = current_time;
  queue_sample_ = {};
}

Throughput DeviceWindow::GetSampledRate(MonotonicTime current_time) const {
  if (current_time >= queue_sample_.expiry_time) return {};
  const Amount& work = queue_sample_.operation.outstanding;
  return Throughput{static_cast<double>(work.operation_count), static_cast<double>(work.byte_count)}.Scale(
      1 / ToSeconds(queue_sample_.latency));
}

// A lone operation is a single sample, so it gets a wider margin.
bool DeviceWindow::IsUnaffectedByDrain(const Operation& operation, MonotonicTime current_time) const {
  const Duration latency = current_time - operation.start_time;
  return operation.is_alone && !operation.has_contender && current_time < drain_end_time_ &&
         operation.start_time >= drain_start_time_ && latency > GetQueue(operation.kind).GetTargetLatency() &&
         latency >= drained_latency_ * (operation.start_time >= drain_sample_time_ ? 5 : 7) / 8;
}

// A device with a queue completes work continuously, so a time without any completion is base latency.
void DeviceWindow::UpdateBaseLatency(const Operation& operation, Duration busy_time,
                                     MonotonicTime current_time) {
  Queue& queue = GetQueue(operation.kind);
  Duration base_latency = queue.base_latency;
  const Duration latency = current_time - operation.start_time;
  const bool is_refuted =
      RefutesQueue(operation, current_time) || IsUnaffectedByDrain(operation, current_time);
  if (is_refuted) {
    base_latency = latency;
    EndCongestion();
  } else if (operation.is_alone &&
             (!IsCongested(current_time) || (current_time < drain_end_time_ && !operation.has_contender))) {
    // What looked like a queue was a rise of the base latency, so the window may grow quickly again.
    if (latency > 4 * queue.GetTargetLatency()) saturation_time_ = {};
    // A drain that has lowered the latency has met a queue, of which other disks may have left a part.
    if (current_time >= drain_end_time_) {
      base_latency = std::max(base_latency, GetUnexplainedWait(operation.start_time, current_time));
    } else if (latency >= drained_latency_ * 7 / 8) {
      base_latency = latency;
    }
    if (operation.kind == drained_kind_ &&
        (operation.start_time >= drain_sample_time_ || latency < kMinQueueDelay / 4))
      drain_end_time_ = {};
  } else if (!IsCongested(current_time)) {
    const Duration latency_step = busy_time - (completion_times_[0] - completion_times_[1]);
    base_latency = std::max(busy_time, base_latency + (latency_step > kTargetQueueDelay ? latency_step : 0s));
    // The completions of other kinds hide that time from a kind that is rare.
    for (const Queue& other : queues_) {
      if (&other != &queue && other.GetLength() > 0)
        base_latency = std::max(base_latency, other.base_latency);
    }
  }
  base_latency = std::min({base_latency, queue.GetHeadLatency(operation, current_time), kMaxBaseLatency});
  // A step outdates the measurements of the other kinds. Their next completions lower them again.
  if (base_latency > queue.base_latency + kTargetQueueDelay) {
    for (Queue& other : queues_) other.base_latency = std::max(other.base_latency, base_latency);
  }
  queue.base_latency = base_latency;
  if (is_refuted) RestoreWindow(queue, current_time);
}

void DeviceWindow::StartDrainIfDue(const Operation& operation, MonotonicTime current_time) {
  if (current_time < drain_end_time_) return;
  const Duration latency = current_time - operation.start_time;
  // The window had already shrunk when this operation started, without effect.
  const bool is_off_target = operation.start_time > on_target_time_ + kTargetQueueDelay;
  const bool is_untested = latency > kMaxThrottlePeriod && latency < kMaxDrainedLatency &&
                           current_time > drain_start_time_ + kDrainInterval;
  if ((is_off_target || is_untested) && current_time > shared_queue_.drain_time.load() + kMinDrainInterval)
    shared_queue_.drain_time = current_time;
  const bool is_requested =
      shared_queue_.drain_time.load() > std::max(drain_start_time_, operation.start_time);
  const bool is_periodic = HasStandingQueue() && busy_start_time_.time_since_epoch() / kDrainInterval !=
                                                     current_time.time_since_epoch() / kDrainInterval;
  if (!is_requested && !is_periodic) return;
  CountRareBranch("replica.device_queue_drained");
  const Duration round_time = std::min(latency, kMaxDrainedLatency);
  drain_start_time_ = current_time;
  drain_sample_time_ = current_time + round_time * 3 / 4;
  drain_end_time_ = current_time + 3 * round_time;
  drained_kind_ = operation.kind;
  drained_latency_ = latency;
}

}  // namespace sidewinder
