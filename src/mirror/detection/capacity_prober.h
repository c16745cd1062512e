#pragma once

#include "mirror/mirror_context.h"

namespace sidewinder {

// A guest with a bounded queue sends only as fast as the slower replica answers, so the peer of a replica
// behind a slow link or CPU never shows its capacity. This class sends that peer short runs of probe writes,
// which take the path of real ones and yield to them.
class CapacityProber {
 public:
  explicit CapacityProber(MirrorContext& context) : context_(context) {}

  void Advance();

 private:
  bool IsRunDue(const Replica& suspect, const Throughput& suspect_rate) const;
  void SendProbes(Replica& peer, const Throughput& suspect_rate);

  MirrorContext& context_;
  MonotonicTime run_start_time_;
  Throughput run_suspect_rate_;  // At the start of the last run.
  MonotonicTime next_send_time_;
  double window_bytes_ = 0;  // Doubles with each round trip that has no queue.
  uint64_t outstanding_bytes_ = 0;
};

}  // namespace sidewinder
