#pragma once

#include "store/layout.h"

namespace sidewinder {

// Predicts from the large writes of one replica whether more will follow the latest. A guest's request
// arrives in frames of 256 KiB, and its first frame does not reveal its size.
class LargeWriteStream {
 public:
  // Returns true if `range` continues the previous write, or is likely to be continued to its extent's end.
  bool AddWrite(ByteRange range, uint64_t extent_size) {
    if (range.offset == run_.end()) {
      run_.length += range.length;
      return true;
    }
    if (MayFillExtent(run_, extent_size)) has_filled_extent_ = run_.length >= extent_size;
    run_ = range;
    return has_filled_extent_ && MayFillExtent(range, extent_size);
  }

 private:
  static bool MayFillExtent(ByteRange range, uint64_t extent_size) {
    return range.offset % extent_size == 0 && range.length >= kMinExtentSize;
  }

  ByteRange run_;                  // The latest consecutive writes.
  bool has_filled_extent_ = true;  // The last earlier run that could have done so.
};

}  // namespace sidewinder
