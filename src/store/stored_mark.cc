#include "store/stored_mark.h"

#include "store/metadata_format.h"

namespace sidewinder {
namespace {

constexpr Duration kIdleDelay = 50ms;
// The batches of a busy store cover each other, so it needs the mark only if several are damaged.
constexpr Duration kMaxDelay = 500ms;

}  // namespace

StoredMark DecodeStoredMark(const Buffer& block, uint64_t checksum_seed) {
  pb::StoredMark message;
  if (!DecodeMessage(block, checksum_seed + kStoredMarkOffset, message)) return {};
  return {DecodeMount(message.mount()), message.durable_sequence(), message.remapped_block_count()};
}

void MarkWriter::ScheduleWrite() {
  if (!std::exchange(is_write_pending_, true)) WaitUntilIdle(kMaxDelay);
}

void MarkWriter::WaitUntilIdle(Duration remaining_delay) {
  timer_.Start(kIdleDelay, [this, remaining_delay, previous_mark = get_mark_()] {
    if (remaining_delay <= kIdleDelay || get_mark_() == previous_mark) return WriteCurrentMark();
    WaitUntilIdle(remaining_delay - kIdleDelay);
  });
}

void MarkWriter::WriteCurrentMark() {
  const StoredMark stored_mark = get_mark_();
  pb::StoredMark message;
  *message.mutable_mount() = EncodeMount(stored_mark.mark);
  message.set_durable_sequence(stored_mark.durable_sequence);
  message.set_remapped_block_count(stored_mark.remapped_block_count);
  disk_.Write(kStoredMarkOffset, {EncodeMessage(message, checksum_seed_ + kStoredMarkOffset)},
              Durability::kDurable, TrafficClass::kMetadata, [this, stored_mark](const absl::Status& status) {
                status.ok() ? VerifyMark(stored_mark) : ScheduleRetry();
              });
}

void MarkWriter::VerifyMark(const StoredMark& expected) {
  if (get_mark_() != expected) return WaitUntilIdle(kMaxDelay);
  is_write_pending_ = false;  // A read that hangs must not delay later marks.
  disk_.Read({kStoredMarkOffset, kBlockSize}, TrafficClass::kMetadata,
             [this, expected](const absl::StatusOr<Buffer>& block) {
               if (block.ok() && DecodeStoredMark(*block, checksum_seed_) == expected) return;
               if (!std::exchange(is_write_pending_, true)) ScheduleRetry();
             });
}

// A dead disk gets no operations beyond those of `retrying_disk_`.
void MarkWriter::ScheduleRetry() {
  timer_.Start(kMaxDelay,
               [this] { retrying_disk_.IsFailingWrites() ? ScheduleRetry() : WriteCurrentMark(); });
}

}  // namespace sidewinder
