#pragma once

#include <optional>

#include "mirror/mirror_context.h"

namespace sidewinder {

// A guest with a bounded queue sends only as fast as the slower replica answers, so the peer of a replica
// behind a slow link or CPU never shows its capacity. This class sends that peer probe writes, which take the
// path of real ones, until LacksCapacity has its answer. They yield to real writes, and end when they queue.
class CapacityProber {
 public:
  explicit CapacityProber(MirrorContext& context) : context_(context) {}

  void Advance();

 private:
  struct Run {
    ReplicaId suspect_id;
    ReplicaId peer_id;
    MonotonicTime start_time;
    MonotonicTime next_send_time;
    double window = 1;  // In probes. Doubles with each round trip that has no queue.
    uint64_t probe_size = 0;
    uint64_t success_count = 0;
  };

  // Returns true if the link or CPU of `suspect` has delayed a write by at least `min_delay`.
  bool IsSuspect(const Replica& suspect, Duration min_delay) const;
  bool IsRunDue(const Replica& suspect) const;
  void StartRunIfDue();
  bool IsRunFinished(const Replica& suspect) const;
  void SendProbes(const Replica& suspect, Replica& peer);
  void HandleReply(MonotonicTime send_time, bool is_successful);

  MirrorContext& context_;
  std::optional<Run> run_;
  int outstanding_count_ = 0;
  // Of the last run.
  MonotonicTime end_time_;
  Throughput suspect_throughput_;
  bool was_peer_faster_ = false;
};

}  // namespace sidewinder
