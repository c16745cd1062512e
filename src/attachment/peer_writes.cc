#include "attachment/peer_writes.h"

#include <algorithm>

namespace sidewinder {
namespace {

bool IsValidPeerRange(ByteRange range) {
  return range.length > 0 && range.IsAligned(kSectorSize) && range.FitsIn(kMaxVolumeSize);
}

}  // namespace

MonotonicTime DecodePeerAge(uint64_t age_microseconds, MonotonicTime current_time) {
  const uint64_t max_age = current_time.time_since_epoch() / 1us - 1;
  return current_time - std::chrono::microseconds(std::min(age_microseconds, max_age));
}

std::multimap<uint64_t, ByteRange> DecodePeerRanges(
    const google::protobuf::RepeatedPtrField<pb::PeerRange>& ranges) {
  std::multimap<uint64_t, ByteRange> decoded;
  for (int index = 0; index < std::min(ranges.size(), kMaxPeerRangeCount); ++index) {
    const ByteRange range{ranges[index].offset(), ranges[index].length()};
    if (IsValidPeerRange(range)) decoded.emplace(ranges[index].write_id(), range);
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

void PeerWrites::ApplyState(const pb::PeerState& state, MonotonicTime current_time) {
  constexpr Duration kTimeResolution = 100us;
  std::map<uint64_t, Write> known_writes = std::exchange(writes_, {});
  all_ranges_ = {};
  bool has_earlier_arrival = false;
  for (int index = 0; index < std::min(state.held_writes_size(), kMaxPeerRangeCount); ++index) {
    const pb::PeerRange& entry = state.held_writes(index);
    const ByteRange range{entry.offset(), entry.length()};
    if (!IsValidPeerRange(range)) continue;
    writes_.insert(known_writes.extract(entry.write_id()));
    Write& write =
        writes_.try_emplace(entry.write_id(), Write{range, RangeSet(std::span(&range, 1)), current_time})
            .first->second;
    all_ranges_.Add(range);
    latest_arrival_time_ = std::max(latest_arrival_time_, write.arrival_time);
    // The message's delay makes this time late, so a further one can improve it.
    const MonotonicTime arrival_time = DecodePeerAge(entry.age_microseconds(), current_time);
    if (!entry.is_final() || arrival_time + kTimeResolution > write.arrival_time) continue;
    // It was never acknowledged, and may lie under any of the forgotten writes.
    if (arrival_time < overflow_time_ && overflow_time_ <= write.arrival_time) write.remaining = {};
    write.arrival_time = arrival_time;
    has_earlier_arrival = true;
  }
  for (size_t index = 0; has_earlier_arrival && index < log_.size(); ++index) ApplyWrite(log_[index]);
}

bool PeerWrites::RecordWrite(ByteRange range, MonotonicTime arrival_time) {
  if (log_.size() == kMaxLoggedWriteCount) {
    overflow_time_ = std::max(overflow_time_, log_.front().arrival_time);
    log_.pop_front();
  }
  return ApplyWrite(log_.emplace_back(LoggedWrite{range, arrival_time}));
}

bool PeerWrites::ApplyWrite(const LoggedWrite& local_write) {
  if (writes_.empty() || !all_ranges_.Overlaps(local_write.range)) return false;
  uint64_t byte_count = 0;
  for (auto& [write_id, write] : writes_) {
    if (write.arrival_time < local_write.arrival_time)
      byte_count += write.remaining.Remove(local_write.range);
  }
  return byte_count > 0;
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
