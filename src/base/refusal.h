#pragma once

#include "absl/status/status.h"
#include "absl/strings/cord.h"

// A refusal is an error of a write that has had no effect and will have none. Any other error leaves that
// unknown.
namespace sidewinder {

inline constexpr char kRefusalPayloadType[] = "sidewinder/refusal";

inline bool IsRefusal(const absl::Status& error) { return error.GetPayload(kRefusalPayloadType).has_value(); }

inline absl::Status SetRefusal(absl::Status error, bool is_refusal) {
  error.ErasePayload(kRefusalPayloadType);
  if (is_refusal) error.SetPayload(kRefusalPayloadType, absl::Cord());
  return error;
}

}  // namespace sidewinder
