#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

// Replicas that a server holds and etcd does not know, as after the return of a removed server.
namespace sidewinder {

// Returns the replicas of `listing` that no volume or tombstone names. One that is being created is among
// them.
std::vector<pb::OrphanedReplica> FindOrphanedReplicas(const FleetCache& cache,
                                                      const pb::ListReplicasReply& listing);

// Replaces ServerRecord.orphaned_replicas, and records an event for each replica that is new there.
absl::Status StoreOrphanedReplicas(const ControllerContext& context, const std::string& server,
                                   const std::vector<pb::OrphanedReplica>& orphans);

absl::StatusOr<pb::admin::DeleteOrphansReply> DeleteOrphanedReplicas(
    const ControllerContext& context, const pb::admin::DeleteOrphansRequest& request);

// Returns `orphan` to its volume as a kept replica if it has a snapshot of which no other copy is available.
// Returns false if it remains an orphan.
absl::StatusOr<bool> KeepOrphanWithLastCopy(const ControllerContext& context, const std::string& server,
                                            const pb::OrphanedReplica& orphan,
                                            const pb::StoredReplica& stored);

// Deletes `orphan` if it is the empty replica of an interrupted creation or move, which then cannot commit.
// Returns false if it remains an orphan. No restore of etcd may be in progress.
absl::StatusOr<bool> DiscardUnusedOrphan(const ControllerContext& context, const std::string& server,
                                         const pb::OrphanedReplica& orphan, const pb::StoredReplica& stored);

}  // namespace sidewinder
