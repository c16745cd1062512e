#pragma once

#include <memory>

#include "mirror/io/partial_read.h"
#include "mirror/io/write_path.h"

namespace sidewinder {

// One pass that compares blocks on several replicas by hash, as background traffic. Blocks that no replica
// has allocated are not read. The replicas must receive every write while it runs; equal hashes are then
// conclusive.
class Comparison {
 public:
  enum class Outcome {
    kEqual,  // Any damage is in the same sectors on every replica.
    // As kEqual, but read errors may end, and then reveal a stale version or two different ones. Equal stored
    // checksums rule out the latter.
    kUnverifiable,
    kDifferent,
    kRaced,       // The blocks differ only in sectors that a concurrent write replaces.
    kUnreadable,  // A replica failed to read or write the blocks, or has damage that another lacks.
  };
  // Takes the blocks that no replica has allocated, which are equal. They can form millions of runs.
  using UnallocatedCallback = absl::AnyInvocable<void(const BlockSet& blocks)>;
  using OutcomeCallback = absl::AnyInvocable<void(ByteRange range, Outcome outcome)>;

  // Requires an open stream to each replica of `replica_mask`. Starts by fetching their allocation.
  Comparison(MirrorContext& context, WritePath& write_path, ReplicaMask replica_mask, BlockSet blocks,
             UnallocatedCallback handle_unallocated, OutcomeCallback handle_outcome);

  // Also takes as unallocated the blocks that every replica inherits unchanged from one snapshot. Call it
  // before the loop runs again.
  void SkipInheritedBlocks() { skips_inherited_blocks_ = true; }

  bool HasAllocation() const { return missing_allocation_count_ == 0; }
  // Excludes from the pass, and returns, the blocks that some replica has not allocated. Requires
  // HasAllocation().
  BlockSet ExtractPartlyAllocatedBlocks();
  // Requires HasAllocation().
  const BlockSet& GetAllocatedBlocks(const Replica& replica) const {
    return allocations_[replica.slot_index];
  }

  // Requires HasAllocation(). Idempotent.
  void StartHashing();
  // While it is paused, no further range is hashed. StartHashing continues after the pause.
  void SetPaused(bool is_paused) { is_paused_ = is_paused; }

  // True if a stream ended or a write diverged. No more outcomes follow.
  bool IsInterrupted() const;
  bool IsFinished() const {
    return HasAllocation() && outstanding_count_ == 0 && remaining_blocks_.IsEmpty();
  }
  ReplicaMask replica_mask() const { return replica_mask_; }

 private:
  struct HashRequest {
    ByteRange range;
    std::shared_ptr<WriteCapture> capture;
    bool has_damage = false;
    ReplicaMask read_error_mask = 0;   // Their damage may be temporary.
    bool compares_data = false;        // Hashes show neither damage nor which sectors differ.
    std::vector<PartialData> results;  // Hashes or data. Empty where the read failed.
  };

  // Returns the offset of the first allocation window at or after `offset` that has blocks to compare.
  std::optional<uint64_t> FindNextWindow(uint64_t offset) const;
  // `allocated_blocks` holds the results of the replica's earlier windows.
  void RequestAllocation(Replica& replica, uint64_t window_offset, BlockSet allocated_blocks);
  void HandleAllocationReply(Replica& replica, ByteRange window, const Frame& reply,
                             BlockSet allocated_blocks);
  void RecordOrigin(const Frame& reply);
  void HandleResult(const std::shared_ptr<HashRequest>& request, PartialData result);
  void RequestData(const std::shared_ptr<HashRequest>& request);
  Outcome GetOutcome(const HashRequest& request, ByteRange block) const;
  bool HasPartlyRacedBlock(const HashRequest& request) const;
  void ReportOutcomes(const HashRequest& request);

  MirrorContext& context_;
  WritePath& write_path_;
  const ReplicaMask replica_mask_;
  const uint64_t divergence_count_;
  const uint64_t last_stream_number_;
  const uint64_t hash_seed_;  // Random, so that a guest cannot prepare colliding blocks.
  BlockSet remaining_blocks_;
  UnallocatedCallback handle_unallocated_;
  OutcomeCallback handle_outcome_;
  std::array<BlockSet, kMaxReplicaCount> allocations_;  // By slot.
  BlockSet allocated_anywhere_;
  BlockSet allocated_everywhere_;
  bool skips_inherited_blocks_ = false;  // Until a reply names no origin, or another one.
  SnapshotId origin_snapshot_id_ = 0;
  BlockSet changed_anywhere_;  // Since the origin.
  int missing_allocation_count_;
  int outstanding_count_ = 0;
  bool is_paused_ = false;
  bool has_allocation_error_ = false;
  CallbackScope scope_;
};

}  // namespace sidewinder
