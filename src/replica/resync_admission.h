#pragma once

#include <list>
#include <optional>

#include "base/event_loop.h"
#include "replica/disk_group.h"

namespace sidewinder {

// Admits a few resyncs to one target disk at a time, so that volumes become healthy one after another
// instead of all at the end. See journal/resync-admission.md.
class ResyncAdmission {
 public:
  struct Candidate {
    ReplicaId replica_id;
    uint64_t remaining_bytes;
    // Neither may call this object.
    Task admit_handler;
    // Returns whether the resync has used its admission since the last call. If not, it stays admitted but
    // does not count against the limit, so a stuck host blocks no other.
    absl::AnyInvocable<bool()> poll_activity;
  };

  ResyncAdmission(EventLoop& loop, DiskGroup& group)
      : loop_(loop), group_(group), config_(group.config()), admission_timer_(loop), activity_timer_(loop) {}

  // Requires that the replica is neither waiting nor admitted.
  void AddCandidate(Candidate candidate);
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
  double GetRank(const Entry& entry) const;
  bool CanAdmit(const Entry& entry) const;
  // Returns true if the server allows one admission now, and otherwise schedules a retry.
  bool TryAcquireAdmission();
  void ScheduleAdmission();
  void AdmitCandidates();
  void PollActivity();

  EventLoop& loop_;
  DiskGroup& group_;
  const ReplicaConfig& config_;
  std::list<Entry> waiting_;  // In arrival order.
  std::list<Entry> admitted_;
  std::optional<MonotonicTime> reserved_time_;  // A disk holds one reservation, so disks take turns.
  Timer admission_timer_;
  Timer activity_timer_;
};

}  // namespace sidewinder
