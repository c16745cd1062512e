#pragma once

#include <deque>

#include "tests/simulation/world/guest.h"

namespace sidewinder {

// Requests of one size from a guest with a queue of its own. Waits count from when a request was due.
class QueuedLoad {
 public:
  // Reads stay below this offset, where data must have been written. Writes stay above it.
  static constexpr uint64_t kReadRangeSize = 2 * kMiB;

  struct Config {
    uint64_t request_size = kBlockSize;
    double write_fraction = 1;
    size_t depth = 1;
    double requests_per_second = 0;  // 0 means a closed loop.
  };

  QueuedLoad(Scheduler& scheduler, Guest& guest, const Config& config)
      : scheduler_(scheduler), guest_(guest), config_(config), next_due_time_(scheduler.GetTime()) {}

  // Collects finished requests and submits the due ones. No new request becomes due unless `is_active`.
  void Advance(bool is_active);

  size_t GetBacklog() const { return due_times_.size() + requests_.size(); }
  size_t max_backlog() const { return max_backlog_; }
  size_t GetFinishedCount() const { return waits_.size(); }
  Duration GetWaitQuantile(double quantile);
  // Includes the waits so far of unfinished requests.
  Duration GetLongestWait();

 private:
  bool CanSubmitRequest() const;
  void SubmitRequest(MonotonicTime due_time);

  Scheduler& scheduler_;
  Guest& guest_;
  const Config config_;
  MonotonicTime next_due_time_;
  std::deque<MonotonicTime> due_times_;
  std::vector<std::pair<MonotonicTime, std::shared_ptr<const GuestRequest>>> requests_;
  std::vector<Duration> waits_;
  size_t max_backlog_ = 0;
};

}  // namespace sidewinder
