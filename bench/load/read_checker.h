#pragma once

#include <iosfwd>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/inlined_vector.h"
#include "base/time.h"
#include "bench/load/sector_content.h"

namespace sidewinder {

struct ReadVerdict {
  std::optional<size_t> wrong_sector_index;  // The first one, relative to the start of the read.
  std::string allowed_values;                // What that sector could have held.
  // A sector had an unacknowledged write during the read, and that write has waited over kBlockedWriteAge.
  bool overlaps_blocked_write = false;
};

// Checks online that each sector of one volume behaves as a linearizable register. Call Begin* before sending
// a request and End* after its reply. A write that never ends may take effect at any later time.
//
// A version is a write together with the reads that returned it. Version A precedes version B if an operation
// of A ended before one of B began, and a history is linearizable exactly if no two versions precede each
// other. Zeroing writes share one value, so a read of zeroes that several can explain adds no constraint.
class ReadChecker {
 public:
  using Timestamp = uint64_t;  // Logical: orders the calls on this object.

  static constexpr Duration kBlockedWriteAge = 50ms;

  // `now` affects only ReadVerdict::overlaps_blocked_write.
  WriteId BeginWrite(ByteRange range, bool is_zeroing, MonotonicTime now = {});
  void EndWrite(ByteRange range, WriteId write_id, MonotonicTime now = {});

  Timestamp BeginRead();
  void CancelRead(Timestamp begin_time);
  // `values` has one element per sector of `range`.
  ReadVerdict EndRead(Timestamp begin_time, ByteRange range, std::span<const SectorValue> values,
                      MonotonicTime now = {});

  std::vector<ByteRange> ListWrittenRanges() const;

  void Serialize(std::ostream& output) const;
  // Sets the failbit of `input` if it is malformed.
  void Deserialize(std::istream& input);

 private:
  static constexpr Timestamp kNever = UINT64_MAX;

  // The defaults describe the zeroes of a new volume.
  struct Version {
    WriteId write_id = 0;
    SectorValue value = kZeroValue;
    Timestamp last_begin_time = 0;
    Timestamp first_end_time = 0;
    MonotonicTime blocked_time = MonotonicTime::max();  // The maximum if the write ended before it.
  };
  using Versions = absl::InlinedVector<Version, 2>;

  // Consecutive sectors with the same versions.
  struct Extent {
    uint64_t end_offset = 0;
    Versions versions = {Version{}};
  };
  // Keeps the tree's nodes dense, so that a search misses the CPU cache less often. A copy is deep.
  struct ExtentPointer : std::unique_ptr<Extent> {
    explicit ExtentPointer(const Extent& extent) : unique_ptr(std::make_unique<Extent>(extent)) {}
    ExtentPointer(const ExtentPointer& other) : ExtentPointer(*other) {}
    ExtentPointer(ExtentPointer&&) = default;
    ExtentPointer& operator=(ExtentPointer&&) = default;
  };
  using ExtentMap = absl::btree_map<uint64_t, ExtentPointer>;

  static bool IsReadable(const Versions& versions, const Version& version, Timestamp begin_time);
  static std::string DescribeReadableValues(const Versions& versions, Timestamp begin_time);
  bool RecordValue(Versions& versions, SectorValue value, Timestamp begin_time) const;
  void PruneVersions(Versions& versions) const;
  // Returns the part of `extent` that starts at `offset`. Invalidates all other iterators.
  ExtentMap::iterator SplitExtent(ExtentMap::iterator extent, uint64_t offset);
  // Returns the first of the extents that cover exactly `range`, pruned and merged.
  ExtentMap::iterator IsolateRange(ByteRange range);

  ExtentMap extents_ = {{0, ExtentPointer({.end_offset = UINT64_MAX})}};  // By offset, without gaps.
  absl::btree_set<Timestamp> read_begin_times_;
  Timestamp current_time_ = 0;
  WriteId last_write_id_ = 0;
};

}  // namespace sidewinder
