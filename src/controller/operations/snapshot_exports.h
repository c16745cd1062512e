#pragma once

#include "controller/context.h"
#include "proto/snapshot_admin.pb.h"

// The calls of proto/snapshot_admin.proto that manage export volumes; see protocol/export_volume.h.
namespace sidewinder {

absl::StatusOr<pb::admin::SnapshotExport> ExportSnapshot(const ControllerContext& context,
                                                         const pb::admin::SnapshotExportRequest& request);
absl::Status UnexportSnapshot(const ControllerContext& context,
                              const pb::admin::SnapshotExportRequest& request);

// True for a detached export volume that can never serve, and that no snapshot lists: its snapshot was
// deleted during its creation, or a restore of etcd has recovered it from its labels, which lack the source.
bool IsAbandonedExport(const pb::VolumeRecord& volume, const FleetSnapshot& fleet);

// Sets `snapshot.exports`.
void DescribeExports(const ControllerContext& context, pb::admin::Snapshot& snapshot);
// FailedPrecondition if an export has `snapshot` as its source or base. An empty one means any of `volume`.
// Call it inside the transaction on `volume`, which then conflicts with any export that it has missed.
absl::Status CheckNotExported(const ControllerContext& context, const std::string& volume,
                              const std::string& snapshot);

}  // namespace sidewinder
