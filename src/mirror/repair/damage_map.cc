#include "mirror/repair/damage_map.h"

#include "protocol/messages.h"

namespace sidewinder {

bool DamageMap::RecordReply(const FrameHeader& request, const Frame& reply) {
  if (request.IsSnapshotAccess()) return false;
  if (reply.header.status != FrameStatus::kOk) {
    const std::vector<ByteRange> ranges = ParseDamagedRanges(request.range(), reply);
    if (ranges.empty()) return false;
    damaged_ranges_.Remove(request.range());
    temporary_ranges_.Remove(request.range());
    const bool may_be_temporary = MayDamageBeTemporary(reply);
    for (const ByteRange range : ranges) {
      damaged_ranges_.Add(range);
      if (may_be_temporary) temporary_ranges_.Add(range);
    }
    return true;
  }
  if (request.IsUnreadableWrite()) {
    damaged_ranges_.Add(request.range());
    temporary_ranges_.Remove(request.range());
    return true;
  }
  if (damaged_ranges_.IsEmpty()) return false;
  if (request.IsWrite()) {
    for (const ByteRange range : damaged_ranges_.GetRuns(request.range())) repaired_ranges_.Add(range);
  } else if ((request.type != FrameType::kRead && request.type != FrameType::kHash) ||
             request.IsProtection()) {
    return false;
  }
  temporary_ranges_.Remove(request.range());
  return damaged_ranges_.Remove(request.range()) > 0;
}

bool MayDamageBeTemporary(const Frame& reply) {
  pb::RangeList damage;
  return ParseMessage(reply.payload, damage) && damage.may_be_temporary();
}

}  // namespace sidewinder
