#pragma once

#include "base/range_set.h"
#include "mirror/replica.h"

namespace sidewinder {

struct PartialData {
  Buffer data;  // Holds zeroes in the damaged sectors.
  RangeSet damaged_ranges;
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
