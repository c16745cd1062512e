#pragma once

#include <array>

#include "protocol/frame.h"

namespace sidewinder {

// Each class has its own credits, so that blocked reads or metered background requests never hold up writes.
enum class CreditClass : uint8_t { kWrite, kRead, kBackground, kControl };
inline constexpr size_t kCreditClassCount = 4;

inline CreditClass GetCreditClass(const FrameHeader& request) {
  if (request.type < FrameType::kRead || request.type > FrameType::kGetAllocation)
    return request.type == FrameType::kSeal ? CreditClass::kWrite : CreditClass::kControl;
  if (request.IsBackground()) return CreditClass::kBackground;
  return request.IsWrite() ? CreditClass::kWrite : CreditClass::kRead;
}

// Counts the unanswered requests of one connection. A host sends only what CanAcquire allows; a server closes
// a connection that exceeds it.
class Credits {
 public:
  bool CanAcquire(const FrameHeader& request) const {
    const size_t index = GetIndex(request);
    return used_[index].request_count < kLimits[index].request_count &&
           used_[index].byte_count + GetByteCount(request) <= kLimits[index].byte_count;
  }

  uint64_t GetUsedBytes(CreditClass credit_class) const {
    return used_[static_cast<size_t>(credit_class)].byte_count;
  }

  void Acquire(const FrameHeader& request) {
    Usage& used = used_[GetIndex(request)];
    ++used.request_count;
    used.byte_count += GetByteCount(request);
  }

  void Release(const FrameHeader& request) {
    Usage& used = used_[GetIndex(request)];
    --used.request_count;
    used.byte_count -= GetByteCount(request);
  }

 private:
  struct Usage {
    uint64_t request_count;
    uint64_t byte_count;
  };
  static constexpr std::array<Usage, kCreditClassCount> kLimits = {
      {{4096, 64 * kMiB}, {1024, 16 * kMiB}, {256, 4 * kMiB}, {256, 0}}};

  static size_t GetIndex(const FrameHeader& request) { return static_cast<size_t>(GetCreditClass(request)); }
  static uint64_t GetByteCount(const FrameHeader& request) {
    const bool transfers_data = request.type == FrameType::kRead || request.type == FrameType::kWrite ||
                                request.type == FrameType::kHash;
    return transfers_data ? request.length : 0;
  }

  std::array<Usage, kCreditClassCount> used_{};
};

}  // namespace sidewinder
