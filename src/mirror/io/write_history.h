#pragma once

#include <algorithm>
#include <cstdint>

#include "base/types.h"

namespace sidewinder {

// Numbers a mirror's writes, and tracks whether their intent bits remain to be cleared.
// Invariant: barrier_sequence() <= last_sequence(), and neither decreases.
class WriteHistory {
 public:
  uint64_t last_sequence() const { return last_sequence_; }
  bool has_written() const { return has_written_; }
  // Until the writes up to this sequence complete, reads must include them, and no intent may be cleared.
  uint64_t barrier_sequence() const { return barrier_sequence_; }
  // True if a replica may have intent bits set.
  bool has_intent() const { return has_intent_; }
  // True if further writes may soon widen an intent that a replica keeps by sector.
  bool has_large_intent() const { return intent_region_count_ >= kLargeIntentRegionCount; }

  // Returns the sequence of a new write of `length` bytes.
  uint64_t AllocateSequence(uint64_t length) {
    has_intent_ = has_written_ = true;
    intent_region_count_ += 1 + length / kSectorIntentRegionSize;
    return ++last_sequence_;
  }
  // Gives later writes a sequence above `sequence`.
  void SkipSequencesUpTo(uint64_t sequence) { last_sequence_ = std::max(last_sequence_, sequence); }
  void RaiseBarrier() { barrier_sequence_ = last_sequence_; }

  // For intent bits that no new write has set.
  void RecordIntent() { has_intent_ = true; }
  // A clear leaves the bits of pending writes. If it fails, call RecordIntent.
  void RecordIntentClear(bool has_pending_writes) {
    has_intent_ = has_pending_writes;
    intent_region_count_ = 0;
  }

 private:
  // A replica widens its intent at 32,768 regions; see IntentMap. The margin is for the writes that are
  // outstanding during a clear or span a further region, and for checkpoints that share their space.
  static constexpr uint64_t kLargeIntentRegionCount = 4096;
  static constexpr uint64_t kSectorIntentRegionSize = 64 * kSectorSize;

  uint64_t intent_region_count_ = 0;  // An estimate for the writes since the last clear.
  uint64_t last_sequence_ = 0;
  uint64_t barrier_sequence_ = 0;
  bool has_intent_ = false;
  bool has_written_ = false;
};

}  // namespace sidewinder
