#pragma once

#include "policy/topology.h"

// While etcd and every controller are stopped, etcd's data can be replaced by an old copy, and nodes that
// restart too cannot show that. Four things trust etcd without asking every replica: the attach of a clean
// volume, a takeover in quorum mode, the size in a new attachment, and the choice of a name. They wait until
// the servers that could refute them are audited, most nodes have shown that they ran throughout, or an
// operator confirms the data.
namespace sidewinder {

// Call after `term_id` has begun. Each restart of etcd raises `raft_term`. A record without one is trusted.
void RecordRaftTerm(pb::ClusterRecord& cluster, uint64_t term_id, uint64_t raft_term);

// True if a node that presents `position`, which etcd has, kept it through the unconfirmed restart.
bool IsRestartWitness(const pb::EtcdPosition& position, const pb::ClusterRecord& cluster);
// Ends the unconfirmed restart of `term_id` once over half of `node_count` nodes are witnesses.
void AddRestartWitnesses(pb::ClusterRecord& cluster, uint64_t term_id, size_t witness_count,
                         size_t node_count);

// True while the label of `replica` may show that etcd's data is an old copy, so it must not be overwritten.
bool IsAuditPending(const Topology& topology, const pb::ReplicaLocation& replica);

// Returns Unavailable if a replica that has not been audited could refute the clean flag of `volume`.
absl::Status CheckCleanFlagCurrent(const pb::VolumeRecord& volume, const Topology& topology);
// Returns Unavailable if a replica that has not been audited could show a larger size of `volume`. An attach
// of a volume that is not clean needs that replica anyway.
absl::Status CheckSizeCurrent(const pb::VolumeRecord& volume, const Topology& topology);
// Returns Unavailable if servers that have not been audited could hold both replicas of an unknown volume.
absl::Status CheckNamesCurrent(const Topology& topology);
// True if `volume` fails CheckCleanFlagCurrent or CheckSizeCurrent, or an attach could skip a replica that
// has not been audited.
bool DependsOnRestart(const pb::VolumeRecord& volume, const Topology& topology);
// True if there is an unconfirmed restart, and nothing depends on it.
bool IsRestartResolved(const FleetSnapshot& fleet);
// True if there is an unconfirmed restart, and only servers that are down could still refute etcd's data.
bool AreRunningServersAudited(const Topology& topology);

}  // namespace sidewinder
