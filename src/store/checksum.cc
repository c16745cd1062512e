#include "store/checksum.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Redirects XXH3 to the library's AVX versions, which are ten times faster.
#endif

namespace sidewinder {

uint64_t ComputeChecksum(std::span<const uint8_t> bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

void StoreChecksum(std::span<uint8_t> structure, uint64_t seed) {
  StoreValue(structure, 0, ComputeChecksum(structure.subspan(kChecksumSize), seed));
}

bool HasValidChecksum(std::span<const uint8_t> structure, uint64_t seed) {
  return LoadValue<uint64_t>(structure, 0) == ComputeChecksum(structure.subspan(kChecksumSize), seed);
}

}  // namespace sidewinder
