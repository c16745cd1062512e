#pragma once

#include "policy/volume_record.h"
#include "proto/snapshot.pb.h"

// What a complete copy means that the volume's record lacks. Its description is the word of one server, or of
// a host before 3.1.0, so it decides only about that copy. See journal/snapshot-orders.md.
namespace sidewinder {

enum class CutVerdict {
  kKnown,        // The record has the snapshot, or its deletion.
  kPending,      // It completes a pending snapshot.
  kRestored,     // A restore of etcd may have lost its record.
  kAbandoned,    // Its request has ended without it.
  kUnexplained,  // It is neither listed nor deleted. A restore that is declared later adopts it.
};

// True from the verification after a restore of etcd until all replicas have been listed together.
inline bool AwaitsSnapshotAdoption(const pb::VolumeRecord& volume) {
  return volume.adopted_verification_id() != volume.layout().verification_id() ||
         !volume.unlisted_replica_ids().empty();
}

// kAbandoned is final if `volume` was read after `cut` was listed.
CutVerdict ClassifyCut(const pb::VolumeRecord& volume, const pb::SnapshotDescription& cut);

// True if the leader deletes `copy`.
bool IsCopyUnused(const pb::VolumeRecord& volume, const pb::SnapshotCopy& copy);

}  // namespace sidewinder
