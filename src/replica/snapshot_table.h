#pragma once

#include <set>

#include "base/event_loop.h"
#include "proto/data.pb.h"
#include "proto/replica.pb.h"
#include "protocol/frame.h"
#include "store/snapshot_store.h"
#include "store/store.h"

namespace sidewinder {

class DamageTracker;

// The snapshots of one store, in the terms of the data protocol and of the controller's calls. The caller
// checks that the requester may access the replica. A callback may run inside the call.
class SnapshotTable {
 public:
  explicit SnapshotTable(Store& store) : store_(store), snapshots_(store.GetSnapshotStore()) {}

  // Must precede every other call.
  void SetDamageTracker(DamageTracker& tracker) { damage_tracker_ = &tracker; }

  // Omits the copies that are being deleted. One whose deletion has failed counts as sealed.
  pb::SnapshotList ListCopies(ReplicaId replica_id) const;
  // Returns nothing if the disk has no snapshot, deleted ones included.
  std::optional<pb::SnapshotSummary> SummarizeCopies() const;

  // Deletes the sealed copies, since only the stream that sealed one knows whether it is valid. Lists the
  // rest, and as sealed each copy that a retry of the store has yet to create.
  pb::SnapshotList StartStream(ReplicaId replica_id);
  // Succeeds if the copy does not exist.
  void DeleteCopy(SnapshotKey key, StatusCallback callback);
  // Checks that a clone of `size_bytes` can inherit from the copy.
  absl::Status CheckCloneParent(SnapshotKey key, uint64_t size_bytes) const;
  // Adds to `allocation` what the clone has changed in `range`, if its parent is intact and the reply stays
  // small enough.
  void AddChangesSinceOrigin(ReplicaId replica_id, const pb::ReplicaMetadata::Origin& origin, ByteRange range,
                             pb::RangeList& allocation) const;

  // Serves ServerService.CompareSnapshots.
  absl::StatusOr<std::vector<ByteRange>> CompareCopies(SnapshotKey key, SnapshotId base_snapshot_id,
                                                       uint64_t offset) const;

  // These two serve FrameType::kSetSnapshot and kGetChanges.
  void ApplyRequest(ReplicaId replica_id, const pb::SetSnapshotRequest& request, StatusCallback callback);
  absl::StatusOr<pb::GetChangesReply> GetChanges(ReplicaId replica_id,
                                                 const pb::GetChangesRequest& request) const;
  // One of these two must succeed before StartSnapshotOperation.
  absl::Status CheckDiskRequest(const FrameHeader& request) const;
  absl::Status CheckSeal(ReplicaId replica_id, const pb::SnapshotDescription& description) const;
  // Bounds the copies that one order can create, and the bases of backfills. `sealing_ids` count as copies.
  absl::Status CheckCutCount(ReplicaId replica_id, SnapshotId snapshot_id,
                             std::span<const SnapshotId> sealing_ids) const;

 private:
  pb::SnapshotList ListCopies(ReplicaId replica_id, const std::map<SnapshotKey, RangeSet>& damage) const;
  absl::Status CheckUsage(uint64_t max_percent, uint64_t added_bytes = 0) const;
  std::optional<pb::SnapshotCopy> FindCopy(SnapshotKey key) const;

  Store& store_;
  SnapshotStore& snapshots_;
  DamageTracker* damage_tracker_ = nullptr;
  std::multiset<SnapshotKey> deleted_keys_;     // With a deletion outstanding.
  std::set<SnapshotKey> failed_deletion_keys_;  // The store may still delete these at any time.
  mutable uint64_t damage_list_count_ = 0;
};

// Runs a kSeal, or a request with kSnapshotFlag. `callback` gets the data read, or an empty buffer.
void StartSnapshotOperation(SnapshotStore& snapshots, ReplicaId replica_id, Frame request,
                            ResultCallback<Buffer> callback);

}  // namespace sidewinder
