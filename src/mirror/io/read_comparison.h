#pragma once

#include <memory>

#include "mirror/io/write_capture.h"
#include "mirror/membership/attach_decision.h"

namespace sidewinder {

// Compares the replies of several replicas to one read. It stands in for the checksums that data of disk
// format 1 lacks.
class ReadComparison {
 public:
  // `capture` has the writes in which the replies may differ.
  ReadComparison(ByteRange range, std::shared_ptr<WriteCapture> capture, bool was_ambiguous)
      : range_(range), capture_(std::move(capture)), was_ambiguous_(was_ambiguous) {}

  // The replicas may differ in `range` through a write that was never acknowledged.
  void IgnoreRange(ByteRange range) { ignored_ranges_.Add(range); }
  void ExpectReply(ReplicaMask mask) { outstanding_mask_ |= mask; }
  // `data` is empty if the replica gave no usable reply.
  void AddReply(ReplicaMask mask, const Buffer& data);

  ByteRange range() const { return range_; }
  // True if the range had an ambiguous or deferred sector when the read started.
  bool was_ambiguous() const { return was_ambiguous_; }
  ReplicaMask outstanding_mask() const { return outstanding_mask_; }
  bool IsComplete() const { return outstanding_mask_ == 0; }
  // Returns the replicas whose data GetDifferentRanges accounts for.
  ReplicaMask GetComparedMask() const { return capture_->has_failed_write() ? 0 : compared_mask_; }
  RangeSet GetDifferentRanges() const {
    return capture_->has_failed_write() ? RangeSet() : different_ranges_;
  }

 private:
  const ByteRange range_;
  const std::shared_ptr<WriteCapture> capture_;
  const bool was_ambiguous_;
  Buffer first_data_;
  ReplicaMask outstanding_mask_ = 0;
  ReplicaMask compared_mask_ = 0;
  RangeSet ignored_ranges_;
  RangeSet different_ranges_;
};

}  // namespace sidewinder
