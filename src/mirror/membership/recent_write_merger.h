#pragma once

#include <vector>

#include "mirror/io/partial_read.h"
#include "mirror/mirror_context.h"

namespace sidewinder {

// Gives each remounted replica that an attach keeps the latest writes of the other candidates' journals.
//
// Without the previous owner's marks, a write that a journal lacks may have been acknowledged and then lost.
// If each journal lacks another write, no single replica is known to be complete, but their union is.
class RecentWriteMerger {
 public:
  RecentWriteMerger(MirrorContext& context, ReplicaMask target_mask, ReplicaMask candidate_mask);

  // Returns true once every write is stored. Until then it retries, and wakes the mirror.
  bool Advance();
  bool IsFor(ReplicaMask target_mask, ReplicaMask candidate_mask) const;

 private:
  struct Copy {
    ReplicaId source_id;
    ReplicaId target_id;
    ByteRange range;
    uint64_t sequence;
    bool is_zero;
  };

  void PlanCopies(const Replica& target);
  void WriteNextRange(ByteRange range, const Buffer& data);
  // Removes the part of the next copy below `end_offset` if `status` allows that, and otherwise delays a
  // retry.
  void FinishRange(uint64_t end_offset, const absl::Status& status);

  MirrorContext& context_;
  const ReplicaMask target_mask_;
  const ReplicaMask candidate_mask_;
  std::vector<uint64_t> mount_ids_;  // Of the candidates.
  std::vector<Copy> copies_;         // The next one is last.
  ReplicaMask written_mask_ = 0;
  bool is_copying_ = false;
  MonotonicTime retry_time_;
  CallbackScope scope_;
};

}  // namespace sidewinder
