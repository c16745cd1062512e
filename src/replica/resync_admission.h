#pragma once

#include <list>
#include <optional>

#include "base/event_loop.h"
#include "replica/disk_group.h"

namespace sidewinder {

// Admits a few resyncs to one target disk at a time, so that volumes become healthy one after another
// instead of all at the end. A disk that would finish before the server's AdmissionWindow ends spreads its
// admissions over that window. See journal/resync-admission.md.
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

  ResyncAdmission(EventLoop& loop, DiskGroup& group, uint64_t disk_bandwidth);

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
    Duration cost;             // In the AdmissionWindow.
    double phase;              // Its random position in its slot, in [0, 1), so that disks do not coincide.
    bool is_active = true;
  };

  // The part of the AdmissionWindow that the next resync of this disk gets.
  struct Slot {
    MonotonicTime admission_time;
    MonotonicTime end_time;
  };

  // Lower values go first.
  double GetRank(const Entry& entry) const;
  bool CanAdmit(const Entry& entry) const;
  Slot ComputeSlot(const Entry& entry) const;
  // Returns true if `entry` may start now, and otherwise schedules a retry.
  bool TryAcquireAdmission(const Entry& entry);
  void ScheduleAdmission(Duration delay = {});
  void AdmitCandidates();
  void PollActivity();

  EventLoop& loop_;
  DiskGroup& group_;
  const ReplicaConfig& config_;
  const uint64_t disk_bandwidth_;
  std::list<Entry> waiting_;  // In arrival order.
  std::list<Entry> admitted_;
  MonotonicTime slot_start_time_;
  std::optional<MonotonicTime> reserved_time_;  // A disk holds one reservation, so disks take turns.
  Timer admission_timer_;
  Timer activity_timer_;
};

}  // namespace sidewinder
