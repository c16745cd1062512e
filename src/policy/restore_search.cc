// The part of FleetInventory that decides which volumes exist, and under which names.

#include "base/units.h"
#include "policy/etcd_history.h"
#include "policy/restore.h"
#include "policy/restore_progress.h"
#include "policy/restored_layout.h"
#include "policy/serial_assignment.h"
#include "protocol/messages.h"
#include "protocol/replica_label.h"

namespace sidewinder {
namespace {

// A restore begins a term, so no revision of the current one is lost.
bool DoesLabelPrecedeRestore(const pb::ReplicaLabel& label, const Topology& topology) {
  return label.etcd_term_id() < topology.cluster.restore_id() ||
         IsLabelPositionLost(GetLabelPosition(label), topology.cluster);
}

// A creation is confirmed to its caller only after a label has its position.
bool WasCreationCommitted(const FoundVolume& found, const Topology& topology) {
  const pb::ReplicaLabel& label = found.latest_label;
  // An earlier release left no trace of the commit, so only its creations in progress are excluded.
  if (label.disk_hashes().empty()) return label.restore_id() != topology.cluster.restore_id();
  return label.etcd_term_id() != 0 || found.highest_generation != 0;
}

// A clone has data from its creation on, and a replica that was not found may have the only label of its
// commit.
bool MayBeCommittedClone(const FoundVolume& found) {
  const auto is_clone = [](const auto& entry) { return entry.second.is_clone; };
  const auto is_found = [&](const auto& entry) { return found.replicas.contains(entry.first); };
  return std::ranges::any_of(found.replicas, is_clone) &&
         !std::ranges::all_of(found.labelled_replicas, is_found);
}

}  // namespace

const pb::ServerReport* FleetInventory::FindListedServer(const std::string& server) const {
  const auto entry = listed_servers_.find(HashServerName(server));
  return entry == listed_servers_.end() ? nullptr : &entry->second;
}

bool FleetInventory::IsComplete(const Topology& topology) const {
  return !topology.servers.empty() && std::ranges::all_of(topology.servers, [&](const auto& entry) {
    return topology.IsLossCurrent(*entry.second) || FindListedServer(entry.first) != nullptr;
  });
}

// A disk that covers a replica's mark has deleted it, and not lost it. Without a successor on any server, an
// in-sync replica is deleted only with its volume.
bool FleetInventory::IsRemainderOfDeletion(const FoundVolume& found, const Topology& topology) const {
  const auto is_deleted_member = [&](const auto& entry) {
    const auto& [replica_id, replica] = entry;
    const std::optional<WriteMark> mark = FindMark(found.highest_record.marks(), replica_id);
    const auto history = mount_histories_.find(replica.disk_hash);
    return !found.replicas.contains(replica_id) && IsInSync(found.highest_record, replica_id) &&
           !replica.is_retiring && !replica.is_lost && mark && history != mount_histories_.end() &&
           IsMarkCovered(*mark, history->second);
  };
  const auto is_listed = [&](const auto& entry) { return FindListedServer(entry.first) != nullptr; };
  const bool has_holder =
      found.latest_grant.generation() != 0 && found.latest_grant.host_hash() != HashHostName("");
  return !has_holder && found.attachments.empty() &&
         std::ranges::any_of(found.labelled_replicas, is_deleted_member) &&
         std::ranges::all_of(topology.servers, is_listed);
}

bool FleetInventory::WasDeleted(const pb::VolumeRecord& volume, const Topology& topology) const {
  const FoundVolume found = CollectEvidence(volume);
  const auto& replicas = volume.layout().replicas();
  if (deleted_volume_ids_.contains(volume.layout().volume_id())) return true;
  if (!found.replicas.empty())
    return volume.missing_replica_ids().empty() && (replicas.empty() || AreAllServersKnown(topology)) &&
           IsRemainderOfDeletion(found, topology);
  const auto was_freed = [&](const pb::ReplicaLocation& replica) {
    return listed_disk_hashes_.contains(HashDiskId(replica.disk_id())) &&
           !ContainsId(volume.missing_replica_ids(), replica.replica_id());
  };
  const auto may_exist = [&](const pb::ReplicaLocation& replica) {
    const pb::ServerReport* report = FindListedServer(replica.server());
    return !listed_disk_hashes_.contains(HashDiskId(replica.disk_id())) &&
           (report == nullptr || std::ranges::count(report->disks(), 0, &pb::DiskReport::disk_id) > 0) &&
           std::ranges::count(volume.recovery().lost_server_hashes(), HashServerName(replica.server())) == 0;
  };
  if (!found.attachments.empty() || !IsComplete(topology)) return false;
  if (!replicas.empty())
    return std::ranges::none_of(replicas, may_exist) && std::ranges::any_of(replicas, was_freed);
  // The record was made from a label, whose replica may be on any disk.
  Recovery recovery = volume.recovery();
  recovery.clear_awaited_server_hashes();
  CheckServersListed(topology, recovery);
  return recovery.awaited_server_hashes().empty();
}

std::vector<pb::VolumeRecord> FleetInventory::ListUnknownVolumes(const std::set<VolumeId>& known_volume_ids,
                                                                 const Topology& topology) const {
  std::vector<pb::VolumeRecord> volumes;
  for (const auto& [volume_id, found] : volumes_) {
    const pb::ReplicaLabel& label = found.latest_label;
    if (known_volume_ids.contains(volume_id) || deleted_volume_ids_.contains(volume_id) ||
        !ValidateName("volume", label.volume_name()).ok() ||
        !(WasCreationCommitted(found, topology) || MayBeCommittedClone(found)) ||
        IsRemainderOfDeletion(found, topology))
      continue;
    pb::VolumeLayout layout;
    layout.set_volume_id(volume_id);
    layout.set_name(label.volume_name());
    if (ValidateDiskSerial(label.explicit_disk_serial()).ok())
      SetExplicitDiskSerial(layout, label.explicit_disk_serial());
    pb::VolumeRecord& volume = volumes.emplace_back(MakeVolumeRecord(layout, /*unix_milliseconds=*/0));
    *volume.mutable_recovered_position() = GetLabelPosition(label);
  }
  return volumes;
}

// The lifetimes of two volumes with one name do not overlap, so any two positions order them.
bool FleetInventory::IsSuccessor(const pb::VolumeRecord& unknown, const pb::VolumeRecord& stored,
                                 int64_t create_revision, const Topology& topology) const {
  const auto get_order = [](const pb::EtcdPosition& position) {
    return std::pair(position.term_id(), position.revision());
  };
  const auto has_client = [](const auto& entry) { return entry.second.has_client(); };
  const auto has_guest = [&](const pb::VolumeRecord& volume) {
    return std::ranges::any_of(CollectEvidence(volume).attachments, has_client);
  };
  const pb::EtcdPosition& position = unknown.recovered_position();
  // The labels of earlier releases have no position, but no deleted volume has a guest.
  if (position.term_id() == 0) return has_guest(unknown) && !has_guest(stored);
  return IsLabelPositionLost(position, topology.cluster) && (has_guest(unknown) || !has_guest(stored)) &&
         get_order(position) > get_order(stored.has_recovered_position()
                                             ? stored.recovered_position()
                                             : FindPastPosition(topology.cluster, create_revision));
}

std::vector<LateReplica> FleetInventory::ListLateReplicas(const pb::VolumeRecord& volume,
                                                          const Topology& topology) const {
  std::vector<LateReplica> late_replicas;
  const auto entry = volumes_.find(volume.layout().volume_id());
  if (entry == volumes_.end()) return late_replicas;
  const IdList& lost_ids = volume.layout().lost_replica_ids();
  for (const auto& [replica_id, replica] : entry->second.replicas) {
    if (IsReplicaStored(volume, replica_id)) continue;
    if (ContainsId(lost_ids, replica_id)) {
      late_replicas.push_back({replica.location, /*is_lost=*/true});
    } else if (IsFromOwner(replica.record) && DoesLabelPrecedeRestore(replica.label, topology)) {
      late_replicas.push_back({replica.location, MayBeLostReplica(volume, replica)});
    }
  }
  return late_replicas;
}

}  // namespace sidewinder
