#include "policy/restore.h"

#include <fmt/format.h>

#include "base/coverage.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "policy/layout_changes.h"
#include "policy/server_record.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Leaves two replicas that are not retiring, on different servers. Prefers members of `record`, then newer
// ones.
void RetireSurplusReplicas(pb::VolumeRecord& volume, const pb::MembershipRecord& record) {
  std::set<std::string> kept_servers;
  auto& replicas = *volume.mutable_layout()->mutable_replicas();
  for (const bool is_member : {true, false}) {
    for (auto replica = replicas.rbegin(); replica != replicas.rend(); ++replica) {
      if (replica->retiring() || IsInSync(record, replica->replica_id()) != is_member) continue;
      replica->set_retiring(kept_servers.size() >= 2 || !kept_servers.insert(replica->server()).second);
    }
  }
}

const pb::MembershipRecord& GetHighestEtcdRecord(const pb::VolumeRecord& volume) {
  return IsFromOwner(volume.membership()) ? volume.membership() : volume.highest_found_record();
}

// A grant refuses every earlier generation of another host, even if its own host never opened the replica.
uint64_t GetHighestGeneration(const pb::StoredReplica& stored) {
  return std::max({stored.fence().generation(), stored.grant().generation(), stored.min_generation()});
}

bool HasLostServer(const Topology& topology) {
  return std::ranges::any_of(topology.servers,
                             [&](const auto& entry) { return topology.IsLossCurrent(*entry.second); });
}

absl::Status MakeUnlistedReplicaError(const pb::VolumeRecord& volume, ReplicaId replica_id) {
  CountRareBranch("control.restore_waits_for_server");
  return absl::UnavailableError(fmt::format("no server has listed replica_id={:016x} of volume {}",
                                            replica_id, volume.layout().name()));
}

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
  volume.clear_incomplete_replica_ids();
}

// A host that did not answer may hold a later revision than any that was found, and would ignore another
// layout with the same one. The wall clock cannot rule that out, since a revision may be ahead of it. The gap
// differs between two restores of one snapshot.
void SkipLostRevisions(pb::VolumeRecord& volume, uint64_t restore_id, uint64_t unix_milliseconds) {
  constexpr uint64_t kMinGap = 1 << 20;
  RaiseLayoutRevision(volume, unix_milliseconds);
  volume.mutable_layout()->set_revision(volume.layout().revision() + kMinGap + restore_id % kMinGap);
}

// A host that has lost power has forgotten its attachments, so only a grant tells that from a detach. Makes
// the holder of `grant` the owner, unless `volume` has a later assignment. Returns false if `grant` is of
// another generation or of an unknown host.
bool AdoptGrant(pb::VolumeRecord& volume, const pb::StoredGrant& grant, const Topology& topology) {
  const auto holder = std::ranges::find(topology.hosts, grant.host_hash(),
                                        [](const auto& entry) { return HashHostName(entry.first); });
  const std::string host = holder == topology.hosts.end() ? "" : holder->first;
  if (grant.generation() != volume.generation() || grant.host_hash() != HashHostName(host)) return false;
  if (grant.assignment_sequence() <= volume.assignment_sequence()) return true;
  CountRareBranch("control.restore_adopts_grant");
  volume.set_assignment_sequence(grant.assignment_sequence());
  volume.set_owner_host(host);
  volume.set_is_repair(grant.is_repair());
  volume.clear_standby_host();
  volume.clear_transition();
  return true;
}

}  // namespace

bool IsReplicaAheadOfEtcd(const pb::VolumeRecord& volume, const pb::StoredReplica& stored) {
  const pb::MembershipRecord& record = stored.record();
  const auto is_known = [&](ReplicaId replica_id) { return FindReplica(volume, replica_id) != nullptr; };
  const bool has_unknown_member = IsFromOwner(volume.membership()) &&
                                  GetVersion(record) > GetVersion(volume.membership()) &&
                                  !(std::ranges::all_of(record.in_sync_replica_ids(), is_known) &&
                                    std::ranges::all_of(record.suspect_replica_ids(), is_known));
  return GetHighestGeneration(stored) > volume.generation() || has_unknown_member ||
         FollowsUnknownRejoin(record, volume.membership());
}

TombstoneAction DecideTombstone(const pb::Tombstone& tombstone, const pb::VolumeRecord* volume,
                                uint64_t restore_id) {
  if (volume == nullptr) return TombstoneAction::kDeleteReplica;
  if (volume->restore_id() < restore_id || (!IsFromOwner(volume->membership()) && !volume->clean()))
    return TombstoneAction::kWait;
  const ReplicaId replica_id = tombstone.replica().replica_id();
  return FindReplica(*volume, replica_id) != nullptr ||
                 ContainsId(volume->layout().lost_replica_ids(), replica_id)
             ? TombstoneAction::kDiscard
             : TombstoneAction::kDeleteReplica;
}

const pb::AttachmentStatus* FleetInventory::FoundVolume::FindServingAttachment(
    const std::string& host) const {
  using Status = pb::AttachmentStatus;
  const auto entry = attachments.find(host);
  const Status::State state = entry == attachments.end() ? Status::STOPPED : entry->second.state();
  const bool is_serving = state == Status::HEALTHY || state == Status::DEGRADED || state == Status::RESYNCING;
  return is_serving && entry->second.generation() == highest_generation ? &entry->second : nullptr;
}

bool FleetInventory::FoundVolume::HasAllReplicas() const {
  const auto is_found = [&](ReplicaId replica_id) { return replicas.contains(replica_id); };
  return !replicas.empty() && std::ranges::all_of(replicas, [&](const auto& entry) {
    const IdList& named_ids = entry.second.label.replica_ids();
    return !entry.second.is_rolled_back && !named_ids.empty() && std::ranges::all_of(named_ids, is_found);
  });
}

std::string FleetInventory::FoundVolume::FindUnknownServer(const Topology& topology) const {
  for (const auto& [replica_id, replica] : replicas) {
    const std::string& server = replica.label.newest_server();
    if (!server.empty() && topology.FindServer(server) == nullptr) return server;
  }
  return "";
}

void FleetInventory::AddServer(const pb::ServerRegistration& server, const pb::ServerReport& report,
                               const pb::ListReplicasReply& replicas) {
  const auto is_listed = [](const auto& disk) {
    return disk.disk_id() != 0 || disk.state() == pb::DiskReport::FAILED;
  };
  if (std::ranges::all_of(report.disks(), is_listed)) listed_servers_.insert(server.name());
  has_unmounted_disk_ |= std::ranges::count(report.disks(), 0, &pb::DiskReport::disk_id) > 0;
  for (const pb::DiskReport& disk : report.disks()) listed_disk_ids_.insert(disk.disk_id());
  for (const auto& stored : replicas.replicas()) {
    const pb::DiskReport* disk = FindDiskById(report, stored.disk_id());
    if (disk == nullptr) continue;
    FoundVolume& found = volumes_[stored.volume_id()];
    FoundReplica& replica = found.replicas[stored.replica_id()];
    if (!replica.label.ParseFromString(stored.label())) replica.label.Clear();
    if (stored.may_lack_label_update()) replica.label.clear_replica_ids();
    replica.record = stored.record();
    replica.fence_generation = stored.fence().generation();
    replica.is_rolled_back = stored.rolled_back();
    replica.is_unconfirmed = stored.is_unconfirmed();
    replica.is_disk_up = disk->state() == pb::DiskReport::UP;
    replica.location.set_replica_id(stored.replica_id());
    replica.location.set_server(server.name());
    replica.location.set_data_address(server.data_address());
    replica.location.set_disk_id(stored.disk_id());
    replica.location.set_disk_index(disk->index());
    if (GetVersion(stored.record()) > GetVersion(found.highest_record))
      found.highest_record = stored.record();
    found.highest_generation = std::max(found.highest_generation, GetHighestGeneration(stored));
    if (GetGrantVersion(stored.grant()) > GetGrantVersion(found.latest_grant))
      found.latest_grant = stored.grant();
  }
}

void FleetInventory::AddHost(const std::string& host, const pb::HostStatus& status) {
  listed_hosts_.insert(host);
  for (const auto& attachment : status.attachments()) {
    FoundVolume& found = volumes_[attachment.assignment().layout().volume_id()];
    found.attachments[host] = attachment;
    found.highest_generation = std::max(found.highest_generation, attachment.generation());
  }
}

bool FleetInventory::IsComplete(const Topology& topology) const {
  return std::ranges::all_of(topology.servers, [&](const auto& entry) {
    return topology.IsLossCurrent(*entry.second) || listed_servers_.contains(entry.first);
  });
}

FleetInventory::FoundVolume FleetInventory::CollectEvidence(const pb::VolumeRecord& volume) const {
  const auto entry = volumes_.find(volume.layout().volume_id());
  FoundVolume found = entry == volumes_.end() ? FoundVolume() : entry->second;
  if (GetVersion(GetHighestEtcdRecord(volume)) > GetVersion(found.highest_record))
    found.highest_record = GetHighestEtcdRecord(volume);
  return found;
}

absl::Status FleetInventory::VerifyVolume(pb::VolumeRecord& volume, const Topology& topology,
                                          uint64_t unix_milliseconds) const {
  const FoundVolume found = CollectEvidence(volume);
  pb::VolumeRecord rebuilt = volume;
  SW_RETURN_IF_ERROR(AdoptLayout(rebuilt, found, topology));
  AdoptHosts(rebuilt, found, topology);
  SkipLostRevisions(rebuilt, topology.cluster.restore_id(), unix_milliseconds);
  // Only a serving owner can rule out that an unlisted disk holds the survivor of a later ejection.
  const pb::AttachmentStatus* owner = found.FindServingAttachment(rebuilt.owner_host());
  // Each in-sync replica shows a resize that it has not heard of, and each confirmed one a takeover.
  const auto is_listed_member = [&](const pb::AttachmentStatus::Replica& replica) {
    return replica.state() == pb::AttachmentStatus::Replica::IN_SYNC &&
           found.replicas.contains(replica.replica_id()) &&
           !found.replicas.at(replica.replica_id()).is_unconfirmed;
  };
  if (owner == nullptr || std::ranges::none_of(owner->replicas(), is_listed_member))
    SW_RETURN_IF_ERROR(CheckReplicasListed(volume, found, topology));
  if (const LabelUpdate update = PlanLabelUpdate(volume, topology); !update.replicas.empty()) {
    CountRareBranch("control.restore_waits_for_label");
    return absl::UnavailableError(fmt::format("server {} has not stored size_bytes={} of volume {}",
                                              update.replicas.front().server(), update.layout.size_bytes(),
                                              volume.layout().name()));
  }
  AdoptMembership(rebuilt, found.highest_record, owner);
  rebuilt.set_restore_id(topology.cluster.restore_id());
  volume = std::move(rebuilt);
  return absl::OkStatus();
}

LabelUpdate FleetInventory::PlanLabelUpdate(const pb::VolumeRecord& volume, const Topology& topology) const {
  const FoundVolume found = CollectEvidence(volume);
  pb::VolumeRecord rebuilt = volume;
  if (!AdoptLayout(rebuilt, found, topology).ok()) return {};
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

absl::Status FleetInventory::CheckReplicasListed(const pb::VolumeRecord& volume, const FoundVolume& found,
                                                 const Topology& topology) const {
  if (found.HasAllReplicas()) return absl::OkStatus();
  if (const std::string server = found.FindUnknownServer(topology); !server.empty()) {
    return absl::UnavailableError(
        fmt::format("volume {} may have a replica on server {}, which has not registered",
                    volume.layout().name(), server));
  }
  if (IsComplete(topology) && !has_unmounted_disk_) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("volume {} may have a replica on a disk that has not answered", volume.layout().name()));
}

bool FleetInventory::WasDeleted(const pb::VolumeRecord& volume, const Topology& topology) const {
  const auto is_listed = [&](const auto& replica) { return listed_disk_ids_.contains(replica.disk_id()); };
  return !volumes_.contains(volume.layout().volume_id()) && IsComplete(topology) &&
         std::ranges::all_of(volume.layout().replicas(), is_listed);
}

bool FleetInventory::IsSuccessor(VolumeId unknown_volume_id, VolumeId stored_volume_id) const {
  const auto other = volumes_.find(stored_volume_id);
  const auto get_use = [](const FoundVolume& found) {
    return std::pair(!found.attachments.empty(), found.replicas.size());
  };
  return other == volumes_.end() || (volumes_.contains(unknown_volume_id) &&
                                     get_use(volumes_.at(unknown_volume_id)) >= get_use(other->second));
}

// A replica that no server has was deleted at the end of a move if the highest record omits it and it has a
// successor. Otherwise it may have vanished with a newer record.
bool FleetInventory::WasReplaced(const pb::VolumeRecord& volume, const FoundVolume& found,
                                 ReplicaId replica_id) {
  const auto is_successor = [&](const auto& entry) {
    const pb::MembershipRecord& record = entry.second.record;
    // A disk that was rolled back can hold a predecessor instead.
    return FindReplica(volume, entry.first) == nullptr && IsInSync(record, entry.first) &&
           !IsInSync(record, replica_id) && GetVersion(record) > GetVersion(GetHighestEtcdRecord(volume));
  };
  const auto is_new = [&](ReplicaId member_id) { return FindReplica(volume, member_id) == nullptr; };
  const IdList& member_ids = found.highest_record.in_sync_replica_ids();
  return !ContainsId(member_ids, replica_id) &&
         (member_ids.size() >= 2 || std::ranges::any_of(member_ids, is_new) ||
          std::ranges::any_of(found.replicas, is_successor));
}

absl::Status FleetInventory::AdoptLayout(pb::VolumeRecord& volume, const FoundVolume& found,
                                         const Topology& topology) const {
  pb::VolumeLayout& layout = *volume.mutable_layout();
  const std::string name = layout.name();
  // No host opens a lost replica, so a later owner shows that the declaration belongs to another history of
  // etcd.
  for (const auto& [replica_id, replica] : found.replicas) {
    if (replica.record.generation() > volume.generation() && IsInSync(replica.record, replica_id))
      SetIdPresent(*layout.mutable_lost_replica_ids(), replica_id, false);
  }
  for (const auto& [host, attachment] : found.attachments) {
    if (attachment.assignment().layout().revision() > layout.revision())
      layout = attachment.assignment().layout();
  }
  layout.set_name(name);
  for (const auto& [replica_id, replica] : found.replicas) {
    layout.set_size_bytes(
        std::max({layout.size_bytes(), replica.label.size_bytes(), replica.record.size_bytes()}));
    layout.set_revision(std::max(layout.revision(), replica.label.layout_revision()));
  }
  const bool is_listing_complete = found.HasAllReplicas() || IsComplete(topology);
  if (is_listing_complete) RemoveReplacedReplicas(volume, found);
  SW_RETURN_IF_ERROR(AddFoundReplicas(volume, found, topology));
  if (is_listing_complete) ExcludeDeletedMembers(volume, found);
  RetireSurplusReplicas(volume, found.highest_record);
  return absl::OkStatus();
}

void FleetInventory::RemoveReplacedReplicas(pb::VolumeRecord& volume, const FoundVolume& found) {
  auto& replicas = *volume.mutable_layout()->mutable_replicas();
  for (auto replica = replicas.begin(); replica != replicas.end();) {
    const ReplicaId replica_id = replica->replica_id();
    const bool was_replaced = !found.replicas.contains(replica_id) && WasReplaced(volume, found, replica_id);
    replica = was_replaced ? replicas.erase(replica) : replica + 1;
  }
}

// The rebuilt record has no version, so an attach that misses the highest record takes an older one as the
// latest. It must not wait for a member of that one which has since been deleted.
void FleetInventory::ExcludeDeletedMembers(pb::VolumeRecord& volume, const FoundVolume& found) {
  for (const auto& [replica_id, replica] : found.replicas) {
    for (const ReplicaId member_id : replica.record.in_sync_replica_ids()) {
      if (FindReplica(volume, member_id) == nullptr && !found.replicas.contains(member_id))
        SetIdPresent(*volume.mutable_layout()->mutable_lost_replica_ids(), member_id, true);
    }
  }
}

absl::Status FleetInventory::AddFoundReplicas(pb::VolumeRecord& volume, const FoundVolume& found,
                                              const Topology& topology) const {
  pb::VolumeLayout& layout = *volume.mutable_layout();
  auto& replicas = *layout.mutable_replicas();

  for (const ReplicaId replica_id : found.highest_record.in_sync_replica_ids()) {
    if (FindReplica(volume, replica_id) != nullptr) continue;
    const auto replica = found.replicas.find(replica_id);
    if (replica != found.replicas.end() && replicas.size() < kMaxReplicaCount) {
      CountRareBranch("control.restore_adopts_replica");
      *replicas.Add() = replica->second.location;
    } else if (HasLostServer(topology) && IsComplete(topology)) {
      SetIdPresent(*layout.mutable_lost_replica_ids(), replica_id, true);
    } else {
      return MakeUnlistedReplicaError(volume, replica_id);
    }
  }
  // The highest record may be a prepared ejection, so any replica that has been a member may be in sync.
  // Any owner since that record may also complete a rejoin that etcd stored before the restore.
  // Those of the latest owner go first, since the layout can fill up.
  for (const uint64_t min_generation : {found.highest_generation, found.highest_record.generation()}) {
    for (const auto& [replica_id, replica] : found.replicas) {
      const bool may_rejoin = replica.fence_generation != 0 && replica.fence_generation >= min_generation;
      if ((IsFromOwner(replica.record) || may_rejoin) && FindReplica(volume, replica_id) == nullptr &&
          replicas.size() < kMaxReplicaCount) {
        *replicas.Add() = replica.location;
      }
    }
  }
  return absl::OkStatus();
}

void FleetInventory::AdoptHosts(pb::VolumeRecord& volume, const FoundVolume& found,
                                const Topology& topology) const {
  if (found.highest_generation > volume.generation()) {
    volume.set_generation(found.highest_generation);
    volume.clear_session();
  }
  for (const auto& [host, attachment] : found.attachments) {
    const pb::Assignment& assignment = attachment.assignment();
    const bool is_standby = assignment.mode() == pb::ATTACHMENT_MODE_STANDBY;
    if (attachment.generation() == volume.generation() && attachment.generation() != 0) {
      volume.mutable_session()->set_host(host);
    }
    if (assignment.sequence() <= volume.assignment_sequence()) continue;
    CountRareBranch("control.restore_adopts_owner");
    volume.set_assignment_sequence(assignment.sequence());
    volume.set_owner_host(is_standby ? assignment.peer_host() : host);
    volume.set_standby_host(is_standby ? host : assignment.peer_host());
    volume.set_is_repair(assignment.mode() == pb::ATTACHMENT_MODE_REPAIR);
    volume.clear_transition();
  }
  const bool has_current_grant = AdoptGrant(volume, found.latest_grant, topology);
  // An owner that has detached or was displaced must not attach again, since that would fence its successor.
  const auto owner = found.attachments.find(volume.owner_host());
  const bool has_left =
      !has_current_grant &&
      (owner == found.attachments.end()
           ? listed_hosts_.contains(volume.owner_host()) || !volume.has_session()
           : owner->second.generation() != 0 && owner->second.generation() < volume.generation());
  if (has_left) {
    volume.clear_owner_host();
    volume.clear_standby_host();
    volume.clear_is_repair();
    volume.clear_transition();
  } else if (!volume.owner_host().empty()) {
    // Ends a handover that was in progress.
    volume.set_assignment_sequence(volume.assignment_sequence() + 1);
  }
  volume.clear_status();
}

std::vector<pb::VolumeRecord> FleetInventory::ListUnknownVolumes(const std::set<VolumeId>& known_volume_ids,
                                                                 const Topology& topology) const {
  const bool has_abandoned_disk = IsComplete(topology) && (HasLostServer(topology) || has_unmounted_disk_);
  std::vector<pb::VolumeRecord> volumes;
  for (const auto& [volume_id, found] : volumes_) {
    if (known_volume_ids.contains(volume_id) || found.replicas.empty()) continue;
    const pb::ReplicaLabel& label = found.replicas.begin()->second.label;
    // A label of this restore belongs to a creation in progress. A single unopened replica belongs to one
    // that failed, unless its peer may be on a disk that will not be listed.
    const bool may_have_peer =
        found.replicas.size() >= 2 || (has_abandoned_disk && label.replica_ids_size() == 2);
    if (label.restore_id() == topology.cluster.restore_id() ||
        !ValidateName("volume", label.volume_name()).ok() ||
        (!may_have_peer && found.highest_generation == 0)) {
      continue;
    }
    pb::VolumeLayout layout;
    layout.set_volume_id(volume_id);
    layout.set_name(label.volume_name());
    for (const auto& [replica_id, replica] : found.replicas) {
      if (layout.replicas_size() < 2) *layout.add_replicas() = replica.location;
    }
    volumes.push_back(MakeVolumeRecord(layout, /*unix_milliseconds=*/0));
  }
  return volumes;
}

}  // namespace sidewinder
