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

// One call of UpdateBlocks. The methods are the steps of a run, in order.
struct BlockUpdate : std::enable_shared_from_this<BlockUpdate> {
  struct WrittenBlocks {
    std::vector<size_t> indexes;
    std::vector<uint64_t> offsets;
    BufferList contents;
  };

  BlockUpdate(RetryingDisk& disk, BlockUpdater updater, size_t run_count, Task on_finished)
      : disk(disk),
        updater(std::move(updater)),
        remaining_run_count(run_count),
        on_finished(std::move(on_finished)) {}

  void ReadRun(BlockRun run, Task on_written) {
    auto write_run = [self = shared_from_this(), run, on_written = std::move(on_written)](
                         const Buffer& bytes) mutable { self->WriteRun(run, bytes, std::move(on_written)); };
    for (size_t index = 0; index < run.block_count; ++index) {
      if (updater.needs_read(run.first_index + index)) return disk.Read(run.GetRange(), std::move(write_run));
    }
    write_run(Buffer::AllocateZeroed(run.GetRange().length));
  }

  void WriteRun(BlockRun run, const Buffer& bytes, Task on_written) {
    const auto blocks = std::make_shared<WrittenBlocks>();
    for (size_t index = 0; index < run.block_count; ++index) {
      Buffer block = bytes.Slice(index * kBlockSize, kBlockSize);
      if (!updater.update_block(run.first_index + index, block.span())) continue;
      blocks->indexes.push_back(run.first_index + index);
      blocks->offsets.push_back(run.offset + index * kBlockSize);
      blocks->contents.push_back(std::move(block));
    }
    auto get_block = [blocks](size_t index) { return blocks->contents[index]; };
    WriteBlocks(disk, blocks->offsets, kMaxBlocksPerUpdate, get_block,
                [self = shared_from_this(), blocks, on_written = std::move(on_written)]() mutable {
                  self->updater.await_flush([self, blocks] { self->VerifyRun(blocks); });
                  on_written();
                });
  }

  void VerifyRun(const std::shared_ptr<WrittenBlocks>& blocks) {
    auto compare_block = [this, blocks](size_t index, const Buffer& bytes) {
      if (std::ranges::equal(bytes.span(), blocks->contents[index].span()))
        updater.confirm_block(blocks->indexes[index]);
    };
    ReadBlocks(disk, blocks->offsets, kMaxBlocksPerUpdate, compare_block, [self = shared_from_this()] {
      if (--self->remaining_run_count == 0) self->on_finished();
    });
  }

  RetryingDisk& disk;
  BlockUpdater updater;
  size_t remaining_run_count;
  Task on_finished;
};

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
                 absl::AnyInvocable<Buffer(size_t)> get_block, Task on_finished, Durability durability) {
  const std::vector<BlockRun> runs = FindRuns(offsets);
  auto write_run = [&disk, runs, durability, get_block = std::move(get_block)](size_t run_index,
                                                                               Task done) mutable {
    const BlockRun run = runs[run_index];
    BufferList blocks;
    for (size_t index = 0; index < run.block_count; ++index)
      blocks.push_back(get_block(run.first_index + index));
    disk.Write(run.offset, std::move(blocks), durability, TrafficClass::kMetadata,
               RunOnSuccess(std::move(done)));
  };
  RunConcurrently(runs.size(), max_concurrency, std::move(write_run), std::move(on_finished));
}

void UpdateBlocks(RetryingDisk& disk, const std::vector<uint64_t>& offsets,
                  ConcurrencyLimit get_max_concurrency, BlockUpdater updater, Task on_finished) {
  if (offsets.empty()) return on_finished();
  const std::vector<BlockRun> runs = FindRuns(offsets, kMaxBlocksPerUpdate);
  const auto update =
      std::make_shared<BlockUpdate>(disk, std::move(updater), runs.size(), std::move(on_finished));
  auto update_run = [update, runs](size_t index, Task done) {
    update->ReadRun(runs[index], std::move(done));
  };
  RunConcurrently(runs.size(), std::move(get_max_concurrency), std::move(update_run), [] {});
}

}  // namespace sidewinder
