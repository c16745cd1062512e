#pragma once

#include "mirror/mirror_context.h"

namespace sidewinder {

// Clears Replica::is_failing_writes once the replica's server reports that its disk works again. No write
// would show that, since WritePath holds them.
class WriteFailureMonitor {
 public:
  explicit WriteFailureMonitor(MirrorContext& context) : context_(context) {}

  void Advance();

 private:
  // Keeps Replica::last_io_error_time current while it postpones the ejection of a peer.
  void ProbeSurvivors();

  MirrorContext& context_;
  ReplicaMask probed_mask_ = 0;
  MonotonicTime next_probe_time_;
  ReplicaMask polled_mask_ = 0;
  MonotonicTime next_poll_time_;
  CallbackScope scope_;
};

}  // namespace sidewinder
