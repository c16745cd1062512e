#pragma once

#include "mirror/mirror_context.h"

namespace sidewinder {

// Chooses the replica for a read, and decides when a read is hedged.
class ReadRouter {
 public:
  explicit ReadRouter(MirrorContext& context) : context_(context) {}

  // Returns the readable replica outside `excluded_mask` that has credit and should answer first, or null.
  // A hedge needs no credit: it waits in the replica's channel, ahead of every newer read.
  Replica* SelectReplica(const FrameHeader& request, ReplicaMask excluded_mask, bool is_hedge = false);

  // Earns hedge budget.
  void CountRead();
  Duration GetHedgeDelay() const;
  // Returns true, and spends budget, if a read that has been outstanding on `outstanding_mask` for at least
  // GetHedgeDelay() may be hedged to `target`.
  bool AcquireHedge(MonotonicTime send_time, ReplicaMask outstanding_mask, const Replica& target);

 private:
  MirrorContext& context_;
  double hedge_budget_ = 0;
  MonotonicTime last_read_time_;
  uint64_t selection_count_ = 0;
};

}  // namespace sidewinder
