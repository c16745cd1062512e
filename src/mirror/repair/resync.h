#pragma once

#include <optional>

#include "mirror/membership/membership.h"
#include "mirror/repair/admission_lease.h"
#include "mirror/repair/block_copier.h"
#include "mirror/repair/comparison.h"
#include "mirror/repair/progress_recorder.h"

namespace sidewinder {

// Brings one stale replica back over one stream: admission by its server, comparison, copying, and the
// rejoin. Progress is kept in the Replica, so a new Resync continues where an interrupted one stopped, and on
// the servers for a later mirror.
class Resync {
 public:
  static bool CanStart(const MirrorContext& context, const Replica& replica);

  // Makes `target` receive guest writes. Requires CanStart.
  Resync(MirrorContext& context, WritePath& write_path, Membership& membership, Replica& target);

  // Requires !IsFinished().
  void Advance();
  // True once the target is in sync, or stale again.
  bool IsFinished() const {
    return target_.role() != ReplicaRole::kTarget && target_.role() != ReplicaRole::kJoining;
  }

 private:
  // Returns false while the allocation, and so the amount of work, is unknown.
  bool PrepareComparison();
  void TransferBlocks();
  void StartJoining();
  // Returns true if every write up to `sequence` has completed, and otherwise requests a wake-up.
  bool CheckWritesCompleted(uint64_t sequence);

  MirrorContext& context_;
  WritePath& write_path_;
  Membership& membership_;
  Replica& target_;
  AdmissionLease admission_{context_, target_};
  std::optional<Comparison> comparison_;
  bool is_comparison_prepared_ = false;
  bool was_admitted_ = false;
  uint64_t join_sequence_ = 0;  // The last write that was submitted before the target was required.
  BlockCopier copier_;
  ProgressRecorder progress_recorder_;
};

}  // namespace sidewinder
