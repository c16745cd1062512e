#pragma once

#include "tests/simulation/world/simulated_attachment.h"
#include "tests/simulation/world/simulated_node.h"

namespace sidewinder {

// Holds attachments and their state files, wired as in src/host.
class SimulatedHost final : public SimulatedNode {
 public:
  using StateFiles = std::map<VolumeId, SimulatedStateFile>;

  using SimulatedNode::SimulatedNode;
  ~SimulatedHost() override { Crash(); }

  // Change them only while the host is down.
  StateFiles& state_files() { return state_files_; }
  LaggingServers& lagging_servers() { return lagging_servers_; }
  // Returns null if the volume is not attached.
  SimulatedAttachment* FindAttachment(VolumeId volume_id);

  // The calls of proto/host.proto. Each fails until the mode STANDBY, or the removal, has taken effect.
  absl::Status ApplyAssignment(const pb::Assignment& assignment);
  absl::Status RemoveAssignment(VolumeId volume_id, uint64_t sequence);
  pb::HostStatus GetStatus();

  void RequestHeartbeat();
  void EraseAttachment(VolumeId volume_id);

 private:
  void CreateProcess() override;
  void DestroyProcess() override { attachments_.clear(); }
  void DropVolatileState() override { state_files_.clear(); }

  void SendHeartbeat();

  StateFiles state_files_;
  LaggingServers lagging_servers_;
  std::map<VolumeId, SimulatedAttachment> attachments_;
};

}  // namespace sidewinder
