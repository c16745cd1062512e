#pragma once

#include "controller/context.h"
#include "proto/snapshot_admin.pb.h"

namespace sidewinder {

// One host cuts all volumes. Their snapshots stay hidden until one etcd transaction has recorded them all.
absl::StatusOr<pb::admin::SnapshotGroup> CreateSnapshotGroup(const ControllerContext& context,
                                                             const pb::admin::SnapshotGroupRequest& request);

}  // namespace sidewinder
