#include "runtime/shared_thread_pool.h"

#include <ctime>

#include "base/status_macros.h"
#include "fmt/format.h"

namespace sidewinder {
namespace {

using LoadSample = ThreadPackingPolicy::LoadSample;

// A loop moves after it has measured its load on its own thread for this long.
constexpr Duration kAssignmentInterval = 200ms;

Duration ReadThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Belongs to the thread that created it.
class LoadSampler {
 public:
  explicit LoadSampler(MonotonicTime start_time) : start_time_(start_time) {}

  void AddBusyTime(Duration busy_time) { busy_time_ += busy_time; }
  std::optional<LoadSample> TakeSample(const UringEventLoop& loop, Duration min_elapsed_time,
                                       MonotonicTime current_time) {
    if (current_time - start_time_ < min_elapsed_time) return std::nullopt;
    const LoadSampler previous = std::exchange(*this, LoadSampler(current_time));
    return LoadSample{previous.busy_time_, current_time - previous.start_time_, current_time,
                      start_cpu_time_ - previous.start_cpu_time_, loop.GetWaitingThreadCount()};
  }

 private:
  MonotonicTime start_time_;
  Duration start_cpu_time_ = ReadThreadCpuTime();
  Duration busy_time_{};
};

void StartLeading(UringEventLoop& loop, ThreadPackingPolicy& policy, size_t thread_index) {
  loop.SetIterationHandler([&loop, &policy, thread_index, sampler = std::optional<LoadSampler>()](
                               Duration busy_time, MonotonicTime current_time) mutable {
    const size_t loop_count = loop.GetFollowerCount();
    if (!sampler) sampler.emplace(current_time - busy_time);
    sampler->AddBusyTime(busy_time);
    const Duration interval = loop_count == 0 ? 1ns : ThreadPackingPolicy::kSampleInterval;
    if (const std::optional<LoadSample> sample = sampler->TakeSample(loop, interval, current_time))
      loop.ReleaseFollowers(
          policy.RecordThreadLoad(thread_index, *sample, loop_count, loop.GetMeanLatency()));
    if (loop.GetFollowerCount() == 0) sampler.reset();
  });
}

}  // namespace

absl::StatusOr<std::unique_ptr<SharedThreadPool>> SharedThreadPool::Create(size_t thread_count,
                                                                           bool shares_when_idle) {
  std::unique_ptr<SharedThreadPool> pool(new SharedThreadPool(thread_count, shares_when_idle));
  for (size_t index = 0; index < thread_count; ++index) {
    SW_ASSIGN_OR_RETURN(auto thread, LoopThread::Start(fmt::format("shared{}", index)));
    thread->Call([&] { StartLeading(thread->loop(), pool->policy_, index); });
    pool->threads_.push_back(std::move(thread));
  }
  return pool;
}

void SharedThreadPool::AddLoop(LoopThread& thread) {
  thread.Call([this, &loop = thread.loop()] {
    const LoadSampler sampler(loop.GetTime());
    loop.SetIterationHandler([this, &loop, short_sampler = sampler, long_sampler = sampler](
                                 Duration busy_time, MonotonicTime current_time) mutable {
      short_sampler.AddBusyTime(busy_time);
      long_sampler.AddBusyTime(busy_time);
      if (const auto sample =
              short_sampler.TakeSample(loop, ThreadPackingPolicy::kSampleInterval, current_time))
        policy_.RecordLoopLoad(*sample);
      if (loop.IsPinned()) return;
      const std::optional<LoadSample> sample =
          long_sampler.TakeSample(loop, kAssignmentInterval, current_time);
      const std::optional<size_t> thread_index = sample ? policy_.AssignThread(*sample) : std::nullopt;
      if (!thread_index) return;
      UringEventLoop& leader = threads_[*thread_index]->loop();
      short_sampler = long_sampler = LoadSampler(loop.FollowLeader(&leader, *leader.inbox()));
    });
  });
}

}  // namespace sidewinder
