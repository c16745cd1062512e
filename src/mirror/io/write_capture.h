#pragma once

#include <vector>

#include "base/buffer.h"
#include "base/range_set.h"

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

  // Returns the latest content, given the `data` that was read. Requires !has_failed_write().
  Buffer GetLatestContent(Buffer data) const;

  // Returns the part `run` of the latest `content`, or an empty buffer if it is a hole. `allocated_ranges`
  // are those of the replica that was read. A guest that has written zeroes relies on their space.
  Buffer SliceContent(const Buffer& content, ByteRange run, const RangeSet& allocated_ranges) const;

  // A failed write may or may not be in the data, so the latest content is then unknown.
  void RecordFailedWrite(ByteRange range) { has_failed_write_ |= range.Overlaps(range_); }
  bool has_failed_write() const { return has_failed_write_; }

 private:
  const ByteRange range_;
  std::vector<bool> written_sectors_;  // Empty until the first write.
  std::vector<bool> discarded_sectors_;
  Buffer written_data_;
  bool has_failed_write_ = false;
};

// Returns an empty buffer, which a write takes as zeroes, if `data` is all zeroes.
Buffer ElideZeroes(Buffer data);

}  // namespace sidewinder
