#pragma once

#include <sys/uio.h>

#include <span>

#include "base/buffer.h"
#include "base/vector_queue.h"

namespace sidewinder {

// The unsent bytes of a connection.
class SendQueue {
 public:
  void Append(Buffer buffer);
  void AppendCopy(std::span<const uint8_t> bytes);

  size_t GetByteCount() const { return byte_count_; }

  // Describes at most `max_byte_count` bytes from the front. Returns the filled prefix of `vectors`, which is
  // valid until the queue changes.
  std::span<iovec> Gather(std::span<iovec> vectors, size_t max_byte_count);

  // Requires `byte_count` <= GetByteCount().
  void Consume(size_t byte_count);

 private:
  // Typically a header and its payload.
  struct Segment {
    absl::InlinedVector<uint8_t, 64> prefix;
    Buffer buffer;

    size_t size() const { return prefix.size() + buffer.size(); }
  };

  // Returns the last segment, after adding one if that cannot be extended.
  Segment& GetOpenSegment();

  size_t front_offset_ = 0;  // Consumed bytes of the first segment.
  size_t byte_count_ = 0;
  VectorQueue<Segment> segments_;
};

}  // namespace sidewinder
