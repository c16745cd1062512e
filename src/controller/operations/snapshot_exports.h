#pragma once

#include "controller/context.h"
#include "proto/snapshot_admin.pb.h"

// The calls of proto/snapshot_admin.proto that manage export volumes; see protocol/export_volume.h.
namespace sidewinder {

absl::StatusOr<pb::admin::SnapshotExport> ExportSnapshot(const ControllerContext& context,
                                                         const pb::admin::SnapshotExportRequest& request);
absl::Status UnexportSnapshot(const ControllerContext& context,
                              const pb::admin::SnapshotExportRequest& request);

// True for a detached export volume that a restore of etcd has recovered from its labels, which lack the
// source. It can never serve again, and no snapshot lists it.
bool IsAbandonedExport(const pb::VolumeRecord& volume);

// Sets `snapshot.exports`.
void DescribeExports(const ControllerContext& context, pb::admin::Snapshot& snapshot);
// FailedPrecondition if an export has `snapshot` as its source or base. An empty one means any of `volume`.
// An export that is created meanwhile stays correct, since it depends on neither.
absl::Status CheckNotExported(const ControllerContext& context, const std::string& volume,
                              const std::string& snapshot);

}  // namespace sidewinder
