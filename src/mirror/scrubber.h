#pragma once

#include <optional>

#include "mirror/comparison.h"

namespace sidewinder {

// Compares the in-sync replicas in full and counts the bytes that differ. It does not repair a mismatch,
// since nothing shows which replica is right. A range that one replica cannot read is handed to
// reconciliation.
class Scrubber {
 public:
  Scrubber(MirrorContext& context, WritePath& write_path) : context_(context), write_path_(write_path) {}

  // Returns why a scrub cannot start now, or OK.
  absl::Status CheckPreconditions() const;
  void Start(ResultCallback<ScrubResult> callback);
  void Advance();
  // Ends a running scrub with `result`.
  void Finish(absl::StatusOr<ScrubResult> result);

  uint64_t GetRemainingByteCount() const { return remaining_blocks_.GetByteCount(); }

 private:
  void HandleOutcome(ByteRange range, Comparison::Outcome outcome);

  MirrorContext& context_;
  WritePath& write_path_;
  ResultCallback<ScrubResult> callback_;  // Set while a scrub runs.
  ReplicaMask replica_mask_ = 0;
  BlockSet remaining_blocks_;
  ScrubResult result_;
  std::optional<Comparison> comparison_;
};

}  // namespace sidewinder
