#pragma once

#include "mirror/repair/block_set.h"
#include "mirror/replica.h"

namespace sidewinder {

// Decides whether an early read, one that started before the mirror served, may return its result.
//
// Such a read reconciles only the replicas that are known at its start (Replica::IsDifferenceKnown). One
// that the attach keeps later may hold another version of the blocks, and that version may prevail.
// tests/model/early_request_model_test.cc checks the rule.
class EarlyReadValidator {
 public:
  void RecordRead(ByteRange range);
  // Call it whenever the known replicas change before the mirror serves.
  void RecordKnownReplicas(ReplicaMask known_mask) { ever_known_mask_ |= known_mask; }
  void RecordCommit(ReplicaMask in_sync_mask) { committed_mask_ = in_sync_mask; }

  // Returns false if a read of `range`, at whose start `known_mask` was known, must be repeated. Requires
  // RecordCommit.
  bool IsResultValid(ByteRange range, ReplicaMask known_mask) const;

 private:
  BlockSet read_blocks_;
  BlockSet overlapping_blocks_;  // Of each read that overlaps an earlier one.
  ReplicaMask ever_known_mask_ = 0;
  ReplicaMask committed_mask_ = 0;
};

}  // namespace sidewinder
