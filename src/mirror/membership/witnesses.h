#pragma once

#include <optional>

#include "base/types.h"
#include "base/write_mark.h"
#include "proto/snapshot.pb.h"
#include "proto/volume.pb.h"

// The two holders of a volume's membership record other than its replicas.
namespace sidewinder {

// One volume's memory-backed state file. It survives the daemon but not the machine. Each call is
// synchronous, does not block, and is atomic against a kill of the process.
class StateFile {
 public:
  virtual ~StateFile() = default;

  // Returns nothing if the file is missing, corrupt, a copy or from another boot.
  virtual std::optional<pb::MirrorState> LoadState() = 0;
  virtual void StoreState(const pb::MirrorState& state) = 0;
  // Removes the state and the marks.
  virtual void EraseState() = 0;
  // Keeps the record of a clean detach for the next daemon, until the next StoreState or EraseState.
  virtual void StoreDetachRecord(const pb::MembershipRecord& /*record*/) {}

  // Returns WriteMark{} if no slot holds `replica_id`.
  virtual WriteMark LoadMark(ReplicaId replica_id) = 0;
  // Called for every acknowledgement, so it must cost only a few memory stores. `slot_index` <
  // kMaxReplicaCount.
  virtual void StoreMark(int slot_index, ReplicaId replica_id, WriteMark mark) = 0;
};

// One volume's record in etcd, reached through any controller. Each call is one attempt that ends within a
// few seconds; the mirror retries. PermissionDenied is final: the volume is gone, has another owner or has a
// higher generation. After any other error the outcome is unknown. Callbacks may outlive the mirror.
class ControlPlane {
 public:
  virtual ~ControlPlane() = default;

  // The attach transaction. A repeat with the same `session_id` returns the same grant. A reply with
  // `conflicting_generation` grants nothing, and names the `expected_generation` for the next attempt.
  virtual void AcquireVolume(uint64_t session_id, uint64_t expected_generation,
                             ResultCallback<pb::Grant> callback) = 0;
  // What servers require of this host: the latest Grant::signed_grant. Needs no controller.
  virtual std::string GetSignedGrant() const { return ""; }
  // A linearizable read for an owner. PermissionDenied also if `generation` has detached.
  // The record lacks quorum_generation while the controller cannot rule out that etcd's data is an old copy.
  virtual void FetchRecord(uint64_t generation, ResultCallback<pb::MembershipRecord> callback) = 0;
  // Succeeds if etcd now holds `record`. Fails with FailedPrecondition if it holds a higher version of the
  // same generation, or if `record` names a replica that is no longer in the layout. Fails with
  // Unavailable if its verification_id is outdated.
  virtual void ReportRecord(const pb::MembershipRecord& record, StatusCallback callback) = 0;
  // Sets the clean flag, and stores `record`. If etcd holds a higher version, it takes only the later marks.
  // A record without members restores the flag that the grant of its generation had.
  virtual void ReportDetach(const pb::MembershipRecord& record, StatusCallback callback) = 0;
  // Returns the signed order for further copies of a snapshot. NotFound if the volume's record lacks it.
  virtual void FetchBackfillOrder(const pb::SnapshotDescription& snapshot,
                                  ResultCallback<pb::BackfillOrder> callback) = 0;
};

}  // namespace sidewinder
