#pragma once

#include <cstdint>
#include <cstring>
#include <span>

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "base/check.h"

namespace sidewinder {

inline constexpr size_t kChecksumSize = sizeof(uint64_t);

// XXH3-64.
uint64_t ComputeChecksum(std::span<const uint8_t> bytes, uint64_t seed);

// Every stored structure starts with the checksum of its remaining bytes. Callers add the structure's disk
// offset to `seed`, so a copy at another offset is invalid.
void StoreChecksum(std::span<uint8_t> structure, uint64_t seed);
bool HasValidChecksum(std::span<const uint8_t> structure, uint64_t seed);

// The checksum of 512 bytes of data. It is never kUnknownChecksum.
using SectorChecksum = uint32_t;
using SectorChecksums = absl::InlinedVector<SectorChecksum, 8>;
inline constexpr SectorChecksum kUnknownChecksum = 0;

SectorChecksum ComputeSectorChecksum(std::span<const uint8_t> sector);
SectorChecksums ComputeSectorChecksums(std::span<const uint8_t> sectors);
void ComputeSectorChecksums(std::span<const uint8_t> sectors, std::span<SectorChecksum> checksums);
// Calls `visit` with each of the first `checksums.size()` sectors that does not have its checksum.
void ForEachMismatchedSector(std::span<uint8_t> sectors, std::span<const SectorChecksum> checksums,
                             absl::FunctionRef<void(std::span<uint8_t>)> visit);

template <typename Value>
Value LoadValue(std::span<const uint8_t> bytes, size_t offset) {
  SW_CHECK(offset + sizeof(Value) <= bytes.size());
  Value value;
  std::memcpy(&value, bytes.data() + offset, sizeof(Value));
  return value;
}

template <typename Value>
void StoreValue(std::span<uint8_t> bytes, size_t offset, const Value& value) {
  static_assert(std::has_unique_object_representations_v<Value>, "a stored structure must have no padding");
  SW_CHECK(offset + sizeof(Value) <= bytes.size());
  std::memcpy(bytes.data() + offset, &value, sizeof(Value));
}

}  // namespace sidewinder
