#include "store/block_io.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxBlocksPerRun = 64;
// Updates run beside guest requests, and nothing paces their reads.
constexpr size_t kMaxBlocksPerUpdate = 8;

struct BlockRun {
  uint64_t offset = 0;
  size_t first_index = 0;
  size_t block_count = 0;

  ByteRange GetRange() const { return {offset, block_count * kBlockSize}; }
};

std::vector<BlockRun> FindRuns(const std::vector<uint64_t>& offsets,
                               size_t max_block_count = kMaxBlocksPerRun) {
  std::vector<BlockRun> runs;
  for (size_t index = 0; index < offsets.size(); ++index) {
    if (runs.empty() || runs.back().block_count == max_block_count ||
        runs.back().GetRange().end() != offsets[index]) {
      runs.push_back({offsets[index], index});
    }
    ++runs.back().block_count;
  }
  return runs;
}

}  // namespace

void ReadBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets, size_t max_concurrency,
                absl::AnyInvocable<void(size_t, const Buffer&)> consume_block, Task on_finished) {
  const std::vector<BlockRun> runs = FindRuns(offsets);
  auto read_run = [&disk, runs, consume_block = std::move(consume_block)](size_t run_index,
                                                                          Task done) mutable {
    const BlockRun run = runs[run_index];
    disk.Read(run.GetRange(), [run, &consume_block, done = std::move(done)](Buffer bytes) mutable {
      for (size_t index = 0; index < run.block_count; ++index)
        consume_block(run.first_index + index, bytes.Slice(index * kBlockSize, kBlockSize));
      done();
    });
  };
  RunConcurrently(runs.size(), max_concurrency, std::move(read_run), std::move(on_finished));
}

void WriteBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets, size_t max_concurrency,
                 absl::AnyInvocable<Buffer(size_t)> get_block, Task on_finished) {
  const std::vector<BlockRun> runs = FindRuns(offsets);
  auto write_run = [&disk, runs, get_block = std::move(get_block)](size_t run_index, Task done) mutable {
    const BlockRun run = runs[run_index];
    BufferList blocks;
    for (size_t index = 0; index < run.block_count; ++index)
      blocks.push_back(get_block(run.first_index + index));
    disk.Write(run.offset, std::move(blocks), Durability::kVolatile, TrafficClass::kMetadata,
               RunOnSuccess(std::move(done)));
  };
  RunConcurrently(runs.size(), max_concurrency, std::move(write_run), std::move(on_finished));
}

void UpdateBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets,
                  ConcurrencyLimit get_max_concurrency, absl::AnyInvocable<bool(size_t)> needs_read,
                  absl::AnyInvocable<void(size_t, std::span<uint8_t>)> update_block, Task on_finished) {
  const std::vector<BlockRun> runs = FindRuns(offsets, kMaxBlocksPerUpdate);
  auto update_run = [&disk, runs, needs_read = std::move(needs_read), update_block = std::move(update_block)](
                        size_t run_index, Task done) mutable {
    const BlockRun run = runs[run_index];
    auto write_run = [&disk, run, &update_block, done = std::move(done)](Buffer bytes) mutable {
      for (size_t index = 0; index < run.block_count; ++index)
        update_block(run.first_index + index, bytes.span().subspan(index * kBlockSize, kBlockSize));
      disk.Write(run.offset, {std::move(bytes)}, Durability::kVolatile, TrafficClass::kMetadata,
                 RunOnSuccess(std::move(done)));
    };
    for (size_t index = 0; index < run.block_count; ++index) {
      if (needs_read(run.first_index + index)) return disk.Read(run.GetRange(), std::move(write_run));
    }
    write_run(Buffer::Allocate(run.GetRange().length));
  };
  RunConcurrently(runs.size(), std::move(get_max_concurrency), std::move(update_run), std::move(on_finished));
}

}  // namespace sidewinder
