#pragma once

#include <map>

#include "mirror/mirror_context.h"

namespace sidewinder {

// Finds the stale replicas whose resync makes no progress, whatever the cause, so that the controller can
// replace them. It excuses only the waits that a replacement would share.
class ResyncWatchdog {
 public:
  explicit ResyncWatchdog(MirrorContext& context) : context_(context) {}

  void Advance();
  // True if the replica made no progress in the last period.
  bool IsStuck(ReplicaId replica_id) const {
    return periods_.contains(replica_id) && periods_.at(replica_id).stuck_count > 0;
  }

 private:
  struct Period {
    MonotonicTime end_time;
    uint64_t initial_remaining_bytes = 0;
    uint64_t initial_source_failure_count = 0;
    int stuck_count = 0;  // Of the consecutive periods before this one.
    bool was_target = false;
  };

  bool IsExcused(const Replica& replica) const;

  MirrorContext& context_;
  std::map<ReplicaId, Period> periods_;
};

}  // namespace sidewinder
