#include "host/call_pool.h"

#include <thread>

namespace sidewinder {

CallPool::~CallPool() {
  std::unique_lock lock(mutex_);
  thread_exited_.wait(lock, [this] { return thread_count_ == 0; });
}

void CallPool::Enqueue(Job job) {
  std::unique_lock lock(mutex_);
  if (jobs_.size() == kMaxQueuedCallCount) return job(/*is_admitted=*/false);
  jobs_.push_back(std::move(job));
  if (thread_count_ == kMaxThreadCount) return;
  ++thread_count_;
  lock.unlock();
  std::thread(&CallPool::RunJobs, this).detach();
}

void CallPool::RunJobs() {
  pthread_setname_np(pthread_self(), "control-call");
  std::unique_lock lock(mutex_);
  while (!jobs_.empty()) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    std::exchange(job, nullptr)(/*is_admitted=*/true);
    lock.lock();
  }
  --thread_count_;
  thread_exited_.notify_all();
}

}  // namespace sidewinder
