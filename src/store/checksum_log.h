#pragma once

#include "store/checksum.h"
#include "store/reserved_area.h"
#include "store/retrying_disk.h"

namespace sidewinder {

struct ChecksumLogPosition {
  uint64_t generation = 0;  // Increases whenever the log is emptied.
  uint64_t block_count = 0;
};

// The changes of the checksum table that its stored pages lack. Each checkpoint appends to it, which spares a
// page write per guest write. It is stored twice.
class ChecksumLog {
 public:
  // Takes the index of a sector, and the checksums from there on.
  using RunConsumer = absl::AnyInvocable<void(uint64_t, std::span<const SectorChecksum>)>;

  ChecksumLog(RetryingDisk& disk, const ReservedArea& area, uint64_t checksum_seed)
      : disk_(disk), area_(area), checksum_seed_(checksum_seed) {}

  // Passes the stored runs to `consume_run`, oldest first, and then reports whether it found all of them.
  void LoadRuns(ChecksumLogPosition position, RunConsumer consume_run,
                absl::AnyInvocable<void(bool)> callback);

  void AppendRun(uint64_t first_sector, std::span<const SectorChecksum> checksums);
  // True if the log is full or damaged. It then ignores new runs, so the pages must be written.
  bool NeedsReset() const { return needs_reset_; }
  void ResetLog();

  // Adds the runs appended so far to position(). Requires !NeedsReset().
  void SealBlocks();
  // Volatile writes of the blocks of the last SealBlocks. May be repeated.
  void WriteSealedBlocks(size_t max_concurrency, Task on_written);
  ChecksumLogPosition position() const { return position_; }

 private:
  uint64_t GetSeed(uint64_t block) const;

  RetryingDisk& disk_;
  const ReservedArea& area_;
  const uint64_t checksum_seed_;
  ChecksumLogPosition position_;
  std::vector<Buffer> sealed_blocks_;  // They end at `position_`.
  std::vector<Buffer> open_blocks_;
  size_t free_size_ = 0;  // In the last open block.
  bool needs_reset_ = false;
};

}  // namespace sidewinder
