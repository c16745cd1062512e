#pragma once

#include <span>
#include <vector>

#include "base/types.h"

// A damage error is the DataLoss error of a read that names the sectors that cannot be returned: they fail
// their checksum, the device cannot read them, or they were stored as unreadable. The rest of the read's
// range is readable, and overwriting a damaged sector repairs it.
namespace sidewinder {

// `ranges` are offsets in the replica: at least one, sorted, disjoint and aligned to kSectorSize.
// `lost_checksums` is empty, or has the stored checksum of each of their sectors, and 0 where that is
// unknown.
absl::Status MakeDamageError(std::span<const ByteRange> ranges, bool may_be_temporary = false,
                             std::span<const uint32_t> lost_checksums = {});

// True if a read error, of data or of checksums, causes part of the damage. The data may then return.
bool MayDamageBeTemporary(const absl::Status& status);

// Both are empty unless `status` is a damage error.
std::vector<ByteRange> GetDamagedRanges(const absl::Status& status);
std::vector<uint32_t> GetLostChecksums(const absl::Status& status);

}  // namespace sidewinder
