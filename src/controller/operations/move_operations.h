#pragma once

#include "controller/context.h"
#include "policy/server_monitor.h"
#include "proto/admin.pb.h"

namespace sidewinder {

// Moves in progress continue.
absl::Status SetAutomaticMoves(const ControllerContext& context,
                               const pb::admin::SetAutomaticMovesRequest& request);

absl::Status StoreServerSuspicion(const ControllerContext& context, const ServerSuspicion& suspicion);

}  // namespace sidewinder
