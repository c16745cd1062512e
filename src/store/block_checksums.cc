#include "store/block_checksums.h"

namespace sidewinder {
namespace {

// The upper 31 bits of a word are an element of GF(2^31), modulo x^31 + x^3 + 1.
constexpr uint32_t kReductionBits = 0b1001 << 1;
// Eight equal sectors would otherwise have the sum kUnknownChecksum.
constexpr uint32_t kSumOffset = 0x9e3779b8;
constexpr uint32_t kMinEntryWord = 2;

uint32_t MultiplyByX(uint32_t word) { return word << 1 ^ (word >> 31) * kReductionBits; }

}  // namespace

void FillUnknownChecksums(std::span<SectorChecksum> checksums, std::span<const SectorChecksum> fallbacks) {
  for (size_t index = 0; index < checksums.size(); ++index)
    checksums[index] = checksums[index] == kUnknownChecksum ? fallbacks[index] : checksums[index];
}

BlockEntry CombineChecksums(std::span<const SectorChecksum> checksums) {
  uint32_t sum = kSumOffset;
  uint32_t weighted_sum = 0;
  for (size_t index = kSectorsPerBlock; index-- > 0;) {
    const uint32_t word = checksums[index] & ~kVersionBit;
    sum ^= word;
    weighted_sum = MultiplyByX(weighted_sum) ^ word;
  }
  return {std::max(sum, kMinEntryWord), std::max(weighted_sum, kMinEntryWord)};
}

// An error `e` in sector `i` changes the sum by `e`, and the weighted sum by `e` * x^i.
std::optional<BlockChecksums> RecoverChecksums(BlockEntry entry, const BlockChecksums& checksums) {
  const BlockEntry actual_entry = CombineChecksums(checksums);
  if (actual_entry.Matches(entry)) return checksums;
  const uint32_t error = actual_entry.sum ^ entry.sum;
  uint32_t weighted_error = error;
  for (size_t index = 0; index < kSectorsPerBlock; ++index, weighted_error = MultiplyByX(weighted_error)) {
    if (weighted_error != (actual_entry.weighted_sum ^ entry.weighted_sum)) continue;
    BlockChecksums recovered = checksums;
    recovered[index] ^= error;
    return recovered;
  }
  return std::nullopt;
}

}  // namespace sidewinder
