#pragma once

#include "controller/context.h"
#include "proto/snapshot_admin.pb.h"

// The calls of proto/snapshot_admin.proto on existing volumes. They change records; the leader deletes the
// copies and runs the reverts.
namespace sidewinder {

// Below the time that a client waits for one controller.
inline constexpr Duration kSnapshotCutTimeout = 20s;
inline constexpr Duration kSnapshotRetryInterval = 100ms;

absl::StatusOr<pb::admin::Snapshot> CreateSnapshot(const ControllerContext& context,
                                                   const pb::admin::SnapshotRequest& request);
absl::Status DeleteSnapshot(const ControllerContext& context, const pb::admin::SnapshotRequest& request);
absl::StatusOr<pb::admin::Snapshot> GetSnapshot(const ControllerContext& context,
                                                const pb::admin::SnapshotRequest& request);
absl::StatusOr<pb::admin::ListSnapshotsReply> ListSnapshots(const ControllerContext& context,
                                                            const pb::admin::ListSnapshotsRequest& request);

absl::Status CheckControllersSupportSnapshots(const FleetIndex& index);
// Gives a volume without an owner one. The leader detaches it once it has no pending snapshot and is idle.
absl::Status AssignSnapshotOwner(const ControllerContext& context, pb::VolumeRecord& volume);

// Adds the pending snapshot of `request` unless it is refused, and gives a volume without an owner one.
absl::Status StoreSnapshotRequest(const ControllerContext& context, const pb::admin::SnapshotRequest& request,
                                  pb::VolumeRecord& volume, Transaction& transaction);
// Checks the space, delivers the assignment of a repair owner, and returns the request for the owner of
// `volume`.
absl::StatusOr<pb::CreateSnapshotRequest> PrepareCut(const ControllerContext& context,
                                                     pb::SnapshotRecord snapshot, pb::VolumeRecord& volume);
// Refuses an owner's reply that names another id than `request` has ordered.
absl::Status CheckOrderedCut(const ControllerContext& context, const pb::VolumeRecord& volume,
                             const pb::CreateSnapshotRequest& request, const pb::CreateSnapshotReply& cut);
absl::StatusOr<pb::admin::Snapshot> DescribeNamedSnapshot(const ControllerContext& context,
                                                          const pb::VolumeRecord& volume,
                                                          const std::string& name);

// Adds an event for each snapshot that the volume of `transaction` has, and `previous` lacks.
void AddSnapshotCreationEvents(const ControllerContext& context, const pb::SnapshotCatalog& previous,
                               Transaction& transaction);

// Creates the snapshot of `request`, which is hidden if it has no name, and returns a record that has it.
absl::StatusOr<pb::VolumeRecord> CutSnapshot(const ControllerContext& context,
                                             const pb::admin::SnapshotRequest& request);
// Removes the snapshot of `request_id` unless it is visible, and returns the result.
absl::StatusOr<pb::VolumeRecord> RemoveTemporarySnapshot(const ControllerContext& context,
                                                         const pb::VolumeLayout& layout, uint64_t request_id);

}  // namespace sidewinder
