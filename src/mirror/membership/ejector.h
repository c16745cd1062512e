#pragma once

#include "mirror/detection/stall_detector.h"
#include "mirror/io/read_confirmer.h"
#include "mirror/membership/membership.h"

namespace sidewinder {

// Turns decisions into one reduction of the in-sync set: prepares it early, commits it late, and withdraws it
// if the evidence goes away. Every decision keeps one of its survivors, so the last in-sync replica is never
// ejected.
class Ejector {
 public:
  Ejector(MirrorContext& context, const StallDetector& detector, const ReadConfirmer& confirmer,
          Membership& membership)
      : context_(context), detector_(detector), confirmer_(confirmer), membership_(membership) {}

  void Advance();

 private:
  struct Suspect {
    const Replica* replica;
    EjectionDecision decision;
  };
  using SuspectList = absl::InlinedVector<Suspect, kMaxReplicaCount>;

  // A stalled replica may resume, whereas a sole survivor that keeps failing writes makes them fail for the
  // guest.
  void PostponeForFailingSurvivors(EjectionDecision& decision) const;
  // Returns the replicas whose prepare_time has come, most urgent first.
  SuspectList FindSuspects();
  // `suspect` is the only survivor of a more urgent decision.
  void HandleConflict(const Suspect& suspect);
  // When every decision is due, unless a later suspect would hold an earlier one's write past its deadline.
  MonotonicTime GetCommitTime(const SuspectList& suspects) const;
  // Returns the arrival of the oldest guest request that waits for a suspect.
  static std::optional<MonotonicTime> FindArrivalTime(const SuspectList& suspects);
  // Returns when the record becomes final, after which a restart completes the ejection: at the commit, or as
  // soon as a suspect is known not to be healthy, so that the survivor's round trip fits within 2 s.
  MonotonicTime GetFinalizeTime(const SuspectList& suspects) const;
  void ExcludeUnresponsiveSurvivors(const SuspectList& suspects, ReplicaMask survivor_mask);

  MirrorContext& context_;
  const StallDetector& detector_;
  const ReadConfirmer& confirmer_;
  Membership& membership_;
  // With more than two replicas: those that held up the current reduction by not storing its record.
  ReplicaMask unresponsive_mask_ = 0;
  // A survivor that did not store the record before a decision against it was due. That decision then goes
  // first.
  ReplicaMask failed_survivor_mask_ = 0;
  std::shared_ptr<const void> batching_suspension_;  // While guests wait for a final record.
};

}  // namespace sidewinder
