#include "policy/move_plan.h"

#include "policy/move_history.h"
#include "policy/server_record.h"

namespace sidewinder {
namespace {

const char* DescribeMoveCause(pb::MoveCause cause) {
  switch (cause) {
    case pb::MOVE_CAUSE_FULL_DISK:
      return "the disk is running out of space";
    case pb::MOVE_CAUSE_HOT_DISK:
      return "the disk is overloaded";
    case pb::MOVE_CAUSE_FLAPPING_DISK:
      return "the disk keeps becoming unavailable";
    case pb::MOVE_CAUSE_FAILURE_DOMAIN:
      return "the replica shares a failure domain with another one or with its host";
    case pb::MOVE_CAUSE_CLONES:
      return "the disk has too many clones";
    default:
      return "rebalance";
  }
}

double GetProvisionedReplicaBytes(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica,
                                  const Topology& topology) {
  return volume.layout().size_bytes() + topology.GetSnapshotReport(replica).allocated_bytes;
}

}  // namespace

MovePlan::MovePlan(const FleetSnapshot& fleet, double overcommit_ratio, std::mt19937_64& random,
                   const std::vector<RepairStep>& pending_steps)
    : topology_(fleet.topology), placer_(topology_, overcommit_ratio, random), conflict_finder_(topology_) {
  for (const auto& [name, server] : topology_.servers) {
    for (const pb::DiskReport& report : server->report().disks()) {
      if (report.capacity_bytes() == 0 || !disk_indexes_.emplace(report.disk_id(), disks_.size()).second)
        continue;
      disks_.push_back({.server = server.get(),
                        .report = &report,
                        .space = placer_.GetDiskSpace(*server, report),
                        .is_usable = placer_.FindServerConflict(*server, {}) == nullptr &&
                                     !server->has_maintenance() && report.state() == pb::DiskReport::UP &&
                                     !IsDiskDraining(*server, report.disk_id()) &&
                                     !IsDiskSuspect(*server, report)});
    }
  }
  for (const SharedVolume& volume : fleet.volumes) IndexVolume(volume);
  SubtractDeletedReplicas(fleet);
  for (const RepairStep& step : pending_steps) CountStep(step);
}

void MovePlan::IndexVolume(const SharedVolume& volume) {
  const VolumeHealth health = AssessVolume(*volume, topology_);
  const bool is_stalled = health.state == pb::admin::Volume::STALLED;
  // Moving an export would copy its snapshot, and free nothing.
  const bool is_movable = !volume->layout().has_export_source() && !is_stalled && !health.has_damage &&
                          health.replicas.size() > 1 && !HasRetiringReplica(*volume);
  const auto source_count = std::ranges::count_if(health.replicas, &ReplicaAssessment::IsSource);
  for (const ReplicaAssessment& replica : health.replicas) {
    Disk* disk = FindDisk(*replica.location);
    if (disk == nullptr) continue;
    const ReplicaId replica_id = replica.location->replica_id();
    disk->is_repairing |= source_count < std::ssize(health.replicas) && !is_stalled;
    const bool is_flapping = ContainsId(disk->server->flapping_disk_ids(), disk->report->disk_id());
    const bool has_other_source = source_count > (replica.IsSource() ? 1 : 0);
    if (is_movable && (health.is_settled || (is_flapping && has_other_source)))
      disk->replicas.push_back({volume, replica.location,
                                conflict_finder_.SharesPeerDomain(*volume, *replica.location),
                                conflict_finder_.SharesOwnerDomain(*volume, *replica.location)});
    // The move of a stalled volume may never end, so it neither frees space nor delays other moves.
    if (!replica.location->retiring() || is_stalled) continue;
    disk->space = disk->space - DiskSpace{GetProvisionedReplicaBytes(*volume, *replica.location, topology_),
                                          GetExpectedBytes(topology_, *replica.location)};
    const pb::VolumeRecord::Move* move = FindMoveFrom(*volume, replica_id);
    const pb::ReplicaLocation* target = move != nullptr ? FindReplica(*volume, move->replica_id()) : nullptr;
    if (target != nullptr) CountMove(*replica.location, *target, move->cause());
  }
}

// A disk still reports a replica for a moment after its volume's record has dropped it.
void MovePlan::SubtractDeletedReplicas(const FleetSnapshot& fleet) {
  absl::flat_hash_set<uint32_t> stored_ids;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const pb::ReplicaLocation* replica : ListStoredReplicas(*volume))
      stored_ids.insert(static_cast<uint32_t>(replica->replica_id()));
  }
  for (const auto& [name, server] : topology_.servers) {
    for (const pb::OrphanedReplica& orphan : server->orphaned_replicas())
      stored_ids.insert(static_cast<uint32_t>(orphan.replica_id()));
  }
  for (Disk& disk : disks_) {
    for (const uint32_t replica_id : disk.report->nonempty_replica_ids()) {
      if (stored_ids.contains(replica_id)) continue;
      pb::ReplicaLocation replica;
      replica.set_server(disk.GetServerName());
      replica.set_disk_id(disk.report->disk_id());
      replica.set_replica_id(replica_id);
      disk.space.expected_bytes -= GetExpectedBytes(topology_, replica);
    }
  }
}

DiskSpace MovePlan::GetReplicaSpace(const Replica& replica) const {
  const pb::ReplicaLocation& source = GetCopySource(*replica.volume, replica.location->replica_id());
  return {
      GetProvisionedReplicaBytes(*replica.volume, *replica.location, topology_),
      std::max(GetExpectedCopyBytes(topology_, *replica.location), GetExpectedCopyBytes(topology_, source))};
}

int MovePlan::CountMoves(pb::MoveCause cause, const std::string& server) const {
  const auto entry = move_counts_.find(std::pair(cause, server));
  return entry == move_counts_.end() ? 0 : entry->second;
}

PlacementRequest MovePlan::MakeRequest(const Replica& replica, pb::MoveCause cause) const {
  PlacementRequest request = MakeReplacementRequest(*replica.volume, replica.location->replica_id());
  const pb::ServerRecord& source = *topology_.FindServer(replica.location->server());
  // Separating two replicas outranks avoiding the owner, if the cluster has too few domains for both.
  const bool may_use_guest_domain = cause == pb::MOVE_CAUSE_FAILURE_DOMAIN
                                        ? !conflict_finder_.CanAvoidOwnerDomain(*replica.volume)
                                        : placer_.IsInGuestDomain(source, request);
  if (may_use_guest_domain) request.guest_host.clear();
  return request;
}

bool MovePlan::CanPlace(const PlacementRequest& request, const Disk& target) const {
  return target.is_usable && placer_.FindServerConflict(*target.server, request) == nullptr &&
         !placer_.IsInGuestDomain(*target.server, request) &&
         placer_.HasCapacity(*target.server, *target.report, request);
}

void MovePlan::AddMove(const Replica& replica, const Disk& target, pb::MoveCause cause,
                       const CloneParent& parent) {
  steps_.push_back({.kind = RepairStep::Kind::kReplace,
                    .volume = replica.volume,
                    .replica = placer_.MakeLocation(*target.server, *target.report),
                    .old_replica_id = replica.location->replica_id(),
                    .reason = DescribeMoveCause(cause),
                    .cause = cause,
                    .parent = parent});
  CountStep(steps_.back());
}

void MovePlan::CountStep(const RepairStep& step) {
  const pb::VolumeLayout& layout = step.volume->layout();
  const Replica replica{step.volume, FindReplica(*step.volume, step.old_replica_id)};
  const DiskSpace space = GetReplicaSpace(replica);
  // What a clone inherits stays on its disk.
  const DiskSpace shared{.expected_bytes = GetExpectedCopyBytes(topology_, *replica.location) -
                                           GetExpectedBytes(topology_, *replica.location)};
  if (Disk* source = FindDisk(*replica.location)) source->space = source->space - space + shared;
  if (Disk* target = FindDisk(step.replica)) target->space = target->space + space;
  moving_volume_ids_.insert(layout.volume_id());
  placer_.CountPendingReplica(
      {step.replica, layout.size_bytes(), GetCopySource(*step.volume, step.old_replica_id)});
  CountMove(*replica.location, step.replica, step.cause);
}

void MovePlan::CountMove(const pb::ReplicaLocation& source, const pb::ReplicaLocation& target,
                         pb::MoveCause cause) {
  if (Disk* disk = FindDisk(source)) ++disk->outgoing_count;
  if (Disk* disk = FindDisk(target)) ++disk->incoming_count;
  for (const std::string& server : std::set<std::string>{"", source.server(), target.server()})
    ++move_counts_[{cause, server}];
}

MovePlan::Disk* MovePlan::FindDisk(const pb::ReplicaLocation& replica) {
  const auto index = disk_indexes_.find(replica.disk_id());
  return index == disk_indexes_.end() ? nullptr : &disks_[index->second];
}

}  // namespace sidewinder
