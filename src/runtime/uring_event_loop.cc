#include "runtime/uring_event_loop.h"

#include <liburing.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <thread>

#include "base/check.h"
#include "runtime/descriptor_watcher.h"

namespace sidewinder {
namespace {

// The rings take 12 KiB. Recent kernels charge the rings of all of a user's processes to one RLIMIT_MEMLOCK.
// Neither size limits the operations in flight: the kernel buffers completions that do not fit.
constexpr unsigned kSubmissionQueueSize = 64;
constexpr unsigned kCompletionQueueSize = 256;

// Blocked file operations must not take all of a thread's kernel workers, so their submitters limit them.
constexpr unsigned kMaxFileWorkerCount = 65536;

// Bounds how long tasks that keep posting tasks can delay I/O.
constexpr int kMaxPostRoundCount = 16;
constexpr Duration kMaxWaitTimeout = 1h;
constexpr Duration kDrainTimeout = 1s;
// A long timer usually finds an I/O event within its slack, and then causes no wake-up.
constexpr Duration kTimerSlack = 4ms;
constexpr Duration kMinDelayWithSlack = 40ms;
static_assert(kTimerSlack <= EventLoop::kMaxTimerDelay);

// The offset keeps the contract of GetTime on a machine that has just booted.
MonotonicTime ReadClock() { return std::chrono::steady_clock::now() + 1h; }

std::mt19937_64 CreateRandomEngine() {
  std::random_device device;
  std::seed_seq seed{device(), device(), device(), device()};
  return std::mt19937_64(seed);
}

void CheckEnterResult(int result) {
  SW_CHECK(result >= 0 || result == -ETIME || result == -EINTR || result == -EAGAIN || result == -EBUSY);
}

}  // namespace

absl::StatusOr<std::unique_ptr<UringEventLoop>> UringEventLoop::Create(Duration max_poll_duration) {
  FileDescriptor wakeup_event(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
  if (!wakeup_event.IsOpen()) return absl::ErrnoToStatus(errno, "eventfd");
  auto ring = std::make_unique<io_uring>();
  // With DEFER_TASKRUN, an event wakes the thread only while it waits on the ring, and not in WaitForBatch.
  io_uring_params parameters{.cq_entries = kCompletionQueueSize,
                             .flags = IORING_SETUP_CQSIZE | IORING_SETUP_SUBMIT_ALL |
                                      IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN |
                                      IORING_SETUP_TASKRUN_FLAG};
  if (const int result = io_uring_queue_init_params(kSubmissionQueueSize, ring.get(), &parameters);
      result < 0) {
    return absl::ErrnoToStatus(
        -result,
        "io_uring_setup (requires Linux 6.1, io_uring enabled and 12 KiB of RLIMIT_MEMLOCK per thread)");
  }
  return std::unique_ptr<UringEventLoop>(
      new UringEventLoop(std::move(ring), std::move(wakeup_event), max_poll_duration));
}

UringEventLoop::UringEventLoop(std::unique_ptr<io_uring> ring, FileDescriptor wakeup_event,
                               Duration max_poll_duration)
    : ring_(std::move(ring)),
      polling_policy_(max_poll_duration),
      cpu_wait_meter_(ReadClock()),
      current_time_(ReadClock()),
      random_engine_(CreateRandomEngine()),
      inbox_(std::make_shared<TaskInbox>(std::move(wakeup_event))) {
  inbox_watcher_ =
      std::make_unique<DescriptorWatcher>(*this, inbox_->wakeup_event_.get(), Readiness::kReadable, [this] {
        for (Task& task : inbox_->TakeTasks()) Post(std::move(task));
      });
  inbox_watcher_->SetEnabled(true);
  unsigned worker_limits[2] = {kMaxFileWorkerCount, 0};  // Unchanged for sockets.
  SW_CHECK(io_uring_register_iowq_max_workers(ring_.get(), worker_limits) == 0);
}

UringEventLoop::~UringEventLoop() {
  inbox_watcher_.reset();
  // Tasks may own objects whose destructors use the loop.
  inbox_->Close();
  std::exchange(timers_, {});
  std::exchange(posted_tasks_, {});
  std::exchange(flush_tasks_, {});
  DrainOperations();
  io_uring_queue_exit(ring_.get());
}

// Operations that stay blocked in the kernel are leaked, because it may still access their buffers.
void UringEventLoop::DrainOperations() {
  const MonotonicTime deadline = ReadClock() + kDrainTimeout;
  while (operation_count_ > 0 && ReadClock() < deadline) {
    SubmitAndWait(kDrainTimeout);
    RunCompletions();
  }
}

void UringEventLoop::Run() {
  UpdateSchedule();
  while (!std::exchange(is_stopping_, false)) {
    const bool has_backlog = skips_batch_interval_;
    const bool has_batch = WaitForBatch();
    // Read before the completions: after a pause of the process, no timer may expire ahead of pending input.
    current_time_ = has_batch ? ReadClock() : WaitForEvents();
    if (!has_backlog) backlog_start_time_ = current_time_;
    batching_policy_.StartIteration(current_time_, has_batch);
    RunCompletions();
    // A follower that joins meanwhile waits for the next iteration, which has its pending input.
    for (size_t index = 0, loop_count = schedule_.size(); index < loop_count; ++index) {
      if (schedule_[index].deadline <= current_time_) schedule_[index].loop->FinishIteration();
    }
    const MonotonicTime send_time = ReadClock();
    polling_policy_.RecordIteration(send_time - current_time_);
    peak_send_delay_.AddSample(send_time - current_time_, send_time);
    if (const std::optional<double> thread_count = cpu_wait_meter_.SampleWaitingThreadCount(send_time))
      batching_policy_.RecordWaitingThreadCount(waiting_thread_count_ = *thread_count);
    if (std::exchange(has_leaving_loop_, false)) ReleaseLeavingFollowers();
    if (iteration_handler_ && !is_stopping_) {
      iteration_handler_(send_time - current_time_ + std::exchange(long_poll_time_, 0s), send_time);
    }
  }
  ReleaseFollowers(GetFollowerCount());
}

void UringEventLoop::FinishIteration() {
  RunPostedTasks();
  timers_.RunExpired(GetTime());
  RunPostedTasks();
  RunTasks(flush_tasks_);
  UpdateSchedule();
}

void UringEventLoop::UpdateSchedule() {
  if (posted_tasks_.empty() && flush_tasks_.empty())
    runner_->schedule_[schedule_index_] = {this, timers_.GetNextDeadline(), timers_.GetWakeUpTime()};
}

MonotonicTime UringEventLoop::FollowLeader(UringEventLoop* leader, TaskInbox& leader_inbox) {
  SW_CHECK(!IsPinned());
  DetachFromRunner();
  DrainOperations();  // A poll keeps its descriptor's file open until it is cancelled.
  std::promise<void> promise;
  const std::future<void> release = promise.get_future();
  follower_token_ = std::make_shared<char>();
  leader_inbox.Post([this, leader, promise = std::move(promise)]() mutable {
    AttachToRunner(*leader);
    leader->follower_releases_.push_back(std::move(promise));
  });
  release.wait();
  schedule_.clear();
  AttachToRunner(*this);
  return ReadClock();
}

void UringEventLoop::ReleaseFollowers(size_t follower_count) {
  for (; follower_count > 0; --follower_count) ReleaseFollower(GetFollowerCount());
}

void UringEventLoop::ReleaseLeavingFollowers() {
  for (size_t index = GetFollowerCount(); index > 0; --index) {
    if (schedule_[index].loop->IsPinned() || schedule_[index].loop->is_stopping_) ReleaseFollower(index);
  }
}

void UringEventLoop::ReleaseFollower(size_t schedule_index) {
  UringEventLoop& follower = *schedule_[schedule_index].loop;
  follower.current_time_ = std::max(follower.current_time_, current_time_);
  follower.peak_send_delay_.AddSample(peak_send_delay_.GetPeak(current_time_), current_time_);
  follower.DetachFromRunner();
  schedule_.erase(schedule_.begin() + schedule_index);
  for (size_t index = schedule_index; index < schedule_.size(); ++index)
    schedule_[index].loop->schedule_index_ = index;
  follower_releases_.erase(follower_releases_.begin() + schedule_index - 1);
}

// The leader releases the loop only after the iteration, which may have yet to read the inbox.
void UringEventLoop::PostToOwnThread(Task task) {
  inbox_->Post([this, pin = PinToOwnThread(), task = std::move(task)]() mutable {
    IsFollowing() ? PostToOwnThread(std::move(task)) : task();
  });
}

void UringEventLoop::DetachFromRunner() {
  for (DescriptorWatcher* watcher : watchers_) watcher->Suspend();
  follower_token_.reset();
  runner_ = nullptr;
}

void UringEventLoop::AttachToRunner(UringEventLoop& runner) {
  SW_CHECK(runner_ == nullptr);
  runner_ = &runner;
  schedule_index_ = runner.schedule_.size();
  runner.schedule_.push_back({this});
  for (DescriptorWatcher* watcher : watchers_) watcher->Resume();
}

EventLoop::TimerId UringEventLoop::StartTimer(MonotonicTime deadline, Task task) {
  const Duration slack = deadline >= GetTime() + kMinDelayWithSlack ? kTimerSlack : 0s;
  MarkActive();
  return timers_.Add(deadline, slack, std::move(task));
}

void UringEventLoop::CancelTimer(TimerId timer_id) {
  MarkActive();
  timers_.Remove(timer_id);
}

void UringEventLoop::Submit(const io_uring_sqe& entry, Operation* operation) {
  if (runner_ != this) return runner_->Submit(entry, operation);
  io_uring_sqe* queue_entry = nullptr;
  while ((queue_entry = io_uring_get_sqe(ring_.get())) == nullptr)
    CheckEnterResult(io_uring_submit(ring_.get()));
  *queue_entry = entry;
  has_queued_io_ |= entry.opcode != IORING_OP_POLL_ADD;
  io_uring_sqe_set_data(queue_entry, operation);
  ++operation_count_;
}

bool UringEventLoop::HasUrgentWork() const {
  return std::ranges::any_of(schedule_,
                             [](const ScheduledLoop& entry) { return entry.loop->IsBatchingSuspended(); });
}

MonotonicTime UringEventLoop::GetNextDeadline() const {
  return std::ranges::min(schedule_, {}, &ScheduledLoop::deadline).deadline;
}

Duration UringEventLoop::GetWaitTimeout(MonotonicTime current_time) const {
  const MonotonicTime wake_up_time =
      std::ranges::min(schedule_, {}, &ScheduledLoop::wake_up_time).wake_up_time;
  return std::clamp(wake_up_time, current_time, current_time + kMaxWaitTimeout) - current_time;
}

// Lets events accumulate until the iteration interval ends. Returns true if there is work by then.
bool UringEventLoop::WaitForBatch() {
  // A timer without a delay continues work that was split to let events through.
  const bool has_work = std::exchange(skips_batch_interval_, false) || GetNextDeadline() <= current_time_;
  if (batching_policy_.GetIterationInterval() == 0s || has_work || HasUrgentWork()) return false;
  // A poll that is submitted after the sleep usually completes at once, without a wait queue.
  if (std::exchange(has_queued_io_, false)) CheckEnterResult(io_uring_submit(ring_.get()));
  const MonotonicTime end_time = batching_policy_.GetIntervalEnd(GetNextDeadline());
  if (const Duration remaining = end_time - ReadClock(); remaining > 0s) {
    std::this_thread::sleep_for(remaining);
    batching_policy_.RecordWakeUpDelay(ReadClock() - end_time);
  }
  SubmitAndWait(0s);
  return io_uring_cq_ready(ring_.get()) > 0 || GetWaitTimeout(ReadClock()) == 0s;
}

MonotonicTime UringEventLoop::WaitForEvents() {
  const MonotonicTime start_time = ReadClock();
  const Duration timeout = GetWaitTimeout(start_time);
  const Duration poll_duration =
      timeout == 0s || batching_policy_.AreRequestsSlow() ? 0s : PollForCompletion(start_time, timeout);
  if (poll_duration == 0s || io_uring_cq_ready(ring_.get()) == 0) SubmitAndWait(timeout - poll_duration);
  const MonotonicTime end_time = ReadClock();
  if (timeout > 0s) polling_policy_.RecordWait(end_time - start_time, io_uring_cq_ready(ring_.get()) > 0);
  return end_time;
}

// After the submission, enters the kernel only when the ring's flags announce work.
Duration UringEventLoop::PollForCompletion(MonotonicTime start_time, Duration timeout) {
  const PollingPolicy::Poll poll = polling_policy_.StartPoll();
  if (poll.duration == 0s) return 0s;
  CheckEnterResult(io_uring_submit(ring_.get()));
  Duration elapsed_time{};
  io_uring_cqe* entry = nullptr;
  do {
    elapsed_time = ReadClock() - start_time;
  } while (io_uring_peek_cqe(ring_.get(), &entry) != 0 && elapsed_time < std::min(timeout, poll.duration));
  if (poll.budget) long_poll_time_ = elapsed_time;
  return std::min(elapsed_time, timeout);
}

void UringEventLoop::SubmitAndWait(Duration timeout) {
  if (timeout == 0s) return CheckEnterResult(io_uring_submit_and_get_events(ring_.get()));
  __kernel_timespec kernel_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  io_uring_cqe* completion = nullptr;
  CheckEnterResult(io_uring_submit_and_wait_timeout(ring_.get(), &completion, 1, &kernel_timeout, nullptr));
}

void UringEventLoop::RunCompletions() {
  // Collected first, because a handler can fill the submission queue and so cause more completions.
  for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(ring_.get(), &entry) == 0; --operation_count_) {
    if (auto* operation = static_cast<Operation*>(io_uring_cqe_get_data(entry)))
      completions_.emplace_back(operation, entry->res);
    io_uring_cqe_seen(ring_.get(), entry);
  }
  for (const auto& [operation, result] : completions_) operation->HandleCompletion(result);
  completions_.clear();
}

void UringEventLoop::RunPostedTasks() {
  for (int round = 0; round < kMaxPostRoundCount && !posted_tasks_.empty(); ++round) RunTasks(posted_tasks_);
}

void UringEventLoop::RunTasks(std::vector<Task>& tasks) {
  running_tasks_.swap(tasks);
  for (Task& task : running_tasks_) std::exchange(task, nullptr)();
  running_tasks_.clear();
}

}  // namespace sidewinder
