#include "host/call_pool.h"

#include <thread>

#include "base/thread_start.h"

namespace sidewinder {
namespace {

constexpr Duration kIdleTimeout = 5s;

}  // namespace

CallPool::~CallPool() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  job_added_.notify_all();
  thread_exited_.wait(lock, [this] { return thread_count_ == 0; });
}

void CallPool::Enqueue(Job job) {
  const std::lock_guard lock(mutex_);
  if (jobs_.size() + running_job_count_ >= thread_count_ && thread_count_ < max_thread_count_) {
    // At the task limit guests must keep running, so the call waits or fails instead.
    if (TryStartDetachedThread([this] { RunJobs(); }).ok()) ++thread_count_;
  }
  if (thread_count_ == 0 || jobs_.size() == kMaxQueuedCallCount) return job(/*is_admitted=*/false);
  jobs_.push_back(std::move(job));
  job_added_.notify_one();
}

void CallPool::RunJobs() {
  pthread_setname_np(pthread_self(), "control-call");
  std::unique_lock lock(mutex_);
  while (true) {
    job_added_.wait_for(lock, kIdleTimeout, [this] { return is_stopping_ || !jobs_.empty(); });
    if (jobs_.empty()) break;
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    ++running_job_count_;
    lock.unlock();
    std::exchange(job, nullptr)(/*is_admitted=*/true);
    lock.lock();
    --running_job_count_;
  }
  --thread_count_;
  thread_exited_.notify_all();
}

}  // namespace sidewinder
