#pragma once

#include <algorithm>
#include <cstdint>

#include "absl/functional/any_invocable.h"
#include "absl/status/status.h"
#include "absl/status/statusor.h"

namespace sidewinder {

// Identifiers are random, non-zero and never reused.
using VolumeId = uint64_t;
using ReplicaId = uint64_t;
using SnapshotId = uint64_t;
using DiskId = uint64_t;
using ClusterId = uint64_t;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;
inline constexpr uint64_t kTiB = 1024 * kGiB;

inline constexpr uint64_t kSectorSize = 512;      // Alignment of guest requests.
inline constexpr uint64_t kBlockSize = 4 * kKiB;  // Unit of dirty tracking and hashing.
inline constexpr uint64_t kMaxVolumeSize = 8 * kTiB;
inline constexpr int kDefaultReplicaCount = 2;
// The slots of a state file. Three replicas and a replacement fill them. So can a stored layout of an earlier
// release, or one rebuilt after a restore of etcd.
inline constexpr int kMaxReplicaCount = 4;

constexpr uint64_t AlignDown(uint64_t value, uint64_t alignment) { return value - value % alignment; }
constexpr uint64_t AlignUp(uint64_t value, uint64_t alignment) {
  return AlignDown(value + alignment - 1, alignment);
}

struct ByteRange {
  uint64_t offset = 0;
  uint64_t length = 0;

  constexpr uint64_t end() const { return offset + length; }
  constexpr bool Overlaps(ByteRange other) const { return offset < other.end() && other.offset < end(); }
  // Requires Overlaps(other).
  constexpr ByteRange Intersect(ByteRange other) const {
    const uint64_t start = std::max(offset, other.offset);
    return {start, std::min(end(), other.end()) - start};
  }
  // Safe on untrusted values: does not overflow.
  constexpr bool FitsIn(uint64_t size) const { return length <= size && offset <= size - length; }
  constexpr bool IsAligned(uint64_t alignment) const {
    return offset % alignment == 0 && length % alignment == 0;
  }
  bool operator==(const ByteRange&) const = default;
};

// Convention for every asynchronous call: the callback runs at most once, on the caller's event loop, and
// never inside the call that started the operation. Destroying the callee drops its callbacks without running
// them.
using Task = absl::AnyInvocable<void()>;
using StatusCallback = absl::AnyInvocable<void(absl::Status)>;
template <typename Result>
using ResultCallback = absl::AnyInvocable<void(absl::StatusOr<Result>)>;

}  // namespace sidewinder
