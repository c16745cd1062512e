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
  MirrorContext& context_;
  ReplicaMask polled_mask_ = 0;
  MonotonicTime next_poll_time_;
  CallbackScope scope_;
};

}  // namespace sidewinder
