#pragma once

#include "policy/topology.h"

// How far the recovery from a restore of etcd has come, as the records state it. See restore.h.
namespace sidewinder {

// The servers that may hold volumes which etcd lacks: those with a disk that has not been searched since the
// restore, unless they are down and were declared lost since.
std::vector<std::string> ListUnsearchedServers(const Topology& topology);
bool IsSearchPending(const Topology& topology);
// Returns Unavailable while a search is pending.
absl::Status CheckSearchEnded(const Topology& topology);

// NotFound, or Unavailable while a search may still find the volume `name`.
absl::Status MakeUnknownVolumeError(const Topology& topology, const std::string& name);

// Records that the mounted disks of `report` were searched.
void RecordSearch(pb::ServerRecord& server, const pb::ServerReport& report, uint64_t restore_id);
// Call before ApplyServerHeartbeat, with the `list` of the reply. An empty disk needs no search.
void ApplyHeartbeatToSearch(pb::ServerRecord& server, const pb::ServerReport& report,
                            const pb::ServerList& list, const pb::ClusterRecord& cluster);

// Returns the list for a server whose heartbeat echoed `held_list` and `position`.
pb::ServerList MakeServerList(const Topology& topology, const pb::ServerList& held_list,
                              const pb::EtcdPosition& position, bool is_position_lost);
// True if no server is unknown to etcd: an operator has confirmed that, or most servers have run through the
// restore and reported the earlier list.
bool AreAllServersKnown(const Topology& topology);

// Servers keep a copy of ClusterRecord.skipped_servers, since an owner that was cut off with such a server is
// otherwise not known to be superseded.
pb::SkippedServer MakeSkippedServer(const std::string& server, uint64_t generation);
void AddSkippedServer(pb::ClusterRecord& cluster, const pb::SkippedServer& skipped);
bool IsServerListedAsSkipped(const pb::ClusterRecord& cluster, const pb::SkippedServer& skipped);
// Returns the entries that are missing for lost replicas, since an earlier release kept no list.
std::vector<pb::SkippedServer> FindUnlistedSkippedServers(const FleetSnapshot& fleet,
                                                          uint64_t unix_milliseconds);
// False only if no declaration of loss, not even one that the restore has lost, let a successor of
// `generation` skip `server`. The lists of most servers show that. So does an etcd that was never found
// restarted or behind a node, if `volume` has that generation, which rules out that it started empty.
bool MayServerHaveBeenSkipped(const Topology& topology, const std::string& server,
                              const pb::VolumeRecord& volume, uint64_t generation);

// Returns `volume.recovery`, which it resets if that belongs to an earlier restore. This makes a verified
// volume unverified.
pb::VolumeRecord::Recovery& EditRecovery(pb::VolumeRecord& volume, uint64_t restore_id);
// True if `volume` is unverified, and its verification may depend on a replica or a disk of `server` that
// does not answer. A declaration of loss must then list it.
bool MayAwaitServer(const pb::VolumeRecord& volume, const Topology& topology, const std::string& server);
// Lets the verification of `volume`, which a declaration has listed, end without `server`.
void AbandonServer(pb::VolumeRecord& volume, const std::string& server, uint64_t restore_id);

}  // namespace sidewinder
