#include "policy/replica_labels.h"

#include <fmt/format.h>

#include "policy/layout_changes.h"
#include "protocol/messages.h"

namespace sidewinder {

LabelUpdate PlanLabels(const pb::VolumeRecord& volume, const Topology& topology) {
  LabelUpdate update{.layout = volume.layout()};
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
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
  bool has_labelled_member = false;
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (!IsInSync(volume.membership(), replica.replica_id())) continue;
    if (ContainsId(labelled_ids, replica.replica_id())) {
      has_labelled_member = true;
    } else {
      unlabelled_servers.push_back(replica.server());
    }
  }
  if (size_bytes <= volume.layout().size_bytes() || unlabelled_servers.empty() ||
      (volume.clean() && has_labelled_member)) {
    return GrowVolume(volume, size_bytes, unix_milliseconds);
  }
  return absl::FailedPreconditionError(fmt::format(
      "{} has not stored the new size of volume {}; retry once it answers or its replica is ejected",
      fmt::join(unlabelled_servers, " and "), volume.layout().name()));
}

bool IsLabelOutdated(const pb::StoredReplica& stored, const pb::VolumeLayout& layout) {
  pb::ReplicaLabel label;
  if (!label.ParseFromString(stored.label())) return false;
  return label.size_bytes() < layout.size_bytes() ||
         (label.layout_revision() < layout.revision() &&
          !std::ranges::equal(label.replica_ids(), layout.replicas(), {}, {},
                              &pb::ReplicaLocation::replica_id));
}

}  // namespace sidewinder
