#pragma once

#include "absl/container/inlined_vector.h"
#include "policy/topology.h"

// Which replicas provably hold a snapshot, and which may hold one. The state `ready`, the guards of commands
// and every deletion of a replica decide by these functions. See journal/snapshot-copy-proof.md.
namespace sidewinder {

// True if the replica had a complete copy when it was last listed or cut.
bool IsSnapshotHolder(const pb::SnapshotRecord& snapshot, const pb::ReplicaLocation& replica);

// Returns null if the replica has not been listed since the last cut or deletion.
const pb::SnapshotCatalog::Listing* FindCatalogListing(const pb::VolumeRecord& volume,
                                                       const pb::ReplicaLocation& replica);
// True if the catalog has exactly the complete copies that the server of `replica` reports.
bool IsListingCurrent(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                      const Topology& topology);

// True if `replica` may hold snapshots that a restore of etcd has removed from the catalog.
bool MayHoldUnknownSnapshots(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                             const Topology& topology);

// FailedPrecondition while the volume may have such snapshots.
absl::Status CheckSnapshotsListed(const pb::VolumeRecord& volume, const Topology& topology);

// The copies of all snapshots on one stored replica. Points into the volume's record and the topology.
struct ReplicaCopies {
  // True if its copy of `snapshot` can be read now. In the layout, the owner's word suffices for that.
  bool IsAvailable(const pb::SnapshotRecord& snapshot) const;
  // Returns 0 for a copy without known damage, and nothing if its server has not described the damage.
  std::optional<uint64_t> GetDamageDigest(const pb::SnapshotRecord& snapshot) const;
  bool HasDamage(const pb::SnapshotRecord& snapshot) const { return GetDamageDigest(snapshot) != 0U; }
  // True if `other` can read no sector of `snapshot` that is known to be unreadable here.
  bool CoversSectors(const pb::SnapshotRecord& snapshot, const ReplicaCopies& other) const;
  // True if its server proves a copy of `snapshot` that can take the role of `other`'s. With `is_permanent`,
  // a read error of `other` does not prove that its sector is lost.
  bool CanReplace(const pb::SnapshotRecord& snapshot, const ReplicaCopies& other, bool is_permanent) const;

  const pb::ReplicaLocation* location = nullptr;
  ReplicaCondition condition = ReplicaCondition::kAvailable;
  SnapshotReport report;
  const pb::DamageSummary* damage = nullptr;  // Never null.
  bool is_in_layout = false;
  bool is_readable = false;   // Its disk serves reads, and it is not rolled back.
  bool is_confirmed = false;  // Its server's last report agrees with the catalog.
};
using VolumeCopies = absl::InlinedVector<ReplicaCopies, kMaxReplicaCount>;

ReplicaCopies AssessReplicaCopies(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                                  const Topology& topology);
// In the order of ListStoredReplicas.
VolumeCopies AssessVolumeCopies(const pb::VolumeRecord& volume, const Topology& topology);

// True if the volume's count of servers have an available copy that lacks no sector of another copy.
bool IsSnapshotReady(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot,
                     const VolumeCopies& copies);

}  // namespace sidewinder
