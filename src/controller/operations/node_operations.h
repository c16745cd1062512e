#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

// The calls of proto/admin.proto that act on servers and hosts.
namespace sidewinder {

absl::StatusOr<pb::admin::Server> DrainServer(const ControllerContext& context,
                                              const pb::admin::DrainServerRequest& request);
absl::StatusOr<pb::admin::CheckOkToStopReply> CheckOkToStop(const ControllerContext& context,
                                                            const pb::admin::CheckOkToStopRequest& request);
absl::StatusOr<pb::admin::DeclareServerLostReply> DeclareServerLost(
    const ControllerContext& context, const pb::admin::DeclareServerLostRequest& request);
absl::Status RemoveNode(const ControllerContext& context, const Identity& node);
absl::StatusOr<pb::admin::RebalanceReply> RebalanceDisks(const ControllerContext& context,
                                                         const pb::admin::RebalanceRequest& request);
absl::Status SetBackgroundLimit(const ControllerContext& context,
                                const pb::admin::SetBackgroundLimitRequest& request);
absl::Status SetFault(const ControllerContext& context, const pb::admin::SetFaultRequest& request);

}  // namespace sidewinder
