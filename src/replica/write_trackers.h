#pragma once

#include <map>

#include "proto/data.pb.h"
#include "store/intent_map.h"

namespace sidewinder {

// The write trackers of one replica: for each resync target, the latest confirmed one and one candidate.
// They are in memory only, so one that is reported has seen every write since it started.
// See journal/resync-ordering.md.
class WriteTrackers {
 public:
  // Confirms the candidate if `checkpoint` names it, and starts the next one.
  void ApplyCheckpoint(const pb::ResyncCheckpoint& checkpoint);
  // Must precede the write.
  void RecordWrite(ByteRange range);
  void Clear() { trackers_.clear(); }

  google::protobuf::RepeatedPtrField<pb::WriteTracker> GetReports() const;

 private:
  struct Tracker {
    uint64_t id = 0;
    uint64_t equal_end_offset = 0;
    IntentMap written_ranges;
  };
  enum class State { kCandidate, kConfirmed };

  std::map<std::pair<ReplicaId, State>, Tracker> trackers_;  // By the resync's target.
};

}  // namespace sidewinder
