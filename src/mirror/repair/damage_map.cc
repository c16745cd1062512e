#include "mirror/repair/damage_map.h"

#include "protocol/messages.h"

namespace sidewinder {

bool DamageMap::RecordReply(const FrameHeader& request, const Frame& reply) {
  if (reply.header.status != FrameStatus::kOk) {
    const std::vector<ByteRange> ranges = ParseDamagedRanges(request.range(), reply);
    for (const ByteRange range : ranges) damaged_ranges_.Add(range);
    return !ranges.empty();
  }
  if (request.IsUnreadableWrite()) {
    damaged_ranges_.Add(request.range());
    return true;
  }
  if (damaged_ranges_.IsEmpty()) return false;
  if (request.IsWrite()) {
    for (const ByteRange range : damaged_ranges_.GetRuns(request.range())) repaired_ranges_.Add(range);
  } else if ((request.type != FrameType::kRead && request.type != FrameType::kHash) ||
             request.IsProtection()) {
    return false;
  }
  return damaged_ranges_.Remove(request.range()) > 0;
}

}  // namespace sidewinder
