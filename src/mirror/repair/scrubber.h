#pragma once

#include <optional>

#include "mirror/repair/comparison.h"
#include "mirror/repair/damage_repairer.h"

namespace sidewinder {

// Reads and compares the in-sync replicas in full, waits for the repair of the damage that this finds, and
// then adds checksums to unprotected data on which they agree. It repairs a mismatch only if told which
// replica to keep, since nothing else shows which is right.
class Scrubber {
 public:
  Scrubber(MirrorContext& context, WritePath& write_path, ReadPath& read_path, const DamageRepairer& repairer)
      : context_(context), write_path_(write_path), read_path_(read_path), repairer_(repairer) {}

  // Returns why a scrub cannot start now, or OK.
  absl::Status CheckPreconditions(ReplicaId kept_replica_id) const;
  void Start(ReplicaId kept_replica_id, ResultCallback<ScrubResult> callback);
  void Advance();
  // Ends a running scrub with `result`.
  void Finish(absl::StatusOr<ScrubResult> result);

  uint64_t GetRemainingByteCount() const;

 private:
  struct Run {
    ResultCallback<ScrubResult> callback;
    ReplicaMask replica_mask = 0;
    ReplicaMask kept_mask = 0;
    bool follows_in_sync_set = false;  // Resolving a mismatch lets a waiting move end.
    uint64_t initial_repaired_bytes = 0;
    uint64_t compared_bytes = 0;
    int retry_count = 0;
    int outstanding_count = 0;  // Rewrites and protections.
    std::optional<MonotonicTime> repair_deadline;
    BlockSet remaining_blocks;
    BlockSet retried_blocks;    // For the next pass.
    BlockSet rewritten_blocks;  // To be copied from the kept replica.
    BlockSet mismatched_blocks;
    BlockSet equal_blocks;             // To be protected.
    ReplicaMask unprotected_mask = 0;  // These replicas have missed or failed a protection request.
    std::optional<Comparison> comparison;
    CallbackScope scope;
  };

  void AdvanceComparison();
  void HandleOutcome(ByteRange range, Comparison::Outcome outcome);
  void RewriteNextRange();
  void StartNextPass();
  void ProtectNextRanges();
  void FinishRequest();

  MirrorContext& context_;
  WritePath& write_path_;
  ReadPath& read_path_;
  const DamageRepairer& repairer_;
  std::unique_ptr<Run> run_;  // Null unless a scrub runs.
};

}  // namespace sidewinder
