#include "replica/access_guard.h"

#include "fmt/format.h"
#include "replica/replica_table.h"

namespace sidewinder {

void AccessGuard::PresentGrant(const pb::GrantProof& proof) {
  if (!peer_ || has_presented_grant_) return;
  has_presented_grant_ = true;
  replica_id_ = proof.replica_id();
  grant_ = peer_->VerifyGrant(proof.signed_grant());
}

AccessGuard::Access AccessGuard::CheckDiskAccess() { return CheckReplicaAccess(replica_id_, 0); }

AccessGuard::Access AccessGuard::CheckReplicaAccess(ReplicaId replica_id, uint64_t generation) {
  if (!peer_) return Access::kAllowed;
  const auto refuse = [&](Access access, std::string_view reason) {
    peer_->ReportRefusal(fmt::format("replica_id={:016x}: {}", replica_id, reason));
    return access;
  };
  if (!grant_ || replica_id != replica_id_) return refuse(Access::kDenied, "no valid grant");
  if (generation > grant_->generation()) {
    return refuse(Access::kDenied,
                  fmt::format("generation={} exceeds the granted {}", generation, grant_->generation()));
  }
  const absl::StatusOr<LocalReplica*> replica = replica_table_.FindReplica(replica_id);
  if (!replica.ok()) return Access::kNotFound;
  if ((*replica)->metadata().volume_id() != grant_->volume_id()) {
    return refuse(Access::kNotFound, "the grant is for another volume");
  }
  if ((*replica)->IsGrantSuperseded(*grant_)) {
    return refuse(Access::kSuperseded, "the volume was detached or taken over");
  }
  return Access::kAllowed;
}

absl::StatusOr<pb::SnapshotDescription> AccessGuard::VerifyOrder(const pb::SnapshotDescription& requested,
                                                                 CopyCreation creation) {
  if (requested.signed_order().empty())
    return absl::PermissionDeniedError("a snapshot needs a controller's order, which hosts send since 3.1.0");
  const std::optional<pb::AccessGrant> content = peer_->VerifyGrant(requested.signed_order());
  if (!content || !content->has_snapshot_order() ||
      content->snapshot_order().volume_id() != grant_->volume_id())
    return absl::PermissionDeniedError("no controller has signed the order for this host and volume");
  if (creation == CopyCreation::kSeal && requested.generation() > grant_->generation()) {
    return absl::PermissionDeniedError(
        fmt::format("generation={} exceeds the granted {}", requested.generation(), grant_->generation()));
  }
  return ApplySnapshotOrder(content->snapshot_order(), requested, creation);
}

absl::StatusOr<pb::SnapshotDescription> AccessGuard::AuthorizeCopy(pb::SnapshotDescription requested,
                                                                   CopyCreation creation) {
  if (!peer_) {
    requested.clear_signed_order();
    return requested;
  }
  absl::StatusOr<pb::SnapshotDescription> description = VerifyOrder(requested, creation);
  if (!description.ok()) {
    peer_->ReportRefusal(
        fmt::format("replica_id={:016x}: {}", replica_id_, std::string(description.status().message())));
  }
  return description;
}

}  // namespace sidewinder
