#pragma once

#include "policy/topology.h"
#include "protocol/export_volume.h"

// Where a snapshot can be cloned. A *copy volume* puts it on one further disk: it is a clone that no guest
// can attach, which gets a snapshot of its own once a replica has moved there. Its name says what it copies,
// so a restore of etcd recovers it like any volume. See journal/clone-spreading.md.
namespace sidewinder {

inline constexpr char kCopyVolumePrefix[] = "snapshot-copy.";
inline constexpr char kCopySnapshotName[] = "copy";

// A copy of a snapshot's contents.
struct CloneParent {
  pb::ReplicaLocation replica;
  SnapshotId snapshot_id = 0;         // In a copy volume, that of its own snapshot.
  SnapshotId origin_snapshot_id = 0;  // GetContentId of the snapshot whose contents it has.
};

// Other volumes refer to a snapshot only by this id, since two volumes can have equal snapshot ids.
SnapshotId GetContentId(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot);

// A number completes it to the name of a copy volume.
std::string MakeCopyVolumePrefix(SnapshotId content_id);
// Returns the content id, or 0 unless `name` is that of a copy volume.
SnapshotId ParseCopyVolumeName(std::string_view name);
inline bool IsCopyVolume(const pb::VolumeRecord& volume) {
  return ParseCopyVolumeName(volume.layout().name()) != 0;
}
// True for copy volumes and export volumes, which lists and counts omit.
inline bool IsHiddenVolume(const pb::VolumeRecord& volume) {
  return IsCopyVolume(volume) || IsExportVolumeName(volume.layout().name());
}
// InvalidArgument for the name of a hidden volume.
absl::Status CheckNotCopyVolume(const std::string& name);

// Returns one available source per disk: those of `volume`, and then those of the snapshot's `copy_volumes`.
// Without any, returns the copies on replicas that only a host has called rolled back.
std::vector<CloneParent> ListCloneParents(const pb::VolumeRecord& volume, const pb::SnapshotRecord& snapshot,
                                          const std::vector<SharedVolume>& copy_volumes,
                                          const Topology& topology);

// Returns the first `count` of `sources` that are in different failure domains, and if there are fewer,
// further ones on different servers.
std::vector<CloneParent> SelectSeparateParents(const std::vector<CloneParent>& sources, int count,
                                               const Topology& topology);

// True if the leader can move a clone's replica of `size_bytes` off a disk that it takes beyond the
// overcommit limit.
bool CanRelieveOvercommit(const Topology& topology, double overcommit_ratio, uint64_t size_bytes);

}  // namespace sidewinder
