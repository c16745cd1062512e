#pragma once

#include "proto/node.pb.h"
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
  // Assigning an old copy simulates a file of an earlier release, which the host cannot recognize as a copy.
  StateFiles& state_files() { return state_files_; }
  LaggingServers& lagging_servers() { return lagging_servers_; }
  CopyPacer& copy_pacer() { return copy_pacer_; }
  // Returns null if the volume is not attached.
  SimulatedAttachment* FindAttachment(VolumeId volume_id);

  absl::Status ApplyAssignment(const pb::Assignment& assignment);
  pb::HostStatus GetStatus();

  // The calls of proto/host.proto.
  void ServeStatus(const pb::GetHostStatusRequest& request, ResultCallback<pb::HostStatus> reply);
  void ServeAssignment(const pb::ApplyAssignmentRequest& request, ResultCallback<pb::AttachmentStatus> reply);
  void ServeRemoval(const pb::RemoveAssignmentRequest& request, StatusCallback reply);
  void ServeScrub(const pb::ScrubAttachmentRequest& request, ResultCallback<pb::ScrubAttachmentReply> reply);
  void ServeSnapshot(const pb::CreateSnapshotRequest& request, ResultCallback<pb::CreateSnapshotReply> reply);
  void ServeRevert(const pb::RevertAttachmentRequest& request,
                   ResultCallback<pb::RevertAttachmentReply> reply);

  void RequestHeartbeat();
  void EraseAttachment(VolumeId volume_id);

 private:
  void CreateProcess() override;
  void DestroyProcess() override { attachments_.clear(); }
  void DropVolatileState() override { state_files_.clear(); }

  void SendHeartbeat();
  // Calls `try_finish` now, and then at growing intervals until it returns true.
  void PollUntil(absl::AnyInvocable<bool()> try_finish, Duration interval = 1ms);

  pb::EtcdPosition etcd_position_;
  StateFiles state_files_;
  LaggingServers lagging_servers_;
  CopyPacer copy_pacer_;
  std::map<VolumeId, SimulatedAttachment> attachments_;
};

}  // namespace sidewinder
