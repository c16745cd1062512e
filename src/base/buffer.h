#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "absl/container/inlined_vector.h"

namespace sidewinder {

// A reference-counted view of heap bytes. Copies and slices share the bytes, so a buffer must not be modified
// after it has been passed on. An operation keeps its buffers alive until the kernel has finished with them.
class Buffer {
 public:
  Buffer() = default;

  // The bytes are uninitialized. A multiple of 512 bytes is aligned for O_DIRECT: to 4096 if `size` is a
  // multiple of 4096, otherwise to 512.
  static Buffer Allocate(size_t size);
  static Buffer AllocateZeroed(size_t size);
  static Buffer CopyFrom(std::span<const uint8_t> bytes);

  Buffer Slice(size_t offset, size_t size) const;

  uint8_t* data() const { return data_.get(); }
  size_t size() const { return data_ ? size_ : 0; }
  bool empty() const { return size() == 0; }
  std::span<uint8_t> span() const { return {data(), size()}; }

 private:
  Buffer(std::shared_ptr<uint8_t> data, size_t size) : data_(std::move(data)), size_(size) {}

  std::shared_ptr<uint8_t> data_;
  size_t size_ = 0;
};

using BufferList = absl::InlinedVector<Buffer, 1>;

size_t GetTotalSize(const BufferList& buffers);

// Copies only if `buffers` has more than one element.
Buffer JoinBuffers(const BufferList& buffers);

}  // namespace sidewinder
