#pragma once

#include "controller/context.h"
#include "controller/operations/cluster_identity.h"
#include "service/event_limiter.h"
#include "service/rpc.h"

namespace sidewinder {

// Decides which callers the NodeService accepts, and records refusals as rate-limited events. Thread-safe.
class NodeAdmission {
 public:
  explicit NodeAdmission(const ControllerContext& context) : context_(context) {}

  // Fails unless the caller's certificate names `node`, neither has been revoked, and it is of no other
  // cluster. The cluster id in the metadata of `call` replaces those of `claim`.
  absl::Status AuthorizeNode(const grpc::ServerContextBase& call, const Identity& node,
                             ClusterClaim claim = {});

  // As AuthorizeNode, and AlreadyExists if a daemon other than `instance_id` answers at the registered
  // address of `node`. Asking it instead of waiting for a lease to expire keeps restarts fast.
  absl::Status AuthorizeDaemon(const grpc::ServerContextBase& call, const Identity& node,
                               uint64_t instance_id, ClusterClaim claim = {});

  void RecordRefusal(const Identity& node, const std::string& reason);

 private:
  void RecordLimitedEvent(const Identity& node, const EventFields& fields);

  const ControllerContext& context_;
  EventLimiter event_limiter_;
};

}  // namespace sidewinder
