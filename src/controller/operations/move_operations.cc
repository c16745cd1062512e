#include "controller/operations/move_operations.h"

namespace sidewinder {

absl::Status SetAutomaticMoves(const ControllerContext& context,
                               const pb::admin::SetAutomaticMovesRequest& request) {
  const auto set_paused = [&](pb::ClusterRecord& cluster, Transaction& transaction) {
    cluster.set_are_automatic_moves_paused(request.paused());
    transaction.events.push_back(
        MakeEvent({.kind = request.paused() ? "automatic_moves_paused" : "automatic_moves_resumed",
                   .actor = context.actor}));
    return absl::OkStatus();
  };
  const auto store = [&](Transaction& transaction) {
    return ApplyOnce(request.request_id(), set_paused)(*transaction.value.mutable_cluster(), transaction);
  };
  return context.store.UpdateValue(MakeClusterKey(), store).status();
}

absl::Status StoreServerSuspicion(const ControllerContext& context, const ServerSuspicion& suspicion) {
  const auto store = [&](pb::ServerRecord& server, Transaction&) {
    ApplyServerSuspicion(server, suspicion);
    return absl::OkStatus();
  };
  return context.store.UpdateServer(suspicion.server, store).status();
}

}  // namespace sidewinder
