#pragma once

#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/inlined_vector.h"
#include "base/buffer.h"
#include "base/range_set.h"
#include "base/types.h"

namespace sidewinder {

// Checks online that one volume's history is strictly linearizable per sector: a write without an
// acknowledgement takes effect before it fails or its host crashes, or never. Calls must be in real-time
// order.
//
// Each written sector is unique, so a read identifies its write. A history is then linearizable unless two
// versions must each precede the other (Gibbons and Korach, "Testing shared memories", 1997). Zeroes are not
// unique: a read that several zeroing writes can explain is accepted and adds no constraint.
class LinearizabilityChecker {
 public:
  // Also the logical time at which the operation started.
  using OperationId = uint64_t;

  // What a whole volume holds.
  struct Contents {
    absl::btree_map<uint64_t, OperationId> write_ids;  // By offset. Omits zeroes.
    RangeSet damaged_ranges;

    OperationId GetWriteId(uint64_t offset) const {
      return write_ids.contains(offset) ? write_ids.at(offset) : 0;
    }
  };

  // `salt` makes the data of different volumes differ.
  explicit LinearizabilityChecker(uint64_t salt) : salt_(salt) {}

  OperationId StartWrite(ByteRange range);
  OperationId StartWriteZeroes(ByteRange range);
  // The bytes to send for an outstanding write.
  Buffer BuildWriteData(OperationId write_id) const;
  void FinishWrite(OperationId write_id, bool is_acknowledged);

  OperationId StartRead(ByteRange range);
  // Returns DataLoss if no linearization explains `data`.
  absl::Status FinishRead(OperationId read_id, std::span<const uint8_t> data);
  void CancelRead(OperationId read_id) { reads_.erase(read_id); }

  // Adds the sectors of `data` to `contents`. Returns DataLoss if one has bytes that no write has there.
  absl::Status IdentifySectors(uint64_t offset, std::span<const uint8_t> data, Contents& contents) const;
  // Returns DataLoss unless the volume held `contents` at one time since the outstanding read started.
  absl::Status CheckAtomicRead(OperationId read_id, const Contents& contents) const;
  // Stands for an acknowledged write of the whole volume. Requires that no operation is outstanding.
  void ReplaceContents(const Contents& contents);

  // The sorted, disjoint ranges that StartWrite has covered.
  std::vector<ByteRange> ListWrittenRanges() const;

 private:
  static constexpr uint64_t kNever = UINT64_MAX;

  // One write to one sector, together with the reads that returned it.
  struct Version {
    OperationId write_id = 0;
    uint64_t last_start_time = 0;
    uint64_t first_finish_time = kNever;
    bool is_zero = false;
    bool is_applied = false;  // It was acknowledged or read.
  };
  using Versions = absl::InlinedVector<Version, 3>;

  struct Write {
    ByteRange range;
    bool is_zero = false;
  };

  OperationId AddWrite(Write write);
  void FillSector(OperationId write_id, uint64_t offset, uint8_t* output) const;
  absl::Status CheckSector(OperationId read_id, uint64_t offset, std::span<const uint8_t> data);
  // Returns the versions that a read that starts at `time` may return.
  static std::vector<OperationId> ListReadableIds(const Versions& versions, uint64_t time);
  // Returns a version that follows `version` and precedes every operation that starts at `time`, or null.
  static const Version* FindSuccessor(const Versions& versions, const Version& version, uint64_t time);
  void PruneVersions(Versions& versions) const;

  uint64_t salt_;
  uint64_t time_ = 0;
  absl::btree_map<uint64_t, Versions> sectors_;  // By offset. A sector that is absent holds zeroes.
  absl::btree_map<OperationId, Write> writes_;
  absl::btree_map<OperationId, ByteRange> reads_;
};

// Returns DataLoss if they differ in a sector that neither has as damaged.
absl::Status CompareContents(const LinearizabilityChecker::Contents& first,
                             const LinearizabilityChecker::Contents& second);

}  // namespace sidewinder
