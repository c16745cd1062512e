#pragma once

#include <span>
#include <tuple>
#include <vector>

#include "base/buffer.h"
#include "base/types.h"
#include "base/write_mark.h"
#include "proto/data.pb.h"

// Conversions and orderings for the messages of volume.proto and data.proto.
namespace sidewinder {

Buffer SerializeMessage(const google::protobuf::MessageLite& message);
[[nodiscard]] bool ParseMessage(const Buffer& payload, google::protobuf::MessageLite& message);

// `ranges` must be sorted, disjoint and aligned to kSectorSize.
pb::RangeList EncodeRanges(std::span<const ByteRange> ranges);
// Fails if a range ends after kMaxVolumeSize.
absl::StatusOr<std::vector<ByteRange>> DecodeRanges(const pb::RangeList& range_list);
absl::StatusOr<std::vector<ByteRange>> ParseRanges(const Buffer& payload);

pb::WriteMark EncodeMark(WriteMark mark);
inline WriteMark DecodeMark(const pb::WriteMark& mark) {
  return {mark.mount_id(), mark.sequence(), DecodeHoleBitmap(mark.holes())};
}

inline auto GetVersion(const pb::MembershipRecord& record) {
  return std::tuple(record.generation(), record.incarnation(), record.epoch());
}
inline auto GetVersion(const pb::Fence& fence) { return std::tuple(fence.generation(), fence.incarnation()); }

bool IsInSync(const pb::MembershipRecord& record, ReplicaId replica_id);

}  // namespace sidewinder
