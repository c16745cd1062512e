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
constexpr size_t kCacheLineSize = 64;
constexpr size_t kPrefetchDistance = 2 * kKiB;

// Calls `visit` with the index and the checksum of each sector. Data from a disk or the network is rarely in
// the CPU's cache, and hardware prefetch stops at each page.
template <typename Visitor>
void ForEachSectorChecksum(std::span<const uint8_t> sectors, Visitor visit) {
  size_t prefetched_size = 0;
  for (size_t offset = 0; offset < sectors.size(); offset += kSectorSize) {
    const size_t prefetch_end = std::min(offset + kPrefetchDistance, sectors.size());
    for (; prefetched_size < prefetch_end; prefetched_size += kCacheLineSize)
      __builtin_prefetch(&sectors[prefetched_size]);
    visit(offset / kSectorSize, ComputeSectorChecksum(sectors.subspan(offset, kSectorSize)));
  }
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

SectorChecksum ComputeSectorChecksum(std::span<const uint8_t> sector) {
  return std::max(static_cast<SectorChecksum>(XXH3_64bits(sector.data(), kSectorSize)), kMinSectorChecksum);
}

SectorChecksums ComputeSectorChecksums(std::span<const uint8_t> sectors) {
  SectorChecksums checksums(sectors.size() / kSectorSize);
  ComputeSectorChecksums(sectors, checksums);
  return checksums;
}

void ComputeSectorChecksums(std::span<const uint8_t> sectors, std::span<SectorChecksum> checksums) {
  ForEachSectorChecksum(sectors, [&](size_t index, SectorChecksum checksum) { checksums[index] = checksum; });
}

void ForEachMismatchedSector(std::span<uint8_t> sectors, std::span<const SectorChecksum> checksums,
                             absl::FunctionRef<void(std::span<uint8_t>)> visit) {
  ForEachSectorChecksum(sectors.first(checksums.size() * kSectorSize),
                        [&](size_t index, SectorChecksum checksum) {
                          if (checksum != checksums[index])
                            visit(sectors.subspan(index * kSectorSize, kSectorSize));
                        });
}

}  // namespace sidewinder
