#pragma once

#include <atomic>
#include <thread>

#include "host/attachment_registry.h"
#include "proto/node.pb.h"

namespace sidewinder {

// Sends the host's one heartbeat, and its events, from its own thread: at the controller's interval with
// jitter, and at once after a status change.
class HostHeartbeatSender {
 public:
  HostHeartbeatSender(const HostContext& context, AttachmentRegistry& registry);

  bool IsControllerReachable() const { return is_controller_reachable_; }

 private:
  void RunLoop(const std::stop_token& stop_token);
  absl::Status SendHeartbeat();
  absl::Status SendEvents();

  const HostContext& context_;
  AttachmentRegistry& registry_;
  pb::ControlMark control_mark_;
  Duration interval_{};
  std::atomic<bool> is_controller_reachable_ = false;
  std::jthread thread_;
};

}  // namespace sidewinder
