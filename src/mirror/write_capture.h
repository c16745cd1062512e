#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/types.h"

namespace sidewinder {

// The writes that a read of one range may or may not have seen, in order. Applying them to the data that was
// read gives the range's latest content, so a copy never puts old data over new and never has to be retried.
class WriteCapture {
 public:
  explicit WriteCapture(ByteRange range) : range_(range) {}

  // Ignores a write outside the range. Empty `data` means zeroes.
  void AddWrite(ByteRange range, const Buffer& data);

  // `range` must be inside the captured range.
  bool HasWriteIn(ByteRange range) const;

  // Returns the latest content, given the `data` that was read, or an empty buffer if it is all zeroes.
  Buffer GetLatestContent(Buffer data) const;

 private:
  const ByteRange range_;
  std::vector<bool> written_sectors_;  // Empty until the first write.
  Buffer written_data_;
};

}  // namespace sidewinder
