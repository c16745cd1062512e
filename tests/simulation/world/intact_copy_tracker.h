#pragma once

#include <map>

#include "base/range_set.h"
#include "protocol/frame.h"
#include "protocol/messages.h"

namespace sidewinder {

class World;

// Tracks the acknowledged data that ejected replicas still hold. A resync makes a sector unreadable only if
// no in-sync replica can read it, so doing that to such data destroys its last copy, which is a violation.
class IntactCopyTracker {
 public:
  explicit IntactCopyTracker(World& world) : world_(world) {}

  void RecordWriteStart(VolumeId volume_id, ByteRange range, uint64_t write_id);
  void RecordAcknowledgedData(VolumeId volume_id, ByteRange range, uint64_t write_id);
  // Call it before `record` replaces the committed record.
  void RecordCommit(VolumeId volume_id, const pb::MembershipRecord& record);
  void RecordReply(VolumeId volume_id, ReplicaId replica_id, const FrameHeader& reply, bool is_disk_corrupt);

 private:
  struct VolumeCopies {
    std::map<uint64_t, ByteRange> recent_writes;  // By write_id.
    RangeSet data_ranges;                         // On every in-sync replica.
    std::map<ReplicaId, RangeSet> stale_ranges;   // The part of them on each ejected replica.
  };

  World& world_;
  std::map<VolumeId, VolumeCopies> volumes_;
};

}  // namespace sidewinder
