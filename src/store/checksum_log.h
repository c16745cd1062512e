#pragma once

#include "store/block_checksums.h"
#include "store/reserved_area.h"
#include "store/retrying_disk.h"

namespace sidewinder {

// Block numbers never wrap. A block is stored at its number modulo the log's capacity.
struct ChecksumLogPosition {
  uint64_t first_block = 0;
  uint64_t end_block = 0;
  // One per block, or none before format 4. They exclude what an unfinished checkpoint wrote under the same
  // block number.
  std::vector<uint32_t> digests;
};

// The changes of the checksum table that its stored pages may lack. Each checkpoint appends to it, which
// spares a page write per guest write. It is a ring, and is stored twice.
class ChecksumLog {
 public:
  // Takes the index of a sector, and the checksums from there on.
  using RunConsumer = absl::AnyInvocable<void(uint64_t, std::span<const SectorChecksum>)>;

  ChecksumLog(RetryingDisk& disk, const ReservedArea& area, uint64_t checksum_seed)
      : disk_(disk), area_(area), checksum_seed_(checksum_seed) {}

  // Passes the stored runs to `consume_run`, oldest first, and then reports whether it found all of them.
  void LoadRuns(const ChecksumLogPosition& position, RunConsumer consume_run,
                absl::AnyInvocable<void(bool)> callback);

  void AppendRun(uint64_t first_sector, std::span<const SectorChecksum> checksums);
  // Gives `block_count` blocks the same checksums. Requires that they are under 16 MiB.
  void AppendRepeatedRun(uint64_t first_sector, size_t block_count, const BlockChecksums& checksums);
  static uint64_t GetRunSize(std::span<const SectorChecksum> checksums);  // In a block of the log.

  // FinishTruncation drops the runs that were appended before StartTruncation.
  void StartTruncation();
  void FinishTruncation();
  // The blocks since the last StartTruncation, as a fraction of the capacity.
  double GetRecentFillRatio() const;

  // False until a truncation if the log is damaged, or if the new runs do not fit.
  bool CanSeal() const;
  // Makes position() cover the runs. Requires CanSeal(), and that no checkpoint slot has a position before
  // the present one.
  void SealBlocks();
  // Volatile writes of the blocks of the last SealBlocks. May be repeated.
  void WriteSealedBlocks(size_t max_concurrency, Task on_written);
  const ChecksumLogPosition& position() const { return position_; }

 private:
  void ReserveSpace(size_t size);  // In the last open block.
  void StoreRun(uint64_t header, std::span<const SectorChecksum> checksums);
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
  uint64_t truncation_block_ = 0;  // Becomes `first_needed_block_`.
  bool is_damaged_ = false;
};

}  // namespace sidewinder
