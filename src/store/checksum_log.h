#pragma once

#include "store/block_checksums.h"
#include "store/reserved_area.h"
#include "store/retrying_disk.h"

namespace sidewinder {

// Block numbers never wrap. A block is stored at its number modulo the log's capacity.
struct ChecksumLogPosition {
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  uint64_t small_log_end_block = 0;  // Earlier blocks are in the small log; see ReservedArea.
  // One per block, or none before format 4. They exclude what an unfinished checkpoint wrote under the same
  // block number. A block that a mount has reported as lost has the digest 0.
  std::vector<uint32_t> digests;
};

// See ChecksumChanges. The values are stored.
enum class LogRunKind : uint8_t { kSectorChecksums, kBlockEntries, kBaseChecksums, kVisitedGroup };

struct LogRun {
  LogRunKind kind{};
  uint64_t first_word = 0;  // The index of words[0] in an array of this kind that covers all extents.
  std::span<const uint32_t> words;
};

// The changes of the checksum table that its stored pages may lack. Each checkpoint appends to it, which
// spares a page write per guest write. It is a ring, and is stored twice.
//
// A cursor counts the blocks that were appended. It exceeds the block number by those that were truncated
// before their seal.
class ChecksumLog {
 public:
  ChecksumLog(RetryingDisk& disk, const ReservedArea& area, uint64_t checksum_seed)
      : disk_(disk), area_(area), checksum_seed_(checksum_seed) {}

  // Passes the stored runs and their cursors to `consume_run`, oldest first, and then reports whether it
  // found all of them.
  void LoadRuns(const ChecksumLogPosition& position,
                absl::AnyInvocable<void(const LogRun&, uint64_t)> consume_run,
                absl::AnyInvocable<void(bool)> callback);
  // True if LoadRuns lacked a copy of a block.
  bool has_damaged_copy() const { return has_damaged_copy_; }

  void AppendRun(LogRun run);
  // `run` has the words of one block, which `block_count` blocks get. Requires that they are under 16 MiB.
  void AppendRepeatedRun(const LogRun& run, size_t block_count);
  static uint64_t GetRunSize(size_t word_count);  // In a block of the log.
  uint64_t appended_size() const { return appended_size_; }

  uint64_t GetEndCursor() const { return GetEndBlock() + dropped_block_count_; }
  // No later run is in an earlier block.
  uint64_t GetAppendCursor() const { return GetEndCursor() - (free_size_ > 0 ? 1 : 0); }
  void CloseBlock() { free_size_ = 0; }  // The next run starts a new block.
  // Drops the blocks before `cursor`.
  void TruncateBlocks(uint64_t cursor);
  // The blocks that are not truncated, as a fraction of the capacity.
  double GetFillRatio() const;
  // The unsealed blocks, as a fraction of the space that the sealed ones leave.
  double GetUnsealedFillRatio() const;

  uint64_t GetFreeSize() const;  // The bytes that a seal could add if all present runs were truncated.

  // False if the new runs do not fit.
  bool CanSeal() const;
  // Makes position() cover the runs. Requires CanSeal(), and that no checkpoint slot has a position before
  // the present one.
  void SealBlocks();
  // Volatile writes of the blocks of the last SealBlocks. May be repeated.
  void WriteSealedBlocks(size_t max_concurrency, Task on_written);
  const ChecksumLogPosition& position() const { return position_; }

 private:
  // The offsets of the first copy of the blocks, followed by those of the second.
  std::vector<uint64_t> ListBlockOffsets(uint64_t first_block, uint64_t end_block) const;
  void ReserveSpace(size_t size);  // In the last open block.
  void StoreRun(const LogRun& run, uint64_t length_bits);
  uint64_t GetSeed(uint64_t block) const;
  uint64_t GetEndBlock() const { return position_.end_block + open_blocks_.size(); }

  RetryingDisk& disk_;
  const ReservedArea& area_;
  const uint64_t checksum_seed_;
  ChecksumLogPosition position_;
  std::vector<Buffer> sealed_blocks_;  // They end at `position_`.
  std::vector<Buffer> open_blocks_;    // They follow `position_`.
  size_t free_size_ = 0;               // In the last open block.
  uint64_t first_needed_block_ = 0;
  uint64_t dropped_block_count_ = 0;
  uint64_t appended_size_ = 0;
  bool has_damaged_copy_ = false;
};

}  // namespace sidewinder
