#pragma once

#include <span>
#include <vector>

#include "base/types.h"

// A damage error is the DataLoss error of a read that names the sectors that cannot be returned: they fail
// their checksum, the device cannot read them, or they were stored as unreadable. The rest of the read's
// range is readable, and overwriting a damaged sector repairs it.
namespace sidewinder {

// `ranges` are offsets in the replica: at least one, sorted, disjoint and aligned to kSectorSize.
absl::Status MakeDamageError(std::span<const ByteRange> ranges, bool may_be_temporary = false);

// True if a read error, of data or of checksums, causes part of the damage. The data may then return.
bool MayDamageBeTemporary(const absl::Status& status);

// Empty unless `status` is a damage error.
std::vector<ByteRange> GetDamagedRanges(const absl::Status& status);

}  // namespace sidewinder
