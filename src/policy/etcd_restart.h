#pragma once

#include "policy/topology.h"

// While etcd and every controller are stopped, etcd's data can be replaced by an old copy, and nodes that
// restart too cannot show that. Only an attach of a clean volume trusts etcd without fencing every replica.
// So it waits until the other replicas' servers are audited, most nodes have shown that they ran throughout,
// or an operator confirms the data.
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
// True if there is an unconfirmed restart, and no volume depends on it.
bool IsRestartResolved(const FleetSnapshot& fleet);

}  // namespace sidewinder
