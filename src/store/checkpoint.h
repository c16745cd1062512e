#pragma once

#include "store/store_state.h"

namespace sidewinder {

struct CheckpointOptions {
  uint64_t journal_epoch = 0;     // Every record after `applied_sequence` is in this epoch or a later one.
  uint64_t applied_sequence = 0;  // Every record up to this one has been applied to the state.
  size_t write_back_concurrency = 0;  // See WriteBackCache::StartDrain.
};

// Estimates the finished part of a checkpoint, from 0 to 1.
using CheckpointProgress = absl::AnyInvocable<double() const>;

// Makes the state at the time of the call durable: first the cached data and the checksums, then the table
// entries that make the data visible, and last, in both slots, the checkpoint that retires the journal
// records. One checkpoint at a time.
CheckpointProgress WriteCheckpoint(StoreState& state, CheckpointOptions options, Task on_durable);

// Stores `state.last_checkpoint`, and nothing else, in both slots in turn, under the next two checkpoint
// numbers. No write may depend on it before `on_durable`, so a mount can take either slot.
void CommitCheckpoint(
    StoreState& state, Task on_durable, Task on_first_slot = [] {});

// Restores what `state.last_checkpoint` holds. Claims no extents.
absl::Status LoadCheckpoint(StoreState& state);
ChecksumLogPosition DecodeLogPosition(const StoreState& state);
std::vector<uint64_t> DecodeTableVersionSums(const pb::Checkpoint& checkpoint);
VersionTableSummary DecodeVersionSummary(const pb::Checkpoint& checkpoint);

}  // namespace sidewinder
