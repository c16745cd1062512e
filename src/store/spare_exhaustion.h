#pragma once

#include "absl/status/status.h"
#include "absl/strings/cord.h"

// Marks the error of a disk that has more bad blocks than spare blocks. Its probes still succeed.
namespace sidewinder {

inline constexpr char kSpareExhaustionPayloadType[] = "sidewinder/spare-exhaustion";

inline bool IsSpareExhaustion(const absl::Status& error) {
  return error.GetPayload(kSpareExhaustionPayloadType).has_value();
}

inline absl::Status MarkSpareExhaustion(absl::Status error) {
  error.SetPayload(kSpareExhaustionPayloadType, absl::Cord());
  return error;
}

}  // namespace sidewinder
