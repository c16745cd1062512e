#pragma once

#include "policy/found_volume.h"
#include "policy/topology.h"

// The transitions of a volume's record during a revert to a snapshot.
namespace sidewinder {

inline bool IsBeingReverted(const pb::VolumeRecord& volume) {
  return volume.catalog().revert_snapshot_id() != 0;
}
// Returns FailedPrecondition with the corrective action.
absl::Status CheckNotReverting(const pb::VolumeRecord& volume);

// A revert has three steps: the copy, the removal of its target from the labels, and its end. Its start
// revokes every client.
absl::Status BeginRevert(pb::VolumeRecord& volume, SnapshotId snapshot_id, uint64_t unix_milliseconds);
void FinishRevertCopy(pb::VolumeRecord& volume, uint64_t unix_milliseconds);
// Takes the place of FinishRevertCopy after an error.
absl::Status AbandonFailedRevert(pb::VolumeRecord& volume, SnapshotId snapshot_id,
                                 uint64_t unix_milliseconds);
// `labelled_ids` have stored a label of `volume` since FinishRevertCopy.
void RecordRevertLabels(pb::VolumeRecord& volume, const IdList& labelled_ids);

// After a restore of etcd: gives `rebuilt`, which was derived from `stored`, the revert that the servers
// hold.
void AdoptRevert(const pb::VolumeRecord& stored, const FoundVolume& found, pb::VolumeRecord& rebuilt,
                 uint64_t unix_milliseconds);

}  // namespace sidewinder
