#include "runtime/send_queue.h"

#include <algorithm>

#include "base/types.h"

namespace sidewinder {
namespace {

// Bounds the consumed bytes that a segment retains while it is still being extended.
constexpr size_t kMaxOpenPrefixSize = 16 * kKiB;

}  // namespace

SendQueue::Segment& SendQueue::GetOpenSegment() {
  if (segments_.empty()) return segments_.Append();
  Segment& last = *std::prev(segments_.end());
  return last.buffer.empty() && last.size() < kMaxOpenPrefixSize ? last : segments_.Append();
}

void SendQueue::Append(Buffer buffer) {
  byte_count_ += buffer.size();
  GetOpenSegment().buffer = std::move(buffer);
}

void SendQueue::AppendCopy(std::span<const uint8_t> bytes) {
  byte_count_ += bytes.size();
  auto& prefix = GetOpenSegment().prefix;
  prefix.resize(prefix.size() + bytes.size());
  std::ranges::copy_backward(bytes, prefix.end());
}

std::span<iovec> SendQueue::Gather(std::span<iovec> vectors, size_t max_byte_count) {
  size_t vector_count = 0;
  size_t skip_count = front_offset_;
  for (Segment& segment : segments_) {
    for (std::span<uint8_t> bytes : {std::span<uint8_t>(segment.prefix), segment.buffer.span()}) {
      if (vector_count == vectors.size() || max_byte_count == 0) return vectors.first(vector_count);
      const size_t offset = std::min(skip_count, bytes.size());
      const size_t length = std::min(max_byte_count, bytes.size() - offset);
      skip_count -= offset;
      max_byte_count -= length;
      if (length > 0) vectors[vector_count++] = {bytes.data() + offset, length};
    }
  }
  return vectors.first(vector_count);
}

void SendQueue::Consume(size_t byte_count) {
  byte_count_ -= byte_count;
  if (byte_count_ == 0) {
    front_offset_ = 0;
    return segments_.Clear();
  }
  front_offset_ += byte_count;
  while (!segments_.empty() && front_offset_ >= segments_.begin()->size()) {
    front_offset_ -= segments_.begin()->size();
    segments_.RemoveFront();
  }
}

}  // namespace sidewinder
