#include "tests/simulation/world/simulated_host.h"

#include "tests/simulation/world/world.h"

namespace sidewinder {

void SimulatedHost::CreateProcess() {
  for (const auto& [volume_id, state_file] : state_files_)
    ApplyAssignment(pb::Assignment(state_file.content().assignment())).IgnoreError();
  RunPeriodically(SimulatedController::kHeartbeatInterval, [this] { SendHeartbeat(); });
}

SimulatedAttachment* SimulatedHost::FindAttachment(VolumeId volume_id) {
  const auto entry = attachments_.find(volume_id);
  return entry == attachments_.end() ? nullptr : &entry->second;
}

absl::Status SimulatedHost::ApplyAssignment(const pb::Assignment& assignment) {
  const VolumeId volume_id = assignment.layout().volume_id();
  SimulatedStateFile& state_file = state_files_.try_emplace(volume_id, world_, assignment).first->second;
  Attachment& attachment =
      attachments_.try_emplace(volume_id, world_, *this, state_file).first->second.product();
  absl::Status status = attachment.ApplyAssignment(assignment);
  if (assignment.mode() == pb::ATTACHMENT_MODE_STANDBY &&
      attachment.GetStatus().state() != pb::AttachmentStatus::STANDBY)
    status.Update(absl::UnavailableError("the volume is not yet a standby"));
  return status;
}

absl::Status SimulatedHost::RemoveAssignment(VolumeId volume_id, uint64_t sequence) {
  SimulatedAttachment* attachment = FindAttachment(volume_id);
  if (attachment == nullptr) return absl::OkStatus();
  absl::Status status = attachment->StartRemoval(sequence);
  status.Update(absl::UnavailableError("the volume is not yet detached"));
  return status;
}

void SimulatedHost::EraseAttachment(VolumeId volume_id) {
  attachments_.erase(volume_id);
  state_files_.erase(volume_id);
  RequestHeartbeat();
}

pb::HostStatus SimulatedHost::GetStatus() {
  pb::HostStatus status;
  for (auto& [volume_id, attachment] : attachments_)
    *status.add_attachments() = attachment.product().GetStatus();
  return status;
}

void SimulatedHost::RequestHeartbeat() {
  loop().Post([this] { SendHeartbeat(); });
}

void SimulatedHost::SendHeartbeat() {
  CallNode<absl::Status>(
      world_.controller(),
      [this, status = GetStatus()](auto reply) {
        world_.controller().HandleHostHeartbeat(*this, status);
        reply(absl::OkStatus());
      },
      [](const absl::Status&) {});
}

}  // namespace sidewinder
