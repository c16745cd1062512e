#pragma once

#include <deque>
#include <map>

#include "base/range_set.h"
#include "base/time.h"
#include "proto/host.pb.h"

namespace sidewinder {

// Of each list in a message between two hosts.
inline constexpr int kMaxPeerRangeCount = 16384;

// Returns the valid ranges among the first kMaxPeerRangeCount, by `write_id`.
std::multimap<uint64_t, ByteRange> DecodePeerRanges(
    const google::protobuf::RepeatedPtrField<pb::PeerRange>& ranges);
void AppendPeerRange(google::protobuf::RepeatedPtrField<pb::PeerRange>& ranges, ByteRange range,
                     uint64_t write_id = 0);

// Returns the latest time at which an event can have happened that a peer has just reported with that age.
MonotonicTime DecodePeerAge(uint64_t age_microseconds, MonotonicTime current_time);

// The writes that the other host of a live migration holds, and the parts that this host has overwritten.
// A write counts as arrived when this host learns of it. Only that of a closed connection, which is never
// acknowledged, is dated by its age and compared with a log of this host's writes.
class PeerWrites {
 public:
  static constexpr size_t kMaxLoggedWriteCount = 1 << 18;

  // The writes that precede the log arrived by `unlogged_write_time`.
  explicit PeerWrites(MonotonicTime unlogged_write_time = {}) : overflow_time_(unlogged_write_time) {}

  bool HasUnknownWrite(const pb::PeerState& state) const;
  // Adopts `state.held_writes`, and forgets the other writes.
  void ApplyState(const pb::PeerState& state, MonotonicTime current_time);
  // Records a successful write. Returns true if it has replaced a further part of a write that arrived
  // earlier.
  bool RecordWrite(ByteRange range, MonotonicTime arrival_time);
  MonotonicTime latest_arrival_time() const { return latest_arrival_time_; }
  void AddOverwrittenRanges(pb::PeerState& state) const;

 private:
  struct Write {
    ByteRange range;
    RangeSet remaining;
    MonotonicTime arrival_time;
  };

  struct LoggedWrite {
    ByteRange range;
    MonotonicTime arrival_time;
  };

  bool ApplyWrite(const LoggedWrite& local_write);

  std::map<uint64_t, Write> writes_;
  RangeSet all_ranges_;
  MonotonicTime latest_arrival_time_;  // Of any write that has been in `writes_`.
  std::deque<LoggedWrite> log_;
  MonotonicTime overflow_time_;  // The latest arrival of a write that is not in the log.
};

}  // namespace sidewinder
