#pragma once

#include <filesystem>
#include <future>
#include <vector>

#include "proto/node.pb.h"
#include "service/grant_signature.h"
#include "service/node_config.h"

namespace sidewinder {

// The revocations of a host or server. Keeps them through a restart or a reboot, and returns them to an
// etcd that was restored.
class RevocationFile {
 public:
  // Applies the stored list, so construct it before the node accepts connections.
  RevocationFile(const std::filesystem::path& run_directory, const NodeConfig& node);

  template <typename Heartbeat>
  void AddToHeartbeat(Heartbeat& heartbeat) const {
    heartbeat.set_revocation_version(revocations_.version());
    heartbeat.set_revocation_signer_id(GetGrantSignerId(revocations_.signature()));
    heartbeat.clear_revocations();
    if (sends_list_) *heartbeat.mutable_revocations() = revocations_;
  }
  void ApplyReply(const pb::HeartbeatReply& reply);

 private:
  // Writes the file that outlives a reboot on another thread, since its disk can freeze.
  void StartPersistentStore();

  std::vector<std::filesystem::path> paths_;  // The second one outlives a reboot.
  pb::Revocations revocations_;
  std::future<void> persistent_store_;
  bool is_store_started_ = false;  // For the current `revocations_`.
  bool sends_list_ = false;        // In the next heartbeat.
};

}  // namespace sidewinder
