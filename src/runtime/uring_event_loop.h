#pragma once

#include <future>
#include <memory>
#include <optional>
#include <random>
#include <vector>

#include "absl/container/flat_hash_set.h"
#include "base/event_loop.h"
#include "base/recent_peak.h"
#include "runtime/batching_policy.h"
#include "runtime/cpu_wait_meter.h"
#include "runtime/polling_policy.h"
#include "runtime/task_inbox.h"
#include "runtime/timer_queue.h"

struct io_uring;
struct io_uring_sqe;

namespace sidewinder {

class DescriptorWatcher;

// The event loop of the daemons. Each iteration submits and waits in one system call, then runs completions,
// posted tasks, timers and output flushes. Destroy every object that uses the loop before the loop.
class UringEventLoop final : public EventLoop {
 public:
  // One io_uring request. Must stay alive until HandleCompletion, which may destroy it.
  class Operation {
   public:
    virtual ~Operation() = default;
    // `result` is a negated errno on failure.
    virtual void HandleCompletion(int result) = 0;
  };

  // Only the calling thread may use and destroy the loop.
  static absl::StatusOr<std::unique_ptr<UringEventLoop>> Create(
      Duration max_poll_duration = kDefaultMaxPollDuration);
  ~UringEventLoop() override;

  // Returns at the end of the iteration that calls Stop. May be called again.
  void Run();
  void Stop() { is_stopping_ = runner_->has_leaving_loop_ = true; }

  // `handler` runs on the loop's own thread after each iteration there. `busy_time` includes a long poll.
  using IterationHandler = absl::AnyInvocable<void(Duration busy_time, MonotonicTime current_time)>;
  void SetIterationHandler(IterationHandler handler) { iteration_handler_ = std::move(handler); }
  // A follower's thread changes between iterations, so no task of it may keep thread-local state.
  // These three are for an IterationHandler. FollowLeader requires an unpinned loop, blocks while the
  // leader's thread runs it, and returns the time of its release. `leader` is used only in its inbox.
  MonotonicTime FollowLeader(UringEventLoop* leader, TaskInbox& leader_inbox);
  size_t GetFollowerCount() const { return follower_releases_.size(); }
  void ReleaseFollowers(size_t follower_count);  // The newest ones.

  // True while a leader's thread runs this loop. No task may block then.
  bool IsFollowing() const { return runner_ != this; }
  // The loop returns to its own thread after this iteration, and stays while a copy of the result exists.
  using ThreadPin = std::shared_ptr<const void>;
  ThreadPin PinToOwnThread() {
    runner_->has_leaving_loop_ = true;
    return thread_pin_;
  }
  bool IsPinned() const { return thread_pin_.use_count() > 1; }
  // As Post, but `task` runs on the loop's own thread, so it may block.
  void PostToOwnThread(Task task);

  // Thread-safe.
  const std::shared_ptr<TaskInbox>& inbox() const { return inbox_; }

  MonotonicTime GetTime() const override { return runner_->current_time_; }
  uint64_t GenerateRandom() override { return random_engine_(); }
  void Post(Task task) override {
    posted_tasks_.push_back(std::move(task));
    MarkActive();
  }
  TimerId StartTimer(MonotonicTime deadline, Task task) override;
  void CancelTimer(TimerId timer_id) override;
  Duration GetPeakSendDelay() const override {
    return std::max(peak_send_delay_.GetPeak(GetTime()), runner_->peak_send_delay_.GetPeak(GetTime()));
  }
  Duration GetBacklogDuration() const override { return GetTime() - runner_->backlog_start_time_; }
  void RecordQueueDepth(size_t request_count) override {
    runner_->polling_policy_.RecordQueueDepth(request_count);
  }
  void RecordClientRequest(MonotonicTime& last_request_time) override {
    runner_->polling_policy_.RecordRequestInterval(GetTime() - last_request_time);
    last_request_time = GetTime();
  }
  void RecordLatency(const void* source, Duration latency) override {
    runner_->batching_policy_.RecordLatency(source, latency);
    runner_->mean_latency_ += (latency - runner_->mean_latency_) / 256;
  }
  // A moving average of RecordLatency on this thread.
  Duration GetMeanLatency() const { return mean_latency_; }
  // The latest sample of this thread's CpuWaitMeter.
  double GetWaitingThreadCount() const { return waiting_thread_count_; }
  // A hint for how to wait: a Unix socket has sent or received `byte_count` bytes.
  void RecordUnixSocketTransfer(size_t byte_count) {
    runner_->batching_policy_.RecordUnixSocketTransfer(byte_count);
  }
  // A hint for how to wait: a socket has more to transfer, so the next iteration must not wait for a batch.
  void SkipBatchInterval() { runner_->skips_batch_interval_ = true; }

  // Runs `task` after the posted tasks and timers of this iteration, so that it sees all of their output.
  void PostFlush(Task task) {
    flush_tasks_.push_back(std::move(task));
    MarkActive();
  }

  // Copies `entry` into the submission queue. A null `operation` discards the result.
  void Submit(const io_uring_sqe& entry, Operation* operation);

  // Requires IsFollowing. An operation completes on the thread that submitted it. There, the result has
  // expired if the loop has left since, and the completion must then go through the loop's inbox.
  std::weak_ptr<const void> GetFollowerToken() const { return follower_token_; }

 private:
  friend class DescriptorWatcher;

  // A loop that this thread runs. An iteration reads the loop's own memory only once `deadline` has passed.
  struct ScheduledLoop {
    UringEventLoop* loop;
    // Those of its timers. Both are in the past while it has tasks, or its timers have changed.
    MonotonicTime deadline;
    MonotonicTime wake_up_time;
  };

  UringEventLoop(std::unique_ptr<io_uring> ring, FileDescriptor wakeup_event, Duration max_poll_duration);

  void ReleaseLeavingFollowers();
  void ReleaseFollower(size_t schedule_index);
  // A loop moves between threads by DetachFromRunner on the old one, then AttachToRunner on the new one.
  void DetachFromRunner();
  void AttachToRunner(UringEventLoop& runner);

  void MarkActive() { runner_->schedule_[schedule_index_] = {this}; }
  void UpdateSchedule();

  // These include the followers.
  bool HasUrgentWork() const;
  MonotonicTime GetNextDeadline() const;

  void FinishIteration();
  bool WaitForBatch();
  // Returns the time after the wait.
  MonotonicTime WaitForEvents();
  // Returns how much of `timeout` it has used.
  Duration PollForCompletion(MonotonicTime start_time, Duration timeout);
  void SubmitAndWait(Duration timeout);
  Duration GetWaitTimeout(MonotonicTime current_time) const;
  void RunCompletions();
  void RunPostedTasks();
  void RunTasks(std::vector<Task>& tasks);
  void DrainOperations();

  // These belong to the thread that created the loop.
  std::unique_ptr<io_uring> ring_;
  size_t operation_count_ = 0;
  std::vector<std::pair<Operation*, int>> completions_;
  Duration mean_latency_{};
  IterationHandler iteration_handler_;
  Duration long_poll_time_{};  // Of this iteration.
  PollingPolicy polling_policy_;
  BatchingPolicy batching_policy_;
  CpuWaitMeter cpu_wait_meter_;
  double waiting_thread_count_ = 0;
  bool skips_batch_interval_ = false;
  bool has_leaving_loop_ = false;                // A follower may be pinned or stopping.
  bool has_queued_io_ = false;                   // An entry other than a poll may be unsubmitted.
  std::vector<ScheduledLoop> schedule_{{this}};  // This loop, then its followers.
  std::vector<std::promise<void>>
      follower_releases_;  // The destruction of one wakes a follower's own thread.
  MonotonicTime current_time_;
  MonotonicTime backlog_start_time_ = current_time_;
  RecentPeak peak_send_delay_{2s};

  // These belong to the thread of `runner_`.
  UringEventLoop* runner_ = this;  // Or its leader.
  size_t schedule_index_ = 0;
  bool is_stopping_ = false;
  TimerQueue timers_;
  std::vector<Task> posted_tasks_;
  std::vector<Task> flush_tasks_;
  std::vector<Task> running_tasks_;
  const ThreadPin thread_pin_ = std::make_shared<char>();
  std::shared_ptr<const void> follower_token_;
  absl::flat_hash_set<DescriptorWatcher*> watchers_;
  std::mt19937_64 random_engine_;
  std::shared_ptr<TaskInbox> inbox_;
  std::unique_ptr<DescriptorWatcher> inbox_watcher_;
};

}  // namespace sidewinder
