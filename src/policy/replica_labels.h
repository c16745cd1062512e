#pragma once

#include "policy/topology.h"

// Labels keep on the replicas what a restore of etcd must not lose: the volume's size, and which other
// replicas exist. Both are therefore written to labels before they are committed in etcd.
namespace sidewinder {

// The bit of ReplicaLabel.lost_mask for lost replicas outside the layout.
inline constexpr uint32_t kRemovedLostReplicaBit = 1U << kMaxReplicaCount;
// The position of VolumeLayout.replica_count in ReplicaLabel.retiring_mask.
inline constexpr int kReplicaCountShift = kMaxReplicaCount;
inline constexpr uint32_t kQuorumRequestedBit = 1U << (kReplicaCountShift + 2);
// The bits of ReplicaLabel.damage_mask.
inline constexpr uint32_t kUnreadableBit = 1;
inline constexpr uint32_t kMismatchBit = 2;

// `volume` is the record that etcd has at `position`. Both are empty during the creation.
pb::ReplicaLabel MakeReplicaLabel(const pb::VolumeLayout& layout, const pb::VolumeRecord& volume,
                                  const pb::EtcdPosition& position = {});
int GetLabelReplicaCount(const pb::ReplicaLabel& label);
pb::EtcdPosition GetLabelPosition(const pb::ReplicaLabel& label);

// The label of `layout`, to be written to `replicas`.
struct LabelUpdate {
  pb::VolumeLayout layout;
  std::vector<pb::ReplicaLocation> replicas;
};

// Labels the available replicas of `volume`.
LabelUpdate PlanLabels(const pb::VolumeRecord& volume, const Topology& topology);
// The same, with a label that also names `replacement`. It may enter this revision of the layout once one
// replica has accepted that label.
LabelUpdate PlanAnnouncement(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replacement,
                             const Topology& topology);

// Grows `volume` if the replicas `labelled_ids`, which have stored `size_bytes`, include every in-sync one.
absl::Status CommitResize(pb::VolumeRecord& volume, uint64_t size_bytes, const IdList& labelled_ids,
                          uint64_t unix_milliseconds);

bool IsLabelOutdated(const pb::StoredReplica& stored, const pb::VolumeRecord& volume);
// True if the labels of two versions of a record differ in more than their revision.
bool HasLabelChanged(const pb::VolumeRecord& previous, const pb::VolumeRecord& volume);

}  // namespace sidewinder
