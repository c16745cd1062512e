#pragma once

#include "base/event_loop.h"

namespace sidewinder {

// Decides when the journal submits its pending durable writes.
//
// Without a queue at the device, that is at the end of the loop iteration. With one, commits are a fixed
// fraction of the queueing delay apart, so each carries more requests as the queue grows. A commit never
// waits while no write is in flight. See journal/group-commit.md.
class GroupCommit {
 public:
  GroupCommit(EventLoop& loop, Task commit) : loop_(loop), commit_(std::move(commit)) {}

  // Both make `commit` run later, once for all calls so far.
  void ScheduleCommit();
  void ScheduleImmediateCommit();

  // True if the device has a long queue, which optional writes would lengthen.
  bool HasLongQueue() const;

  // Call these for each write of a commit.
  void RecordWriteStart() { ++in_flight_count_; }
  void RecordWriteEnd();
  // `latency` is that of a journal batch of guest or background writes.
  void RecordLatency(Duration latency);

 private:
  Duration GetCommitInterval() const;
  void RunCommit();

  EventLoop& loop_;
  Task commit_;
  size_t in_flight_count_ = 0;
  Duration min_latency_ = Duration::max();  // Since the mount.
  Duration mean_queueing_delay_{};          // A moving average of the latency above `min_latency_`.
  MonotonicTime last_commit_time_;
  bool is_commit_posted_ = false;
  Timer timer_{loop_};
  CallbackScope scope_;
};

}  // namespace sidewinder
