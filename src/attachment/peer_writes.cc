#include "attachment/peer_writes.h"

#include <algorithm>

namespace sidewinder {

std::multimap<uint64_t, ByteRange> DecodePeerRanges(
    const google::protobuf::RepeatedPtrField<pb::PeerRange>& ranges) {
  std::multimap<uint64_t, ByteRange> decoded;
  for (int index = 0; index < std::min(ranges.size(), kMaxPeerRangeCount); ++index) {
    const ByteRange range{ranges[index].offset(), ranges[index].length()};
    if (range.length > 0 && range.IsAligned(kSectorSize) && range.FitsIn(kMaxVolumeSize))
      decoded.emplace(ranges[index].write_id(), range);
  }
  return decoded;
}

void AppendPeerRange(google::protobuf::RepeatedPtrField<pb::PeerRange>& ranges, ByteRange range,
                     uint64_t write_id) {
  if (ranges.size() == kMaxPeerRangeCount) return;
  pb::PeerRange& entry = *ranges.Add();
  entry.set_offset(range.offset);
  entry.set_length(range.length);
  entry.set_write_id(write_id);
}

bool PeerWrites::HasUnknownWrite(const pb::PeerState& state) const {
  return std::ranges::any_of(DecodePeerRanges(state.held_writes()),
                             [this](const auto& entry) { return !writes_.contains(entry.first); });
}

void PeerWrites::ApplyState(const pb::PeerState& state) {
  std::map<uint64_t, Write> known_writes = std::exchange(writes_, {});
  all_ranges_ = {};
  for (const auto& [write_id, range] : DecodePeerRanges(state.held_writes())) {
    writes_.insert(known_writes.extract(write_id));
    writes_.try_emplace(write_id, Write{range, RangeSet(std::span(&range, 1))});
    all_ranges_.Add(range);
  }
}

std::vector<uint64_t> PeerWrites::FindOverlappingWrites(ByteRange range) const {
  std::vector<uint64_t> write_ids;
  if (writes_.empty() || !all_ranges_.Overlaps(range)) return write_ids;
  for (const auto& [write_id, write] : writes_) {
    if (write.remaining.Overlaps(range)) write_ids.push_back(write_id);
  }
  return write_ids;
}

void PeerWrites::RecordOverwrite(std::span<const uint64_t> write_ids, ByteRange range) {
  for (const uint64_t write_id : write_ids) {
    if (const auto entry = writes_.find(write_id); entry != writes_.end())
      entry->second.remaining.Remove(range);
  }
}

void PeerWrites::AddOverwrittenRanges(pb::PeerState& state) const {
  for (const auto& [write_id, write] : writes_) {
    RangeSet overwritten(std::span(&write.range, 1));
    overwritten.Remove(write.remaining);
    for (const ByteRange range : overwritten.GetRuns())
      AppendPeerRange(*state.mutable_overwritten_ranges(), range, write_id);
  }
}

}  // namespace sidewinder
