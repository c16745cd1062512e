#include "policy/rebalance.h"

#include "policy/server_record.h"

namespace sidewinder {
namespace {

constexpr double kImbalanceTolerance = 1.1;

class Rebalancer {
 public:
  Rebalancer(const FleetSnapshot& fleet, double overcommit_ratio, std::mt19937_64& random)
      : topology_(fleet.topology), placer_(topology_, overcommit_ratio, random) {
    for (const SharedVolume& volume : fleet.volumes) IndexVolume(volume);
    double provisioned_bytes = 0;
    double capacity_bytes = 0;
    for (const auto& [name, server] : topology_.servers) {
      if (placer_.FindServerConflict(*server, {}) != nullptr) continue;
      for (const auto& disk : server->report().disks()) {
        if (disk.state() != pb::DiskReport::UP || disk.capacity_bytes() == 0 ||
            IsDiskDraining(*server, disk.disk_id())) {
          continue;
        }
        disks_.push_back(
            {server.get(), &disk,
             topology_.GetDiskProvisioning(disk.disk_id()).bytes - retiring_bytes_[disk.disk_id()]});
        provisioned_bytes += disks_.back().provisioned_bytes;
        capacity_bytes += disk.capacity_bytes();
      }
    }
    max_share_ = kImbalanceTolerance * provisioned_bytes / std::max(capacity_bytes, 1.0);
  }

  std::optional<RepairStep> PlanNextMove() {
    std::ranges::stable_sort(disks_, {}, [](const Disk& disk) { return disk.GetShare(); });
    for (auto source = disks_.rbegin(); source != disks_.rend() && source->GetShare() > max_share_;
         ++source) {
      for (auto& candidates = movable_replicas_[source->report->disk_id()]; !candidates.empty();) {
        const MovableReplica candidate = candidates.back();
        candidates.pop_back();
        if (auto step = PlanMove(candidate, *source)) return step;
      }
    }
    return std::nullopt;
  }

 private:
  struct Disk {
    double GetShare(double added_bytes = 0) const {
      return (provisioned_bytes + added_bytes) / report->capacity_bytes();
    }

    const pb::ServerRecord* server;
    const pb::DiskReport* report;
    int64_t provisioned_bytes;
  };
  struct MovableReplica {
    SharedVolume volume;
    const pb::ReplicaLocation* location;
  };

  void IndexVolume(const SharedVolume& volume) {
    const bool is_movable =
        !HasRetiringReplica(*volume) && AssessVolume(*volume, topology_).state == pb::admin::Volume::HEALTHY;
    for (const auto& replica : volume->layout().replicas()) {
      if (replica.retiring()) retiring_bytes_[replica.disk_id()] += volume->layout().size_bytes();
      if (is_movable) movable_replicas_[replica.disk_id()].push_back({volume, &replica});
    }
  }

  // A move must leave the target emptier than the source was, so no sequence of moves repeats.
  std::optional<RepairStep> PlanMove(const MovableReplica& replica, Disk& source) {
    const pb::VolumeLayout& layout = replica.volume->layout();
    if (moved_volume_ids_.contains(layout.volume_id())) return std::nullopt;
    const PlacementRequest request = MakeReplacementRequest(*replica.volume, replica.location->replica_id());
    const auto target = std::ranges::find_if(disks_, [&](const Disk& disk) {
      return disk.GetShare(layout.size_bytes()) < source.GetShare() &&
             placer_.HasCapacity(*disk.server, *disk.report, request) &&
             placer_.FindServerConflict(*disk.server, request) == nullptr;
    });
    if (target == disks_.end()) return std::nullopt;
    RepairStep step{.kind = RepairStep::Kind::kReplace,
                    .volume = replica.volume,
                    .replica = placer_.MakeLocation(*target->server, *target->report),
                    .old_replica_id = replica.location->replica_id(),
                    .reason = "rebalance"};
    moved_volume_ids_.insert(layout.volume_id());
    topology_.CountReplica(step.replica, layout.size_bytes(), 1);
    topology_.CountIncomingCopy(step.replica, request.source, 1);
    source.provisioned_bytes -= layout.size_bytes();
    target->provisioned_bytes += layout.size_bytes();
    return step;
  }

  Topology topology_;
  Placer placer_;
  std::vector<Disk> disks_;
  double max_share_ = 0;
  absl::flat_hash_map<DiskId, std::vector<MovableReplica>> movable_replicas_;
  absl::flat_hash_map<DiskId, int64_t> retiring_bytes_;
  absl::flat_hash_set<VolumeId> moved_volume_ids_;
};

}  // namespace

std::vector<RepairStep> PlanRebalance(const FleetSnapshot& fleet, double overcommit_ratio,
                                      size_t max_move_count, std::mt19937_64& random) {
  Rebalancer rebalancer(fleet, overcommit_ratio, random);
  std::vector<RepairStep> steps;
  while (steps.size() < max_move_count) {
    std::optional<RepairStep> step = rebalancer.PlanNextMove();
    if (!step) break;
    steps.push_back(*std::move(step));
  }
  return steps;
}

}  // namespace sidewinder
