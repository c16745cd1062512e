#pragma once

#include <map>
#include <optional>

#include "policy/volume_record.h"

// What the nodes hold of one volume after a restore of etcd.
namespace sidewinder {

struct FoundReplica {
  pb::ReplicaLocation location;
  pb::ReplicaLabel label;
  pb::MembershipRecord record;
  google::protobuf::RepeatedPtrField<pb::SnapshotCopy> snapshots;
  uint64_t fence_generation = 0;
  bool may_lack_label_update = false;
  bool is_disk_up = false;
  bool has_disk_failed = false;
  bool is_clone = false;
  bool is_open = false;
  bool is_rolled_back = false;
  bool is_rollback_unproven = false;
  bool is_unconfirmed = false;
};

// A replica as a label or a layout describes it. A hash is 0 if the label is of an earlier release.
struct NamedReplica {
  uint32_t server_hash = 0;
  uint32_t disk_hash = 0;
  bool is_retiring = false;
  bool is_incomplete = false;
  bool is_lost = false;
};

struct FoundVolume {
  void AddReplica(const pb::ServerRegistration& server, const pb::DiskReport& disk,
                  const pb::StoredReplica& stored);
  // `grant` must come from a controller.
  void AddGrant(const pb::AccessGrant& grant);

  // Lowers each size that a host has reported or stored to `proven_size_bytes`, or to `stored_size_bytes` if
  // that is larger.
  void LimitClaimedSizes(uint64_t stored_size_bytes);

  // Returns null unless `host` serves the volume in the highest generation.
  const pb::AttachmentStatus* FindServingAttachment(const std::string& host) const;
  // True if the highest record names the replica, or if no owner has stored a record.
  bool MayBeMember(ReplicaId replica_id) const;

  std::map<ReplicaId, FoundReplica> replicas;
  pb::ReplicaLabel latest_label;
  // From every label with the revision of `latest_label`, since each may announce another replacement.
  std::map<ReplicaId, NamedReplica> labelled_replicas;
  pb::MembershipRecord highest_record;
  uint64_t highest_generation = 0;
  pb::StoredGrant latest_grant;
  uint64_t proven_size_bytes = 0;  // The largest in a label or a grant.
  // Both by host. These are only the hosts' claims.
  std::map<std::string, pb::AttachmentStatus> attachments;
  std::map<std::string, uint64_t> removal_sequences;
};

const pb::MembershipRecord& GetHighestEtcdRecord(const pb::VolumeRecord& volume);

// The largest size that a controller has sent to the replica. Its server refuses writes beyond it.
uint64_t GetProvenSize(const pb::StoredReplica& stored);

// A grant refuses every earlier generation of another host, even if its own host never opened the replica.
uint64_t GetHighestGeneration(const pb::StoredReplica& stored);

}  // namespace sidewinder
