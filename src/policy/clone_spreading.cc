#include "policy/clone_spreading.h"

#include "policy/snapshot_health.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr pb::MoveCause kCloneCause = pb::MOVE_CAUSE_CLONES;
// A snapshot is copied to one disk for this many replicas of its clones.
constexpr int kCloneReplicasPerDisk = 8;
// Clones leave a disk that has this multiple of the mean. The margin keeps a balanced disk from causing
// moves.
constexpr double kMaxCloneImbalance = 1.5;
// Of a disk's capacity, with the copy counted twice, as the check of a new snapshot does.
constexpr double kMaxCopyTargetFraction = 0.8;
// A snapshot with few clones keeps its copies this long, since an image is often cloned in waves.
constexpr Duration kMinCopyVolumeLifetime = 24h;

// Of concurrent moves.
constexpr int kMaxCloneMoveCount = 32;  // In the cluster.
constexpr int kMaxOutgoingCloneCount = 8;
constexpr int kMaxIncomingCloneCount = 2;

using SpreadDisk = MovePlan::Disk;

bool IsOvercommitted(const DiskSpace& space, const pb::DiskReport& disk, double overcommit_ratio) {
  return space.provisioned_bytes > overcommit_ratio * disk.capacity_bytes();
}

bool HasOvercommittedDisk(const std::map<DiskId, const pb::ReplicaLocation*>& replicas,
                          const Topology& topology, double overcommit_ratio) {
  std::mt19937_64 unused_random;
  const Placer placer(topology, overcommit_ratio, unused_random);
  return std::ranges::any_of(replicas, [&](const auto& entry) {
    const pb::ServerRecord* server = topology.FindServer(entry.second->server());
    const pb::DiskReport& disk = topology.GetDiskReport(*entry.second);
    return disk.capacity_bytes() != 0 &&
           IsOvercommitted(placer.GetDiskSpace(*server, disk), disk, overcommit_ratio);
  });
}

CopyVolumeStep MakeDeletionStep(const pb::VolumeRecord& volume) {
  return {.kind = CopyVolumeStep::Kind::kDelete,
          .name = volume.layout().name(),
          .volume_id = volume.layout().volume_id()};
}

// Returns the disk with the lowest rank that can take `request`, or null. `get_rank` returns nothing for an
// unsuitable one.
const SpreadDisk* ChooseLowestDisk(MovePlan& plan, const PlacementRequest& request, auto get_rank) {
  const SpreadDisk* best_disk = nullptr;
  decltype(get_rank(plan.disks().front())) best_rank;
  for (const SpreadDisk& disk : plan.disks()) {
    const auto rank = get_rank(disk);
    if (!rank || (best_rank && *best_rank <= *rank) || IsDiskHot(*disk.report) ||
        !plan.CanPlace(request, disk))
      continue;
    best_rank = rank;
    best_disk = &disk;
  }
  return best_disk;
}

// One pass over one snapshot. Each disk that has it sends one copy at a time, so their number doubles per
// copy.
class FamilySpreader {
 public:
  // Requires `family.snapshot`.
  FamilySpreader(const CloneFamily& family, double overcommit_ratio, MovePlan& plan)
      : family_(family),
        overcommit_ratio_(overcommit_ratio),
        plan_(plan),
        replica_counts_(family.replica_counts),
        sources_(ListCloneParents(*family.volume, *family.snapshot, family.copy_volumes, plan.topology())) {
    for (const CloneParent& source : sources_) sources_by_disk_[source.replica.disk_id()] = &source;
    for (const auto& [disk_id, count] : replica_counts_) total_replica_count_ += count;
    for (const pb::ReplicaLocation* replica : ListKeptReplicas(*family.volume))
      CoverDisk(replica->server(), replica->disk_id());
    for (const SharedVolume& volume : family.copy_volumes) {
      for (const pb::ReplicaLocation* replica : ListKeptReplicas(*volume))
        CoverDisk(replica->server(), replica->disk_id());
    }
  }

  void AddCopySteps(std::vector<CopyVolumeStep>& steps) {
    std::set<std::string> names;
    for (const SharedVolume& volume : family_.copy_volumes) {
      names.insert(volume->layout().name());
      if (!FindSnapshotByName(*volume, kCopySnapshotName).ok()) ContinueCopy(volume, steps);
    }
    for (int number = 0; LacksDisks() && copy_count_ < std::min<int>(sources_.size(), kMaxCloneMoveCount);
         ++number) {
      const std::string name =
          MakeCopyVolumePrefix(GetContentId(*family_.volume, *family_.snapshot)) + std::to_string(number);
      if (names.contains(name)) continue;
      std::vector<CloneParent> sources = ReserveCopy();
      if (sources.empty()) return;
      steps.push_back({.kind = CopyVolumeStep::Kind::kCreate,
                       .name = name,
                       .size_bytes = family_.snapshot->size_bytes(),
                       .sources = std::move(sources)});
    }
  }

  // A move of a clone would take bandwidth from the copies, and could miss its best target.
  bool IsCopying() const { return copy_count_ > 0; }

  bool HasTooManyClones(const SpreadDisk& disk) const {
    return family_.clone_count > kMaxUnspreadCloneCount && !IsCopying() &&
           CountReplicas(disk) > GetReplicaLimit();
  }

  // Moves `replica` to a disk that has the snapshot, so that only its own changes are copied.
  bool MoveClone(const SpreadDisk& source, const MovePlan::Replica& replica) {
    const auto get_rank = [&](const SpreadDisk& disk) {
      const bool is_suitable = sources_by_disk_.contains(disk.report->disk_id()) && &disk != &source &&
                               disk.incoming_count < kMaxIncomingCloneCount &&
                               CountReplicas(disk) + 1 <= GetReplicaLimit();
      return is_suitable ? std::optional(CountReplicas(disk)) : std::nullopt;
    };
    const SpreadDisk* target = ChooseLowestDisk(plan_, plan_.MakeRequest(replica, kCloneCause), get_rank);
    if (target == nullptr) return false;
    plan_.AddMove(replica, *target, kCloneCause, *sources_by_disk_.at(target->report->disk_id()));
    --replica_counts_[source.report->disk_id()];
    ++replica_counts_[target->report->disk_id()];
    return true;
  }

 private:
  int CountReplicas(const SpreadDisk& disk) const {
    const auto entry = replica_counts_.find(disk.report->disk_id());
    return entry == replica_counts_.end() ? 0 : entry->second;
  }

  double GetReplicaLimit() const {
    const double mean_count = total_replica_count_ / std::max<double>(sources_.size(), 1);
    return kMaxCloneImbalance * std::max<double>(mean_count, kCloneReplicasPerDisk);
  }

  bool LacksDisks() const {
    return family_.clone_count > kMaxUnspreadCloneCount &&
           std::ssize(covered_disk_ids_) * kCloneReplicasPerDisk < total_replica_count_;
  }

  void CoverDisk(const std::string& server, DiskId disk_id) {
    if (covered_disk_ids_.insert(disk_id).second) ++covered_counts_by_server_[server];
  }

  // A disk that has clones and is no source still stores the snapshot for them.
  const SpreadDisk* ChooseCopyTarget(const PlacementRequest& request) {
    const DiskSpace space{static_cast<double>(request.size_bytes),
                          2.0 * plan_.topology().GetCopiedBytes(request.source)};
    const auto get_rank = [&](const SpreadDisk& disk) {
      const bool is_suitable = !covered_disk_ids_.contains(disk.report->disk_id()) &&
                               disk.incoming_count == 0 &&
                               disk.GetExpectedFraction(space) < kMaxCopyTargetFraction;
      const std::tuple rank(CountReplicas(disk), covered_counts_by_server_[disk.GetServerName()],
                            disk.GetExpectedFraction());
      return is_suitable ? std::optional(rank) : std::nullopt;
    };
    const SpreadDisk* target = ChooseLowestDisk(plan_, request, get_rank);
    if (target != nullptr) CoverDisk(target->GetServerName(), target->report->disk_id());
    return target;
  }

  void CountCopy(const pb::ReplicaLocation& sender) {
    ++copy_count_;
    ++send_counts_[sender.disk_id()];
  }

  // Returns the sources of a new copy volume, or none if no disk can take a copy. The first one stays, and
  // sends it.
  std::vector<CloneParent> ReserveCopy() {
    std::vector<CloneParent> sources = sources_;
    std::ranges::stable_sort(
        sources, {}, [&](const CloneParent& source) { return send_counts_[source.replica.disk_id()]; });
    sources = SelectSeparateParents(sources, kDefaultReplicaCount, plan_.topology());
    if (std::ssize(sources) < kDefaultReplicaCount) return {};
    for (int attempt = 0; attempt < kDefaultReplicaCount; ++attempt, std::swap(sources[0], sources[1])) {
      const pb::ReplicaLocation& sender = sources.front().replica;
      if (ChooseCopyTarget({.size_bytes = family_.snapshot->size_bytes(),
                            .peer_servers = {sender.server()},
                            .source = sender}) == nullptr)
        continue;
      CountCopy(sender);
      return sources;
    }
    return {};
  }

  // `volume` has no snapshot yet. One that is stalled or damaged delays nothing.
  void ContinueCopy(const SharedVolume& volume, std::vector<CopyVolumeStep>& steps) {
    const VolumeHealth health = AssessVolume(*volume, plan_.topology());
    const auto& replicas = volume->layout().replicas();
    if (health.has_damage || health.state == pb::admin::Volume::STALLED) return;
    if (HasRetiringReplica(*volume) || plan_.IsMoving({volume})) return CountCopy(GetCopySource(*volume));
    if (!health.is_settled) return;
    const auto is_on_source_disk = [&](const pb::ReplicaLocation& replica) {
      return sources_by_disk_.contains(replica.disk_id());
    };
    if (!std::ranges::all_of(replicas, is_on_source_disk)) {
      if (!CheckNewSnapshot(*volume, plan_.topology(), overcommit_ratio_).ok()) return;
      ++copy_count_;
      return steps.push_back({.kind = CopyVolumeStep::Kind::kSnapshot, .name = volume->layout().name()});
    }
    for (int index = replicas.size() - 1; index >= 0 && LacksDisks(); --index) {
      const MovePlan::Replica replica{volume, &replicas[index]};
      const PlacementRequest request = plan_.MakeRequest(replica, kCloneCause);
      if (const SpreadDisk* target = ChooseCopyTarget(request)) {
        plan_.AddMove(replica, *target, kCloneCause);
        return CountCopy(request.source);
      }
    }
    steps.push_back(MakeDeletionStep(*volume));
  }

  const CloneFamily& family_;
  const double overcommit_ratio_;
  MovePlan& plan_;
  absl::flat_hash_map<DiskId, int> replica_counts_;
  const std::vector<CloneParent> sources_;
  absl::flat_hash_map<DiskId, const CloneParent*> sources_by_disk_;
  int total_replica_count_ = 0;
  absl::flat_hash_set<DiskId> covered_disk_ids_;  // They have the snapshot, or are getting it.
  absl::flat_hash_map<std::string, int> covered_counts_by_server_;
  int copy_count_ = 0;  // In progress.
  absl::flat_hash_map<DiskId, int> send_counts_;
};

// The new replica shares no data.
void MoveCloneAnywhere(MovePlan& plan, const MovePlan::Replica& replica) {
  PlacementRequest request = plan.MakeRequest(replica, kCloneCause);
  request.excluded_disk_ids.push_back(replica.location->disk_id());
  const auto get_rank = [](const SpreadDisk& disk) {
    return disk.incoming_count == 0
               ? std::optional(disk.space.provisioned_bytes / disk.report->capacity_bytes())
               : std::nullopt;
  };
  if (const SpreadDisk* target = ChooseLowestDisk(plan, request, get_rank))
    plan.AddMove(replica, *target, kCloneCause);
}

// Returns the number of replicas for which it has sought a target.
int MoveClonesOffDisk(const SpreadDisk& disk, std::map<SnapshotId, FamilySpreader>& spreaders,
                      double overcommit_ratio, MovePlan& plan) {
  int attempt_count = 0;
  for (const MovePlan::Replica& replica : disk.replicas) {
    if (replica.volume->origin_snapshot_id() == 0 || plan.IsMoving(replica)) continue;
    const auto entry = spreaders.find(replica.volume->origin_snapshot_id());
    FamilySpreader* spreader = entry == spreaders.end() ? nullptr : &entry->second;
    const bool is_overcommitted = IsOvercommitted(disk.space, *disk.report, overcommit_ratio);
    if (!is_overcommitted && (spreader == nullptr || !spreader->HasTooManyClones(disk))) continue;
    if (disk.outgoing_count >= kMaxOutgoingCloneCount || attempt_count == 2 * kMaxOutgoingCloneCount ||
        plan.CountMoves(kCloneCause) >= kMaxCloneMoveCount)
      break;
    ++attempt_count;
    if (spreader != nullptr && (spreader->MoveClone(disk, replica) || spreader->IsCopying())) continue;
    if (is_overcommitted) MoveCloneAnywhere(plan, replica);
  }
  return attempt_count;
}

}  // namespace

bool CloneCensus::NeedsPlan() const {
  return has_overcommitted_clone ||
         std::ranges::any_of(families, [](const auto& entry) { return entry.second.snapshot != nullptr; });
}

CloneCensus CountClones(const FleetSnapshot& fleet, double overcommit_ratio) {
  CloneCensus census;
  std::map<DiskId, const pb::ReplicaLocation*> replicas_by_disk;
  for (const SharedVolume& volume : fleet.volumes) {
    if (const SnapshotId snapshot_id = ParseCopyVolumeName(volume->layout().name()))
      census.families[snapshot_id].copy_volumes.push_back(volume);
    if (volume->origin_snapshot_id() == 0) continue;
    CloneFamily& family = census.families[volume->origin_snapshot_id()];
    ++family.clone_count;
    for (const pb::ReplicaLocation* replica : ListKeptReplicas(*volume)) {
      ++family.replica_counts[replica->disk_id()];
      replicas_by_disk[replica->disk_id()] = replica;
    }
  }
  census.has_overcommitted_clone = HasOvercommittedDisk(replicas_by_disk, fleet.topology, overcommit_ratio);
  std::erase_if(census.families, [](const auto& entry) {
    return entry.second.clone_count <= kMaxUnspreadCloneCount && entry.second.copy_volumes.empty();
  });
  if (census.families.empty()) return census;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const pb::SnapshotRecord& snapshot : volume->catalog().snapshots()) {
      const auto entry = census.families.find(GetContentId(*volume, snapshot));
      if (entry == census.families.end()) continue;
      entry->second.volume = volume;
      entry->second.snapshot = &snapshot;
    }
  }
  return census;
}

std::vector<CopyVolumeStep> PlanCopyVolumeDeletions(const CloneCensus& census, const Topology& topology,
                                                    uint64_t unix_milliseconds) {
  std::vector<CopyVolumeStep> steps;
  for (const auto& [snapshot_id, family] : census.families) {
    for (const SharedVolume& volume : family.copy_volumes) {
      const bool is_unused =
          family.clone_count <= kMaxUnspreadCloneCount / 2 &&
          unix_milliseconds > volume->created_unix_milliseconds() + kMinCopyVolumeLifetime / 1ms;
      const bool is_lost =
          std::ranges::all_of(volume->layout().replicas(), [&](const pb::ReplicaLocation& replica) {
            return !IsInSync(volume->membership(), replica.replica_id()) ||
                   IsReplicaGone(*volume, replica, topology);
          });
      if (family.snapshot == nullptr || is_unused || is_lost) steps.push_back(MakeDeletionStep(*volume));
    }
  }
  return steps;
}

std::vector<CopyVolumeStep> AddCloneMoves(const CloneCensus& census, double overcommit_ratio, MovePlan& plan,
                                          std::mt19937_64& random) {
  std::vector<CopyVolumeStep> steps;
  // A server of an earlier release cannot hold a copy, and no such host was tested with a replacement that
  // inherits data.
  const bool is_upgraded =
      std::ranges::all_of(plan.topology().hosts,
                          [](const auto& entry) { return entry.second->supports_snapshots(); }) &&
      std::ranges::all_of(plan.topology().servers, [](const auto& entry) {
        return entry.second->lost() || entry.second->registration().supports_snapshots();
      });
  std::map<SnapshotId, FamilySpreader> spreaders;
  for (const auto& [snapshot_id, family] : census.families) {
    if (family.snapshot != nullptr && is_upgraded)
      spreaders.try_emplace(snapshot_id, family, overcommit_ratio, plan).first->second.AddCopySteps(steps);
  }
  // Each attempt visits every disk, so their number is bounded. The random start gives every disk its turn.
  const std::vector<SpreadDisk>& disks = plan.disks();
  const size_t first_index = random();
  int attempt_count = 0;
  for (size_t count = 0; count < disks.size() && attempt_count < 4 * kMaxCloneMoveCount; ++count)
    attempt_count += MoveClonesOffDisk(disks[(first_index % disks.size() + count) % disks.size()], spreaders,
                                       overcommit_ratio, plan);
  return steps;
}

}  // namespace sidewinder
