#pragma once

#include <map>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "policy/found_volume.h"
#include "policy/revert.h"
#include "policy/topology.h"
#include "proto/admin.pb.h"

// The transitions of VolumeRecord.catalog. Those that take `unix_milliseconds` may raise the layout's
// revision; send the owner the result. See journal/snapshot-records.md.
namespace sidewinder {

// Of one volume, with those whose deletion is unfinished, so that no deletion is ever refused.
inline constexpr int kMaxSnapshotCount = 250;
// The same for a record that has adopted snapshots after a restore of etcd. A host's assignment has room for
// them.
inline constexpr int kMaxAdoptedSnapshotCount = 3 * kMaxSnapshotCount;
// After this time, the leader removes an unfinished creation or a hidden snapshot.
inline constexpr Duration kSnapshotRequestLifetime = 60s;

// What the servers have listed, for the replicas whose server has answered.
using ReplicaListings = std::map<ReplicaId, pb::StoredReplica>;

// False for a hidden snapshot, and until the cut is recorded, with those of its group.
inline bool IsSnapshotVisible(const pb::SnapshotRecord& snapshot) {
  return snapshot.snapshot_id() != 0 && !snapshot.name().empty() && snapshot.group_request_id() == 0;
}
inline bool IsSnapshotPending(const pb::SnapshotRecord& snapshot) { return snapshot.snapshot_id() == 0; }
// True if the volume's owner and servers must support snapshots.
inline bool UsesSnapshots(const pb::VolumeRecord& volume) { return !volume.catalog().snapshots().empty(); }

bool IsSnapshotExpired(const pb::SnapshotRecord& snapshot, uint64_t unix_milliseconds);
absl::StatusOr<const pb::SnapshotRecord*> FindSnapshotByName(const pb::VolumeRecord& volume,
                                                             const std::string& name);
// Returns null if there is none.
const pb::SnapshotRecord* FindSnapshotByRequest(const pb::VolumeRecord& volume, uint64_t request_id);

// Sets the fields about snapshots and the revert.
void DescribeCatalog(const pb::VolumeRecord& volume, pb::admin::Volume& description);

// Returns FailedPrecondition with the corrective action.
absl::Status CheckNoSnapshots(const pb::VolumeRecord& volume);

// Adds a pending snapshot. An empty `name` makes it hidden.
absl::Status BeginSnapshot(pb::VolumeRecord& volume, const std::string& name, uint64_t request_id,
                           uint64_t unix_milliseconds);
// Requires a pending snapshot.
pb::SnapshotOrder MakeCutOrder(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot);
// NotFound if the record lacks the snapshot, and Unavailable if it may be about to get it.
absl::StatusOr<pb::SnapshotOrder> MakeBackfillOrder(const pb::VolumeRecord& volume, SnapshotId snapshot_id);
// Completes the pending snapshot of `request_id`. Does nothing unless the cut is CutVerdict::kPending.
void RecordCut(pb::VolumeRecord& volume, uint64_t request_id, const pb::CreateSnapshotReply& cut);
// Removes every snapshot that `matches`, pending or not, and orders the deletion of its copies.
void RemoveSnapshotsIf(pb::VolumeRecord& volume, absl::FunctionRef<bool(const pb::SnapshotRecord&)> matches,
                       uint64_t unix_milliseconds);
// Refuses the target of a revert.
absl::Status RemoveNamedSnapshot(pb::VolumeRecord& volume, const std::string& name,
                                 uint64_t unix_milliseconds);

// Appends its id to the name of a snapshot of ListOutdatedGroupMembers. A repeated call does nothing.
void RenameOutdatedGroupMember(pb::VolumeRecord& volume, SnapshotId snapshot_id);

// Updates the holders, and records the unknown copies that ClassifyCut accepts. `listings` must have been
// read after `volume`.
void ApplySnapshotListings(pb::VolumeRecord& volume, const ReplicaListings& listings);
// Orders the deletion of the complete copies of `stored` that the catalog lacks.
void DeleteUnknownSnapshots(pb::VolumeRecord& volume, const pb::StoredReplica& stored,
                            uint64_t unix_milliseconds);
// Drops the orders to delete snapshots that no replica has. Requires that the owner had the layout before
// `listings` were read.
void DropSnapshotTombstones(pb::VolumeRecord& volume, const ReplicaListings& listings,
                            uint64_t unix_milliseconds);

// After a restore of etcd: gives `rebuilt`, which was derived from `stored`, the snapshots and the revert
// that the servers hold.
void AdoptSnapshots(const pb::VolumeRecord& stored, const FoundVolume& found, pb::VolumeRecord& rebuilt,
                    uint64_t unix_milliseconds);

}  // namespace sidewinder
