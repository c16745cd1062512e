#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace sidewinder {

// Summarizes a growing set of durable records as a WriteMark sequence that orders sets by their highest
// record, and then by their size. A crash keeps a superset of the records known to be durable, so its mark is
// never lower, whatever holes it has. A copy of the disk has a lower mark than any set with a later record.
class DurableRecordSet {
 public:
  // Starts with the records from 1 to `last_sequence`.
  explicit DurableRecordSet(uint64_t last_sequence = 0)
      : max_sequence_(last_sequence), record_count_(last_sequence) {}

  void AddRecord(uint64_t sequence) {
    max_sequence_ = std::max(max_sequence_, sequence);
    ++record_count_;
  }

  uint64_t GetMarkSequence() const {
    constexpr uint64_t kStep = 1 << 16;
    return max_sequence_ * kStep - std::min(max_sequence_ - record_count_, kStep - 1);
  }

 private:
  uint64_t max_sequence_;
  uint64_t record_count_;
};

// Numbers the journal records of one mount, and tracks which have completed: are durable and applied.
class SequenceTracker {
 public:
  uint64_t AllocateSequence() {
    is_completed_.push_back(false);
    return GetLastSequence();
  }

  void MarkCompleted(uint64_t sequence) {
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
