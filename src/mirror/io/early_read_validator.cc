#include "mirror/io/early_read_validator.h"

namespace sidewinder {

void EarlyReadValidator::RecordRead(ByteRange range) {
  if (read_blocks_.Overlaps(range)) overlapping_blocks_.Add(range);
  read_blocks_.Add(range);
}

bool EarlyReadValidator::IsResultValid(ByteRange range, ReplicaMask known_mask) const {
  // The replicas whose version may have been written back, even if they have been ejected since. From one
  // that the attach kept and then dropped, only an overlapping read can have done that.
  const ReplicaMask source_mask =
      committed_mask_ | (overlapping_blocks_.Overlaps(range) ? ever_known_mask_ : 0);
  return (source_mask & ~known_mask) == 0;
}

}  // namespace sidewinder
