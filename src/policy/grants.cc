#include "policy/grants.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/status_macros.h"
#include "policy/fencing.h"
#include "policy/guest_hosts.h"
#include "policy/layout_changes.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

absl::Status MakeNotOwnerError(const pb::VolumeRecord& volume, const std::string& host) {
  return absl::PermissionDeniedError(
      fmt::format("host {} does not own volume {}", host, volume.layout().name()));
}

absl::Status CheckNotDetached(const pb::VolumeRecord& volume) {
  if (!volume.clean()) return absl::OkStatus();
  return absl::PermissionDeniedError(
      fmt::format("generation={} of volume {} has detached", volume.generation(), volume.layout().name()));
}

// PermissionDenied stops the caller's mirror, so a grant that a restored record lacks gets Unavailable.
absl::Status CheckGeneration(const pb::VolumeRecord& volume, const std::string& host, uint64_t generation) {
  if (generation < volume.generation()) {
    return absl::PermissionDeniedError(fmt::format("generation={} of volume {} is below the granted {}",
                                                   generation, volume.layout().name(), volume.generation()));
  }
  const std::string& grantee = volume.session().host();  // Empty if a restore has lost it.
  if (generation > volume.generation() || (grantee.empty() && host != volume.owner_host())) {
    CountRareBranch("control.unknown_generation");
    return absl::UnavailableError(
        fmt::format("etcd holds no grant of generation={} of volume {}", generation, volume.layout().name()));
  }
  if (host != volume.owner_host() || (!grantee.empty() && host != grantee)) {
    return MakeNotOwnerError(volume, host);
  }
  return absl::OkStatus();
}

// An attach does not fence a lost replica, so it must never rejoin and become a survivor.
bool RejoinsAfterLoss(const pb::VolumeRecord& volume, ReplicaId replica_id) {
  return ContainsId(volume.layout().lost_replica_ids(), replica_id) &&
         !IsInSync(volume.membership(), replica_id);
}

absl::Status CheckMembers(const pb::VolumeRecord& volume, const pb::MembershipRecord& record) {
  if (record.in_sync_replica_ids().empty()) return absl::InvalidArgumentError("in_sync_replica_ids is empty");
  for (const ReplicaId replica_id : record.in_sync_replica_ids()) {
    if (FindReplica(volume, replica_id) == nullptr || RejoinsAfterLoss(volume, replica_id)) {
      CountRareBranch("control.removed_replica_reported");
      return absl::FailedPreconditionError(
          fmt::format("replica_id={:016x} of volume {} was removed or declared lost", replica_id,
                      volume.layout().name()));
    }
    // After a restore of etcd, its label could repeat the revert over a guest's later writes.
    if (!IsInSync(volume.membership(), replica_id) &&
        ContainsId(volume.catalog().revert_label_replica_ids(), replica_id)) {
      return absl::UnavailableError(
          fmt::format("the label of replica_id={:016x} of volume {} still names a revert", replica_id,
                      volume.layout().name()));
    }
  }
  return absl::OkStatus();
}

// The verification after a restore of etcd can miss a replica that was joining. The owner's first report then
// names it, and only another verification can adopt it.
absl::Status RevokeIncompleteVerification(pb::VolumeRecord& volume, const pb::MembershipRecord& record) {
  if (volume.restore_id() == 0 || IsFromOwner(volume.membership())) return absl::OkStatus();
  for (const ReplicaId replica_id : record.in_sync_replica_ids()) {
    if (FindReplica(volume, replica_id) != nullptr ||
        ContainsId(volume.layout().lost_replica_ids(), replica_id))
      continue;
    CountRareBranch("control.verification_revoked");
    volume.clear_restore_id();
    return absl::UnavailableError(
        fmt::format("replica_id={:016x} of volume {} is unknown since the restore of etcd", replica_id,
                    volume.layout().name()));
  }
  return absl::OkStatus();
}

// See HasSizeClaim.
void StoreSizeClaim(pb::VolumeRecord& volume, const pb::MembershipRecord& record) {
  if (record.size_bytes() > std::max(volume.layout().size_bytes(), volume.membership().size_bytes()))
    volume.mutable_membership()->set_size_bytes(record.size_bytes());
}

// A mirror keeps the damage that its copies have met only in memory.
void RecordLostMirror(pb::VolumeRecord& volume) {
  if (HasRetiringReplica(volume) || !volume.removed_stale_replicas().empty())
    volume.set_may_have_unreported_damage(true);
}

absl::Status ReplaceMembership(pb::VolumeRecord& volume, const pb::MembershipRecord& record) {
  SW_RETURN_IF_ERROR(CheckMembers(volume, record));
  const bool is_same_grant = record.generation() == volume.membership().generation();
  if (record.incarnation() > (is_same_grant ? volume.membership().incarnation() : 1))
    RecordLostMirror(volume);
  // A restore stores version 0, with the count of a final record that the owner may since have withdrawn.
  const uint64_t stored_count = IsFromOwner(volume.membership()) ? volume.membership().ejection_count() : 0;
  const uint64_t ejection_count = std::max(stored_count, record.ejection_count());
  *volume.mutable_membership() = record;
  volume.mutable_membership()->clear_verification_id();
  volume.clear_highest_found_record();
  volume.clear_owner_membership();
  volume.clear_rolled_back_replica_ids();
  volume.mutable_membership()->set_ejection_count(ejection_count);
  for (const ReplicaId replica_id : record.in_sync_replica_ids()) {
    SetIdPresent(*volume.mutable_incomplete_replica_ids(), replica_id, false);
  }
  return absl::OkStatus();
}

void AdoptLaterMarks(pb::MembershipRecord& record, const pb::MembershipRecord& source_record) {
  const auto get_position = [](const pb::ReplicaMark& entry) {
    return std::pair(GetMountCount(entry.mark().mount_id()), entry.mark().sequence());
  };
  auto& marks = *record.mutable_marks();
  for (const pb::ReplicaMark& source_entry : source_record.marks()) {
    const auto entry = std::ranges::find(marks, source_entry.replica_id(), &pb::ReplicaMark::replica_id);
    if (entry == marks.end()) {
      *marks.Add() = source_entry;
    } else if (get_position(source_entry) > get_position(*entry)) {
      *entry = source_entry;
    }
  }
}

void StartSession(pb::VolumeRecord& volume, const pb::AcquireVolumeRequest& request) {
  pb::VolumeRecord::Session& session = *volume.mutable_session();
  session.set_host(request.caller().host());
  session.set_session_id(request.session_id());
  session.set_previous_generation(volume.generation());
  session.set_was_clean(IsUnwrittenSinceDetach(volume));
  const bool may_write = !volume.is_repair() || volume.layout().revert_snapshot_id() != 0;
  session.set_unwritten_assignment_sequence(session.was_clean() && !may_write ? volume.assignment_sequence()
                                                                              : 0);
  if (!volume.clean()) RecordLostMirror(volume);
  volume.set_clean(false);
  volume.clear_status();
}

}  // namespace

absl::StatusOr<pb::Grant> GrantVolume(pb::VolumeRecord& volume, const pb::AcquireVolumeRequest& request,
                                      uint64_t unix_milliseconds) {
  const std::string& host = request.caller().host();
  if (host.empty() || (host != volume.owner_host() && host != volume.standby_host())) {
    return MakeNotOwnerError(volume, host);
  }
  // A handover waits for the owner to finish its guest's requests, which may still need a grant.
  if (host != volume.owner_host() || volume.transition() == pb::VolumeRecord::DETACH) {
    return absl::UnavailableError(fmt::format("volume {} is changing its owner", volume.layout().name()));
  }
  pb::Grant grant;
  if (volume.session().host() == host && volume.session().session_id() == request.session_id()) {
    CountRareBranch("control.repeated_acquire");
    SW_RETURN_IF_ERROR(CheckNotDetached(volume));
  } else if (volume.session().host() == host && request.expected_generation() != volume.generation()) {
    CountRareBranch("control.conflicting_acquire");
    grant.set_conflicting_generation(volume.generation());
    return grant;
  } else {
    const bool is_exclusive = AreOtherHostsFenced(volume);
    const bool has_quorum_mode = request.supports_quorum() && IsQuorumEffective(volume);
    StartSession(volume, request);
    volume.set_generation(AdvanceCounter(volume.generation(), unix_milliseconds));
    volume.mutable_membership()->set_quorum_generation(has_quorum_mode ? volume.generation() : 0);
    if (is_exclusive) volume.set_exclusive_generation(volume.generation());
  }
  grant.set_generation(volume.generation());
  grant.set_previous_generation(volume.session().previous_generation());
  grant.set_clean(volume.session().was_clean());
  *grant.mutable_record() = volume.membership();
  *grant.mutable_layout() = volume.layout();
  return grant;
}

bool AreOtherHostsFenced(const pb::VolumeRecord& volume) {
  // An owner reports a record only after it has fenced the replicas.
  return volume.clean() || (volume.session().host() == volume.owner_host() &&
                            (volume.membership().generation() == volume.generation() ||
                             volume.exclusive_generation() == volume.generation()));
}

pb::AccessGrant MakeAccessGrant(const pb::VolumeRecord& volume) {
  pb::AccessGrant grant;
  grant.set_volume_id(volume.layout().volume_id());
  grant.set_host(volume.owner_host());
  grant.set_generation(volume.generation());
  grant.set_assignment_sequence(volume.assignment_sequence());
  grant.set_is_repair(volume.is_repair());
  grant.set_standby_host(volume.standby_host());
  grant.set_size_bytes(volume.layout().size_bytes());
  grant.set_read_only_bytes(volume.layout().export_source().size_bytes());
  AddGuestHostsToGrant(volume, grant);
  return grant;
}

bool HasSizeClaim(const pb::VolumeRecord& volume) {
  return volume.restore_id() != 0 && volume.membership().size_bytes() > volume.layout().size_bytes();
}

bool AdoptClaimedSize(pb::VolumeRecord& volume, uint64_t proven_size_bytes) {
  if (!HasSizeClaim(volume) || proven_size_bytes <= volume.layout().size_bytes()) return false;
  CountRareBranch("control.lost_size_adopted");
  const uint64_t size_bytes = std::min(volume.membership().size_bytes(), proven_size_bytes);
  return GrowVolume(volume, size_bytes, /*unix_milliseconds=*/0).ok();
}

void AddDiskMarks(pb::Grant& grant, const pb::ServerRecord& server) {
  if (grant.clean()) return;
  for (const auto& replica : grant.layout().replicas()) {
    for (const pb::DiskMark& disk_mark : server.marks()) {
      if (disk_mark.disk_id() != replica.disk_id() || !AppliesToReplica(disk_mark, replica.replica_id()))
        continue;
      pb::ReplicaMark& replica_mark = *grant.mutable_record()->add_marks();
      replica_mark.set_replica_id(replica.replica_id());
      *replica_mark.mutable_mark() = disk_mark.mark();
    }
  }
}

absl::StatusOr<pb::MembershipRecord> FetchMembership(const pb::VolumeRecord& volume, const std::string& host,
                                                     uint64_t generation) {
  SW_RETURN_IF_ERROR(CheckGeneration(volume, host, generation));
  SW_RETURN_IF_ERROR(CheckNotDetached(volume));
  return volume.membership();
}

absl::Status StoreMembership(pb::VolumeRecord& volume, const std::string& host,
                             const pb::MembershipRecord& record) {
  SW_RETURN_IF_ERROR(CheckGeneration(volume, host, record.generation()));
  if (GetVersion(record) == GetVersion(volume.membership())) {
    StoreSizeClaim(volume, record);
    return absl::OkStatus();
  }
  SW_RETURN_IF_ERROR(CheckNotDetached(volume));
  if (GetVersion(record) < GetVersion(volume.membership())) {
    CountRareBranch("control.outdated_record");
    return absl::FailedPreconditionError(
        fmt::format("(incarnation={}, proposal_number={}) of volume {} is below the stored ({}, {})",
                    record.incarnation(), record.proposal_number(), volume.layout().name(),
                    volume.membership().incarnation(), volume.membership().proposal_number()));
  }
  // Its set may lack a replica that rejoined before the restore, which an attach would then not fence.
  if (record.has_verification_id() && record.verification_id() != volume.layout().verification_id()) {
    CountRareBranch("control.report_precedes_restore");
    return absl::UnavailableError(fmt::format("verification_id={} of volume {} precedes a restore of etcd",
                                              record.verification_id(), volume.layout().name()));
  }
  SW_RETURN_IF_ERROR(RevokeIncompleteVerification(volume, record));
  return ReplaceMembership(volume, record);
}

absl::Status StoreDetachReport(pb::VolumeRecord& volume, const std::string& host,
                               const pb::MembershipRecord& record) {
  // A restore can lose this generation for good, since no replica may have it. The refusal must be final.
  if (record.in_sync_replica_ids().empty() && record.generation() > volume.generation()) {
    return absl::PermissionDeniedError(fmt::format("generation={} of volume {} is unknown and has no record",
                                                   record.generation(), volume.layout().name()));
  }
  SW_RETURN_IF_ERROR(CheckGeneration(volume, host, record.generation()));
  if (volume.clean()) return absl::OkStatus();
  if (record.in_sync_replica_ids().empty()) {
    // The attach has not committed. A record that was rebuilt after a restore may lack its grant's evidence.
    volume.set_clean(volume.session().was_clean() && !volume.has_highest_found_record() &&
                     volume.membership().generation() < record.generation());
    volume.clear_status();
    return absl::OkStatus();
  }
  // A stopped mirror cannot change its record, so the detach ends without the clean flag. The next
  // verification then has no serving owner, and waits for every server.
  if (!RevokeIncompleteVerification(volume, record).ok() ||
      std::ranges::any_of(record.in_sync_replica_ids(), std::bind_front(RejoinsAfterLoss, std::cref(volume))))
    return absl::OkStatus();
  // This ejection never took effect. Without the clean flag, the next attach can use either replica.
  if (HasQuorumMode(volume.membership(), volume.generation()) && record.in_sync_replica_ids_size() == 1 &&
      volume.membership().in_sync_replica_ids_size() > 1 &&
      GetVersion(record) > GetVersion(volume.membership()))
    return absl::OkStatus();
  // A restore has removed an uncommitted rejoin from etcd. The next attach finds it on the replicas, and
  // waits for its members.
  if (const pb::MembershipRecord rejoin = volume.highest_found_record();
      FollowsUnknownRejoin(rejoin, record)) {
    StoreSizeClaim(volume, record);
    if (!ReplaceMembership(volume, rejoin).ok()) return absl::OkStatus();
  }
  if (GetVersion(record) >= GetVersion(volume.membership())) {
    SW_RETURN_IF_ERROR(ReplaceMembership(volume, record));
  } else {
    // etcd holds an uncommitted rejoin, whose marks predate the last writes.
    CountRareBranch("control.detach_during_rejoin");
    AdoptLaterMarks(*volume.mutable_membership(), record);
    StoreSizeClaim(volume, record);
  }
  if (volume.status().state() != pb::AttachmentStatus::HEALTHY) RecordLostMirror(volume);
  volume.set_clean(true);
  volume.clear_status();
  return absl::OkStatus();
}

}  // namespace sidewinder
