#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <deque>

#include "base/throughput_meter.h"
#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// Linux and QEMU throttle in periods of 100 ms, so any operation may wait this long for its batch.
inline constexpr Duration kMaxThrottlePeriod = 125ms;

// A device can serve one kind and block another. A flush is a durable write.
enum class OperationKind : uint8_t { kRead, kDurableWrite, kVolatileWrite };

// The last operation that any disk of a server took from a standing queue. Disks behind one controller can
// share that queue, and must take it neither for their own base latency nor for a stall.
struct SharedQueueState {
  std::atomic<MonotonicTime> start_time;
  std::atomic<MonotonicTime> completion_time;
  std::atomic<MonotonicTime> drain_time;    // When a disk last asked all of them to drain.
  std::atomic<uint64_t> queued_run_length;  // Of the completions of all disks, without the fast ones.
  // Until then, less work at all disks together is known not to lower the latency.
  std::atomic<MonotonicTime> refutation_end_time;
  // The disks that are backlogged or saturated, and not drained. They would take any capacity that another
  // leaves.
  std::atomic<int> contender_count;
  // Of all disks. Every operation changes most of them, so they get a cache line of their own.
  alignas(64) std::atomic<uint64_t> outstanding_count;
  std::atomic<uint64_t> outstanding_byte_count;
  std::atomic<MonotonicTime> last_finish_time;
  std::atomic<MonotonicTime> last_finished_start_time;
  // The completions that have followed each other at a low and steady rate.
  std::atomic<MonotonicTime> sparse_run_start_time;
  std::atomic<int64_t> sparse_run_length;
};

// Bounds the queue at a device, so that the backlog forms where it can be scheduled. The window is a small
// minimum plus what the device has completed within its base latency and 50 ms, in operations and in bytes.
// It therefore grows with each round trip until a queue forms, and is small again after an idle period.
// Performs no I/O and reads no clock. See journal/overload.md.
class DeviceWindow {
 public:
  struct Amount {
    uint64_t operation_count = 0;
    uint64_t byte_count = 0;
  };
  struct Operation {
    OperationKind kind{};
    bool is_alone = false;     // No queue was ahead of it, so its latency is the base latency.
    bool is_parallel = false;  // Several operations of its kind were ahead of it.
    // Another disk may keep a shared queue ahead of it. Never set if the device reorders its operations.
    bool has_contender = false;
    uint32_t byte_count = 0;
    Amount outstanding;         // What the device held at the start.
    Amount server_outstanding;  // What all disks held.
    Amount started_total;       // Of its kind, itself included.
    MonotonicTime start_time;
  };
  struct Completion {
    bool is_in_order = false;  // No later operation of its kind has overtaken it.
    bool was_queued = false;   // It is in order, and took clearly longer than the base latency.
    // The same, or it was late soon after such an operation: a throttle releases its queue in batches.
    bool shows_saturation = false;
    // It is in order, and is a durable write or was ahead of the one that has waited since then.
    bool advances_writes = false;
    Duration busy_time{};             // Since the previous completion, or since the device got work.
    MonotonicTime last_pending_time;  // Of the previous batch of completions, which did not include it.
  };

  explicit DeviceWindow(SharedQueueState& shared_queue) : shared_queue_(shared_queue) {}
  ~DeviceWindow() { RemoveWork({outstanding_count_, outstanding_byte_count_}); }
  DeviceWindow(const DeviceWindow&) = delete;
  DeviceWindow& operator=(const DeviceWindow&) = delete;

  bool IsOpen(OperationKind kind, MonotonicTime current_time) const;
  // True if one more volatile write would add hardly any delay to later requests.
  bool HasRoomForIdleWrite(MonotonicTime current_time) const;
  // Counts a write that the store sends at the end of this loop iteration, in a batch with others.
  void ReserveBatchBytes(uint64_t byte_count, MonotonicTime current_time) {
    batch_byte_count_ = GetBatchBytes(current_time) + byte_count;
    batch_time_ = current_time;
  }
  // Whether guest requests wait for the window.
  void SetBacklogged(bool is_backlogged);
  // True if requests wait for a window that holds only a few large operations, too few to show their queue.
  bool MayHideQueue() const {
    return is_backlogged_ && GetBaseLatency(OperationKind::kDurableWrite) < kMaxThrottlePeriod;
  }
  Operation StartOperation(OperationKind kind, uint64_t byte_count, MonotonicTime current_time);
  Completion FinishOperation(const Operation& operation, MonotonicTime current_time);

  // Returns when the shared queue last moved while it was ahead of the waiting operations of `kind`, if it
  // still is.
  MonotonicTime GetSharedProgressTime(OperationKind kind) const;
  Duration GetBaseLatency(OperationKind kind) const { return GetQueue(kind).base_latency; }
  // Returns the rate of the device under its largest recent queue. A smaller window may deliver less.
  Throughput GetSampledRate(MonotonicTime current_time) const;
  // True if the last few operations have all waited in a queue.
  bool HasStandingQueue() const { return queued_run_length_ >= kStandingRunLength; }
  // True if a long latency is more likely a queue, or a pause with a queue behind it, than base latency.
  bool IsCongested(MonotonicTime current_time) const;
  // True if the standing queue, its own or a shared one, has moved within a few of its service times.
  bool IsQueueMoving(MonotonicTime current_time) const;

 private:
  static constexpr uint64_t kStandingRunLength = 3;

  // An overtaken operation shows tail latency or a hang, and no queue. It counts as finished.
  struct Queue {
    uint64_t GetLength() const { return started.operation_count - finished.operation_count; }
    Duration GetTargetLatency() const;
    Duration GetMaxUnqueuedLatency() const;
    // Longer than a throttle's periods can feign. Such a device completes in batches without any queue.
    bool HasLongBaseLatency() const;
    double GetCreditDecay(MonotonicTime current_time) const;
    // Both precede the update of `finished`. The first returns the age of the oldest operation that
    // `operation` overtakes, or its own latency.
    Duration GetHeadLatency(const Operation& operation, MonotonicTime current_time) const;
    void RecordOrder(const Operation& operation, MonotonicTime current_time);

    Amount started;
    Amount finished;
    MonotonicTime finished_start_time;  // Of the operation that set `finished`.
    MonotonicTime wait_start_time;      // Since when `finished` has been behind, without a change.
    MonotonicTime empty_time;           // When an operation last found the queue empty.
    // The latency without a queue is the sum of these two. The second is how long operations last after a
    // later one has finished, which no queue explains.
    Duration base_latency{};
    Duration mean_overtaken_time{};
    std::deque<std::pair<uint64_t, MonotonicTime>> overtakings;  // When `finished` jumped to each count.
    // What has completed, decaying over the target latency. Valid at `credit_time`.
    double operation_credit = 0;
    double byte_credit = 0;
    MonotonicTime credit_time;
  };

  // The last late operation that had about the most work ahead of it.
  struct QueueSample {
    uint64_t peak_operation_count = 0;
    Operation operation;
    Duration latency{};
    MonotonicTime expiry_time;
  };

  Queue& GetQueue(OperationKind kind) { return queues_[static_cast<size_t>(kind)]; }
  const Queue& GetQueue(OperationKind kind) const { return queues_[static_cast<size_t>(kind)]; }
  // Returns what a new operation would wait for. That excludes the kinds that its own kind has overtaken.
  Amount GetWorkAhead(const Queue& queue) const;
  uint64_t GetBatchBytes(MonotonicTime current_time) const {
    return current_time == batch_time_ ? batch_byte_count_ : 0;
  }
  void RemoveWork(const Amount& work);
  bool IsSharedQueueMoving(MonotonicTime current_time) const;
  // True if other disks have work, and all disks together need longer for theirs than a healthy device takes.
  bool HasLongSharedBacklog() const;
  void RecordSharedFinish(const Operation& operation, MonotonicTime current_time);
  // Returns the part of the wait since `start_time` that the earlier work of other disks does not explain.
  Duration GetUnexplainedWait(MonotonicTime start_time, MonotonicTime current_time) const;
  void ForgetQueue(MonotonicTime current_time);
  void EndCongestion();
  void RecordQueueSample(const Operation& operation, MonotonicTime current_time);
  // True if less work than that of `queue_sample_` has lowered the rate instead of the latency. Shares that
  // result with the other disks if their work has fallen too.
  bool RefutesQueue(const Operation& operation, MonotonicTime current_time);
  bool IsUnaffectedByDrain(const Operation& operation, MonotonicTime current_time) const;
  // Opens the window for the rate of `queue_sample_`.
  void RestoreWindow(Queue& queue, MonotonicTime current_time);
  double GetMinimumFactor(MonotonicTime current_time) const;
  bool WasQueued(const Operation& operation, MonotonicTime current_time) const;
  void UpdateCongestion(const Operation& operation, bool was_queued, MonotonicTime current_time);
  void UpdateSharedQueue(const Operation& operation, bool was_queued, MonotonicTime current_time);
  void AddCredit(const Operation& operation, MonotonicTime current_time);
  void UpdateBaseLatency(const Operation& operation, Duration busy_time, MonotonicTime current_time);
  void StartDrainIfDue(const Operation& operation, MonotonicTime current_time);

  SharedQueueState& shared_queue_;
  std::array<Queue, 3> queues_;  // By OperationKind.
  uint64_t batch_byte_count_ = 0;
  MonotonicTime batch_time_;
  uint64_t outstanding_count_ = 0;  // Overtaken operations included.
  uint64_t outstanding_byte_count_ = 0;
  MonotonicTime busy_start_time_;                  // The last completion, or when the idle device got work.
  std::array<MonotonicTime, 2> completion_times_;  // The last two that differ, newest first.
  // Of the last two times without a completion that raised the latency, newest first. A step in latency holds
  // an operation through one of them. A throttle holds it through several, which shows a queue.
  std::array<MonotonicTime, 2> silence_end_times_;
  Duration last_latency_{};
  uint64_t queued_run_length_ = 0;
  double minimum_factor_ = 1;
  MonotonicTime saturation_time_;
  MonotonicTime resume_time_;  // The end of the last long silence of a congested device.
  MonotonicTime delay_time_;   // Of the last completion that took clearly longer than the base latency.
  // A standing queue hides the base latency, so it is drained periodically, and when a smaller window has no
  // effect.
  MonotonicTime on_target_time_;  // When the mean latency was last near its target.
  Duration mean_excess_latency_{};
  MonotonicTime drain_start_time_;
  MonotonicTime drain_end_time_;
  MonotonicTime drain_sample_time_;  // Other disks that share the queue have drained by then.
  OperationKind drained_kind_{};
  Duration drained_latency_{};  // Of the operation whose completion began the drain.
  QueueSample queue_sample_;
  bool is_backlogged_ = false;
  bool is_contender_ = false;
};

}  // namespace sidewinder
