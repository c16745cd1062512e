#pragma once

#include "store/store_state.h"

// The encoding of retained sectors and split blocks in a checkpoint. Both may be newer than the checkpoint.
// Those writes are in the journal, so replay repeats them.
namespace sidewinder {

// Both replace what `checkpoint` has. `checksums` selects the member of each block to store.
void EncodeRetainedSectors(const WriteBackCache& cache, pb::Checkpoint& checkpoint);
void EncodeSplitBlocks(const StoreLayout& layout, std::span<const ListedBlock> blocks,
                       BlockChecksums ListedBlock::*checksums, pb::Checkpoint& checkpoint);

// How many split blocks `checkpoint` can list. At least 1.
size_t GetSplitBlockCapacity(const StoreLayout& layout, const pb::Checkpoint& checkpoint);

// Both take `state.last_checkpoint`. Loading requires its validation, the extent table and the checksum log.
absl::Status ValidatePartlyWrittenBlocks(const StoreState& state);
void LoadPartlyWrittenBlocks(StoreState& state);

}  // namespace sidewinder
