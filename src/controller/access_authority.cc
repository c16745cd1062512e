#include "controller/access_authority.h"

#include <xxhash.h>

#include "base/status_macros.h"
#include "protocol/messages.h"
#include "service/heartbeat_loop.h"

namespace sidewinder {

bool IsAssignedHost(const pb::VolumeRecord& volume, const std::string& host) {
  return host == volume.owner_host() || host == volume.standby_host();
}

absl::Status RequireApiRole(const grpc::ServerContextBase& call, std::string_view method) {
  constexpr auto kOrchestratorMethods =
      std::to_array<std::string_view>({"CreateVolume",     "AttachVolume",    "HandOverVolume",
                                       "DetachVolume",     "DeleteVolume",    "ResizeVolume",
                                       "SetVolumeLimits",  "SetReplicaCount", "SetVolumeFencing",
                                       "CancelRequest",    "GetVolume",       "ListVolumes",
                                       "ListServers",      "ListHosts",       "GetStatus",
                                       "ListEvents",       "CreateSnapshot",  "CreateSnapshotGroup",
                                       "GetSnapshot",      "ListSnapshots",   "DeleteSnapshot",
                                       "RevertSnapshot",   "AbandonRevert",   "ExportSnapshot",
                                       "UnexportSnapshot", "CloneVolume",     "DeleteVolumeAndSnapshots"});
  if (std::ranges::count(kOrchestratorMethods, method) == 0) return RequireRole(call, {Role::kAdmin});
  return RequireRole(call, {Role::kAdmin, Role::kOrchestrator});
}

AccessAuthority::AccessAuthority(std::unique_ptr<GrantKeys> keys, const FleetCache& cache)
    : cache_(cache), keys_(std::move(keys)), thread_([this] { return Refresh(); }) {}

Duration AccessAuthority::Refresh() {
  if (keys_) keys_->LoadFiles().IgnoreError();  // The files do not match while they are being replaced.
  if (cache_.GetRevision() != 0) RefreshRevocationList().IgnoreError();
  return 1s;
}

absl::Status AccessAuthority::RefreshRevocationList() const {
  if (cache_.GetRevision() == 0) SW_RETURN_IF_ERROR(cache_.CheckReady());
  cache_.ReadIndex([](const FleetIndex& index) { ApplyRevocations(index.topology().cluster.revocations()); });
  return absl::OkStatus();
}

std::string AccessAuthority::SignGrant(const pb::VolumeRecord& volume) const {
  return keys_ ? keys_->SignGrant(MakeAccessGrant(volume)) : "";
}

std::string AccessAuthority::SignSnapshotOrder(const std::string& host,
                                               const pb::SnapshotOrder& order) const {
  pb::AccessGrant content;
  content.set_host(host);
  *content.mutable_snapshot_order() = order;
  return keys_ ? keys_->SignGrant(content) : "";
}

void AccessAuthority::AddRevocations(uint64_t known_version, uint64_t signer_id,
                                     pb::HeartbeatReply& reply) const {
  // A restored etcd accepts the list only while its signer's certificate is valid.
  const bool needs_signature = keys_ && signer_id != 0 && signer_id != keys_->GetSignerId();
  cache_.ReadIndex([&](const FleetIndex& index) {
    const pb::Revocations& revocations = index.topology().cluster.revocations();
    reply.set_lacks_revocations(revocations.version() < known_version);
    if (revocations.version() > known_version || (revocations.version() == known_version && needs_signature))
      *reply.mutable_revocations() = revocations;
  });
  if (!keys_ || !reply.has_revocations()) return;
  pb::AccessGrant content;
  *content.mutable_revocations() = reply.revocations();
  reply.mutable_revocations()->set_signature(keys_->SignGrant(content));
}

pb::Revocations AccessAuthority::VerifyRevocations(const pb::Revocations& claim) const {
  if (!keys_) return claim;
  return keys_->VerifyGrant(claim.signature(), /*host=*/"").value_or(pb::AccessGrant()).revocations();
}

void AccessAuthority::AddUpdates(const pb::HostHeartbeat& heartbeat, pb::HeartbeatReply& reply) const {
  AddRevocations(heartbeat.revocation_version(), heartbeat.revocation_signer_id(), reply);
  if (!keys_) return;
  const uint64_t signer_id = keys_->GetSignerId();
  for (const pb::AttachmentStatus& attachment : heartbeat.status().attachments()) {
    if (!attachment.has_grant_signer_id() || attachment.grant_signer_id() == signer_id) continue;
    const VolumeId volume_id = attachment.assignment().layout().volume_id();
    const SharedVolume volume = cache_.FindVolumeById(volume_id);
    // A record that is behind the host, in a lagging cache or a restored snapshot, would give a weaker grant.
    if (volume && volume->owner_host() == heartbeat.registration().name() &&
        attachment.generation() <= volume->generation() &&
        attachment.assignment().sequence() <= volume->assignment_sequence()) {
      (*reply.mutable_signed_grants())[volume_id] = SignGrant(*volume);
    }
  }
}

void AccessAuthority::AddUpdates(const pb::ServerHeartbeat& heartbeat, pb::HeartbeatReply& reply) const {
  AddRevocations(heartbeat.revocation_version(), heartbeat.revocation_signer_id(), reply);
  if (!keys_) return;
  const std::vector<SharedVolume> volumes = cache_.ReadIndex(
      [&](const FleetIndex& index) { return index.ListServerVolumes(heartbeat.registration().name()); });
  pb::AccessGrantList list;
  for (const SharedVolume& volume : volumes) {
    if (volume->generation() != 0) *list.add_grants() = MakeAccessGrant(*volume);
  }
  const std::string bytes = list.SerializeAsString();
  reply.set_grants_hash(XXH3_64bits(bytes.data(), bytes.size()));
  if (reply.grants_hash() != heartbeat.grants_hash()) *reply.mutable_grants() = std::move(list);
}

std::vector<pb::AccessGrant> AccessAuthority::VerifyGrants(const std::string& host,
                                                           const pb::HostStatus& status) const {
  std::vector<pb::AccessGrant> grants;
  if (!keys_) return grants;
  for (const pb::AttachmentStatus& attachment : status.attachments()) {
    if (auto grant = keys_->VerifyGrant(attachment.signed_grant(), host)) grants.push_back(*std::move(grant));
  }
  return grants;
}

void AccessAuthority::SignPosition(pb::EtcdPosition& position) const {
  if (!keys_) return;
  const std::lock_guard lock(position_mutex_);
  if (position.term_id() != last_signed_position_.term_id() ||
      position.revision() != last_signed_position_.revision()) {
    pb::AccessGrant content;
    content.set_generation(position.term_id());
    content.set_assignment_sequence(position.revision());
    last_signed_position_ = position;
    last_signed_position_.set_signature(keys_->SignGrant(content));
  }
  position.set_signature(last_signed_position_.signature());
}

bool AccessAuthority::IsPositionAuthentic(const pb::EtcdPosition& position) const {
  if (!keys_) return true;
  const std::optional<pb::AccessGrant> content = keys_->VerifyGrant(position.signature(), /*host=*/"");
  return content && content->volume_id() == 0 && content->generation() == position.term_id() &&
         std::cmp_equal(content->assignment_sequence(), position.revision());
}

}  // namespace sidewinder
