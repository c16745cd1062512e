#pragma once

#include <iosfwd>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "bench/load/sector_content.h"

namespace sidewinder {

struct ReadCheckResult {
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

  // `now` affects only ReadCheckResult::overlaps_blocked_write.
  WriteId BeginWrite(ByteRange range, bool is_zeroing, MonotonicTime now = {});
  void EndWrite(ByteRange range, WriteId write_id, MonotonicTime now = {});

  Timestamp BeginRead();
  void CancelRead(Timestamp begin_time);
  // `values` has one element per sector of `range`.
  ReadCheckResult EndRead(Timestamp begin_time, ByteRange range, std::span<const SectorValue> values,
                          MonotonicTime now = {});

  std::vector<ByteRange> ListWrittenRanges() const;

  void Serialize(std::ostream& output) const;
  // Sets the failbit of `input` if it is malformed.
  void Deserialize(std::istream& input);

 private:
  static constexpr Timestamp kNever = UINT64_MAX;
  static constexpr uint64_t kChunkSize = 256 * kKiB;

  using SectorMask = uint8_t;  // Selects sectors of one block.

  // The defaults describe the zeroes of a new volume.
  struct Version {
    WriteId write_id : 55 = 0;
    uint64_t is_zeroing : 1 = 1;
    uint64_t sectors : 8 = UINT8_MAX;
    Timestamp last_begin_time = 0;
    Timestamp first_end_time = 0;
    MonotonicTime blocked_time = MonotonicTime::max();  // The maximum if the write ended before it.

    SectorValue value() const { return is_zeroing ? kZeroValue : write_id; }
    bool operator==(const Version&) const = default;
  };
  // Of one block, ordered by write_id. Versions of the same write have disjoint sectors.
  using Versions = absl::InlinedVector<Version, 2>;

  // Returns those of `sectors` in which a read that began at `begin_time` may return `version`.
  static SectorMask GetReadableSectors(const Versions& versions, const Version& version, SectorMask sectors,
                                       Timestamp begin_time);
  static std::string DescribeReadableValues(const Versions& versions, SectorMask sector,
                                            Timestamp begin_time);
  // Returns those of `sectors` that cannot hold `value`.
  SectorMask RecordValue(Versions& versions, SectorMask sectors, SectorValue value,
                         Timestamp begin_time) const;
  void PruneVersions(Versions& versions) const;

  // Calls `visit(Versions&, SectorMask, block_offset)` for each block that overlaps `range`.
  void VisitBlocks(ByteRange range, auto visit);
  // Calls `visit(ByteRange, const Versions&)` for adjacent ranges of sectors with equal versions, from offset
  // 0 to UINT64_MAX.
  void VisitExtents(absl::FunctionRef<void(ByteRange, const Versions&)> visit) const;

  // By offset, created at the first access. Adjacent blocks share cache lines, unlike the nodes of a tree.
  absl::flat_hash_map<uint64_t, std::vector<Versions>> chunks_;
  absl::btree_set<Timestamp> read_begin_times_;
  Timestamp current_time_ = 0;
  WriteId last_write_id_ = 0;
};

}  // namespace sidewinder
