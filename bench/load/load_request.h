#pragma once

#include <span>
#include <string_view>

#include "absl/container/inlined_vector.h"
#include "base/time.h"
#include "bench/load/read_checker.h"

namespace sidewinder {

enum class LoadOperation { kRead, kWrite, kWriteZeroes, kTrim, kReadBack, kPrefill };

constexpr std::string_view GetOperationName(LoadOperation operation) {
  constexpr std::string_view kNames[] = {"read", "write", "write_zeroes", "trim", "read_back", "prefill"};
  return kNames[static_cast<int>(operation)];
}

struct LoadRequest {
  LoadOperation operation{};
  ByteRange range;
  MonotonicTime due_time;
  MonotonicTime send_time;  // Of the latest attempt.
  size_t phase_index = 0;
  uint64_t volume_tag = 0;

  // Each attempt of a write can take effect, so each is a separate write for the checker.
  absl::InlinedVector<WriteId, 1> write_ids;
  ReadChecker::Timestamp read_begin_time = 0;

  bool IsRead() const { return operation == LoadOperation::kRead || operation == LoadOperation::kReadBack; }
  bool IsZeroing() const {
    return operation == LoadOperation::kWriteZeroes || operation == LoadOperation::kTrim;
  }
  bool HasPayload() const { return !IsRead() && !IsZeroing(); }
  // A sweep covers a list of ranges once, and is left out of the latencies.
  bool IsSweep() const {
    return operation == LoadOperation::kReadBack || operation == LoadOperation::kPrefill;
  }
  uint64_t first_sector_index() const { return range.offset / kSectorSize; }
  size_t sector_count() const { return range.length / kSectorSize; }

  // Generates the latest attempt's data, starting at its sector `first_index`.
  void FillPayload(size_t first_index, std::span<Sector> sectors) const {
    uint64_t sector_index = first_sector_index() + first_index;
    for (Sector& sector : sectors) FillSector(volume_tag, sector_index++, write_ids.back(), sector);
  }
};

}  // namespace sidewinder
