#include "store/block_io.h"

#include <deque>

namespace sidewinder {
namespace {

constexpr size_t kMaxBlocksPerRun = 64;
// Updates run beside guest requests, so their operations are small.
constexpr size_t kMaxBlocksPerUpdate = 32;
constexpr size_t kRunsPerFlush = 128;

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

// One call of UpdateBlocks. Each run of blocks is read, written, flushed and verified, in that order.
class BlockUpdate : public std::enable_shared_from_this<BlockUpdate> {
 public:
  BlockUpdate(RetryingDisk& disk, std::vector<BlockRun> runs, ConcurrencyLimit get_max_concurrency,
              BlockUpdater updater, Task on_finished)
      : disk_(disk),
        runs_(std::move(runs)),
        get_max_concurrency_(std::move(get_max_concurrency)),
        updater_(std::move(updater)),
        on_finished_(std::move(on_finished)) {}

  void StartOperations() {
    if (std::exchange(is_starting_operations_, true)) return;  // A run has finished inside the loop.
    while (in_flight_count_ < get_max_concurrency_() &&
           (!flushed_runs_.empty() || started_count_ < runs_.size())) {
      ++in_flight_count_;
      flushed_runs_.empty() ? ReadRun(runs_[started_count_++]) : VerifyNextRun();
    }
    is_starting_operations_ = false;
    if (verified_count_ == runs_.size()) return on_finished_();
    if (unflushed_runs_.size() >= (written_count_ == runs_.size() ? 1 : kRunsPerFlush)) FlushRuns();
  }

 private:
  struct WrittenBlocks {
    std::vector<size_t> indexes;
    std::vector<uint64_t> offsets;
    BufferList contents;
  };
  using WrittenRun = std::shared_ptr<WrittenBlocks>;

  void ReadRun(BlockRun run) {
    auto write_run = [self = shared_from_this(), run](const Buffer& bytes) { self->WriteRun(run, bytes); };
    for (size_t index = 0; index < run.block_count; ++index) {
      if (updater_.needs_read(run.first_index + index))
        return disk_.Read(run.GetRange(), std::move(write_run));
    }
    write_run(Buffer::AllocateZeroed(run.GetRange().length));
  }

  void WriteRun(BlockRun run, const Buffer& bytes) {
    const auto blocks = std::make_shared<WrittenBlocks>();
    for (size_t index = 0; index < run.block_count; ++index) {
      Buffer block = bytes.Slice(index * kBlockSize, kBlockSize);
      if (!updater_.update_block(run.first_index + index, block.span())) continue;
      blocks->indexes.push_back(run.first_index + index);
      blocks->offsets.push_back(run.offset + index * kBlockSize);
      blocks->contents.push_back(std::move(block));
    }
    auto get_block = [blocks](size_t index) { return blocks->contents[index]; };
    WriteBlocks(disk_, blocks->offsets, kMaxBlocksPerUpdate, get_block, [self = shared_from_this(), blocks] {
      self->unflushed_runs_.push_back(blocks);
      ++self->written_count_;
      --self->in_flight_count_;
      self->StartOperations();
    });
  }

  void FlushRuns() {
    updater_.await_flush([self = shared_from_this(), runs = std::exchange(unflushed_runs_, {})] {
      self->flushed_runs_.insert(self->flushed_runs_.end(), runs.begin(), runs.end());
      self->StartOperations();
    });
  }

  void VerifyNextRun() {
    const WrittenRun blocks = std::move(flushed_runs_.front());
    flushed_runs_.pop_front();
    auto compare_block = [this, blocks](size_t index, const Buffer& bytes) {
      if (std::ranges::equal(bytes.span(), blocks->contents[index].span()))
        updater_.confirm_block(blocks->indexes[index]);
    };
    ReadBlocks(disk_, blocks->offsets, kMaxBlocksPerUpdate, compare_block, [self = shared_from_this()] {
      ++self->verified_count_;
      --self->in_flight_count_;
      self->StartOperations();
    });
  }

  RetryingDisk& disk_;
  const std::vector<BlockRun> runs_;
  ConcurrencyLimit get_max_concurrency_;
  BlockUpdater updater_;
  Task on_finished_;
  std::vector<WrittenRun> unflushed_runs_;
  std::deque<WrittenRun> flushed_runs_;
  // All four count runs.
  size_t started_count_ = 0;
  size_t written_count_ = 0;
  size_t verified_count_ = 0;
  size_t in_flight_count_ = 0;
  bool is_starting_operations_ = false;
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
  std::make_shared<BlockUpdate>(disk, FindRuns(offsets, kMaxBlocksPerUpdate), std::move(get_max_concurrency),
                                std::move(updater), std::move(on_finished))
      ->StartOperations();
}

}  // namespace sidewinder
