#pragma once

#include <cstdint>
#include <deque>

namespace sidewinder {

// Numbers the journal records of one mount, and tracks which have completed: are durable and applied.
class SequenceTracker {
 public:
  uint64_t AllocateSequence() {
    is_completed_.push_back(false);
    return GetLastSequence();
  }

  void RecordCompletion(uint64_t sequence) {
    is_completed_[sequence - completed_sequence_ - 1] = true;
    for (; !is_completed_.empty() && is_completed_.front(); is_completed_.pop_front()) ++completed_sequence_;
  }

  uint64_t GetLastSequence() const { return completed_sequence_ + is_completed_.size(); }
  // Every record up to this one has completed.
  uint64_t GetCompletedSequence() const { return completed_sequence_; }

 private:
  uint64_t completed_sequence_ = 0;
  std::deque<bool> is_completed_;  // For the records after `completed_sequence_`.
};

}  // namespace sidewinder
