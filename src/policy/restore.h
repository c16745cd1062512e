#pragma once

#include <map>
#include <set>

#include "base/write_mark.h"
#include "policy/found_volume.h"
#include "policy/replica_labels.h"

// Recovery after etcd was restored from a snapshot. A restored record may name an old owner, an old layout,
// and an old in-sync set with a clean flag. So nothing is granted, changed or deleted on its basis until it
// has been rebuilt from what the servers and hosts hold. A node's silence proves nothing: without evidence, a
// volume waits and names the reason. See docs/api.md.
namespace sidewinder {

// True if `stored` has a generation or a grant, which only a controller can issue, that `volume` lacks.
bool HasLaterGrant(const pb::VolumeRecord& volume, const pb::StoredReplica& stored);
// True if `stored` has history that `volume` lacks. Conclusive only if `volume` was read after the listing.
bool IsReplicaAheadOfEtcd(const pb::VolumeRecord& volume, const pb::StoredReplica& stored);

enum class TombstoneAction {
  kWait,     // A server refuses a delayed deletion by its record's version, and a rebuilt record has none.
  kDiscard,  // A restore has brought the replica back, or it is kept for a salvage.
  kDeleteReplica,  // And then discard the tombstone.
};

// `volume` is null if it was deleted.
TombstoneAction DecideTombstone(const pb::Tombstone& tombstone, const pb::VolumeRecord* volume,
                                uint64_t restore_id);

struct LateReplica {
  pb::ReplicaLocation location;
  bool is_lost = false;  // It may hold writes that the volume's other replicas lack.
};

// What the nodes hold. Collect it after the restore was recorded, when no set can grow any more.
class FleetInventory {
 public:
  // Without grants, as in plaintext, every host is trusted.
  explicit FleetInventory(bool uses_grants = false) : uses_grants_(uses_grants) {}

  // `report` must have been read before `replicas`.
  void AddServer(const pb::ServerRegistration& server, const pb::ServerReport& report,
                 const pb::ListReplicasReply& replicas);
  // `grants` are those of `status` that a controller has signed for `host`.
  void AddHost(const std::string& host, const pb::HostStatus& status,
               const std::vector<pb::AccessGrant>& grants = {});

  // Adds the records in `volume` to what the nodes hold, since their disks may be older than the snapshot,
  // and removes the claims of hosts that are invalid or unproven.
  FoundVolume CollectEvidence(const pb::VolumeRecord& volume) const;

  // Rebuilds `volume` and flags it as verified. It adopts the owner, the generation and the layout, clears
  // the clean flag, and stores a superset of the in-sync set with version 0, so that any replica's record
  // wins. While a later copy or an unknown owner may exist, or while PlanLabelUpdate returns a replica, it
  // fails with Unavailable and changes only `volume.recovery` and `volume.owner_membership`.
  absl::Status VerifyVolume(pb::VolumeRecord& volume, const Topology& topology,
                            uint64_t unix_milliseconds) const;

  // A size that neither `volume` nor a host has may be that of an unfinished resize, stored on one disk.
  // Guests get it only after every working disk has listed it. Returns the labels to write before the next
  // inventory.
  LabelUpdate PlanLabelUpdate(const pb::VolumeRecord& volume) const;

  // The methods below are defined in restore_search.cc.

  // Returns null unless `server` has listed all of its disks that have not failed.
  const pb::ServerReport* FindListedServer(const std::string& server) const;
  // Whether there are servers, and each is listed or was declared lost since the restore.
  bool IsComplete(const Topology& topology) const;

  bool WasDeleted(const pb::VolumeRecord& volume, const Topology& topology) const;
  // Returns an unverified record without replicas for each volume outside `known_volume_ids` whose creation
  // was committed, unless the servers show that it was deleted.
  std::vector<pb::VolumeRecord> ListUnknownVolumes(const std::set<VolumeId>& known_volume_ids,
                                                   const Topology& topology) const;
  // True if `unknown`, which has the name of `stored`, is proven to be the later volume. The record `stored`
  // was created at `create_revision`.
  bool IsSuccessor(const pb::VolumeRecord& unknown, const pb::VolumeRecord& stored, int64_t create_revision,
                   const Topology& topology) const;
  // Returns the former members that the verification of `volume` did not see.
  std::vector<LateReplica> ListLateReplicas(const pb::VolumeRecord& volume, const Topology& topology) const;

 private:
  using Recovery = pb::VolumeRecord::Recovery;

  bool IsClaimValid(const pb::VolumeRecord& volume, const pb::AttachmentStatus& claim) const;
  // Both set `recovery.wait_reason` unless no later copy of the volume can exist.
  void CheckReplicasListed(const pb::VolumeRecord& volume, const FoundVolume& found, const Topology& topology,
                           const pb::VolumeRecord& rebuilt, Recovery& recovery) const;
  void CheckServersListed(const Topology& topology, Recovery& recovery) const;
  void AwaitServer(uint32_t server_hash, const Topology& topology, Recovery& recovery) const;
  bool IsRemainderOfDeletion(const FoundVolume& found, const Topology& topology) const;

  bool uses_grants_;
  std::map<VolumeId, FoundVolume> volumes_;
  std::map<ReplicaId, VolumeId> volume_ids_by_replica_;
  std::set<VolumeId> deleted_volume_ids_;
  std::map<uint32_t, pb::ServerReport> listed_servers_;  // By HashServerName.
  std::set<uint32_t> listed_disk_hashes_;
  std::map<uint32_t, std::vector<WriteMark>> mount_histories_;  // By HashDiskId.
  std::set<std::string> listed_hosts_;
};

}  // namespace sidewinder
