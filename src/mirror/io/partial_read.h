#pragma once

#include "base/range_set.h"
#include "mirror/replica.h"

namespace sidewinder {

struct PartialData {
  Buffer data;  // Holds zeroes in the damaged sectors.
  RangeSet damaged_ranges;
};

// Reads every undamaged sector of `range` from one replica, as background traffic. Fails on any error other
// than damage. Requires an open stream.
void ReadAroundDamage(Replica& replica, ByteRange range, ResultCallback<PartialData> callback);

}  // namespace sidewinder
