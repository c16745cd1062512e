#include "policy/restored_layout.h"

#include <set>

#include "base/coverage.h"
#include "policy/replica_labels.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// Leaves the volume's count of replicas that are not retiring, on different servers. Prefers those that the
// latest label names, then members of the highest record, then newer ones.
void RetireSurplusReplicas(pb::VolumeRecord& volume, const FoundVolume& found,
                           const std::set<ReplicaId>& current_ids) {
  std::vector<pb::ReplicaLocation*> candidates;
  for (pb::ReplicaLocation& replica : *volume.mutable_layout()->mutable_replicas()) {
    if (!replica.retiring()) candidates.insert(candidates.begin(), &replica);
  }
  std::ranges::stable_sort(candidates, std::greater(), [&](const pb::ReplicaLocation* replica) {
    return std::pair(current_ids.contains(replica->replica_id()),
                     IsInSync(found.highest_record, replica->replica_id()));
  });
  std::set<std::string> kept_servers;
  for (pb::ReplicaLocation* replica : candidates)
    replica->set_retiring(std::ssize(kept_servers) >= GetReplicaCount(volume.layout()) ||
                          !kept_servers.insert(replica->server()).second);
}

// For labels that lag the layout: a replica that no server has was deleted at the end of a move if it has a
// successor. Otherwise it may have vanished with a newer record.
bool HasSuccessor(const pb::VolumeRecord& volume, const FoundVolume& found, ReplicaId replica_id) {
  const auto is_successor = [&](const auto& entry) {
    const pb::MembershipRecord& record = entry.second.record;
    // A disk that was rolled back can hold a predecessor instead.
    return FindReplica(volume, entry.first) == nullptr && IsInSync(record, entry.first) &&
           !IsInSync(record, replica_id) && GetVersion(record) > GetVersion(GetHighestEtcdRecord(volume));
  };
  const auto is_new = [&](ReplicaId member_id) { return FindReplica(volume, member_id) == nullptr; };
  const IdList& member_ids = found.highest_record.in_sync_replica_ids();
  return member_ids.size() >= GetReplicaCount(volume.layout()) || std::ranges::any_of(member_ids, is_new) ||
         std::ranges::any_of(found.replicas, is_successor);
}

void RemoveReplacedReplicas(pb::VolumeRecord& volume, const FoundVolume& found, bool is_label_later) {
  auto& replicas = *volume.mutable_layout()->mutable_replicas();
  for (auto replica = replicas.begin(); replica != replicas.end();) {
    const ReplicaId replica_id = replica->replica_id();
    const bool is_labelled = found.labelled_replicas.contains(replica_id);
    const bool was_replaced = !found.replicas.contains(replica_id) &&
                              !IsInSync(found.highest_record, replica_id) &&
                              ((is_label_later && !is_labelled) || HasSuccessor(volume, found, replica_id));
    replica = was_replaced ? replicas.erase(replica) : replica + 1;
  }
}

// The rebuilt record has no version, so an attach that misses the highest record takes an older one as the
// latest. It must not wait for a member of that one which has since been deleted.
void ExcludeDeletedMembers(pb::VolumeRecord& volume, const FoundVolume& found) {
  for (const auto& [replica_id, replica] : found.replicas) {
    for (const ReplicaId member_id : replica.record.in_sync_replica_ids()) {
      if (FindReplica(volume, member_id) == nullptr && !found.replicas.contains(member_id))
        SetIdPresent(*volume.mutable_layout()->mutable_lost_replica_ids(), member_id, true);
    }
  }
}

void AdoptLostReplicas(pb::VolumeRecord& volume, const FoundVolume& found) {
  IdList& lost_ids = *volume.mutable_layout()->mutable_lost_replica_ids();
  for (const auto& [replica_id, replica] : found.labelled_replicas) {
    if (replica.is_lost) SetIdPresent(lost_ids, replica_id, true);
  }
  if ((found.latest_label.lost_mask() & kRemovedLostReplicaBit) == 0) return;
  // The label does not say which of the replicas that it omits are lost, so each one is kept.
  for (const auto& [replica_id, replica] : found.replicas) {
    if (!found.labelled_replicas.contains(replica_id) && !found.MayBeMember(replica_id) &&
        replica.fence_generation < found.highest_record.generation())
      SetIdPresent(lost_ids, replica_id, true);
  }
  // A search recognizes a late replica by this id, since its label can be as old as the snapshot.
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    const ReplicaId replica_id = replica.replica_id();
    if (!found.replicas.contains(replica_id) && !found.labelled_replicas.contains(replica_id) &&
        !found.MayBeMember(replica_id))
      SetIdPresent(lost_ids, replica_id, true);
  }
}

// True if a label may count a lost replica that `volume` does not. An owner's layout does not refute that,
// since it lacks the id of one that an earlier recovery did not find.
bool MayLackLostReplica(const pb::VolumeRecord& volume, const FoundVolume& found) {
  const auto counts_lost_replica = [](const pb::ReplicaLabel& label) {
    return (label.lost_mask() & kRemovedLostReplicaBit) != 0;
  };
  return counts_lost_replica(found.latest_label) &&
         (found.latest_label.layout_revision() > volume.layout().revision() ||
          !counts_lost_replica(MakeReplicaLabel(volume.layout(), volume)));
}

// True if a later label omits the replica, so that etcd had removed it from the layout.
bool HasLeftLayout(const FoundVolume& found, ReplicaId replica_id) {
  const auto has_complete_label = [](const auto& entry) { return !entry.second.label.replica_ids().empty(); };
  return found.replicas.at(replica_id).label.layout_revision() < found.latest_label.layout_revision() &&
         std::ranges::all_of(found.replicas, has_complete_label) &&
         !found.labelled_replicas.contains(replica_id) && !found.MayBeMember(replica_id) &&
         !ContainsId(found.highest_record.suspect_replica_ids(), replica_id);
}

void AddFoundReplicas(pb::VolumeRecord& volume, const FoundVolume& found, bool is_label_later) {
  auto& replicas = *volume.mutable_layout()->mutable_replicas();
  // The snapshot's replicas may all have been replaced, and still exist. AdoptKeptReplicas keeps their data.
  const auto make_room = [&] {
    if (replicas.size() < kMaxReplicaCount) return true;
    const auto replaced = std::ranges::find_if(replicas, [&](const pb::ReplicaLocation& replica) {
      return found.replicas.contains(replica.replica_id()) && HasLeftLayout(found, replica.replica_id());
    });
    if (!is_label_later || replaced == replicas.end()) return false;
    CountRareBranch("control.restore_makes_room");
    replicas.erase(replaced);
    return true;
  };
  const auto add_replicas_if = [&](const auto& is_needed) {
    for (const auto& [replica_id, replica] : found.replicas) {
      if (FindReplica(volume, replica_id) != nullptr || !is_needed(replica_id, replica) || !make_room())
        continue;
      CountRareBranch("control.restore_adopts_replica");
      *replicas.Add() = replica.location;
    }
  };
  // The most important go first, since the layout can fill up.
  add_replicas_if(
      [&](ReplicaId replica_id, const auto&) { return IsInSync(found.highest_record, replica_id); });
  add_replicas_if([&](ReplicaId replica_id, const auto&) {
    return is_label_later && found.labelled_replicas.contains(replica_id);
  });
  // The highest record may be a prepared ejection, so any replica that has been a member may be in sync.
  // Any owner since that record may also complete a rejoin that etcd stored before the restore.
  for (const uint64_t min_generation : {found.highest_generation, found.highest_record.generation()}) {
    add_replicas_if([&](ReplicaId replica_id, const FoundReplica& replica) {
      const bool may_rejoin = replica.fence_generation != 0 && replica.fence_generation >= min_generation;
      return (IsFromOwner(replica.record) || may_rejoin || found.labelled_replicas.empty()) &&
             !HasLeftLayout(found, replica_id) && !ContainsId(volume.layout().lost_replica_ids(), replica_id);
    });
  }
}

// A replica is in the layout or kept outside it, but never both.
void AdoptKeptReplicas(pb::VolumeRecord& volume, const FoundVolume& found) {
  for (auto* replicas : {volume.mutable_removed_lost_replicas(), volume.mutable_removed_stale_replicas()}) {
    for (auto replica = replicas->begin(); replica != replicas->end();)
      replica =
          FindReplica(volume, replica->replica_id()) != nullptr ? replicas->erase(replica) : replica + 1;
  }
  for (const auto& [replica_id, replica] : found.replicas) {
    if (ContainsId(volume.layout().lost_replica_ids(), replica_id)) KeepLostReplica(volume, replica.location);
    if (!HasLeftLayout(found, replica_id) || !IsFromOwner(replica.record)) continue;
    if (MayBeLostReplica(volume, replica)) KeepLostReplica(volume, replica.location);
    if (!IsReplicaStored(volume, replica_id)) *volume.add_removed_stale_replicas() = replica.location;
  }
}

void AdoptIncompleteReplicas(pb::VolumeRecord& volume, const FoundVolume& found) {
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    const ReplicaId replica_id = replica.replica_id();
    const auto named = found.labelled_replicas.find(replica_id);
    const bool is_flagged = named != found.labelled_replicas.end() && named->second.disk_hash != 0
                                ? named->second.is_incomplete
                                : ContainsId(volume.incomplete_replica_ids(), replica_id);
    const auto names_replica = [&](const auto& entry) { return IsInSync(entry.second.record, replica_id); };
    SetIdPresent(*volume.mutable_incomplete_replica_ids(), replica_id,
                 is_flagged && !IsInSync(found.highest_record, replica_id) &&
                     std::ranges::none_of(found.replicas, names_replica));
  }
}

// Damage keeps replicas from being deleted. One sector stands for its extent until the next scrub.
void AdoptDamage(pb::VolumeRecord& volume, const pb::ReplicaLabel& label) {
  if ((label.damage_mask() & kUnreadableBit) != 0 && volume.unreadable().total_bytes() == 0)
    volume.mutable_unreadable()->set_total_bytes(kSectorSize);
  if ((label.damage_mask() & kMismatchBit) != 0 && volume.last_scrub().mismatch_bytes() == 0) {
    volume.mutable_last_scrub()->set_mismatch_bytes(kSectorSize);
    volume.mutable_layout()->set_has_mismatch(true);
  }
}

// Locations come from the servers, since a host could name any.
void AdoptHostLayouts(pb::VolumeLayout& layout, const FoundVolume& found) {
  const std::string name = layout.name();
  const uint64_t size_bytes = layout.size_bytes();
  for (const auto& [host, attachment] : found.attachments) {
    if (attachment.assignment().layout().revision() > layout.revision())
      layout = attachment.assignment().layout();
  }
  layout.set_name(name);
  layout.set_size_bytes(std::max(layout.size_bytes(), size_bytes));
  for (pb::ReplicaLocation& replica : *layout.mutable_replicas()) {
    const auto entry = found.replicas.find(replica.replica_id());
    if (entry == found.replicas.end()) continue;
    const bool is_retiring = replica.retiring();
    replica = entry->second.location;
    replica.set_retiring(is_retiring);
  }
}

}  // namespace

void AdoptLayout(pb::VolumeRecord& volume, const FoundVolume& found, bool is_listing_complete) {
  pb::VolumeLayout& layout = *volume.mutable_layout();
  // No host opens a lost replica, so a later owner shows that the declaration belongs to another history of
  // etcd.
  for (const auto& [replica_id, replica] : found.replicas) {
    if (replica.record.generation() > volume.generation() && IsInSync(replica.record, replica_id))
      SetIdPresent(*layout.mutable_lost_replica_ids(), replica_id, false);
  }
  if (MayLackLostReplica(volume, found)) volume.set_may_lack_lost_replica_id(true);
  const pb::ReplicaLabel& label = found.latest_label;
  const bool may_know_later_damage = label.layout_revision() >= layout.revision();
  AdoptHostLayouts(layout, found);
  if (may_know_later_damage) AdoptDamage(volume, label);
  const bool is_label_later = (layout.replicas().empty() || label.layout_revision() > layout.revision()) &&
                              !label.replica_ids().empty();
  const bool has_later_flags = is_label_later && !label.disk_hashes().empty();
  std::set<ReplicaId> current_ids;
  if (ValidateVolumeSize(found.proven_size_bytes).ok())
    layout.set_size_bytes(std::max(layout.size_bytes(), found.proven_size_bytes));
  for (const auto& [replica_id, replica] : found.replicas) {
    if (ValidateVolumeSize(replica.record.size_bytes()).ok())
      layout.set_size_bytes(std::max(layout.size_bytes(), replica.record.size_bytes()));
    if (has_later_flags && found.labelled_replicas.contains(replica_id)) current_ids.insert(replica_id);
  }
  layout.set_revision(std::max(layout.revision(), label.layout_revision()));
  if (has_later_flags) {
    SetReplicaCount(layout, GetLabelReplicaCount(label));
    layout.set_is_quorum_requested((label.retiring_mask() & kQuorumRequestedBit) != 0);
    layout.set_iops_limit(label.iops_limit());
    layout.set_bytes_per_second_limit(label.bytes_per_second_limit());
    AdoptLostReplicas(volume, found);
  }
  if (is_listing_complete) RemoveReplacedReplicas(volume, found, is_label_later);
  AddFoundReplicas(volume, found, is_label_later);
  if (is_listing_complete) ExcludeDeletedMembers(volume, found);
  const bool has_move_targets = std::ranges::all_of(found.labelled_replicas, [&](const auto& entry) {
    return !entry.second.is_incomplete || FindReplica(volume, entry.first) != nullptr;
  });
  for (pb::ReplicaLocation& replica : *layout.mutable_replicas()) {
    const auto named = found.labelled_replicas.find(replica.replica_id());
    if (has_later_flags && has_move_targets && named != found.labelled_replicas.end())
      replica.set_retiring(named->second.is_retiring);
  }
  RetireSurplusReplicas(volume, found, current_ids);
  AdoptKeptReplicas(volume, found);
  AdoptIncompleteReplicas(volume, found);
}

bool MayBeLostReplica(const pb::VolumeRecord& volume, const FoundReplica& replica) {
  const auto is_in_use = [&](ReplicaId member_id) {
    return FindReplica(volume, member_id) != nullptr &&
           !ContainsId(volume.layout().lost_replica_ids(), member_id);
  };
  return volume.may_lack_lost_replica_id() ||
         (IsInSync(replica.record, replica.location.replica_id()) &&
          std::ranges::none_of(replica.record.in_sync_replica_ids(), is_in_use));
}

bool IsReplicaStored(const pb::VolumeRecord& volume, ReplicaId replica_id) {
  return std::ranges::count(ListStoredReplicas(volume), replica_id, &pb::ReplicaLocation::replica_id) > 0;
}

void KeepLostReplica(pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) {
  if (IsReplicaStored(volume, replica.replica_id())) return;
  SetIdPresent(*volume.mutable_layout()->mutable_lost_replica_ids(), replica.replica_id(), true);
  *volume.add_removed_lost_replicas() = replica;
}

}  // namespace sidewinder
