#pragma once

#include <list>

#include "tests/simulation/world/stored_snapshots.h"

namespace sidewinder {

// What a controller would send to the owner, for a snapshot that etcd does not record.
pb::CreateSnapshotRequest MakeOrderedRequest(const pb::VolumeLayout& layout, uint64_t request_id);

// Makes a controller's calls about the snapshots of one volume directly, and checks their copies.
//
// A snapshot must equal one atomic read of the whole volume between its request and its reply. All copies of
// one id must be equal, also if the request failed.
class SnapshotTracker {
 public:
  struct Request {
    uint64_t request_id = 0;
    LinearizabilityChecker::OperationId read_id = 0;
    std::optional<absl::StatusOr<pb::CreateSnapshotReply>> reply;  // Set when the call has ended.
    std::optional<LinearizabilityChecker> history;                 // As of a reply of the current owner.

    SnapshotId GetSnapshotId() const { return history ? (*reply)->description().snapshot_id() : 0; }
  };

  SnapshotTracker(World& world, VolumeId volume_id) : world_(world), volume_id_(volume_id) {}
  virtual ~SnapshotTracker() = default;

  // The call fails at once if the volume has no running owner.
  const Request& StartSnapshot();
  // Adds a tombstone. RepeatDeletions deletes the copies.
  void DeleteSnapshot(SnapshotId snapshot_id);
  // Stores the tombstones in etcd, and deletes their copies and those of failed requests.
  virtual void RepeatDeletions();
  // Those that have succeeded and are not deleted, oldest first.
  std::vector<SnapshotId> ListSnapshots() const;

  // The replicas of the layout whose servers list a complete copy.
  std::vector<pb::ReplicaLocation> ListHolders(SnapshotId snapshot_id);
  // True if each snapshot is on every replica or on none, and no other copy exists.
  bool AreCopiesComplete();
  // One line per copy.
  std::string DescribeCopies();
  // Reports a violation if a copy of `snapshot_id` is wrong, or with 0, of any snapshot.
  void CheckCopies(SnapshotId snapshot_id = 0);
  // Reports a violation if a replica has lost a copy that it confirmed.
  virtual void CheckDurability();
  // Requires a CheckCopies that has found a copy.
  const LinearizabilityChecker::Contents& GetContents(SnapshotId snapshot_id) const {
    return contents_.at(snapshot_id);
  }

  // Detaches the volume, reverts it, and attaches it to a guest again. `inject_fault` runs at intervals
  // meanwhile. Requires a guest without requests.
  void RevertVolume(SnapshotId snapshot_id, absl::FunctionRef<void()> inject_fault);

 protected:
  static constexpr Duration kRevertTimeout = 120s;

  World& world_;
  const VolumeId volume_id_;
  std::list<Request> requests_;

 private:
  // Destroying `callback` fails the request.
  virtual void SendRequest(uint64_t request_id, ResultCallback<pb::CreateSnapshotReply> callback);
  // Requires a volume without a guest.
  virtual absl::Status RunRevert(SnapshotId snapshot_id, absl::FunctionRef<void()> inject_fault);
  void FinishRequest(Request& request, absl::StatusOr<pb::CreateSnapshotReply> reply);
  // Returns nothing if the server is down or lacks the replica.
  std::optional<pb::StoredReplica> FindStoredReplica(const pb::ReplicaLocation& replica);
  absl::Status CheckCopy(const StoredSnapshot& copy);
  void SetRevertTarget(SnapshotId snapshot_id);

  std::set<SnapshotId> deleted_ids_;
  std::map<SnapshotId, LinearizabilityChecker::Contents> contents_;  // Of the least damaged copy so far.
  CallbackScope scope_;
};

}  // namespace sidewinder
