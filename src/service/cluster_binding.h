#pragma once

#include <filesystem>

#include "base/cluster_id.h"
#include "service/rpc.h"
#include "service/wakeup_signal.h"

namespace sidewinder {

// Every gRPC call between daemons names the cluster of its caller in its metadata.
void AddCallerClusterId(grpc::ClientContext& context, ClusterId cluster_id);
// Returns 0 if the caller has no id yet, and nothing if it states none, as release 2.0.1 does.
std::optional<ClusterId> GetCallerClusterId(const grpc::ServerContextBase& context);

// Binds a host or server to the cluster that its first heartbeat reply names, and keeps that id in
// `run_directory` for the next daemon. One per process, used by one thread.
class ClusterBinding {
 public:
  // Binds the process to the id of the previous daemon, if there is one.
  ClusterBinding(const std::filesystem::path& run_directory, WakeupSignal& heartbeat_trigger);
  ~ClusterBinding();

  // Takes HeartbeatReply.cluster_id. Unavailable if it is foreign; the reply must then be ignored.
  absl::Status AcceptReply(ClusterId cluster_id);

 private:
  const std::filesystem::path path_;
  bool is_stored_ = false;
};

// As RequireRole for a controller, and Unavailable unless the caller has the cluster id of this node. A node
// without one first asks its own controllers, which takes up to a second.
absl::Status RequireOwnController(const grpc::ServerContextBase& context);

}  // namespace sidewinder
