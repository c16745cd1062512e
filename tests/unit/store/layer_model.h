#pragma once

#include <optional>
#include <vector>

#include "absl/container/inlined_vector.h"
#include "base/buffer.h"
#include "base/range_set.h"

namespace sidewinder {

// The writes that each sector of a window may show, in one head or snapshot. It knows nothing of inheritance:
// a snapshot or a clone is a copy.
class LayerModel {
 public:
  using WriteId = uint32_t;  // Rises with each call. Odd for a discard, and 1 for the initial zeroes.

  struct PendingRead {
    ByteRange range;
    std::vector<absl::InlinedVector<WriteId, 2>> candidates;
    std::vector<bool> is_quiet;  // No write was outstanding.
    size_t write_count = 0;
  };

  explicit LayerModel(ByteRange window) : window_(window), sectors_(window.length / kSectorSize) {}

  static bool IsDiscard(WriteId write_id) { return write_id % 2 == 1; }
  static Buffer CreateData(WriteId write_id, ByteRange range);
  // Returns the offset for which CreateData has made `sector`, if it has.
  static std::optional<uint64_t> DecodeOffset(std::span<const uint8_t> sector);

  void StartWrite(WriteId write_id, ByteRange range);
  // Ignores a write that this model has not started. One that has failed may still take effect.
  void FinishWrite(WriteId write_id, const absl::Status& status);
  void FailOutstandingWrites() { outstanding_writes_.clear(); }
  bool HasOutstandingWrite() const { return !outstanding_writes_.empty(); }

  PendingRead StartRead(ByteRange range) const;
  // A sector that no write overlapped must keep the value that it shows.
  absl::Status FinishRead(const PendingRead& read, const Buffer& data);

  // The latest candidates in `range`.
  Buffer CreateContents(ByteRange range) const;
  bool IsSettled(ByteRange range) const;
  // The settled sectors in which the models differ.
  RangeSet FindDifferences(const LayerModel& other) const;

 private:
  struct Write {
    WriteId write_id = 0;
    ByteRange range;
  };
  struct Sector {
    absl::InlinedVector<WriteId, 2> candidates{1};  // In ascending order.
  };

  size_t GetIndex(uint64_t offset) const { return (offset - window_.offset) / kSectorSize; }

  ByteRange window_;
  std::vector<Sector> sectors_;
  std::vector<Write> writes_;
  std::vector<Write> outstanding_writes_;
};

}  // namespace sidewinder
