#pragma once

#include <queue>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/event_loop.h"
#include "tests/simulation/simulated/random.h"
#include "tests/simulation/simulated/simulated_cpu.h"

namespace sidewinder {

class SimulatedLoop;

// Runs the events of many simulated processes on one thread in virtual time. Equal seeds give equal runs.
// Must outlive every loop, network and disk that uses it.
class Scheduler {
 public:
  static constexpr MonotonicTime kStartTime = MonotonicTime{} + 2h;

  explicit Scheduler(uint64_t seed = 1) : random_(seed) {}
  Scheduler(const Scheduler&) = delete;
  Scheduler& operator=(const Scheduler&) = delete;
  ~Scheduler() { DropTasks(nullptr); }

  MonotonicTime GetTime() const { return time_; }
  Duration GetElapsedTime() const { return time_ - kStartTime; }
  uint64_t GetEventCount() const { return event_count_; }
  SeededRandom& random() { return random_; }

  // Runs `task` outside any process.
  void Schedule(Duration delay, Task task);

  // Runs the next event that is due by `deadline`. Returns false if there is none.
  bool RunNextEvent(MonotonicTime deadline = MonotonicTime::max());
  void RunFor(Duration duration);
  // Evaluates `condition` after each event. Returns false if it is still false after `timeout`.
  [[nodiscard]] bool RunUntil(absl::FunctionRef<bool()> condition, Duration timeout = 60s);

 private:
  friend class SimulatedLoop;

  // The order of events that are due at the same time.
  enum class Phase : uint64_t { kIo, kTimer, kPost };
  // A slot's index in the lower 32 bits and its generation in the upper 32.
  using EventId = uint64_t;

  struct Event {
    MonotonicTime time;
    uint64_t order;  // The phase in the upper two bits, then a sequence number.
    EventId id;

    bool operator>(const Event& other) const {
      return time != other.time ? time > other.time : order > other.order;
    }
  };
  struct Slot {
    Task task;
    SimulatedLoop* loop = nullptr;
    uint32_t generation = 1;
    Phase phase = Phase::kIo;
  };

  EventId AddEvent(SimulatedLoop* loop, MonotonicTime time, Phase phase, Task task);
  // Has no effect if the event has been cancelled.
  void EnqueueEvent(EventId event_id, MonotonicTime time);
  Slot* FindSlot(EventId event_id);
  Task ReleaseSlot(Slot& slot);
  void DropTasks(const SimulatedLoop* loop);

  SeededRandom random_;
  MonotonicTime time_ = kStartTime;
  uint64_t next_sequence_ = 0;
  uint64_t event_count_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Slot> slots_;
  std::vector<uint32_t> free_slot_indexes_;
};

// The CPU time that a simulated process needs. While it is busy, its events accumulate and then run as one
// batch.
struct CpuCost {
  Duration per_iteration{};
  Duration per_event{};
  Duration per_kibibyte{};       // Sent or received.
  Duration per_guest_request{};  // A front end's admission.
};

// The event loop of one simulated process. To restart a process, call Crash, destroy its objects and then
// this loop, and create new ones.
class SimulatedLoop final : public EventLoop {
 public:
  explicit SimulatedLoop(Scheduler& scheduler) : scheduler_(scheduler) {}
  SimulatedLoop(const SimulatedLoop&) = delete;
  SimulatedLoop& operator=(const SimulatedLoop&) = delete;
  ~SimulatedLoop() override { Crash(); }

  MonotonicTime GetTime() const override { return scheduler_.GetTime(); }
  uint64_t GenerateRandom() override { return scheduler_.random().DrawBits(); }
  void Post(Task task) override;
  TimerId StartTimer(MonotonicTime deadline, Task task) override;
  void CancelTimer(TimerId timer_id) override;
  Duration GetPeakSendDelay() const override { return peak_send_delay_; }
  // Sets what the loop reports. Sending is never delayed.
  void SetPeakSendDelay(Duration delay) { peak_send_delay_ = delay; }
  Duration GetBacklogDuration() const override { return backlog_duration_; }
  // Sets what the loop reports.
  void SetBacklogDuration(Duration duration) { backlog_duration_ = duration; }

  // Runs `task` as an I/O completion: before the timers and posted tasks that are due at the same time.
  void ScheduleIo(Duration delay, Task task);

  // As SIGSTOP and SIGCONT: events accumulate, and then run as one iteration.
  void Pause() { is_paused_ = true; }
  void Resume();
  bool IsPaused() const { return is_paused_; }

  void SetCpuCost(const CpuCost& cost) { cpu_cost_ = cost; }
  // Each iteration then waits for a core of `cpu`. By default the loop has a core of its own. Call it once.
  void SetCpu(std::shared_ptr<SimulatedCpu> cpu);
  void ChargeTransfer(size_t byte_count) { ChargeCpuTime(cpu_cost_.per_kibibyte * byte_count / kKiB); }
  void ChargeGuestRequest() { ChargeCpuTime(cpu_cost_.per_guest_request); }
  Duration charged_cpu_time() const { return charged_cpu_time_; }

  // Drops every pending and future task.
  void Crash();

  Scheduler& scheduler() const { return scheduler_; }

 private:
  friend class Scheduler;

  // Returns true if the loop is paused or waits for cpu_. It then enqueues the event again later.
  bool TryDeferEvent(Scheduler::EventId event_id);
  void EnqueueDeferredEvents();
  // Charges an event, or returns false if it has to wait until busy_end_time_.
  bool TryStartEvent();
  void ChargeCpuTime(Duration cpu_time);

  Scheduler& scheduler_;
  CpuCost cpu_cost_;
  std::shared_ptr<SimulatedCpu> cpu_;
  std::shared_ptr<SimulatedCpu::Thread> thread_;  // Set together with cpu_.
  Duration charged_cpu_time_{};
  MonotonicTime iteration_time_;
  MonotonicTime busy_end_time_;
  Duration peak_send_delay_{};
  Duration backlog_duration_{};
  bool is_paused_ = false;
  bool has_crashed_ = false;
  std::vector<Scheduler::EventId> deferred_event_ids_;
};

}  // namespace sidewinder
