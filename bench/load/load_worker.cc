#include "bench/load/load_worker.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <bit>

#include "base/check.h"

namespace sidewinder {
namespace {

constexpr uint64_t kWakeupTag = UINT64_MAX;
// One wake-up per request would double the generator's CPU time in a burst. The delay counts as latency.
constexpr Duration kMinBatchedLatency = 16ms;
constexpr Duration kBatchInterval = 1ms;

}  // namespace

LoadWorker::LoadWorker(const LoadConfig& config, HistoryWriter* history, int worker_index)
    : context_{config, history, epoll_create1(EPOLL_CLOEXEC)},
      random_(config.seed * 1000 + worker_index),
      wakeup_descriptor_(eventfd(0, EFD_CLOEXEC)) {
  epoll_event event{.events = EPOLLIN, .data = {.u64 = kWakeupTag}};
  SW_CHECK(epoll_ctl(context_.epoll_descriptor, EPOLL_CTL_ADD, wakeup_descriptor_, &event) == 0);
}

LoadWorker::~LoadWorker() {
  if (thread_.joinable()) {
    RunOnThread([this] { is_stopping_ = true; });
    thread_.join();
  }
  close(wakeup_descriptor_);
  close(context_.epoll_descriptor);
}

void LoadWorker::AddVolume(size_t target_index, double share, ReadChecker& checker) {
  volumes_.push_back(std::make_unique<VolumeDriver>(context_, volumes_.size(), target_index, share, checker));
  shares_.push_back(share);
  total_share_ += share;
}

void LoadWorker::Start() {
  if (total_share_ > 0) volume_distribution_ = {shares_.begin(), shares_.end()};
  thread_ = std::thread([this] { RunEventLoop(); });
}

void LoadWorker::SetRate(double rate) {
  RunOnThread([&] {
    const MonotonicTime now = MonotonicTime::clock::now();
    while (next_arrival_time_ <= now) GenerateArrivals(now);
    context_.rate = rate;
    ScheduleArrivalAfter(now);
    for (const auto& volume : volumes_) volume->DispatchRequests();
  });
}

void LoadWorker::VisitContext(absl::FunctionRef<void(WorkerContext&)> visit) {
  RunOnThread([&] { visit(context_); });
}

void LoadWorker::VisitVolumes(absl::FunctionRef<void(VolumeDriver&)> visit) {
  RunOnThread([&] {
    for (const auto& volume : volumes_) visit(*volume);
  });
}

void LoadWorker::RunOnThread(absl::FunctionRef<void()> function) {
  std::packaged_task<void()> task(function);
  const std::future<void> completion = task.get_future();
  pending_task_ = &task;
  SW_CHECK(eventfd_write(wakeup_descriptor_, 1) == 0);
  completion.wait();
}

void LoadWorker::RunEventLoop() {
  MonotonicTime next_connect_time;
  while (!is_stopping_) {
    const MonotonicTime now = MonotonicTime::clock::now();
    if (now >= next_connect_time) {
      for (const auto& volume : volumes_) volume->ConnectIfDisconnected();
      next_connect_time = now + context_.config.reconnect_interval;
    }
    GenerateArrivals(now);
    if (context_.latency.GetMedian() > kMinBatchedLatency)
      std::this_thread::sleep_until(now + kBatchInterval);
    HandleEventsUntil(std::min(next_arrival_time_, next_connect_time));
  }
}

void LoadWorker::HandleEventsUntil(MonotonicTime deadline) {
  const Duration timeout = std::max(deadline - MonotonicTime::clock::now(), Duration::zero());
  const timespec epoll_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
  std::array<epoll_event, 256> events;
  const int event_count =
      epoll_pwait2(context_.epoll_descriptor, events.data(), events.size(), &epoll_timeout, nullptr);
  SW_CHECK(event_count >= 0 || errno == EINTR);
  bool has_task = false;
  for (int index = 0; index < event_count; ++index) {
    if (const uint64_t tag = events[index].data.u64; tag != kWakeupTag) {
      const auto key = std::bit_cast<EventKey>(tag);
      volumes_[key.volume_index]->HandleEvents(key.descriptor_index, events[index].events);
    } else {
      has_task = true;
    }
  }
  // Runs last, because a task can replace a connection that `events` refers to.
  if (has_task) {
    eventfd_t wakeup_count = 0;
    SW_CHECK(eventfd_read(wakeup_descriptor_, &wakeup_count) == 0);
    std::packaged_task<void()> task = std::move(*pending_task_);
    task();
  }
}

void LoadWorker::GenerateArrivals(MonotonicTime now) {
  constexpr size_t kMaxBatchSize = 256;  // Replies are still read when the generator is behind schedule.
  Duration& max_delay = context_.counters.max_generator_delay;
  absl::InlinedVector<VolumeDriver*, kMaxBatchSize> volumes;
  while (volumes.size() < kMaxBatchSize && next_arrival_time_ <= now) {
    max_delay = std::max(max_delay, now - next_arrival_time_);
    volumes.push_back(volumes_[volume_distribution_(random_)].get());
    volumes.back()->AddArrival(next_arrival_time_);
    ScheduleArrivalAfter(next_arrival_time_);
  }
  for (VolumeDriver* const volume : volumes) volume->DispatchRequests();
}

void LoadWorker::ScheduleArrivalAfter(MonotonicTime time) {
  constexpr double kMaxGapSeconds = 1e6;
  const double rate = context_.rate * total_share_;
  if (context_.config.is_closed_loop || rate == 0) {
    next_arrival_time_ = MonotonicTime::max();
    return;
  }
  const double gap_seconds = std::min(std::exponential_distribution(rate)(random_), kMaxGapSeconds);
  next_arrival_time_ = time + std::chrono::duration_cast<Duration>(gap_seconds * 1s);
}

}  // namespace sidewinder
