#include "policy/placement.h"

#include <fmt/format.h>

#include <limits>
#include <set>

#include "base/status_macros.h"
#include "base/units.h"
#include "policy/failure_domains.h"
#include "policy/replica_count.h"
#include "policy/server_record.h"
#include "policy/snapshot_catalog.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr int kCandidateCount = 3;

// Draws nodes until `get_cost` has accepted kCandidateCount, and returns the cheapest, or null.
template <typename Node, typename CostFunction>
const Node* ChooseCheapestOfSample(const absl::btree_map<std::string, std::shared_ptr<const Node>>& nodes,
                                   std::mt19937_64& random, CostFunction get_cost) {
  std::vector<const Node*> remaining;
  remaining.reserve(nodes.size());
  for (const auto& [name, node] : nodes) remaining.push_back(node.get());
  const Node* best_node = nullptr;
  double best_cost = std::numeric_limits<double>::infinity();
  for (int candidate_count = 0; candidate_count < kCandidateCount && !remaining.empty();
       remaining.pop_back()) {
    std::swap(remaining[random() % remaining.size()], remaining.back());
    const std::optional<double> cost = get_cost(*remaining.back());
    if (!cost) continue;
    ++candidate_count;
    if (*cost < best_cost) {
      best_cost = *cost;
      best_node = remaining.back();
    }
  }
  return best_node;
}

}  // namespace

uint64_t GenerateId(std::mt19937_64& random) { return std::max<uint64_t>(random(), 1); }

PlacementRequest MakeReplacementRequest(const pb::VolumeRecord& volume, ReplicaId old_replica_id) {
  PlacementRequest request{.size_bytes = volume.layout().size_bytes(),
                           .source = GetCopySource(volume, old_replica_id),
                           .guest_host = GetAvoidedHost(volume),
                           .uses_snapshots = UsesSnapshots(volume),
                           .uses_quorum = volume.layout().is_quorum_requested()};
  for (const pb::ReplicaLocation& replica : volume.layout().replicas()) {
    if (replica.retiring() && IsInSync(volume.membership(), replica.replica_id()))
      request.excluded_disk_ids.push_back(replica.disk_id());
  }
  for (const pb::ReplicaLocation* replica : ListKeptReplicas(volume)) {
    if (replica->replica_id() != old_replica_id) request.peer_servers.push_back(replica->server());
  }
  for (const auto& target : volume.failed_targets()) request.avoided_servers.push_back(target.server());
  return request;
}

bool IsDiskSuspect(const pb::ServerRecord& server, const pb::DiskReport& disk) {
  return server.is_unreachable_from_hosts() || ContainsId(server.flapping_disk_ids(), disk.disk_id());
}

Placer::Placer(const Topology& topology, double overcommit_ratio, std::mt19937_64& random)
    : topology_(topology), overcommit_ratio_(overcommit_ratio), random_(random) {}

absl::StatusOr<pb::ReplicaLocation> Placer::PlaceReplica(const PlacementRequest& request) {
  if (!request.required_server.empty()) return PlaceOnRequiredServer(request);
  // A suspect server may never complete the copy, while the guest's domain at most delays a takeover.
  enum Tolerance { kNone, kGuestDomain, kSuspects };
  for (const Tolerance tolerance : {kNone, kGuestDomain, kSuspects}) {
    if (tolerance == kGuestDomain && request.guest_host.empty()) continue;
    const auto get_cost = [&](const pb::ServerRecord& server) -> std::optional<double> {
      if (tolerance < kGuestDomain && IsInGuestDomain(server, request)) return std::nullopt;
      const pb::DiskReport* disk =
          FindServerConflict(server, request) ? nullptr : ChooseDisk(server, request);
      if (disk == nullptr) return std::nullopt;
      const bool is_avoided = std::ranges::count(request.avoided_servers, server.registration().name()) > 0;
      if (tolerance < kSuspects && (is_avoided || IsDiskSuspect(server, *disk))) return std::nullopt;
      return GetServerUtilization(server);
    };
    if (const pb::ServerRecord* chosen = ChooseCheapestOfSample(topology_.servers, random_, get_cost))
      return MakeLocation(*chosen, *ChooseDisk(*chosen, request));
  }
  constexpr std::array kDomainPhrases = {"", " in a second failure domain", " in a third failure domain"};
  const char* domain_phrase =
      kDomainPhrases[std::min(request.peer_servers.size(), kDomainPhrases.size() - 1)];
  std::set<std::string_view> domains;
  for (const auto& [name, server] : topology_.servers) {
    if (!server->lost()) domains.insert(GetFailureDomain(*server));
  }
  if (domains.size() <= request.peer_servers.size()) {
    return absl::ResourceExhaustedError(fmt::format(
        "the cluster has no server{}; add one, or change a server's failure_domain", domain_phrase));
  }
  return absl::ResourceExhaustedError(fmt::format(
      "no available server{}{} has {}; start or add servers, delete volumes, or raise overcommit_ratio",
      request.uses_quorum ? " of release 3.0.0 or later" : "", domain_phrase,
      DescribeDiskRequirement(request)));
}

absl::StatusOr<pb::ReplicaLocation> Placer::PlaceOnRequiredServer(const PlacementRequest& request) {
  const pb::ServerRecord* server = topology_.FindServer(request.required_server);
  if (server == nullptr) return MakeNotFoundError("server", request.required_server);
  if (const char* conflict = FindServerConflict(*server, request)) {
    return absl::FailedPreconditionError(fmt::format("server {} {}", request.required_server, conflict));
  }
  if (const pb::DiskReport* disk = ChooseDisk(*server, request)) return MakeLocation(*server, *disk);
  return absl::ResourceExhaustedError(
      fmt::format("server {} lacks {}", request.required_server, DescribeDiskRequirement(request)));
}

std::optional<std::string> Placer::ChooseRepairHost(const pb::VolumeRecord& volume,
                                                    const std::set<std::string>& excluded_hosts) {
  const pb::HostRegistration* chosen =
      ChooseCheapestOfSample(topology_.hosts, random_, [&](const auto& host) -> std::optional<double> {
        if (!topology_.IsHostUp(host.name()) || excluded_hosts.contains(host.name()) ||
            !CanServeLayout(host, volume.layout()) || (UsesSnapshots(volume) && !host.supports_snapshots()))
          return std::nullopt;
        return topology_.GetHostVolumeCount(host.name());
      });
  return chosen == nullptr ? std::nullopt : std::optional(chosen->name());
}

const char* Placer::FindServerConflict(const pb::ServerRecord& server,
                                       const PlacementRequest& request) const {
  const std::string& name = server.registration().name();
  if (server.lost()) return "was declared lost";
  if (server.draining()) return "is draining";
  if (!topology_.IsServerUp(name)) return "is down";
  if (std::ranges::count(request.excluded_servers, name) > 0) return "is excluded from this placement";
  if (request.uses_snapshots && !server.registration().supports_snapshots())
    return "runs a release without snapshots";
  if (request.uses_quorum && !server.registration().supports_quorum())
    return "runs a release without quorum mode";
  return FindPeerConflict(name, request);
}

const char* Placer::FindPeerConflict(const std::string& name, const PlacementRequest& request) const {
  const pb::ServerRecord* server = topology_.FindServer(name);
  for (const std::string& peer_name : request.peer_servers) {
    if (peer_name == name) return "already holds a replica of the volume";
    const pb::ServerRecord* peer = topology_.FindServer(peer_name);
    if (peer != nullptr && server != nullptr && GetFailureDomain(*peer) == GetFailureDomain(*server)) {
      return "is in the same failure domain as another replica";
    }
  }
  return nullptr;
}

bool Placer::IsInGuestDomain(const pb::ServerRecord& server, const PlacementRequest& request) const {
  const pb::HostRegistration* host =
      request.guest_host.empty() ? nullptr : topology_.FindHost(request.guest_host);
  return host != nullptr && host->failure_domain() == GetFailureDomain(server);
}

bool Placer::HasCapacity(const pb::ServerRecord& server, const pb::DiskReport& disk,
                         const PlacementRequest& request) const {
  return disk.state() == pb::DiskReport::UP && FindDiskDefect(disk) == nullptr &&
         !IsDiskDraining(server, disk.disk_id()) &&
         std::ranges::count(request.excluded_disk_ids, disk.disk_id()) == 0 &&
         disk.allocated_bytes() < request.max_allocated_fraction * disk.capacity_bytes() &&
         (request.ignores_overcommit_limit ||
          IsWithinOvercommitLimit(server, disk, request.size_bytes + GetSnapshotBytes(request.source))) &&
         HasRoomForData(server, disk, request);
}

// A copy must leave room for the writes of the disk's other replicas, unless these cannot fill it.
bool Placer::HasRoomForData(const pb::ServerRecord& server, const pb::DiskReport& disk,
                            const PlacementRequest& request) const {
  const uint64_t provisioned_bytes = GetProvisionedBytes(server, disk);
  if (provisioned_bytes + request.size_bytes + GetSnapshotBytes(request.source) <= disk.capacity_bytes())
    return true;
  const uint64_t data_bytes = topology_.GetCopiedBytes(request.source);
  if (data_bytes == 0 || provisioned_bytes == 0) return data_bytes < disk.capacity_bytes() + kMiB;
  uint64_t allocated_bytes = disk.allocated_bytes() + data_bytes;
  for (const auto& [target, source] : ListIncomingCopies(server, disk)) {
    const uint64_t source_bytes = topology_.GetCopiedBytes(source);
    allocated_bytes += source_bytes - std::min(source_bytes, topology_.GetCopiedBytes(target));
  }
  return allocated_bytes <= kFullDiskFraction * disk.capacity_bytes();
}

std::vector<Placer::Copy> Placer::ListIncomingCopies(const pb::ServerRecord& server,
                                                     const pb::DiskReport& disk) const {
  std::vector<Copy> copies;
  for (const Topology* topology : {&topology_, &pending_}) {
    for (const IncomingCopy& incoming : topology->GetDiskProvisioning(disk.disk_id()).incoming_copies) {
      Copy& copy = copies.emplace_back(Copy{.source = incoming.source});
      copy.target.set_server(server.registration().name());
      copy.target.set_disk_id(disk.disk_id());
      copy.target.set_replica_id(incoming.replica_id);
    }
  }
  return copies;
}

uint64_t Placer::GetProvisionedBytes(const pb::ServerRecord& server, const pb::DiskReport& disk) const {
  uint64_t provisioned_bytes = topology_.GetDiskProvisioning(disk.disk_id()).GetExtentBytes(disk) +
                               pending_.GetDiskProvisioning(disk.disk_id()).GetExtentBytes(disk) +
                               disk.snapshots().snapshot_bytes();
  for (const Topology* topology : {&topology_, &pending_}) {
    for (const IncomingCopy& incoming : topology->GetDiskProvisioning(disk.disk_id()).incoming_copies)
      provisioned_bytes += GetSnapshotBytes(incoming.source);  // A backfill follows the copy.
  }
  for (const pb::OrphanedReplica& orphan : server.orphaned_replicas()) {
    if (orphan.disk_id() == disk.disk_id()) provisioned_bytes += RoundUpToExtents(orphan.size_bytes(), disk);
  }
  return provisioned_bytes;
}

bool Placer::IsWithinOvercommitLimit(const pb::ServerRecord& server, const pb::DiskReport& disk,
                                     uint64_t added_bytes) const {
  return GetProvisionedBytes(server, disk) + RoundUpToExtents(added_bytes, disk) <=
         overcommit_ratio_ * disk.capacity_bytes();
}

absl::Status Placer::CheckSpace(const pb::ReplicaLocation& replica, uint64_t added_bytes) const {
  const pb::ServerRecord* server = topology_.FindServer(replica.server());
  const pb::DiskReport* disk = server ? FindDiskById(server->report(), replica.disk_id()) : nullptr;
  if (added_bytes == 0 || disk == nullptr || IsWithinOvercommitLimit(*server, *disk, added_bytes))
    return absl::OkStatus();
  return absl::ResourceExhaustedError(
      fmt::format("disk {} of server {} cannot take another {} within overcommit_ratio={}; first move a "
                  "replica off it, and wait for the move",
                  disk->index(), replica.server(), FormatSize(added_bytes), overcommit_ratio_));
}

absl::Status Placer::CheckNewReplica(const PendingReplica& replica) const {
  if (!replica.ignores_overcommit_limit)
    SW_RETURN_IF_ERROR(CheckSpace(replica.location, replica.size_bytes + GetSnapshotBytes(replica.source)));
  const pb::ServerRecord* server = topology_.FindServer(replica.location.server());
  const pb::DiskReport& disk = topology_.GetDiskReport(replica.location);
  if (server == nullptr ||
      HasRoomForData(*server, disk, {.size_bytes = replica.size_bytes, .source = replica.source}))
    return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format(
      "disk {} of server {} has no room for another {} of data; first move a replica off it", disk.index(),
      replica.location.server(), FormatSize(topology_.GetCopiedBytes(replica.source))));
}

absl::Status Placer::CheckGrowth(const pb::VolumeRecord& volume, uint64_t added_bytes) const {
  for (const pb::ReplicaLocation& replica : volume.layout().replicas())
    SW_RETURN_IF_ERROR(CheckSpace(replica, added_bytes));
  return absl::OkStatus();
}

pb::ReplicaLocation Placer::MakeLocation(const pb::ServerRecord& server, const pb::DiskReport& disk) {
  pb::ReplicaLocation location;
  location.set_replica_id(GenerateId(random_));
  location.set_server(server.registration().name());
  location.set_data_address(server.registration().data_address());
  location.set_disk_id(disk.disk_id());
  location.set_disk_index(disk.index());
  return location;
}

DiskSpace Placer::GetDiskSpace(const pb::ServerRecord& server, const pb::DiskReport& disk) const {
  DiskSpace space{static_cast<double>(GetProvisionedBytes(server, disk)),
                  static_cast<double>(disk.allocated_bytes() + SumExpectedGrowth(disk))};
  for (const auto& [target, source] : ListIncomingCopies(server, disk))
    space.expected_bytes +=
        std::max(0.0, GetExpectedCopyBytes(topology_, source) - GetExpectedBytes(topology_, target));
  return space;
}

double Placer::GetServerUtilization(const pb::ServerRecord& server) const {
  const std::string& name = server.registration().name();
  DiskSpace space{static_cast<double>(topology_.GetServerProvisioning(name).bytes +
                                      pending_.GetServerProvisioning(name).bytes)};
  double capacity_bytes = 0;
  for (const auto& disk : server.report().disks()) {
    space.expected_bytes += disk.allocated_bytes() + SumExpectedGrowth(disk);
    space.provisioned_bytes += disk.snapshots().snapshot_bytes();
    capacity_bytes += disk.capacity_bytes();
  }
  return space.GetWeight(overcommit_ratio_) / capacity_bytes;
}

const pb::DiskReport* Placer::ChooseDisk(const pb::ServerRecord& server,
                                         const PlacementRequest& request) const {
  const pb::DiskReport* best_disk = nullptr;
  std::tuple<bool, bool, double> best_cost;
  for (const auto& disk : server.report().disks()) {
    if (!HasCapacity(server, disk, request)) continue;
    const DiskSpace space = GetDiskSpace(server, disk) + DiskSpace{static_cast<double>(request.size_bytes)};
    const std::tuple cost(IsDiskSuspect(server, disk), IsDiskHot(disk),
                          space.GetWeight(overcommit_ratio_) / disk.capacity_bytes());
    if (best_disk == nullptr || cost < best_cost) {
      best_cost = cost;
      best_disk = &disk;
    }
  }
  return best_disk;
}

std::string Placer::DescribeDiskRequirement(const PlacementRequest& request) const {
  const uint64_t data_bytes = topology_.GetCopiedBytes(request.source);
  return fmt::format("a working disk that is under {:.0f}% full and can take {}{} within overcommit_ratio={}",
                     kMaxPlacementAllocatedFraction * 100, FormatSize(request.size_bytes),
                     data_bytes == 0 ? "" : fmt::format(", with {} of data,", FormatSize(data_bytes)),
                     overcommit_ratio_);
}

}  // namespace sidewinder
