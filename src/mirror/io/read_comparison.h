#pragma once

#include <memory>

#include "mirror/io/write_capture.h"

namespace sidewinder {

// Compares the replies of several replicas to one read. It stands in for the checksums that data of disk
// format 1 lacks.
class ReadComparison {
 public:
  // `capture` has the writes in which the replies may differ.
  ReadComparison(ByteRange range, std::shared_ptr<WriteCapture> capture)
      : range_(range), capture_(std::move(capture)) {}

  void ExpectReply() { ++outstanding_count_; }
  // `data` is empty if the replica gave no usable reply.
  void AddReply(const Buffer& data);

  ByteRange range() const { return range_; }
  bool IsComplete() const { return outstanding_count_ == 0; }
  bool HasMismatch() const { return has_mismatch_ && !capture_->has_failed_write(); }

 private:
  const ByteRange range_;
  const std::shared_ptr<WriteCapture> capture_;
  Buffer first_data_;
  int outstanding_count_ = 0;
  bool has_mismatch_ = false;
};

}  // namespace sidewinder
