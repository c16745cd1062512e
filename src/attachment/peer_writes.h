#pragma once

#include <map>

#include "base/range_set.h"
#include "proto/host.pb.h"

namespace sidewinder {

// Of each list in a message between two hosts.
inline constexpr int kMaxPeerRangeCount = 16384;

// Returns the valid ranges among the first kMaxPeerRangeCount, by `write_id`.
std::multimap<uint64_t, ByteRange> DecodePeerRanges(
    const google::protobuf::RepeatedPtrField<pb::PeerRange>& ranges);
void AppendPeerRange(google::protobuf::RepeatedPtrField<pb::PeerRange>& ranges, ByteRange range,
                     uint64_t write_id = 0);

// The writes that the other host of a live migration holds, and the parts that this host has overwritten.
class PeerWrites {
 public:
  bool HasUnknownWrite(const pb::PeerState& state) const;
  // Adopts `state.held_writes`, and forgets the other writes.
  void ApplyState(const pb::PeerState& state);
  // Returns the ids of the writes of which a write to `range` would replace a further part.
  std::vector<uint64_t> FindOverlappingWrites(ByteRange range) const;
  void RecordOverwrite(std::span<const uint64_t> write_ids, ByteRange range);
  void AddOverwrittenRanges(pb::PeerState& state) const;

 private:
  struct Write {
    ByteRange range;
    RangeSet remaining;
  };

  std::map<uint64_t, Write> writes_;
  RangeSet all_ranges_;
};

}  // namespace sidewinder
