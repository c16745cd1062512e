#pragma once

#include "controller/context.h"
#include "proto/snapshot_admin.pb.h"

namespace sidewinder {

// Records the revert. The leader runs it.
absl::StatusOr<pb::admin::Snapshot> RevertSnapshot(const ControllerContext& context,
                                                   const pb::admin::SnapshotRequest& request);
absl::StatusOr<pb::admin::Snapshot> AbandonRevert(const ControllerContext& context,
                                                  const pb::admin::SnapshotRequest& request);

}  // namespace sidewinder
