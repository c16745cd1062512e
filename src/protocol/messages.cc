#include "protocol/messages.h"

#include "absl/algorithm/container.h"
#include "fmt/format.h"

namespace sidewinder {

Buffer SerializeMessage(const google::protobuf::MessageLite& message) {
  Buffer payload = Buffer::Allocate(message.ByteSizeLong());
  if (!payload.empty()) message.SerializeWithCachedSizesToArray(payload.data());
  return payload;
}

bool ParseMessage(const Buffer& payload, google::protobuf::MessageLite& message) {
  message.Clear();
  return payload.empty() || message.ParseFromArray(payload.data(), static_cast<int>(payload.size()));
}

pb::RangeList EncodeRanges(std::span<const ByteRange> ranges) {
  pb::RangeList range_list;
  uint64_t previous_end = 0;
  for (const ByteRange& range : ranges) {
    range_list.add_runs((range.offset - previous_end) / kSectorSize);
    range_list.add_runs(range.length / kSectorSize);
    previous_end = range.end();
  }
  return range_list;
}

absl::StatusOr<std::vector<ByteRange>> DecodeRanges(const pb::RangeList& range_list) {
  std::vector<ByteRange> ranges;
  uint64_t offset = 0;
  for (int index = 0; index < range_list.runs_size(); ++index) {
    const uint64_t sector_count = range_list.runs(index);
    if (sector_count > (kMaxVolumeSize - offset) / kSectorSize) {
      return absl::InvalidArgumentError(fmt::format(
          "run of {} sectors at offset={} exceeds the maximum volume size", sector_count, offset));
    }
    if (index % 2 == 1 && sector_count > 0) ranges.push_back({offset, sector_count * kSectorSize});
    offset += sector_count * kSectorSize;
  }
  return ranges;
}

absl::StatusOr<std::vector<ByteRange>> ParseRanges(const Buffer& payload) {
  pb::RangeList range_list;
  if (!ParseMessage(payload, range_list)) return absl::InvalidArgumentError("payload is not a RangeList");
  return DecodeRanges(range_list);
}

pb::WriteMark EncodeMark(WriteMark mark) {
  pb::WriteMark message;
  message.set_mount_id(mark.mount_id);
  message.set_sequence(mark.sequence);
  message.set_holes(EncodeHoleBitmap(mark.holes));
  return message;
}

std::optional<WriteMark> FindMark(const MarkList& marks, ReplicaId replica_id) {
  for (const pb::ReplicaMark& entry : marks) {
    if (entry.replica_id() == replica_id) return DecodeMark(entry.mark());
  }
  return std::nullopt;
}

bool IsInSync(const pb::MembershipRecord& record, ReplicaId replica_id) {
  return absl::c_linear_search(record.in_sync_replica_ids(), replica_id);
}

}  // namespace sidewinder
