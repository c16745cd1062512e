#include "store/checksum.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects XXH3 to the library's AVX versions, which are ten times faster.
#endif

#include "base/types.h"

namespace sidewinder {
namespace {

// The format reserves the lower values; see docs/disk-format.md.
constexpr SectorChecksum kMinSectorChecksum = 2;
constexpr uintptr_t kCacheLineSize = 64;
constexpr uintptr_t kPrefetchDistance = 2 * kKiB;

SectorChecksum ComputeSectorChecksum(const uint8_t* sector) {
  // Data from a disk or the network is rarely in the CPU's cache, and hardware prefetch stops at each page.
  for (uintptr_t offset = 0; offset < kSectorSize; offset += kCacheLineSize)
    __builtin_prefetch(
        reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(sector) + kPrefetchDistance + offset));
  return std::max(static_cast<SectorChecksum>(XXH3_64bits(sector, kSectorSize)), kMinSectorChecksum);
}

}  // namespace

uint64_t ComputeChecksum(std::span<const uint8_t> bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

void StoreChecksum(std::span<uint8_t> structure, uint64_t seed) {
  StoreValue(structure, 0, ComputeChecksum(structure.subspan(kChecksumSize), seed));
}

bool HasValidChecksum(std::span<const uint8_t> structure, uint64_t seed) {
  return LoadValue<uint64_t>(structure, 0) == ComputeChecksum(structure.subspan(kChecksumSize), seed);
}

SectorChecksums ComputeSectorChecksums(std::span<const uint8_t> sectors) {
  SectorChecksums checksums(sectors.size() / kSectorSize);
  for (const uint8_t* sector = sectors.data(); SectorChecksum & checksum : checksums) {
    checksum = ComputeSectorChecksum(sector);
    sector += kSectorSize;
  }
  return checksums;
}

void ForEachMismatchedSector(std::span<uint8_t> sectors, std::span<const SectorChecksum> checksums,
                             absl::FunctionRef<void(std::span<uint8_t>)> visit) {
  for (const SectorChecksum checksum : checksums) {
    if (ComputeSectorChecksum(sectors.data()) != checksum) visit(sectors.first(kSectorSize));
    sectors = sectors.subspan(kSectorSize);
  }
}

}  // namespace sidewinder
