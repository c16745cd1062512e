#include "policy/topology.h"

#include <fmt/format.h>

#include "policy/owner_suspension.h"
#include "policy/restore_progress.h"
#include "policy/server_record.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxReportedExtentSize = kGiB;

bool IsFlaggedAsRolledBack(const pb::VolumeRecord& volume, const pb::DiskReport& disk, ReplicaId replica_id) {
  return ContainsId(disk.rolled_back_replica_ids(), replica_id) ||
         ContainsId(volume.rolled_back_replica_ids(), replica_id);
}

// An export allocates only its change bitmap, except in a replica that a move or a rebuild has copied.
uint64_t GetWritableBytes(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) {
  const pb::VolumeLayout& layout = volume.layout();
  if (!layout.has_export_source() ||
      std::ranges::count(volume.moves(), replica.replica_id(), &pb::VolumeRecord::Move::replica_id) > 0)
    return layout.size_bytes();
  return layout.size_bytes() - layout.export_source().size_bytes();
}

}  // namespace
namespace {

template <typename Map>
typename Map::mapped_type GetOrDefault(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? typename Map::mapped_type() : entry->second;
}

}  // namespace

uint64_t RoundUpToExtents(uint64_t size_bytes, const pb::DiskReport& disk) {
  const uint64_t extent_size = std::clamp<uint64_t>(disk.extent_size_bytes(), 1, kMaxReportedExtentSize);
  return (size_bytes + extent_size - 1) / extent_size * extent_size;
}

uint64_t Provisioning::GetExtentBytes(const pb::DiskReport& disk) const {
  uint64_t extent_bytes = bytes;
  for (const uint64_t size_bytes : unaligned_sizes)
    extent_bytes += RoundUpToExtents(size_bytes, disk) - size_bytes;
  return extent_bytes;
}

const pb::ServerRecord* Topology::FindServer(const std::string& name) const {
  const auto entry = servers.find(name);
  return entry == servers.end() ? nullptr : entry->second.get();
}

const pb::HostRegistration* Topology::FindHost(const std::string& name) const {
  return GetOrDefault(hosts, name).get();
}

const pb::DiskReport& Topology::GetDiskReport(const pb::ReplicaLocation& replica) const {
  const pb::ServerRecord* server = FindServer(replica.server());
  const pb::DiskReport* disk =
      server != nullptr ? FindDiskById(server->report(), replica.disk_id()) : nullptr;
  return disk != nullptr ? *disk : pb::DiskReport::default_instance();
}

std::vector<std::string> Topology::ListUnregisteredServers() const {
  std::vector<std::string> names;
  for (const auto& [name, provisioning] : server_provisioning) {
    if (provisioning.replica_count > 0 && FindServer(name) == nullptr) names.push_back(name);
  }
  std::ranges::sort(names);
  return names;
}

const Provisioning& Topology::GetDiskProvisioning(DiskId disk_id) const {
  static const Provisioning kUnused;
  const auto entry = disk_provisioning.find(disk_id);
  return entry == disk_provisioning.end() ? kUnused : entry->second;
}

Provisioning Topology::GetServerProvisioning(const std::string& name) const {
  return GetOrDefault(server_provisioning, name);
}

int Topology::GetHostVolumeCount(const std::string& name) const {
  return GetOrDefault(host_volume_counts, name);
}

uint64_t Topology::GetAllocatedBytes(const pb::ReplicaLocation& replica) const {
  const pb::DiskReport& disk = GetDiskReport(replica);
  for (int index = 0; index < std::min(disk.nonempty_replica_ids_size(), disk.replica_allocated_mib_size());
       ++index) {
    if (disk.nonempty_replica_ids(index) == static_cast<uint32_t>(replica.replica_id()))
      return disk.replica_allocated_mib(index) * kMiB;
  }
  return 0;
}

uint64_t Topology::GetCopiedBytes(const pb::ReplicaLocation& replica) const {
  const SnapshotReport report = GetSnapshotReport(replica);
  return GetAllocatedBytes(replica) + std::max(report.allocated_bytes, report.inherited_bytes);
}

SnapshotReport Topology::GetSnapshotReport(const pb::ReplicaLocation& replica) const {
  const pb::SnapshotSummary& summary = GetDiskReport(replica).snapshots();
  const auto short_id = static_cast<uint32_t>(replica.replica_id());
  const auto position = std::ranges::find(summary.replica_ids(), short_id);
  if (position == summary.replica_ids().end()) return {};
  const auto get_value = [index = static_cast<int>(position - summary.replica_ids().begin())](
                             const auto& values) { return index < values.size() ? values[index] : 0; };
  return {get_value(summary.digests()), get_value(summary.incomplete_counts()),
          get_value(summary.allocated_mib()) * kMiB, get_value(summary.inherited_mib()) * kMiB,
          std::ranges::count(summary.damaged_replica_ids(), short_id) > 0};
}

const pb::DamageSummary& Topology::GetDamageSummary(const pb::ReplicaLocation& replica) const {
  const auto& summaries = GetDiskReport(replica).damage_summaries();
  const auto summary = std::ranges::find(summaries, replica.replica_id(), &pb::DamageSummary::replica_id);
  return summary == summaries.end() ? pb::DamageSummary::default_instance() : *summary;
}

void Topology::CountIncomingCopy(const pb::ReplicaLocation& replica, const pb::ReplicaLocation& source,
                                 int sign) {
  std::vector<IncomingCopy>& copies = disk_provisioning[replica.disk_id()].incoming_copies;
  std::erase_if(copies, [&](const IncomingCopy& copy) { return copy.replica_id == replica.replica_id(); });
  if (sign > 0) copies.push_back({replica.replica_id(), source});
}

void Topology::CountVolume(const pb::VolumeRecord& volume, int sign) {
  for (const auto& replica : volume.layout().replicas()) {
    CountReplica(replica, /*size_bytes=*/0, sign);
    if (ContainsId(volume.incomplete_replica_ids(), replica.replica_id()))
      CountIncomingCopy(replica, GetCopySource(volume), sign);
  }
  for (const pb::ReplicaLocation* replica : ListStoredReplicas(volume))
    CountReplicaBytes(*replica, GetWritableBytes(volume, *replica), sign);
  for (const std::string& host : {volume.owner_host(), volume.standby_host(), GetSuspendedHost(volume)}) {
    if (!host.empty()) host_volume_counts[host] += sign;
  }
}

void Topology::CountReplica(const pb::ReplicaLocation& replica, uint64_t size_bytes, int sign) {
  disk_provisioning[replica.disk_id()].replica_count += sign;
  server_provisioning[replica.server()].replica_count += sign;
  CountReplicaBytes(replica, size_bytes, sign);
}

void Topology::CountReplicaBytes(const pb::ReplicaLocation& replica, uint64_t size_bytes, int sign) {
  Provisioning& disk = disk_provisioning[replica.disk_id()];
  for (Provisioning* total : {&disk, &server_provisioning[replica.server()]})
    total->bytes += sign * static_cast<int64_t>(size_bytes);
  if (size_bytes % kMaxReportedExtentSize == 0) return;
  if (sign > 0) {
    disk.unaligned_sizes.push_back(size_bytes);
  } else if (const auto size = std::ranges::find(disk.unaligned_sizes, size_bytes);
             size != disk.unaligned_sizes.end()) {
    disk.unaligned_sizes.erase(size);
  }
}

ReplicaCondition Topology::GetReplicaCondition(const pb::VolumeRecord& volume,
                                               const pb::ReplicaLocation& replica) const {
  const pb::ServerRecord* server = FindServer(replica.server());
  const bool is_up = server != nullptr && IsServerUp(replica.server());
  if (ContainsId(volume.layout().lost_replica_ids(), replica.replica_id())) return ReplicaCondition::kLost;
  if (server == nullptr) return ReplicaCondition::kUnreachable;
  if (server->lost() && !is_up) return ReplicaCondition::kLost;
  const pb::DiskReport* disk = FindDiskById(server->report(), replica.disk_id());
  if (disk == nullptr || ContainsId(volume.missing_replica_ids(), replica.replica_id())) {
    return ReplicaCondition::kMissing;
  }
  if (is_up && disk->state() == pb::DiskReport::FAILED) return ReplicaCondition::kDiskFailed;
  if (!is_up || disk->state() != pb::DiskReport::UP) return ReplicaCondition::kUnreachable;
  if (IsFlaggedAsRolledBack(volume, *disk, replica.replica_id())) return ReplicaCondition::kRolledBack;
  return ContainsId(disk->unconfirmed_volume_ids(), volume.layout().volume_id())
             ? ReplicaCondition::kUnreachable
             : ReplicaCondition::kAvailable;
}

bool Topology::IsReplicaReadOnly(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) const {
  const pb::DiskReport& disk = GetDiskReport(replica);
  return disk.is_read_only() && GetReplicaCondition(volume, replica) == ReplicaCondition::kDiskFailed &&
         !IsFlaggedAsRolledBack(volume, disk, replica.replica_id());
}

bool Topology::CanReclaimReplica(const pb::ReplicaLocation& replica) const {
  const pb::ServerRecord* server = FindServer(replica.server());
  if (server == nullptr) return true;
  const pb::DiskReport* disk = FindDiskById(server->report(), replica.disk_id());
  return IsServerUp(replica.server()) && (disk == nullptr || disk->state() == pb::DiskReport::UP);
}

bool IsRestoreInProgress(const FleetSnapshot& fleet) {
  return IsSearchPending(fleet.topology) ||
         !std::ranges::all_of(fleet.volumes,
                              [&](const SharedVolume& volume) { return fleet.topology.IsVerified(*volume); });
}

absl::Status MakeNotFoundError(const std::string& kind, const std::string& name) {
  return absl::NotFoundError(fmt::format("{} {} does not exist", kind, name));
}

}  // namespace sidewinder
