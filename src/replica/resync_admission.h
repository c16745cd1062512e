#pragma once

#include <functional>
#include <list>

#include "base/event_loop.h"
#include "replica/replica_config.h"

namespace sidewinder {

// Admits a few resyncs to one target disk at a time, so that volumes become healthy one after another
// instead of all at the end. A volume with fewer copies excludes those with more. It only orders them:
// BackgroundLimiter sets the pace. See journal/resync-admission.md.
class ResyncAdmission {
 public:
  struct Candidate {
    ReplicaId replica_id;
    uint64_t remaining_bytes;
    uint32_t copy_count;  // The readable replicas of its volume.
    bool was_ejected_as_slow;
    // Neither may call this object.
    Task admit_handler;
    // Returns whether the resync has used its admission since the last call. If not, it stays admitted but
    // does not count against the limit, so a stuck host blocks no other.
    absl::AnyInvocable<bool()> poll_activity;
  };

  // `is_contended` is FairQueue::IsContended. The disk then admits one resync at a time, and delays those
  // that would bring back the load for which they were ejected.
  ResyncAdmission(EventLoop& loop, const ReplicaConfig& config, std::function<bool()> is_contended);

  // Requires that the replica is neither waiting nor admitted.
  void AddCandidate(Candidate candidate);
  // Updates the `copy_count` of an admitted replica. Removes the candidate and returns false if an active
  // resync has a lower one.
  bool RenewAdmission(ReplicaId replica_id, uint32_t copy_count);
  // Ends the wait or the admission, if any.
  void RemoveCandidate(ReplicaId replica_id);

  size_t GetAdmittedCount() const { return admitted_.size(); }
  size_t GetWaitingCount() const { return waiting_.size(); }

 private:
  struct Entry {
    Candidate candidate;
    MonotonicTime start_time;  // Of the wait or of the admission.
    bool is_active = true;
  };

  // Lower values go first.
  std::pair<uint32_t, double> GetRank(const Entry& entry) const;
  bool HasActiveResyncBelow(uint32_t copy_count) const;
  bool CanAdmit(const Entry& entry) const;
  void ScheduleAdmission();
  void AdmitCandidates();
  void PollActivity();

  EventLoop& loop_;
  const ReplicaConfig& config_;
  const std::function<bool()> is_contended_;
  std::list<Entry> waiting_;  // In arrival order.
  std::list<Entry> admitted_;
  Timer admission_timer_;
  Timer activity_timer_;
};

}  // namespace sidewinder
