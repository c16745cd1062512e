#include "mirror/io/read_comparison.h"

#include <cstring>

namespace sidewinder {

void ReadComparison::AddReply(const Buffer& data) {
  --outstanding_count_;
  if (first_data_.empty()) {
    first_data_ = data;
    return;
  }
  for (uint64_t position = 0; position < data.size(); position += kSectorSize) {
    has_mismatch_ |= std::memcmp(data.data() + position, first_data_.data() + position, kSectorSize) != 0 &&
                     !capture_->HasWriteIn({range_.offset + position, kSectorSize});
  }
}

}  // namespace sidewinder
