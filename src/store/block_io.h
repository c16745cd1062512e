#pragma once

#include <vector>

#include "store/retrying_disk.h"
#include "store/run_concurrently.h"

// Transfers of many metadata blocks. Consecutive elements of `offsets` that are adjacent on the disk share
// one operation. The functions receive an index into `offsets`. `on_finished` runs inside the call if there
// is none.
namespace sidewinder {

void ReadBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets, size_t max_concurrency,
                absl::AnyInvocable<void(size_t, const Buffer&)> consume_block, Task on_finished);

// The writes are volatile. `get_block` runs when the block's write starts.
void WriteBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets, size_t max_concurrency,
                 absl::AnyInvocable<Buffer(size_t)> get_block, Task on_finished);

// Reads each block, passes it to `update_block`, and writes it, volatile. A block for which `needs_read`
// returns false may be passed uninitialized, at once.
void UpdateBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets,
                  ConcurrencyLimit get_max_concurrency, absl::AnyInvocable<bool(size_t)> needs_read,
                  absl::AnyInvocable<void(size_t, std::span<uint8_t>)> update_block, Task on_finished);

}  // namespace sidewinder
