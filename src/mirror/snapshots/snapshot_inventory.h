#pragma once

#include <array>

#include "mirror/mirror_context.h"
#include "store/snapshot_store.h"

namespace sidewinder {

// Names one stream of a replica. Unlike a reference, it may outlive both.
class StreamHandle {
 public:
  StreamHandle() = default;
  explicit StreamHandle(const Replica& replica)
      : replica_id_(replica.id()), stream_number_(replica.link.stream_number()) {}

  ReplicaId replica_id() const { return replica_id_; }
  // Returns null once the stream has ended, or the replica is rolled back.
  Replica* FindReplica(const ReplicaSet& replicas) const;

 private:
  ReplicaId replica_id_ = 0;
  uint64_t stream_number_ = 0;
};

// True if the mirror accepts writes, and its in-sync replicas differ by at most the pending ones.
bool CanSubmitToEqualReplicas(const MirrorContext& context);

// Returns the error of a snapshot request's reply, with the name of its server.
absl::Status GetSnapshotReplyStatus(const std::string& server, const Frame& reply);

// Which replica has which snapshots, by its server's last list. A controller deletes copies without telling
// the owner, so a list can be outdated: requests for such a copy fail, and lists are refreshed regularly.
class SnapshotInventory {
 public:
  explicit SnapshotInventory(MirrorContext& context) : context_(context) {}

  void RecordOpen(const Replica& replica);
  // Refreshes the lists as due.
  void Advance();
  void RequestRefresh();
  // True until each listed replica has answered a RequestRefresh.
  bool IsRefreshDue() const;

  // True until a list has had a copy or is refreshed, so that volumes without snapshots skip all other work.
  bool IsUnused() const { return is_unused_; }
  // Changes with each list.
  uint64_t version() const { return version_; }

  // The usable replicas whose servers support snapshots.
  ReplicaMask GetListedMask() const;
  // The replicas with an unanswered request that changes a copy. Their lists are about to change.
  ReplicaMask GetBusyMask() const;
  // True unless a replica that may return could have further snapshots.
  bool AreAllListed(ReplicaMask ignored_mask = 0) const;
  // The last list of a replica, even of an ended stream.
  const pb::SnapshotList& GetList(const Replica& replica) const;
  // The listed replicas with a readable copy. 0 for a snapshot that the layout names as deleted.
  ReplicaMask GetHolderMask(SnapshotId snapshot_id) const;
  // The snapshots with a holder, backfill bases included. The pointers are valid until the next reply.
  std::map<SnapshotId, const pb::SnapshotDescription*> ListSnapshots() const;
  bool IsDeleted(SnapshotId snapshot_id) const;
  // For a copy that no controller knows, which must not hold up the backfills of other snapshots.
  void PostponeBackfills(SnapshotId snapshot_id);
  bool AreBackfillsPostponed(SnapshotId snapshot_id) const;

  // Notes what a read has found. It applies to each snapshot of the replica, since any may share the sectors.
  void RecordDamage(const Replica& replica, const std::vector<ByteRange>& ranges);
  // The damage that reads and lists have named, and that no repair has taken yet.
  std::map<SnapshotKey, RangeSet>& damage() { return damage_; }

  // Requires a listed replica. The reply updates its list, runs `callback`, and wakes the mirror.
  void SendRequest(Replica& replica, const pb::SetSnapshotRequest& request, StatusCallback callback);

 private:
  struct Entry {
    ReplicaId replica_id = 0;
    pb::SnapshotList list;
    MonotonicTime refresh_time;
    bool is_refreshing = false;
    int outstanding_change_count = 0;
  };

  void RecordList(const Replica& replica, pb::SnapshotList list);

  MirrorContext& context_;
  std::array<Entry, kMaxReplicaCount> entries_;  // By slot.
  std::map<SnapshotKey, RangeSet> damage_;
  std::map<SnapshotId, MonotonicTime> backfill_retry_times_;
  bool is_unused_ = true;
  uint64_t version_ = 0;
  CallbackScope scope_;
};

pb::SetSnapshotRequest MakeSnapshotRequest(pb::SetSnapshotRequest::Action action, SnapshotId snapshot_id);

}  // namespace sidewinder
