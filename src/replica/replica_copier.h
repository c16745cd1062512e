#pragma once

#include <deque>
#include <map>

#include "replica/mounted_disk.h"

namespace sidewinder {

// Copies replicas within one disk, as background traffic. See ServerService.CopyReplica.
class ReplicaCopier {
 public:
  ReplicaCopier(EventLoop& loop, MountedDisk& disk) : loop_(loop), disk_(disk) {}

  // `callback` may run inside the call, and must not use the copier. A second call for a running copy ends
  // the wait of the first with Unavailable.
  void CopyReplica(ReplicaId source_id, ReplicaId target_id, StatusCallback callback);
  bool IsTarget(ReplicaId replica_id) const { return copies_.contains(replica_id); }

 private:
  struct Copy {
    ReplicaId source_id;
    ReplicaId target_id;
    StatusCallback callback;
    uint64_t listed_size = 0;
    std::deque<ByteRange> remaining_ranges;       // Allocated, below `listed_size` and not yet copied.
    std::vector<ByteRange> damaged_ranges;        // Not yet stored as unreadable.
    RangeSet failed_ranges;                       // They had a read error, and are read again after the rest.
    std::optional<MonotonicTime> retry_deadline;  // After it, a read error counts as damage.
    std::unique_ptr<Timer> retry_timer;
    FairQueue::StreamKey stream_key = 0;
  };

  // Fails if either replica is missing or a host has opened the target.
  absl::StatusOr<LocalReplica*> FindWritableTarget(ReplicaId source_id, ReplicaId target_id) const;
  // Leaves `remaining_ranges` empty only at the end of the source.
  void ListNextRanges(Copy& copy) const;
  // Returns false if `error`, the result of reading `range`, is not damage.
  bool SplitAtDamage(Copy& copy, ByteRange range, const absl::Status& error) const;
  void RetryFailedRanges(Copy& copy);
  void CopyNextRange(Copy& copy);
  void StartRequest(Copy& copy, Frame request, const FairQueue::StartedRequest& started);
  void FinishCopy(Copy& copy, absl::Status status);

  EventLoop& loop_;
  MountedDisk& disk_;
  std::map<ReplicaId, Copy> copies_;  // By target.
  CallbackScope scope_;
};

}  // namespace sidewinder
