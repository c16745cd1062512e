#pragma once

#include <map>
#include <set>

#include "policy/replica_labels.h"

// Recovery after etcd was restored from a snapshot. A restored record may name an old owner, an old layout,
// and an old in-sync set with a clean flag. So nothing is granted, changed or deleted on its basis until it
// has been rebuilt from what the servers and hosts hold. See journal/etcd-restore.md.
namespace sidewinder {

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

// What the nodes hold. Collect it after the restore was recorded, when no set can grow any more.
class FleetInventory {
 public:
  // `report` must have been read before `replicas`.
  void AddServer(const pb::ServerRegistration& server, const pb::ServerReport& report,
                 const pb::ListReplicasReply& replicas);
  void AddHost(const std::string& host, const pb::HostStatus& status);

  // Whether every server has listed all of its disks that have not failed, or was declared lost since the
  // restore.
  bool IsComplete(const Topology& topology) const;

  // Rebuilds `volume` and flags it as verified. It adopts the owner, the generation and the layout, clears
  // the clean flag, and stores a superset of the in-sync set with version 0, so that any replica's record
  // wins. Fails with Unavailable, and changes nothing, while a server that may hold a newer record has not
  // answered, or while PlanLabelUpdate returns a replica.
  absl::Status VerifyVolume(pb::VolumeRecord& volume, const Topology& topology,
                            uint64_t unix_milliseconds) const;

  // A size that neither `volume` nor a host has may be that of an unfinished resize, stored on one disk.
  // Guests get it only after every working disk has listed it. Returns the labels to write before the next
  // inventory.
  LabelUpdate PlanLabelUpdate(const pb::VolumeRecord& volume, const Topology& topology) const;

  // True if the disks of `volume` were listed, and no node holds anything of it.
  bool WasDeleted(const pb::VolumeRecord& volume, const Topology& topology) const;
  // Of two volumes with one name, one was deleted before the other was created. That is the one in the
  // snapshot, unless only that one is attached, or it has more replicas left.
  bool IsSuccessor(VolumeId unknown_volume_id, VolumeId stored_volume_id) const;

  // Returns an unverified record for each volume outside `known_volume_ids` that existed before the restore.
  std::vector<pb::VolumeRecord> ListUnknownVolumes(const std::set<VolumeId>& known_volume_ids,
                                                   const Topology& topology) const;

 private:
  struct FoundReplica {
    pb::ReplicaLocation location;
    pb::ReplicaLabel label;
    pb::MembershipRecord record;
    uint64_t fence_generation = 0;
    bool is_disk_up = false;
    bool is_rolled_back = false;
    bool is_unconfirmed = false;
  };
  struct FoundVolume {
    // Returns null unless `host` serves the volume in the highest generation.
    const pb::AttachmentStatus* FindServingAttachment(const std::string& host) const;
    // True if the labels name only replicas that were found. Each replica is named in a label before it
    // enters the layout, so no other server can then hold one.
    bool HasAllReplicas() const;
    // Returns a server that a label names, and that the restored etcd has never heard of, or an empty string.
    std::string FindUnknownServer(const Topology& topology) const;

    std::map<ReplicaId, FoundReplica> replicas;
    std::map<std::string, pb::AttachmentStatus> attachments;  // By host.
    pb::MembershipRecord highest_record;
    uint64_t highest_generation = 0;
    pb::StoredGrant latest_grant;
  };

  // Adds the records in `volume` to what the nodes hold, since their disks may be older than the snapshot.
  FoundVolume CollectEvidence(const pb::VolumeRecord& volume) const;
  absl::Status CheckReplicasListed(const pb::VolumeRecord& volume, const FoundVolume& found,
                                   const Topology& topology) const;
  static bool WasReplaced(const pb::VolumeRecord& volume, const FoundVolume& found, ReplicaId replica_id);
  absl::Status AdoptLayout(pb::VolumeRecord& volume, const FoundVolume& found,
                           const Topology& topology) const;
  static void RemoveReplacedReplicas(pb::VolumeRecord& volume, const FoundVolume& found);
  static void ExcludeDeletedMembers(pb::VolumeRecord& volume, const FoundVolume& found);
  absl::Status AddFoundReplicas(pb::VolumeRecord& volume, const FoundVolume& found,
                                const Topology& topology) const;
  void AdoptHosts(pb::VolumeRecord& volume, const FoundVolume& found, const Topology& topology) const;

  std::map<VolumeId, FoundVolume> volumes_;
  std::set<std::string> listed_servers_;
  std::set<DiskId> listed_disk_ids_;
  std::set<std::string> listed_hosts_;
  bool has_unmounted_disk_ = false;
};

}  // namespace sidewinder
