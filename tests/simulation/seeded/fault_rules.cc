#include "tests/simulation/seeded/fault_rules.h"

#include "policy/server_record.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool HasIntactCopyOutside(World& world, VolumeId volume_id, const std::string& server) {
  return std::ranges::any_of(
      world.GetCommittedRecord(volume_id).in_sync_replica_ids(), [&](ReplicaId replica_id) {
        const pb::VolumeRecord& volume = world.GetVolumeRecord(volume_id);
        const pb::ReplicaLocation* replica = FindReplica(volume, replica_id);
        // The operator has given up a lost replica, even if its disk is intact.
        return !world.IsDamaged(replica_id) && replica != nullptr && replica->server() != server &&
               !ContainsId(volume.layout().lost_replica_ids(), replica_id);
      });
}

bool HoldsLastCopy(World& world, const std::string& server) {
  return !std::ranges::all_of(world.guests(), [&](const Guest& guest) {
    return HasIntactCopyOutside(world, guest.volume_id(), server);
  });
}

}  // namespace

bool AreLatestMarksKnown(World& world) {
  if (world.admin().IsRunningRiskyCall()) return false;
  return std::ranges::all_of(world.guests(), [&](const Guest& guest) {
    const pb::VolumeRecord& volume = world.GetVolumeRecord(guest.volume_id());
    if (!world.controller().IsVerified(volume)) return false;
    if (volume.owner_host().empty() || volume.is_repair()) return volume.clean();
    const SimulatedHost::StateFiles& state_files = world.FindHost(volume.owner_host()).state_files();
    if (!state_files.contains(guest.volume_id())) return false;
    const pb::MirrorState& state = state_files.at(guest.volume_id()).content().mirror_state();
    return state.record().generation() == volume.generation() && !state.may_be_copy();
  });
}

bool AreMarksNeeded(World& world) {
  return std::ranges::any_of(world.guests(), [&](const Guest& guest) {
    const auto is_damaged = std::bind_front(&World::IsDamaged, &world);
    return std::ranges::any_of(world.GetCommittedRecord(guest.volume_id()).in_sync_replica_ids(),
                               is_damaged) ||
           std::ranges::any_of(world.GetVolumeRecord(guest.volume_id()).membership().in_sync_replica_ids(),
                               is_damaged);
  });
}

bool DoesEtcdExposeCopy(World& world, const std::string& server, uint32_t disk_index,
                        const pb::ServerReport& copy_report) {
  const pb::DiskReport* copy = FindDiskByIndex(copy_report, disk_index);
  const EtcdContent& etcd = world.controller().etcd();
  if (copy == nullptr || !etcd.servers.contains(server) || !world.controller().AreVolumesVerified())
    return false;
  const pb::ServerReport report = world.FindServer(server).GetReport();
  const pb::DiskReport* disk = FindDiskByIndex(report, disk_index);
  if (disk == nullptr || disk->disk_id() != copy->disk_id()) return false;
  return std::ranges::any_of(etcd.servers.at(server).marks(), [&](const pb::DiskMark& stored) {
    return stored.mark().mount_id() == disk->mark().mount_id() &&
           GetMountCount(stored.mark().mount_id()) > GetMountCount(copy->mark().mount_id()) &&
           std::ranges::equal(stored.replicas().ids(), disk->intact_replicas().ids());
  });
}

bool CanRollBackEtcd(World& world) {
  return world.config().control.startup_delay > 0s && !AreMarksNeeded(world);
}

bool CanDeclareLost(World& world, const std::string& server) {
  if (AreMarksNeeded(world)) return false;
  if (!HoldsLastCopy(world, server)) return true;
  // etcd's set then has no member that lacks an acknowledged write, unless two others have it.
  const auto is_protected = [](const auto& entry) {
    const pb::VolumeRecord& volume = entry.second;
    return volume.layout().is_quorum_requested() && HasQuorumMode(volume.membership(), volume.generation()) &&
           volume.layout().lost_replica_ids().empty();
  };
  return world.controller().AreVolumesVerified() &&
         std::ranges::all_of(world.controller().etcd().volumes, is_protected) &&
         world.scheduler().random().DrawBool(0.3);
}

bool CanExposeLostRecords(World& world) {
  // An attach cannot tell whether a prepared ejection was committed.
  const auto has_intact_peer = [&](const Guest& guest) {
    const VolumeId volume_id = guest.volume_id();
    const pb::MembershipRecord& committed = world.GetCommittedRecord(volume_id);
    const pb::MembershipRecord prepared = world.GetHighestStoredRecord(volume_id);
    return world.corruption().HasIntactMember(volume_id, committed) &&
           (GetVersion(prepared) <= GetVersion(committed) ||
            world.corruption().HasIntactMember(volume_id, prepared));
  };
  return AreLatestMarksKnown(world) || std::ranges::all_of(world.guests(), has_intact_peer);
}

bool CanDamageDisks(World& world, const std::string& server) {
  constexpr double kLastCopyLossProbability = 0.05;
  // Verifying any volume after a restore of etcd may need a declaration that would also cover this one.

  return !HoldsLastCopy(world, server) || (world.controller().AreVolumesVerified() &&
                                           world.scheduler().random().DrawBool(kLastCopyLossProbability));
}

bool HasIntactCopy(World& world, VolumeId volume_id) {
  const auto is_gone = [&](ReplicaId replica_id) {
    return world.IsDamaged(replica_id) ||
           ContainsId(world.GetVolumeRecord(volume_id).layout().lost_replica_ids(), replica_id);
  };
  const auto has_intact_member = [&](const pb::MembershipRecord& record) {
    return !std::ranges::all_of(record.in_sync_replica_ids(), is_gone);
  };
  const pb::MembershipRecord& committed = world.GetCommittedRecord(volume_id);
  const pb::VolumeRecord& volume = world.GetVolumeRecord(volume_id);
  pb::MembershipRecord prepared = world.GetHighestStoredRecord(volume_id);
  // After a restore, etcd keeps a final record even if its disk loses it.
  if (const pb::MembershipRecord& found = volume.highest_found_record();
      found.suspect_replica_ids().empty() && GetVersion(found) > GetVersion(prepared))
    prepared = found;
  // An attach cannot tell whether a prepared ejection was committed.
  const bool is_opening = volume.status().state() == pb::AttachmentStatus::OPENING;
  return has_intact_member(committed) &&
         (!is_opening || GetVersion(prepared) <= GetVersion(committed) || has_intact_member(prepared));
}

}  // namespace sidewinder
