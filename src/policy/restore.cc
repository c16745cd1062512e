#include "policy/restore.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/units.h"
#include "policy/layout_changes.h"
#include "policy/restore_progress.h"
#include "policy/restored_layout.h"
#include "policy/restored_owner.h"
#include "policy/server_record.h"
#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"
#include "protocol/replica_label.h"

namespace sidewinder {
namespace {

// The highest record may be a prepared ejection that was never committed. So a replica that it omits is left
// out only on the word of `serving_owner`, which may be null.
void AdoptMembership(pb::VolumeRecord& volume, const pb::MembershipRecord& highest_record,
                     const pb::AttachmentStatus* serving_owner) {
  const auto is_stale = [&](ReplicaId replica_id) {
    return serving_owner != nullptr &&
           std::ranges::any_of(serving_owner->replicas(), [&](const auto& replica) {
             return replica.replica_id() == replica_id &&
                    replica.state() == pb::AttachmentStatus::Replica::STALE;
           });
  };
  pb::MembershipRecord membership;
  // A tentative record's count includes its suspects. If their ejection was committed, an owner reports it.
  const uint64_t ejection_count = highest_record.ejection_count() - highest_record.suspect_replica_ids_size();
  membership.set_ejection_count(std::max(volume.membership().ejection_count(), ejection_count));
  for (const auto& replica : volume.layout().replicas()) {
    if (IsInSync(highest_record, replica.replica_id()) || !is_stale(replica.replica_id()))
      membership.add_in_sync_replica_ids(replica.replica_id());
  }
  // After a detach, these may be the only evidence against an old copy of a disk.
  *membership.mutable_marks() = volume.membership().marks();
  *volume.mutable_membership() = membership;
  *volume.mutable_highest_found_record() = highest_record;
  volume.set_clean(false);
}

// An owner, even a stalled one, may be the only node that knows of an ejection, and may be gone before the
// verification ends.
void RecordOwnerMembership(pb::VolumeRecord& volume, const FoundVolume& found) {
  for (const auto& [host, attachment] : found.attachments) {
    pb::MembershipRecord record;
    record.set_generation(attachment.generation());
    record.set_ejection_count(attachment.ejection_count());
    for (const pb::AttachmentStatus::Replica& replica : attachment.replicas()) {
      if (replica.state() == pb::AttachmentStatus::Replica::IN_SYNC &&
          record.in_sync_replica_ids_size() < kMaxReplicaCount)
        record.add_in_sync_replica_ids(replica.replica_id());
    }
    if (attachment.state() != pb::AttachmentStatus::OPENING && !record.in_sync_replica_ids().empty() &&
        record.generation() >= volume.owner_membership().generation())
      *volume.mutable_owner_membership() = record;
  }
  const pb::MembershipRecord& highest = found.highest_record;
  if (highest.generation() > volume.owner_membership().generation() ||
      highest.ejection_count() >=
          volume.owner_membership().ejection_count() + highest.suspect_replica_ids_size())
    volume.clear_owner_membership();
}

// A host that did not answer may hold a later revision than any that was found, and would ignore another
// layout with the same one. The wall clock cannot rule that out, since a revision may be ahead of it. The gap
// differs between two restores of one snapshot.
void SkipLostRevisions(pb::VolumeRecord& volume, uint64_t restore_id, uint64_t unix_milliseconds) {
  constexpr uint64_t kMinGap = 1 << 20;
  RaiseLayoutRevision(volume, unix_milliseconds);
  volume.mutable_layout()->set_revision(volume.layout().revision() + kMinGap + restore_id % kMinGap);
  volume.mutable_layout()->set_verification_id(volume.layout().revision());
}

// Each replica is announced in the label of an earlier one before it enters the layout. So if all of these
// are found, with labels that lack no update, no other server can hold a later copy.
std::map<ReplicaId, NamedReplica> ListRequiredReplicas(const pb::VolumeRecord& volume,
                                                       const FoundVolume& found) {
  std::map<ReplicaId, NamedReplica> required = found.labelled_replicas;
  for (const ReplicaId replica_id : found.highest_record.in_sync_replica_ids())
    required.try_emplace(replica_id);
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (found.latest_label.layout_revision() > volume.layout().revision() &&
        !required.contains(replica.replica_id()))
      continue;
    NamedReplica& named = required[replica.replica_id()];
    named.server_hash = HashServerName(replica.server());
    named.disk_hash = HashDiskId(replica.disk_id());
  }
  std::erase_if(required, [](const auto& entry) { return entry.second.is_lost; });
  return required;
}

bool IsServerAbandoned(const pb::VolumeRecord::Recovery& recovery, uint32_t server_hash) {
  const auto& hashes = recovery.lost_server_hashes();
  return server_hash == 0 ? !hashes.empty() : std::ranges::count(hashes, server_hash) > 0;
}

// Applies the declarations of loss that listed the volume. A replica of the layout stays as it is if no other
// one can serve, since the volume is then intact if it returns.
void AcceptDeclaredLosses(const pb::VolumeRecord& volume, const FoundVolume& found,
                          pb::VolumeRecord& rebuilt) {
  IdList& lost_ids = *rebuilt.mutable_layout()->mutable_lost_replica_ids();
  const bool has_survivor = std::ranges::any_of(found.replicas, [&](const auto& entry) {
    return found.MayBeMember(entry.first) && IsInSync(rebuilt.membership(), entry.first) &&
           !entry.second.is_rolled_back && !ContainsId(lost_ids, entry.first) &&
           !ContainsId(rebuilt.incomplete_replica_ids(), entry.first) &&
           !IsStaleBeforeRestore(rebuilt, entry.first);
  });
  for (const auto& [replica_id, replica] : ListRequiredReplicas(volume, found)) {
    if (!found.replicas.contains(replica_id) && IsServerAbandoned(volume.recovery(), replica.server_hash) &&
        (FindReplica(rebuilt, replica_id) != nullptr ? has_survivor
                                                     : IsInSync(found.highest_record, replica_id)))
      SetIdPresent(lost_ids, replica_id, true);
  }
}

// An attach skips lost replicas, and would then trust the record of one that the owner has ejected. That one
// stays available for a salvage.
void ExcludeEjectedReplicas(pb::VolumeRecord& volume) {
  IdList& lost_ids = *volume.mutable_layout()->mutable_lost_replica_ids();
  const auto is_lost = [&](ReplicaId replica_id) { return ContainsId(lost_ids, replica_id); };
  if (!volume.has_owner_membership() ||
      !std::ranges::all_of(volume.owner_membership().in_sync_replica_ids(), is_lost))
    return;
  for (const pb::ReplicaLocation& replica : volume.layout().replicas())
    SetIdPresent(lost_ids, replica.replica_id(), true);
}

// A grant that no host has used yet leaves no trace, so an unchanged volume usually loses its clean flag too.
// But no attach could fence a failed disk, and that grant is of no use there.
bool KeepsCleanFlag(const pb::VolumeRecord& volume, const FoundVolume& found,
                    const pb::VolumeRecord& rebuilt) {
  const IdList& member_ids = volume.membership().in_sync_replica_ids();
  const auto is_intact = [&](ReplicaId replica_id) {
    return found.replicas.contains(replica_id) && !found.replicas.at(replica_id).is_rolled_back &&
           !ContainsId(rebuilt.layout().lost_replica_ids(), replica_id);
  };
  const auto works = [&](ReplicaId replica_id) { return !found.replicas.at(replica_id).has_disk_failed; };
  return volume.clean() && rebuilt.generation() == volume.generation() &&
         GetVersion(found.highest_record) <= GetVersion(volume.membership()) && member_ids.size() > 1 &&
         std::ranges::all_of(member_ids, is_intact) && std::ranges::count_if(member_ids, works) == 1;
}

// Only a serving owner can rule out that an unlisted disk holds the survivor of a later ejection. But its
// successor need not fence its replicas if it had no guest, or after a declaration of loss. That successor
// has then fenced another replica of the owner's layout. In quorum mode, it may have skipped any one.
bool DoesOwnerProveReplicas(const pb::AttachmentStatus* owner, const FoundVolume& found,
                            const pb::VolumeRecord& volume, const pb::VolumeRecord& rebuilt,
                            const Topology& topology) {
  if (owner == nullptr) return false;
  const bool is_layout_listed = std::ranges::all_of(owner->replicas(), [&](const auto& replica) {
    return found.replicas.contains(replica.replica_id()) ||
           ContainsId(owner->assignment().layout().lost_replica_ids(), replica.replica_id());
  });
  // Each in-sync replica shows a resize that it has not heard of, and each confirmed one a takeover.
  const auto is_listed = [&](const pb::AttachmentStatus::Replica& replica) {
    const auto entry = found.replicas.find(replica.replica_id());
    return entry != found.replicas.end() && !entry->second.is_unconfirmed &&
           (is_layout_listed || !MayServerHaveBeenSkipped(topology, entry->second.location.server(), volume,
                                                          owner->generation()));
  };
  const auto member_count = std::ranges::count_if(owner->replicas(), [&](const auto& replica) {
    return replica.state() == pb::AttachmentStatus::Replica::IN_SYNC && is_listed(replica);
  });
  // As IsOwnershipConfirmed. In the default mode, no replica is reported as required.
  const bool is_confirmed =
      member_count >= 2 ||
      (member_count == 1 && std::ranges::all_of(owner->replicas(), [&](const auto& replica) {
         return !replica.is_required() || is_listed(replica);
       }));
  const auto is_in_layout = [&](ReplicaId replica_id) { return FindReplica(rebuilt, replica_id) != nullptr; };
  const auto is_later = [&](const auto& entry) { return entry.second > owner->assignment().sequence(); };
  return owner->assignment().mode() != pb::ATTACHMENT_MODE_REPAIR &&
         std::ranges::none_of(found.removal_sequences, is_later) && is_confirmed &&
         std::ranges::all_of(found.highest_record.in_sync_replica_ids(), is_in_layout);
}

}  // namespace

bool HasLaterGrant(const pb::VolumeRecord& volume, const pb::StoredReplica& stored) {
  return GetHighestGeneration(stored) > volume.generation() ||
         GetGrantVersion(stored.grant()) > GetGrantVersion(volume);
}

bool IsReplicaAheadOfEtcd(const pb::VolumeRecord& volume, const pb::StoredReplica& stored) {
  const pb::MembershipRecord& record = stored.record();
  const auto is_known = [&](ReplicaId replica_id) { return FindReplica(volume, replica_id) != nullptr; };
  const bool has_unknown_member = IsFromOwner(volume.membership()) &&
                                  GetVersion(record) > GetVersion(volume.membership()) &&
                                  !(std::ranges::all_of(record.in_sync_replica_ids(), is_known) &&
                                    std::ranges::all_of(record.suspect_replica_ids(), is_known));
  // A label alone may be that of an unfinished resize, but an owner learns only committed sizes.
  const bool has_later_size =
      std::min(record.size_bytes(), GetProvenSize(stored)) > volume.layout().size_bytes();
  return HasLaterGrant(volume, stored) || has_unknown_member || has_later_size ||
         FollowsUnknownRejoin(record, volume.membership());
}

TombstoneAction DecideTombstone(const pb::Tombstone& tombstone, const pb::VolumeRecord* volume,
                                uint64_t restore_id) {
  if (volume == nullptr) return TombstoneAction::kDeleteReplica;
  if (!IsVolumeVerified(*volume, restore_id) || (!IsFromOwner(volume->membership()) && !volume->clean()))
    return TombstoneAction::kWait;
  const ReplicaId replica_id = tombstone.replica().replica_id();
  return FindReplica(*volume, replica_id) != nullptr ||
                 ContainsId(volume->layout().lost_replica_ids(), replica_id)
             ? TombstoneAction::kDiscard
             : TombstoneAction::kDeleteReplica;
}

void FleetInventory::AddServer(const pb::ServerRegistration& server, const pb::ServerReport& report,
                               const pb::ListReplicasReply& replicas) {
  const auto is_listed = [](const auto& disk) {
    return disk.disk_id() != 0 || disk.state() == pb::DiskReport::FAILED;
  };
  if (std::ranges::all_of(report.disks(), is_listed)) listed_servers_[HashServerName(server.name())] = report;
  for (const pb::DiskReport& disk : report.disks()) listed_disk_hashes_.insert(HashDiskId(disk.disk_id()));
  deleted_volume_ids_.insert(replicas.deleted_volume_ids().begin(), replicas.deleted_volume_ids().end());
  for (const auto& stored : replicas.replicas()) {
    const pb::DiskReport* disk = FindDiskById(report, stored.disk_id());
    if (disk == nullptr) continue;
    volumes_[stored.volume_id()].AddReplica(server, *disk, stored);
    if (const auto [history, is_new] = mount_histories_.try_emplace(HashDiskId(stored.disk_id())); is_new) {
      for (const pb::WriteMark& mark : stored.mount_history()) history->second.push_back(DecodeMark(mark));
    }
    volume_ids_by_replica_[stored.replica_id()] = stored.volume_id();
  }
}

void FleetInventory::AddHost(const std::string& host, const pb::HostStatus& status,
                             const std::vector<pb::AccessGrant>& grants) {
  listed_hosts_.insert(host);
  for (const auto& attachment : status.attachments()) {
    pb::AttachmentStatus& claim = volumes_[attachment.assignment().layout().volume_id()].attachments[host] =
        attachment;
    claim.DiscardUnknownFields();
    claim.clear_signed_grant();
  }
  for (const auto& [volume_id, sequence] : status.removal_sequences())
    volumes_[volume_id].removal_sequences[host] = sequence;
  for (const pb::AccessGrant& grant : grants) volumes_[grant.volume_id()].AddGrant(grant);
}

bool FleetInventory::IsClaimValid(const pb::VolumeRecord& volume, const pb::AttachmentStatus& claim) const {
  const pb::Assignment& assignment = claim.assignment();
  const pb::VolumeLayout& layout = assignment.layout();
  std::set<ReplicaId> replica_ids;
  const auto is_valid = [&](const pb::ReplicaLocation& replica) {
    const auto entry = volume_ids_by_replica_.find(replica.replica_id());
    return (entry == volume_ids_by_replica_.end() || entry->second == layout.volume_id()) &&
           replica_ids.insert(replica.replica_id()).second && ValidateName("server", replica.server()).ok();
  };
  return claim.generation() <= std::max(kMaxCounter, volume.generation()) &&
         assignment.sequence() <= std::max(kMaxCounter, volume.assignment_sequence()) &&
         layout.revision() <= std::max(kMaxCounter, volume.layout().revision()) &&
         (assignment.peer_host().empty() || ValidateName("host", assignment.peer_host()).ok()) &&
         ValidateVolumeSize(layout.size_bytes()).ok() && layout.ByteSizeLong() <= 4 * kKiB &&
         !layout.replicas().empty() && layout.replicas_size() <= kMaxReplicaCount &&
         std::ranges::all_of(layout.replicas(), is_valid);
}

FoundVolume FleetInventory::CollectEvidence(const pb::VolumeRecord& volume) const {
  const auto entry = volumes_.find(volume.layout().volume_id());
  FoundVolume found = entry == volumes_.end() ? FoundVolume() : entry->second;
  if (GetVersion(GetHighestEtcdRecord(volume)) > GetVersion(found.highest_record))
    found.highest_record = GetHighestEtcdRecord(volume);
  std::erase_if(found.attachments, [&](const auto& claim) { return !IsClaimValid(volume, claim.second); });
  if (uses_grants_) {
    RemoveUnprovenAttachments(volume, found);
    found.LimitClaimedSizes(volume.layout().size_bytes());
  }
  for (const auto& [host, attachment] : found.attachments)
    found.highest_generation = std::max(found.highest_generation, attachment.generation());
  return found;
}

absl::Status FleetInventory::VerifyVolume(pb::VolumeRecord& volume, const Topology& topology,
                                          uint64_t unix_milliseconds) const {
  Recovery& recovery = EditRecovery(volume, topology.cluster.restore_id());
  recovery.clear_wait_reason();
  recovery.clear_awaited_server_hashes();
  const FoundVolume found = CollectEvidence(volume);
  RecordOwnerMembership(volume, found);
  const auto is_found = [&](const auto& entry) { return found.replicas.contains(entry.first); };
  pb::VolumeRecord rebuilt = volume;
  AdoptLayout(rebuilt, found,
              std::ranges::all_of(ListRequiredReplicas(volume, found), is_found) || IsComplete(topology));
  const bool is_owner_known = AdoptHosts(rebuilt, found, topology, listed_hosts_);
  recovery.set_is_attached(!found.attachments.empty() || recovery.is_owner_abandoned() || !is_owner_known ||
                           (!rebuilt.owner_host().empty() && !rebuilt.is_repair()));
  const bool is_proven_by_owner = DoesOwnerProveReplicas(found.FindServingAttachment(rebuilt.owner_host()),
                                                         found, volume, rebuilt, topology);
  if (!is_proven_by_owner) CheckReplicasListed(volume, found, topology, rebuilt, recovery);
  if (recovery.wait_reason().empty() && rebuilt.layout().replicas().empty())
    recovery.set_wait_reason("no server that has answered has a replica");
  recovery.set_awaits_owner(recovery.wait_reason().empty() && !is_owner_known);
  if (recovery.awaits_owner()) {
    CountRareBranch("control.restore_waits_for_host");
    recovery.set_wait_reason(
        "its host has not answered; start that host, or use `volume attach --takeover` or `volume detach "
        "--force`");
  }
  if (const LabelUpdate update = PlanLabelUpdate(volume);
      recovery.wait_reason().empty() && !update.replicas.empty()) {
    CountRareBranch("control.restore_waits_for_label");
    recovery.set_wait_reason(fmt::format("server {} has not stored size_bytes={}",
                                         update.replicas.front().server(), update.layout.size_bytes()));
  }
  if (!recovery.wait_reason().empty()) return absl::UnavailableError(recovery.wait_reason());
  SkipLostRevisions(rebuilt, topology.cluster.restore_id(), unix_milliseconds);
  if (!KeepsCleanFlag(volume, found, rebuilt))
    AdoptMembership(rebuilt, found.highest_record, found.FindServingAttachment(rebuilt.owner_host()));
  if (!is_proven_by_owner) AcceptDeclaredLosses(volume, found, rebuilt);
  ExcludeEjectedReplicas(rebuilt);
  AdoptSnapshots(volume, found, rebuilt, unix_milliseconds);
  rebuilt.set_restore_id(topology.cluster.restore_id());
  rebuilt.clear_recovery();
  volume = std::move(rebuilt);
  return absl::OkStatus();
}

LabelUpdate FleetInventory::PlanLabelUpdate(const pb::VolumeRecord& volume) const {
  const FoundVolume found = CollectEvidence(volume);
  pb::VolumeRecord rebuilt = volume;
  AdoptLayout(rebuilt, found, /*is_listing_complete=*/false);
  uint64_t exposed_size_bytes = volume.layout().size_bytes();
  for (const auto& [host, attachment] : found.attachments)
    exposed_size_bytes = std::max(exposed_size_bytes, attachment.assignment().layout().size_bytes());
  if (rebuilt.layout().size_bytes() <= exposed_size_bytes) return {};
  LabelUpdate update{.layout = rebuilt.layout()};
  for (const auto& [replica_id, replica] : found.replicas) {
    if (replica.is_disk_up && replica.label.size_bytes() < update.layout.size_bytes() &&
        FindReplica(rebuilt, replica_id) != nullptr)
      update.replicas.push_back(replica.location);
  }
  return update;
}

void FleetInventory::AwaitServer(uint32_t server_hash, const Topology& topology, Recovery& recovery) const {
  // The list is stored with each waiting volume. It grows again as the first servers answer.
  constexpr int kMaxAwaitedServerCount = 16;
  CountRareBranch("control.restore_waits_for_server");
  if (recovery.awaited_server_hashes_size() == kMaxAwaitedServerCount) return;
  recovery.add_awaited_server_hashes(server_hash);
  if (!recovery.wait_reason().empty()) return;
  const auto server = std::ranges::find(topology.servers, server_hash,
                                        [](const auto& entry) { return HashServerName(entry.first); });
  if (server == topology.servers.end()) {
    recovery.set_wait_reason(
        "no registered server has one of its replicas; start that server, or declare it lost");
  } else if (listed_servers_.contains(server_hash)) {
    recovery.set_wait_reason(fmt::format(
        "server {0} lacks a replica or a disk; mount that disk, or give it up with `server declare-lost {0}`",
        server->first));
  } else {
    recovery.set_wait_reason(
        fmt::format("server {0} has not answered; start it, or run `server declare-lost {0}`{1}",
                    server->first, server->second->lost() ? " again" : ""));
  }
}

void FleetInventory::CheckServersListed(const Topology& topology, Recovery& recovery) const {
  for (const auto& [name, server] : topology.servers) {
    const pb::ServerReport* report = FindListedServer(name);
    if ((report == nullptr || std::ranges::count(report->disks(), 0, &pb::DiskReport::disk_id) > 0) &&
        !IsServerAbandoned(recovery, HashServerName(name)))
      AwaitServer(HashServerName(name), topology, recovery);
  }
}

void FleetInventory::CheckReplicasListed(const pb::VolumeRecord& volume, const FoundVolume& found,
                                         const Topology& topology, const pb::VolumeRecord& rebuilt,
                                         Recovery& recovery) const {
  // The labels do not rule out further replicas. Unless the attach needs a declaration of loss anyway, that
  // also takes the proof that no server is unknown.
  bool needs_every_server = found.labelled_replicas.empty();
  bool needs_server_list = needs_every_server && !found.replicas.empty();
  for (auto [replica_id, replica] : ListRequiredReplicas(volume, found)) {
    if (const auto entry = found.replicas.find(replica_id); entry != found.replicas.end()) {
      needs_server_list |= entry->second.may_lack_label_update || entry->second.label.replica_ids().empty();
      // Its peers may have been read-only since the declaration of its loss, so that no label names their
      // successor.
      const bool was_declared_lost = IsServerListedAsSkipped(
          topology.cluster, MakeSkippedServer(entry->second.location.server(), found.highest_generation));
      needs_every_server |= needs_server_list || entry->second.is_rolled_back || was_declared_lost;
      continue;
    }
    needs_every_server = true;
    // The operator may not know the name of a server that has been removed.
    const auto hash_name = [](const auto& server) { return HashServerName(server.first); };
    if (topology.cluster.confirmed_restore_id() == topology.cluster.restore_id() &&
        std::ranges::count(topology.servers, replica.server_hash, hash_name) == 0)
      replica.server_hash = 0;
    if (IsServerAbandoned(recovery, replica.server_hash)) continue;
    const bool is_server_listed = replica.server_hash == 0 || listed_servers_.contains(replica.server_hash);
    const bool is_in_layout = FindReplica(rebuilt, replica_id) != nullptr;
    const bool was_removed = !IsInSync(found.highest_record, replica_id) &&
                             (replica.disk_hash == 0 || listed_disk_hashes_.contains(replica.disk_hash));
    if (!is_server_listed || (!is_in_layout && !was_removed))
      AwaitServer(replica.server_hash, topology, recovery);
    needs_server_list |= !is_in_layout;
  }
  if (recovery.wait_reason().empty() && needs_every_server) CheckServersListed(topology, recovery);
  if (recovery.wait_reason().empty() && needs_server_list && !AreAllServersKnown(topology)) {
    CountRareBranch("control.restore_waits_for_confirmation");
    recovery.set_wait_reason(
        "a server that has not registered may hold a later copy; start every server, then run `controller "
        "confirm-servers`");
  }
}

}  // namespace sidewinder
