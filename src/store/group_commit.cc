#include "store/group_commit.h"

#include <algorithm>

namespace sidewinder {
namespace {

constexpr int kCommitsPerQueueingDelay = 4;
// A shorter interval saves less than its timer costs.
constexpr Duration kMinCommitInterval = 250us;
constexpr Duration kMaxCommitInterval = 50ms;
constexpr Duration kMinLongQueueingDelay = 25ms;
constexpr int kQueueingDelaySampleCount = 8;

}  // namespace

Duration GroupCommit::GetCommitInterval() const {
  const Duration interval = mean_queueing_delay_ / kCommitsPerQueueingDelay;
  return in_flight_count_ == 0 || interval < kMinCommitInterval ? 0s : interval;
}

bool GroupCommit::HasLongQueue() const { return mean_queueing_delay_ >= kMinLongQueueingDelay; }

void GroupCommit::ScheduleCommit() {
  if (is_commit_posted_ || timer_.IsPending()) return;
  const Duration delay = last_commit_time_ + GetCommitInterval() - loop_.GetTime();
  if (delay <= 0s) return ScheduleImmediateCommit();
  timer_.Start(delay, [this] { ScheduleImmediateCommit(); });
}

void GroupCommit::ScheduleImmediateCommit() {
  if (std::exchange(is_commit_posted_, true)) return;
  timer_.Cancel();
  loop_.Post(scope_.Bind([this] { RunCommit(); }));
}

void GroupCommit::RunCommit() {
  is_commit_posted_ = false;
  last_commit_time_ = loop_.GetTime();
  commit_();
}

void GroupCommit::RecordWriteEnd() {
  if (--in_flight_count_ == 0 && timer_.IsPending()) ScheduleImmediateCommit();
}

// The limit on a sample also lets the mean recover quickly from a freeze.
void GroupCommit::RecordLatency(Duration latency) {
  min_latency_ = std::min(min_latency_, latency);
  const Duration delay = std::min(latency - min_latency_, kCommitsPerQueueingDelay * kMaxCommitInterval);
  mean_queueing_delay_ += (delay - mean_queueing_delay_) / kQueueingDelaySampleCount;
}

}  // namespace sidewinder
