#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

namespace sidewinder {

// FailedPrecondition if a running controller is too old to maintain `replica_count` replicas.
absl::Status CheckControllersSupportCount(const ControllerContext& context, int replica_count);

// AdminService.SetReplicaCount.
absl::StatusOr<pb::admin::Volume> ChangeReplicaCount(const ControllerContext& context,
                                                     const pb::admin::SetReplicaCountRequest& request);

}  // namespace sidewinder
