#include "controller/work_queue.h"

#include <spdlog/spdlog.h>

namespace sidewinder {

WorkQueue::~WorkQueue() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  job_added_.NotifyAll();
}

void WorkQueue::SubmitLatest(const std::string& key, Job job) {
  const std::lock_guard lock(mutex_);
  const bool is_new = waiting_jobs_.insert_or_assign(key, std::move(job)).second;
  if (!is_new || running_keys_.contains(key)) return;
  ready_keys_.push_back(key);
  if (threads_.size() < std::min(max_thread_count_, ready_keys_.size() + running_keys_.size())) {
    auto thread = GetExecutionEnvironment().StartThread([this] { RunJobs(); });
    if (thread.ok()) {
      threads_.push_back(*std::move(thread));
    } else if (threads_.empty()) {
      spdlog::warn("{}: {}", key, thread.status().ToString());
      ready_keys_.clear();
      waiting_jobs_.clear();
    }
  }
  job_added_.NotifyOne();
}

void WorkQueue::SubmitIfIdle(const std::string& key, Job job) {
  if (!HasJob(key)) SubmitLatest(key, std::move(job));
}

bool WorkQueue::HasJob(const std::string& key) const {
  const std::lock_guard lock(mutex_);
  return waiting_jobs_.contains(key) || running_keys_.contains(key);
}

size_t WorkQueue::GetJobCount() const {
  const std::lock_guard lock(mutex_);
  return waiting_jobs_.size() + running_keys_.size();
}

void WorkQueue::RunJobs() {
  std::unique_lock lock(mutex_);
  while (true) {
    job_added_.WaitUntil(lock, MonotonicTime::max(), [this] { return is_stopped_ || !ready_keys_.empty(); });
    if (is_stopped_) return;
    const std::string key = std::move(ready_keys_.front());
    ready_keys_.pop_front();
    const Job job = std::move(waiting_jobs_.extract(key).mapped());
    running_keys_.insert(key);
    lock.unlock();
    const absl::Status status = job();
    if (!status.ok() && !absl::IsAborted(status)) spdlog::warn("{}: {}", key, status.ToString());
    lock.lock();
    running_keys_.erase(key);
    if (waiting_jobs_.contains(key)) ready_keys_.push_back(key);
  }
}

}  // namespace sidewinder
