#pragma once

#include "policy/move_plan.h"

// Spreads the clones of one snapshot over the cluster, and moves clones off disks that they have taken beyond
// the overcommit limit. Deterministic, and keeps no state. See journal/clone-spreading.md.
namespace sidewinder {

// A snapshot with more clones gets copy volumes.
inline constexpr int kMaxUnspreadCloneCount = 24;

// A change to a copy volume, other than its move.
struct CopyVolumeStep {
  enum class Kind { kCreate, kSnapshot, kDelete };

  Kind kind{};
  std::string name;
  VolumeId volume_id = 0;  // For kDelete.
  // For kCreate.
  uint64_t size_bytes = 0;
  std::vector<CloneParent> sources;
};

// A snapshot that has many clones, or has copy volumes.
struct CloneFamily {
  SharedVolume volume;
  const pb::SnapshotRecord* snapshot = nullptr;  // Null if it has been deleted.
  std::vector<SharedVolume> copy_volumes;
  int clone_count = 0;
  absl::flat_hash_map<DiskId, int> replica_counts;  // Of the clones, once their moves have ended.
};

struct CloneCensus {
  // True if AddCloneMoves may have anything to do.
  bool NeedsPlan() const;

  std::map<SnapshotId, CloneFamily> families;  // By GetContentId.
  bool has_overcommitted_clone = false;
};

CloneCensus CountClones(const FleetSnapshot& fleet, double overcommit_ratio);

// Requires that no restore of etcd is in progress, since the snapshot of a copy volume may then be missing.
std::vector<CopyVolumeStep> PlanCopyVolumeDeletions(const CloneCensus& census, const Topology& topology,
                                                    uint64_t unix_milliseconds);

// Adds the moves of copy volumes and clones to `plan`, and returns the other steps.
std::vector<CopyVolumeStep> AddCloneMoves(const CloneCensus& census, double overcommit_ratio, MovePlan& plan,
                                          std::mt19937_64& random);

}  // namespace sidewinder
