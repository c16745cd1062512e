#pragma once

#include "controller/context.h"
#include "policy/clone_spreading.h"
#include "proto/snapshot_admin.pb.h"

namespace sidewinder {

// Creates a replica beside each available copy of the snapshot. The leader rebuilds any others.
absl::StatusOr<pb::admin::Volume> CloneVolume(const ControllerContext& context,
                                              const pb::admin::CloneVolumeRequest& request);

// Creates the export volume of `snapshot` with `layout`, which has no replicas. Needs no space on the disks.
absl::StatusOr<pb::VolumeRecord> CreateExportVolume(const ControllerContext& context, pb::VolumeLayout layout,
                                                    const pb::VolumeRecord& source,
                                                    const pb::SnapshotRecord& snapshot,
                                                    const EventFields& event);

absl::Status ExecuteCopyVolumeStep(const ControllerContext& context, const CopyVolumeStep& step);

}  // namespace sidewinder
