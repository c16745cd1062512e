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

// `get_block` runs when the block's write starts.
void WriteBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets, size_t max_concurrency,
                 absl::AnyInvocable<Buffer(size_t)> get_block, Task on_finished,
                 Durability durability = Durability::kVolatile);

// The steps of UpdateBlocks for one block, in order.
struct BlockUpdater {
  // If false, `update_block` may get zeroes, at once.
  absl::AnyInvocable<bool(size_t)> needs_read;
  // Returns false to leave the stored block unchanged.
  absl::AnyInvocable<bool(size_t, std::span<uint8_t>)> update_block;
  // Runs the task after a flush that starts after the call.
  absl::AnyInvocable<void(Task)> await_flush;
  // Runs only if the block then reads back as it was written.
  absl::AnyInvocable<void(size_t)> confirm_block;
};

// `get_max_concurrency` limits the reads and writes in flight, and is evaluated after each of them.
void UpdateBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets,
                  ConcurrencyLimit get_max_concurrency, BlockUpdater updater, Task on_finished);

}  // namespace sidewinder
