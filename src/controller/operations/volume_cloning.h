#pragma once

#include "controller/context.h"
#include "policy/clone_spreading.h"
#include "proto/snapshot_admin.pb.h"

namespace sidewinder {

// Creates a replica beside each available copy of the snapshot. The leader rebuilds any others.
absl::StatusOr<pb::admin::Volume> CloneVolume(const ControllerContext& context,
                                              const pb::admin::CloneVolumeRequest& request);

absl::Status ExecuteCopyVolumeStep(const ControllerContext& context, const CopyVolumeStep& step);

}  // namespace sidewinder
