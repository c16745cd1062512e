#pragma once

#include <memory>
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
  std::unique_ptr<Sector[]> sectors;

  // Each attempt of a write can take effect, so each is a separate write for the checker.
  absl::InlinedVector<WriteId, 1> write_ids;
  ReadChecker::Timestamp read_begin_time = 0;

  bool IsRead() const { return operation == LoadOperation::kRead || operation == LoadOperation::kReadBack; }
  bool IsZeroing() const {
    return operation == LoadOperation::kWriteZeroes || operation == LoadOperation::kTrim;
  }
  // A sweep covers a list of ranges once, and is left out of the latencies.
  bool IsSweep() const {
    return operation == LoadOperation::kReadBack || operation == LoadOperation::kPrefill;
  }
  uint64_t first_sector_index() const { return range.offset / kSectorSize; }
  size_t sector_count() const { return range.length / kSectorSize; }
};

}  // namespace sidewinder
