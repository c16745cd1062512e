#include "policy/found_volume.h"

#include "protocol/messages.h"
#include "protocol/replica_label.h"

namespace sidewinder {
namespace {

NamedReplica ReadLabelEntry(const pb::ReplicaLabel& label, int index) {
  const auto has_bit = [&](uint32_t mask) { return ((mask >> index) & 1) != 0; };
  NamedReplica replica{.is_retiring = has_bit(label.retiring_mask()),
                       .is_incomplete = has_bit(label.incomplete_mask()),
                       .is_lost = has_bit(label.lost_mask())};
  if (index < std::min(label.server_hashes_size(), label.disk_hashes_size())) {
    replica.server_hash = label.server_hashes(index);
    replica.disk_hash = label.disk_hashes(index);
  } else if (index + 1 == label.replica_ids_size() && !label.newest_server().empty()) {
    replica.server_hash = HashServerName(label.newest_server());
  }
  return replica;
}

void AddLabel(FoundVolume& found, const pb::ReplicaLabel& label) {
  const auto get_order = [](const pb::ReplicaLabel& entry) {
    return std::pair(entry.layout_revision(), entry.etcd_revision());
  };
  if (label.layout_revision() < found.latest_label.layout_revision() || label.volume_name().empty()) return;
  if (label.layout_revision() > found.latest_label.layout_revision()) found.labelled_replicas.clear();
  const bool is_latest = get_order(label) >= get_order(found.latest_label);
  if (is_latest) found.latest_label = label;
  for (int index = 0; index < std::min<int>(label.replica_ids_size(), kMaxReplicaCount); ++index) {
    if (is_latest || !found.labelled_replicas.contains(label.replica_ids(index)))
      found.labelled_replicas[label.replica_ids(index)] = ReadLabelEntry(label, index);
  }
}

void AddStoredGrant(FoundVolume& found, const pb::StoredGrant& grant) {
  if (GetGrantVersion(grant) > GetGrantVersion(found.latest_grant)) found.latest_grant = grant;
  // A server of an earlier release stores fewer fields.
  if (GetGrantVersion(grant) == GetGrantVersion(found.latest_grant) &&
      grant.ByteSizeLong() > found.latest_grant.ByteSizeLong())
    found.latest_grant = grant;
  found.highest_generation = std::max(found.highest_generation, grant.generation());
}

}  // namespace

const pb::MembershipRecord& GetHighestEtcdRecord(const pb::VolumeRecord& volume) {
  return IsFromOwner(volume.membership()) ? volume.membership() : volume.highest_found_record();
}

uint64_t GetProvenSize(const pb::StoredReplica& stored) {
  pb::ReplicaLabel label;
  return std::max(stored.granted_size_bytes(),
                  label.ParseFromString(stored.label()) ? label.size_bytes() : 0);
}

uint64_t GetHighestGeneration(const pb::StoredReplica& stored) {
  return std::max({stored.fence().generation(), stored.grant().generation(), stored.min_generation()});
}

void FoundVolume::AddReplica(const pb::ServerRegistration& server, const pb::DiskReport& disk,
                             const pb::StoredReplica& stored) {
  FoundReplica& replica = replicas[stored.replica_id()];
  if (!replica.label.ParseFromString(stored.label())) replica.label.Clear();
  replica.record = stored.record();
  replica.snapshots = stored.snapshots();
  replica.fence_generation = stored.fence().generation();
  replica.may_lack_label_update = stored.may_lack_label_update();
  replica.is_clone = stored.is_clone();
  replica.is_open = stored.open();
  replica.is_rolled_back = stored.rolled_back();
  replica.is_rollback_unproven = stored.is_rollback_unproven();
  replica.is_unconfirmed = stored.is_unconfirmed();
  replica.is_disk_up = disk.state() == pb::DiskReport::UP;
  replica.has_disk_failed = disk.state() == pb::DiskReport::FAILED;
  replica.location.set_replica_id(stored.replica_id());
  replica.location.set_server(server.name());
  replica.location.set_data_address(server.data_address());
  replica.location.set_disk_id(stored.disk_id());
  replica.location.set_disk_index(disk.index());
  AddLabel(*this, replica.label);
  AddStoredGrant(*this, stored.grant());
  if (GetVersion(stored.record()) > GetVersion(highest_record)) highest_record = stored.record();
  highest_generation = std::max(highest_generation, GetHighestGeneration(stored));
  proven_size_bytes = std::max(proven_size_bytes, GetProvenSize(stored));
}

void FoundVolume::AddGrant(const pb::AccessGrant& grant) {
  AddStoredGrant(*this, MakeStoredGrant(grant));
  proven_size_bytes = std::max(proven_size_bytes, grant.size_bytes());
}

void FoundVolume::LimitClaimedSizes(uint64_t stored_size_bytes) {
  const auto limit_size = [&](auto& claim) {
    claim.set_size_bytes(std::min(claim.size_bytes(), std::max(proven_size_bytes, stored_size_bytes)));
  };
  for (auto& [replica_id, replica] : replicas) limit_size(replica.record);
  for (auto& [host, attachment] : attachments) limit_size(*attachment.mutable_assignment()->mutable_layout());
}

const pb::AttachmentStatus* FoundVolume::FindServingAttachment(const std::string& host) const {
  using Status = pb::AttachmentStatus;
  const auto entry = attachments.find(host);
  const Status::State state = entry == attachments.end() ? Status::STOPPED : entry->second.state();
  const bool is_serving = state == Status::HEALTHY || state == Status::DEGRADED || state == Status::RESYNCING;
  return is_serving && entry->second.generation() == highest_generation ? &entry->second : nullptr;
}

bool FoundVolume::MayBeMember(ReplicaId replica_id) const {
  return !IsFromOwner(highest_record) || IsInSync(highest_record, replica_id);
}

}  // namespace sidewinder
