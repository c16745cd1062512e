#pragma once

#include <xxhash.h>

#include <array>
#include <atomic>
#include <cstring>
#include <optional>
#include <span>

#include "base/check.h"

namespace sidewinder {

// A checksummed value that is replaced atomically: a store fills the unused copy and then selects it. A load
// never falls back to the other copy, which would return an outdated value.
template <size_t kCapacity>
class AtomicSlot {
 public:
  void StoreBytes(const void* bytes, size_t size) {
    SW_CHECK(size <= kCapacity);
    const uint64_t store_count = store_count_.load(std::memory_order_relaxed) + 1;
    Copy& copy = copies_[store_count % 2];
    copy.checksum = XXH3_64bits_withSeed(bytes, size, store_count);
    copy.size = size;
    std::memcpy(copy.bytes.data(), bytes, size);
    store_count_.store(store_count, std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);  // Keeps later stores after this one.
  }

  // Returns nothing if the slot is corrupt or was never stored.
  std::optional<std::span<const uint8_t>> LoadBytes() const {
    const uint64_t store_count = store_count_.load(std::memory_order_acquire);
    const Copy& copy = copies_[store_count % 2];
    if (copy.size > kCapacity ||
        XXH3_64bits_withSeed(copy.bytes.data(), copy.size, store_count) != copy.checksum) {
      return std::nullopt;
    }
    return std::span(copy.bytes.data(), copy.size);
  }

 private:
  struct Copy {
    uint64_t checksum;
    uint64_t size;
    std::array<uint8_t, kCapacity> bytes;
  };

  std::atomic<uint64_t> store_count_;
  std::array<Copy, 2> copies_;
};

}  // namespace sidewinder
