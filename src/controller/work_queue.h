#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/status/status.h"
#include "service/execution_environment.h"

namespace sidewinder {

// Runs blocking jobs on up to `max_thread_count` threads. Each key has at most one running and one waiting
// job, which bounds the queue. A job that fails is logged and dropped: its submitter derives it again.
// Thread-safe.
class WorkQueue {
 public:
  using Job = std::function<absl::Status()>;

  explicit WorkQueue(size_t max_thread_count) : max_thread_count_(max_thread_count) {}
  // Waits for the running jobs and drops the others.
  ~WorkQueue();

  // Replaces the waiting job of `key`.
  void SubmitLatest(const std::string& key, Job job);
  // Has no effect while `key` has a waiting or running job.
  void SubmitIfIdle(const std::string& key, Job job);
  bool HasJob(const std::string& key) const;
  // Waiting and running.
  size_t GetJobCount() const;

 private:
  void RunJobs();

  const size_t max_thread_count_;
  mutable std::mutex mutex_;
  ConditionVariable job_added_;
  bool is_stopped_ = false;
  absl::flat_hash_map<std::string, Job> waiting_jobs_;
  std::deque<std::string> ready_keys_;  // Waiting and not running.
  absl::flat_hash_set<std::string> running_keys_;
  std::vector<std::unique_ptr<JoinableThread>> threads_;
};

}  // namespace sidewinder
