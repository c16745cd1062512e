#pragma once

#include <map>

#include "base/range_set.h"
#include "mirror/replica.h"

namespace sidewinder {

struct PartialData {
  // True if the sector at `offset` is damaged, and its checksum proves that `candidate`, the contents of
  // `candidate_range`, has the data that it held.
  bool MatchesLostSector(uint64_t offset, ByteRange candidate_range, const Buffer& candidate) const;

  Buffer data;  // Holds zeroes in the damaged sectors.
  RangeSet damaged_ranges;
  std::map<uint64_t, uint32_t> lost_checksums;  // By offset, for the damaged sectors that still have one.
  bool has_failed_writes = false;
  bool may_damage_be_temporary = false;
  Duration receive_duration{};  // See Frame.
};

// Whether a range with writes that failed, and that the replica still retries, gives an error or their data.
enum class FailedWrites { kReject, kInclude };

// Reads every undamaged sector of `range` from one replica, by default as background traffic. Fails on any
// error other than damage. Requires an open stream.
void ReadAroundDamage(Replica& replica, ByteRange range, FailedWrites failed_writes,
                      ResultCallback<PartialData> callback, bool is_background = true);

// Passes the allocated parts of `range` on one replica to `callback`. The server needs no disk for that.
// Requires an open stream.
void FetchAllocation(Replica& replica, ByteRange range, ResultCallback<RangeSet> callback);

}  // namespace sidewinder
