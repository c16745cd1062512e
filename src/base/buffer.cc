#include "base/buffer.h"

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "base/types.h"

namespace sidewinder {

Buffer Buffer::Allocate(size_t size) {
  if (size == 0) return {};
  void* bytes = size % kSectorSize != 0
                    ? std::malloc(size)
                    : std::aligned_alloc(size % kBlockSize == 0 ? kBlockSize : kSectorSize, size);
  SW_CHECK(bytes != nullptr);
  return {std::shared_ptr<uint8_t>(static_cast<uint8_t*>(bytes), [](uint8_t* data) { std::free(data); }),
          size};
}

Buffer Buffer::AllocateZeroed(size_t size) {
  Buffer buffer = Allocate(size);
  std::fill_n(buffer.data(), size, uint8_t{0});
  return buffer;
}

Buffer Buffer::CopyFrom(std::span<const uint8_t> bytes) {
  Buffer buffer = Allocate(bytes.size());
  std::copy_n(bytes.data(), bytes.size(), buffer.data());
  return buffer;
}

Buffer Buffer::Slice(size_t offset, size_t size) const {
  SW_CHECK((ByteRange{offset, size}.FitsIn(this->size())));
  return {std::shared_ptr<uint8_t>(data_, data() + offset), size};
}

size_t GetTotalSize(const BufferList& buffers) {
  size_t total_size = 0;
  for (const Buffer& buffer : buffers) total_size += buffer.size();
  return total_size;
}

Buffer JoinBuffers(const BufferList& buffers) {
  if (buffers.size() == 1) return buffers.front();
  Buffer joined = Buffer::Allocate(GetTotalSize(buffers));
  uint8_t* output = joined.data();
  for (const Buffer& buffer : buffers) output = std::copy_n(buffer.data(), buffer.size(), output);
  return joined;
}

}  // namespace sidewinder
