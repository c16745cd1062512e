#pragma once

#include "policy/volume_health.h"

// What an operator's declaration of loss does to one volume.
//
// Usually nothing: the replica gets an ordinary replacement. Only an attach that cannot learn the last
// committed record needs more, namely the permission not to fence the replica. That permission is final: no
// host opens the replica again, and its data is kept for a salvage.
namespace sidewinder {

enum class LossRisk {
  kNone,        // A reliable replica is known to be in sync, or the loss was accepted earlier.
  kUncertain,   // The last owner cannot be asked, so it may have ejected the other replicas.
  kUnreliable,  // Every other in-sync replica is unavailable or damaged, or differs from a lost one.
  kLost,        // No other replica is in sync.
};

// The risk of losing all of `replica_ids`. `health` must come from AssessQueriedVolume.
LossRisk AssessReplicaLoss(const pb::VolumeRecord& volume, const VolumeHealth& health,
                           const Topology& topology, const IdList& replica_ids);

// Accepts LossRisk::kUncertain: lets an attach proceed without fencing `replica_id`. Returns false, and
// changes nothing, if the stored set has no other replica that is not lost: the volume is then intact if that
// replica ever returns.
bool AcceptReplicaLoss(pb::VolumeRecord& volume, ReplicaId replica_id, uint64_t unix_milliseconds);

}  // namespace sidewinder
