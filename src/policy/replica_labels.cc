#include "policy/replica_labels.h"

#include <fmt/format.h>

#include "policy/etcd_restart.h"
#include "policy/layout_changes.h"
#include "protocol/messages.h"
#include "protocol/replica_label.h"

namespace sidewinder {
namespace {

// The part of a label that describes the replicas and the limits.
std::string SerializeLabelContent(pb::ReplicaLabel label) {
  label.clear_size_bytes();
  label.clear_layout_revision();
  label.clear_etcd_term_id();
  label.clear_etcd_revision();
  return label.SerializeAsString();
}

}  // namespace

pb::ReplicaLabel MakeReplicaLabel(const pb::VolumeLayout& layout, const pb::VolumeRecord& volume,
                                  const pb::EtcdPosition& position) {
  pb::ReplicaLabel label;
  label.set_etcd_term_id(position.term_id());
  label.set_etcd_revision(position.revision());
  label.set_volume_name(layout.name());
  if (layout.is_disk_serial_explicit()) label.set_explicit_disk_serial(layout.disk_serial());
  label.set_size_bytes(layout.size_bytes());
  label.set_layout_revision(layout.revision());
  label.set_revert_snapshot_id(layout.revert_snapshot_id());
  label.set_revert_sequence(layout.revert_sequence());
  label.set_iops_limit(layout.iops_limit());
  label.set_bytes_per_second_limit(layout.bytes_per_second_limit());
  label.set_retiring_mask((layout.replica_count() << kReplicaCountShift) |
                          (layout.is_quorum_requested() ? kQuorumRequestedBit : 0));
  label.set_damage_mask((volume.unreadable().total_bytes() > 0 ? kUnreadableBit : 0) |
                        (volume.last_scrub().mismatch_bytes() > 0 ? kMismatchBit : 0));
  for (const pb::ReplicaLocation& replica : layout.replicas()) {
    const ReplicaId replica_id = replica.replica_id();
    const uint32_t bit = 1U << label.replica_ids_size();
    const bool is_replacement = volume.has_layout() && FindReplica(volume, replica_id) == nullptr;
    if (replica.retiring()) label.set_retiring_mask(label.retiring_mask() | bit);
    if (is_replacement || ContainsId(volume.incomplete_replica_ids(), replica_id))
      label.set_incomplete_mask(label.incomplete_mask() | bit);
    label.add_replica_ids(replica_id);
    label.add_server_hashes(HashServerName(replica.server()));
    label.add_disk_hashes(HashDiskId(replica.disk_id()));
  }
  if (volume.may_lack_lost_replica_id()) label.set_lost_mask(kRemovedLostReplicaBit);
  for (const ReplicaId replica_id : layout.lost_replica_ids()) {
    const auto index = std::ranges::find(label.replica_ids(), replica_id) - label.replica_ids().begin();
    label.set_lost_mask(label.lost_mask() |
                        (index < label.replica_ids_size() ? 1U << index : kRemovedLostReplicaBit));
  }
  return label;
}

int GetLabelReplicaCount(const pb::ReplicaLabel& label) {
  pb::VolumeLayout layout;
  layout.set_replica_count((label.retiring_mask() & ~kQuorumRequestedBit) >> kReplicaCountShift);
  return GetReplicaCount(layout);
}

pb::EtcdPosition GetLabelPosition(const pb::ReplicaLabel& label) {
  pb::EtcdPosition position;
  position.set_term_id(label.etcd_term_id());
  position.set_revision(label.etcd_revision());
  return position;
}

LabelUpdate PlanLabels(const pb::VolumeRecord& volume, const Topology& topology) {
  LabelUpdate update{.layout = volume.layout()};
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (IsAuditPending(topology, replica)) continue;
    if (topology.GetReplicaCondition(volume, replica) == ReplicaCondition::kAvailable ||
        topology.IsReplicaReadOnly(volume, replica))
      update.replicas.push_back(replica);
  }
  return update;
}

LabelUpdate PlanAnnouncement(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replacement,
                             const Topology& topology) {
  LabelUpdate update = PlanLabels(volume, topology);
  *update.layout.add_replicas() = replacement;
  return update;
}

absl::Status CommitResize(pb::VolumeRecord& volume, uint64_t size_bytes, const IdList& labelled_ids,
                          uint64_t unix_milliseconds) {
  std::vector<std::string> unlabelled_servers;
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (IsInSync(volume.membership(), replica.replica_id()) &&
        !ContainsId(labelled_ids, replica.replica_id()))
      unlabelled_servers.push_back(replica.server());
  }
  if (size_bytes <= volume.layout().size_bytes() || unlabelled_servers.empty()) {
    return GrowVolume(volume, size_bytes, unix_milliseconds);
  }
  return absl::FailedPreconditionError(fmt::format(
      "{} has not stored the new size of volume {}; retry once it answers or its replica is ejected",
      fmt::join(unlabelled_servers, " and "), volume.layout().name()));
}

bool IsLabelOutdated(const pb::StoredReplica& stored, const pb::VolumeRecord& volume) {
  pb::ReplicaLabel label;
  if (!label.ParseFromString(stored.label())) return false;
  return label.size_bytes() < volume.layout().size_bytes() ||
         label.etcd_term_id() < std::max<uint64_t>(volume.restore_id(), 1) ||
         (label.layout_revision() <= volume.layout().revision() &&
          SerializeLabelContent(label) != SerializeLabelContent(MakeReplicaLabel(volume.layout(), volume)));
}

bool HasLabelChanged(const pb::VolumeRecord& previous, const pb::VolumeRecord& volume) {
  return SerializeLabelContent(MakeReplicaLabel(previous.layout(), previous)) !=
         SerializeLabelContent(MakeReplicaLabel(volume.layout(), volume));
}

}  // namespace sidewinder
