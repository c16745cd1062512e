#pragma once

#include <array>
#include <atomic>
#include <cstdint>

#include "base/time.h"
#include "base/types.h"
#include "replica/cpu_wait_clock.h"

namespace sidewinder {

// The one cost formula of the window, the fair queue and the share of background traffic.
inline constexpr uint64_t kOperationCost = 64 * kKiB;
constexpr uint64_t GetCost(uint64_t byte_count) { return kOperationCost + byte_count; }

// What the windows of one server know of each other. Any of them may wait in the same queue, such as that of
// a controller, and must take it neither for their base latency nor for a stall.
struct SharedQueue {
  struct Completion {
    // Returns when it was, if the operation had started by `time`.
    MonotonicTime GetTimeIfAheadOf(MonotonicTime time) const {
      return start_time.load() <= time ? end_time.load() : MonotonicTime{};
    }

    std::atomic<MonotonicTime> start_time;
    std::atomic<MonotonicTime> end_time;
    std::atomic<Duration> base_latency;
  };

  Completion last_slow;     // Of those that completed in order.
  Completion last_queued;   // The same, with a latency clearly above the base.
  Completion last_refuted;  // It showed that there is no queue.
  alignas(64) std::atomic<uint64_t> load;
};

// Bounds the cost of the reads or of the writes at a device, so that a backlog forms where it can be
// scheduled. The window is what the device delivers within its target latency: 50 ms above the latency
// without a queue. The wait for a CPU counts as no time. Performs no I/O. See journal/device-model.md.
class CongestionWindow {
 public:
  struct Operation {
    uint64_t number = 0;
    uint64_t cost = 0;
    uint64_t load = 0;  // The cost in this window at its start, with its own.
    uint64_t server_load = 0;
    uint64_t generation = 0;
    MonotonicTime start_time;  // In running time.
    Duration start_cpu_wait{};
    bool is_durable = false;
    uint64_t earlier_durable_count = 0;  // The durable writes that had started.
  };

  CongestionWindow(const CpuWaitClock& clock, SharedQueue& shared_queue, size_t disk_count);
  ~CongestionWindow() { shared_queue_.load -= GetLoad(); }

  // `cost` is 0 for a progress probe. No window limits those, and they would hide a silence.
  Operation StartOperation(uint64_t cost, bool is_durable = false);
  // Returns true if the operation has waited in a queue.
  bool FinishOperation(const Operation& operation);

  bool HasRoom(uint64_t reserved_cost) const;
  // Returns the cost that the device serves in parallel, without a queue.
  double GetParallelCost() const;
  // True if it has room for only a few operations.
  bool IsNearlyClosed() const;
  // True if the latency has recently exceeded its target.
  bool IsSaturated() const;
  bool IsDraining() const { return GetTime() < drain_end_time_; }
  // A moving average.
  Duration latency() const { return latency_; }
  // The same over about 1 s.
  Duration mean_latency() const { return mean_latency_; }
  Duration base_latency() const { return base_latency_; }

 private:
  struct QueueSample {
    double server_load = 0;
    double cost_per_second = 0;
    Duration latency{};
    MonotonicTime time;
  };

  // Every time below is in this running time.
  MonotonicTime GetTime() const { return clock_.GetReading().GetRunningTime(); }
  uint64_t GetLoad() const { return loads_[0] + loads_[1]; }
  Duration GetUnqueuedLatency() const;
  Duration GetTargetLatency() const;
  Duration GetUndecidedLatency() const;
  Duration GetQueueLatency() const;
  double GetCredit() const;
  double GetGain(const Operation& operation) const;
  Duration GetSilence() const;
  bool IsOrdered() const;
  // False if reordering and single fast operations do not show that there is no queue.
  bool MayBeRandom() const;
  bool HasErraticQueue() const;
  bool HasProvenQueue() const;
  bool HasStandingQueue() const;
  void ShareProgress(MonotonicTime start_time) const;
  void PublishCompletion(MonotonicTime start_time, SharedQueue::Completion& completion) const;
  void RemoveLoad(const Operation& operation);
  void UpdateAverages(const Operation& operation, Duration cpu_wait);
  void UpdateBaseLatency(Duration silence, Duration cpu_wait);
  void UpdateMeanLatency();
  void TestQueue(const Operation& operation);
  void RecordProof(const Operation& operation);
  // True if it started towards the end of a drain.
  bool IsDrained(const Operation& operation) const;
  void StartDrainIfDue();

  const CpuWaitClock& clock_;
  SharedQueue& shared_queue_;
  const double initial_size_;
  // Of the current generation and the previous one. Older operations are hung, and take no room.
  std::array<uint64_t, 2> loads_{};
  uint64_t last_number_ = 0;
  uint64_t started_durable_count_ = 0;
  uint64_t finished_durable_count_ = 0;
  uint64_t generation_ = 0;
  MonotonicTime generation_start_time_;
  MonotonicTime busy_time_;  // The last completion, or when the idle device got work.
  MonotonicTime completion_time_;
  // These three describe the finished operation that started last.
  uint64_t latest_number_ = 0;
  MonotonicTime latest_start_time_;
  Duration head_latency_{};
  MonotonicTime resume_time_;  // The end of the last silence.
  Duration last_latency_{};

  // Moving averages of the completions.
  Duration latency_{};
  // With the waits for a CPU, during which the device may have worked. Only this lowers the base.
  Duration wall_latency_{};
  Duration reordering_{};  // By how much an operation took longer than one that has passed it.
  Duration mean_latency_{};
  MonotonicTime mean_update_time_;
  MonotonicTime fast_completion_time_;  // Of the last operation that took less than half of a long latency.
  double mean_load_ = 0;
  double mean_server_load_ = 0;

  Duration base_latency_{};
  double credit_ = 0;         // The completed cost, decaying over the target latency from `completion_time_`.
  QueueSample queue_sample_;  // At the highest load while the latency exceeded its target.
  MonotonicTime saturation_time_;
  MonotonicTime proof_time_;  // When the latency last fell below that of `queue_sample_`.
  // Of the last run of such proofs without reordering.
  MonotonicTime proof_run_start_time_;
  MonotonicTime proof_run_end_time_;
  MonotonicTime drain_end_time_;
  int64_t drain_interval_number_ = 0;
};

}  // namespace sidewinder
