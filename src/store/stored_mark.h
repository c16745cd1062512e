#pragma once

#include "base/event_loop.h"
#include "base/write_mark.h"
#include "store/retrying_disk.h"

namespace sidewinder {

// Which journal records were durable, stored apart from the journal. Without it, a mount would take damage to
// the newest batches for writes that a crash has torn.
struct StoredMark {
  WriteMark mark;
  uint64_t durable_sequence = 0;      // As in BatchHeader.
  uint64_t remapped_block_count = 0;  // See RemapTable::GetStoredCount.

  bool operator==(const StoredMark&) const = default;
};

// Returns an empty mark if `block` has no intact one.
StoredMark DecodeStoredMark(const Buffer& block, uint64_t checksum_seed);

// Stores the mark once the store is idle, and periodically while it is busy, and repeats that until it reads
// back. No request waits for that.
class MarkWriter {
 public:
  MarkWriter(EventLoop& loop, Disk& disk, const RetryingDisk& retrying_disk, uint64_t checksum_seed,
             absl::AnyInvocable<StoredMark()> get_mark)
      : disk_(disk),
        retrying_disk_(retrying_disk),
        checksum_seed_(checksum_seed),
        get_mark_(std::move(get_mark)),
        timer_(loop) {}

  // Call it when the mark has changed.
  void ScheduleWrite();

 private:
  void WaitUntilIdle(Duration remaining_delay);
  void WriteCurrentMark();
  void VerifyMark(const StoredMark& expected);
  void ScheduleRetry();

  Disk& disk_;
  const RetryingDisk& retrying_disk_;
  const uint64_t checksum_seed_;
  absl::AnyInvocable<StoredMark()> get_mark_;
  bool is_write_pending_ = false;  // Scheduled or in flight.
  Timer timer_;
};

}  // namespace sidewinder
