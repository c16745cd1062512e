#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace sidewinder {

// Collects one message at a time from a byte stream that is split at arbitrary offsets.
class MessageAssembler {
 public:
  // Moves bytes from `input` to the unfilled part of `message`. Returns true once `message` is complete;
  // until then every call must pass the same `message`.
  bool FillMessage(std::span<const uint8_t>& input, std::span<uint8_t> message) {
    const size_t byte_count = std::min(input.size(), message.size() - filled_size_);
    if (input.data() != message.data() + filled_size_)
      std::copy_n(input.data(), byte_count, message.data() + filled_size_);
    input = input.subspan(byte_count);
    filled_size_ += byte_count;
    if (filled_size_ < message.size()) return false;
    filled_size_ = 0;
    return true;
  }

  size_t filled_size() const { return filled_size_; }

 private:
  size_t filled_size_ = 0;
};

}  // namespace sidewinder
