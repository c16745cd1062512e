#include "store/stored_mark.h"

#include "store/metadata_format.h"

namespace sidewinder {
namespace {

constexpr Duration kIdleDelay = 50ms;
// The batches of a busy store cover each other, so it needs the mark only if several are damaged.
constexpr Duration kMaxDelay = 500ms;

}  // namespace

StoredMark DecodeStoredMark(const Buffer& header_area, uint64_t checksum_seed) {
  pb::StoredMark message;
  if (!DecodeMessage(header_area.Slice(kStoredMarkOffset, kBlockSize), checksum_seed + kStoredMarkOffset,
                     message))
    return {};
  return {DecodeMount(message.mount()), message.durable_sequence()};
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

// A failure leaves an earlier mark, which is still true.
void MarkWriter::WriteCurrentMark() {
  const StoredMark stored_mark = get_mark_();
  pb::StoredMark message;
  *message.mutable_mount() = EncodeMount(stored_mark.mark);
  message.set_durable_sequence(stored_mark.durable_sequence);
  disk_.Write(kStoredMarkOffset, {EncodeMessage(message, checksum_seed_ + kStoredMarkOffset)},
              Durability::kDurable, TrafficClass::kMetadata, [this, stored_mark](const absl::Status&) {
                is_write_pending_ = false;
                if (get_mark_() != stored_mark) ScheduleWrite();
              });
}

}  // namespace sidewinder
