#pragma once

#include <optional>
#include <string>

#include "mirror/detection/ejection_rules.h"
#include "mirror/io/write_path.h"

namespace sidewinder {

// Collects the evidence about each replica from the mirror's state, for the ejection rules. Changes nothing.
class StallDetector {
 public:
  StallDetector(const MirrorContext& context, const WritePath& write_path)
      : context_(context), write_path_(write_path) {}

  // Returns the decision with the earliest commit_time, or nothing if there is no evidence against `replica`
  // or no other replica has shown that it works. A retirement is due at once, so it hides any other decision
  // unless `may_retire` is false.
  std::optional<EjectionDecision> EvaluateReplica(const Replica& replica, bool may_retire) const;

  // Returns how long to wait for `replica` to answer an open or a record of `submit_time`, given
  // that the replicas of `answered_mask` have answered.
  MonotonicTime GetReplyDeadline(const Replica& replica, MonotonicTime submit_time,
                                 ReplicaMask answered_mask) const;

  struct RecordWait {
    MonotonicTime proposal_time;
    ReplicaMask prepared_mask;                  // Not empty.
    Duration store_latency;                     // Of the fastest member.
    std::optional<MonotonicTime> arrival_time;  // Of the oldest guest request that waits for the record.
  };
  // Returns how long to wait for `replica` to store a proposed record. If an earlier timeout has used up part
  // of a guest request's 2 s, this one ends in time for the other members to store a record without
  // `replica`.
  MonotonicTime GetRecordDeadline(const Replica& replica, const RecordWait& wait) const;

  // Returns how long an attach waits for the first member to store its record, before it tries the replicas
  // that it has left out.
  MonotonicTime GetFallbackTime(MonotonicTime proposal_time, std::optional<MonotonicTime> arrival_time) const;

  std::string DescribeDecision(const Replica& replica, const EjectionDecision& decision) const;

 private:
  void EvaluateAvailability(const Replica& replica, ReplicaMask peer_mask, bool may_retire,
                            DecisionList& decisions) const;
  BlockedWriteEvidence CollectEvidence(const Replica& replica, const PendingWrite& write,
                                       MonotonicTime arrival_time, ReplicaMask survivor_mask) const;
  // Returns how long a replica gets to answer even if the request that arrived at `arrival_time` is past its
  // deadline: kHealthyLatency, less what the attach has already spent on waiting for replicas if that can
  // save the request's 2 s.
  Duration GetMinReplyTimeout(MonotonicTime arrival_time, MonotonicTime send_time) const;
  // After every replica was stalled, the others get kHealthyLatency from when the first one resumed.
  MonotonicTime GetGraceEnd(ReplicaMask survivor_mask) const;

  const MirrorContext& context_;
  const WritePath& write_path_;
};

}  // namespace sidewinder
