#pragma once

#include <atomic>
#include <thread>

#include "host/attachment_registry.h"
#include "host/etcd_position_file.h"
#include "proto/node.pb.h"
#include "service/cluster_binding.h"
#include "service/revocation_file.h"

namespace sidewinder {

// Sends the host's one heartbeat, and its events, from its own thread.
class HostHeartbeatSender {
 public:
  HostHeartbeatSender(const HostContext& context, AttachmentRegistry& registry, RevocationFile& revocations,
                      ClusterBinding& binding);

  bool IsControllerReachable() const { return is_controller_reachable_; }

 private:
  void RunLoop(const std::stop_token& stop_token);
  // Also sends the events. Returns the time until the next heartbeat.
  absl::StatusOr<Duration> SendHeartbeat();
  absl::Status SendEvents();

  const HostContext& context_;
  AttachmentRegistry& registry_;
  RevocationFile& revocations_;
  ClusterBinding& binding_;
  ClusterId stored_cluster_id_ = 0;  // In every state file.
  EtcdPositionFile position_file_{context_.config.run_directory / "etcd.position"};
  std::atomic<bool> is_controller_reachable_ = false;
  bool was_controller_isolated_ = false;  // In the last reply.
  std::jthread thread_;
};

}  // namespace sidewinder
