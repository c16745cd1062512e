#include "mirror/io/read_comparison.h"

#include <cstring>

namespace sidewinder {

void ReadComparison::AddReply(ReplicaMask mask, const Buffer& data) {
  outstanding_mask_ &= ~mask;
  if (!data.empty()) compared_mask_ |= mask;
  if (first_data_.empty()) {
    first_data_ = data;
    return;
  }
  for (uint64_t position = 0; position < data.size(); position += kSectorSize) {
    const ByteRange sector{range_.offset + position, kSectorSize};
    if (std::memcmp(data.data() + position, first_data_.data() + position, kSectorSize) != 0 &&
        !capture_->HasWriteIn(sector) && !ignored_ranges_.Overlaps(sector))
      different_ranges_.Add(sector);
  }
}

}  // namespace sidewinder
