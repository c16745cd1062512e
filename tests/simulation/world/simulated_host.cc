#include "tests/simulation/world/simulated_host.h"

#include "attachment/removal_call.h"
#include "controller/operations/assignment_delivery.h"
#include "protocol/messages.h"
#include "tests/simulation/world/unsigned_grants.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

void SimulatedHost::CreateProcess() {
  etcd_position_.Clear();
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
  return attachment.ApplyAssignment(assignment);
}

void SimulatedHost::PollUntil(absl::AnyInvocable<bool()> try_finish, Duration interval) {
  if (try_finish()) return;
  loop().StartTimer(loop().GetTime() + interval,
                    [this, interval, try_finish = std::move(try_finish)]() mutable {
                      PollUntil(std::move(try_finish), std::min<Duration>(2 * interval, 50ms));
                    });
}

void SimulatedHost::ServeStatus(const pb::GetHostStatusRequest& /*request*/,
                                ResultCallback<pb::HostStatus> reply) {
  reply(GetStatus());
}

void SimulatedHost::ServeAssignment(const pb::ApplyAssignmentRequest& request,
                                    ResultCallback<pb::AttachmentStatus> reply) {
  if (const absl::Status status = ApplyAssignment(request.assignment()); !status.ok()) return reply(status);
  const VolumeId volume_id = request.assignment().layout().volume_id();
  const MonotonicTime deadline = loop().GetTime() + request.wait_milliseconds() * 1ms;
  PollUntil([=, this, reply = std::move(reply)]() mutable {
    absl::StatusOr<pb::AttachmentStatus> status =
        absl::AbortedError("the volume was detached during the call");
    if (SimulatedAttachment* attachment = FindAttachment(volume_id))
      status = attachment->product().GetStatus();
    if (status.ok() && !HasReachedMode(*status) && loop().GetTime() < deadline) return false;
    reply(std::move(status));
    return true;
  });
}

void SimulatedHost::ServeRemoval(const pb::RemoveAssignmentRequest& request, StatusCallback reply) {
  const MonotonicTime deadline = loop().GetTime() + kHostWaitTime;
  const int caller_start_count = world_.controller().start_count();
  PollUntil([=, this, call = RemovalCall(request.sequence()), reply = std::move(reply)]() mutable {
    const bool is_cancelled =
        loop().GetTime() >= deadline || world_.controller().start_count() != caller_start_count;
    if (is_cancelled) return true;
    SimulatedAttachment* attachment = FindAttachment(request.volume_id());
    const std::optional<absl::Status> result =
        attachment != nullptr ? call.PollAttachment(attachment->product()) : absl::OkStatus();
    if (!result) {
      attachment->RecordRemoval(request.sequence());
      return false;
    }
    reply(*result);
    return true;
  });
}

void SimulatedHost::ServeScrub(const pb::ScrubAttachmentRequest& request,
                               ResultCallback<pb::ScrubAttachmentReply> reply) {
  SimulatedAttachment* attachment = FindAttachment(request.volume_id());
  if (attachment == nullptr) return reply(absl::NotFoundError("the volume is not attached"));
  attachment->product().ServeScrub(request, std::move(reply));
}

void SimulatedHost::ServeSnapshot(const pb::CreateSnapshotRequest& request,
                                  ResultCallback<pb::CreateSnapshotReply> reply) {
  SimulatedAttachment* attachment = FindAttachment(request.volume_id());
  if (attachment == nullptr) return reply(absl::NotFoundError("the volume is not attached"));
  attachment->product().CreateSnapshot(request, std::move(reply));
}

void SimulatedHost::ServeRevert(const pb::RevertAttachmentRequest& request,
                                ResultCallback<pb::RevertAttachmentReply> reply) {
  SimulatedAttachment* attachment = FindAttachment(request.volume_id());
  if (attachment == nullptr) return reply(absl::NotFoundError("the volume is not attached"));
  attachment->product().RevertToSnapshot(request, std::move(reply));
}

void SimulatedHost::EraseAttachment(VolumeId volume_id) {
  attachments_.erase(volume_id);
  state_files_.erase(volume_id);
  RequestHeartbeat();
}

pb::HostStatus SimulatedHost::GetStatus() {
  pb::HostStatus status;
  for (auto& [volume_id, attachment] : attachments_) {
    const std::string& grant = state_files_.at(volume_id).content().signed_grant();
    pb::AttachmentStatus& entry = *status.add_attachments() = attachment.product().GetStatus();
    entry.set_signed_grant(grant);
    const bool is_current =
        CoversLayout(ParseUnsignedGrant(grant).value_or(pb::AccessGrant()), entry.assignment().layout());
    entry.set_grant_signer_id(is_current ? UnsignedGrantKeys::kSignerId : 0);
  }
  return status;
}

void SimulatedHost::RequestHeartbeat() {
  loop().Post([this] { SendHeartbeat(); });
}

void SimulatedHost::SendHeartbeat() {
  pb::HostHeartbeat heartbeat;
  heartbeat.mutable_registration()->set_name(name());
  heartbeat.mutable_registration()->set_supports_replica_count(true);
  heartbeat.mutable_registration()->set_supports_snapshots(true);
  heartbeat.mutable_registration()->set_supports_quorum(true);
  heartbeat.mutable_registration()->set_control_address(GetAddress());
  *heartbeat.mutable_etcd_position() = etcd_position_;
  *heartbeat.mutable_status() = GetStatus();
  const auto handle_reply = [this](const absl::StatusOr<pb::HeartbeatReply>& reply) {
    if (!reply.ok()) return;
    etcd_position_ = reply->etcd_position();
    for (auto& [volume_id, state_file] : state_files_) {
      if (reply->signed_grants().contains(volume_id))
        state_file.AdoptGrant(reply->signed_grants().at(volume_id));
    }
  };
  world_.controller().ReceiveCall(*this, &NodeRequestHandler::HandleHostHeartbeat, std::move(heartbeat),
                                  handle_reply);
}

}  // namespace sidewinder
