#pragma once

#include "policy/topology.h"

// A restore of etcd can adopt the cuts of several attempts of one group, which are of different instants.
// Only the last attempt can have succeeded, so only its snapshots keep their name.
namespace sidewinder {

struct OutdatedGroupMember {
  SharedVolume volume;
  SnapshotId snapshot_id = 0;
};

// Returns the adopted snapshots that share their group and name with one of a later attempt.
std::vector<OutdatedGroupMember> ListOutdatedGroupMembers(const FleetSnapshot& fleet);

}  // namespace sidewinder
