#pragma once

#include <memory>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "policy/volume_record.h"

namespace sidewinder {

// Records are immutable once shared, which makes a snapshot of the fleet cheap.
using SharedVolume = std::shared_ptr<const pb::VolumeRecord>;

// A replica that a copy of `source` is going to fill.
struct IncomingCopy {
  ReplicaId replica_id = 0;
  pb::ReplicaLocation source;
};

// What all volumes put on one disk or server.
struct Provisioning {
  // Returns `bytes` with each replica rounded up to whole extents of `disk`.
  uint64_t GetExtentBytes(const pb::DiskReport& disk) const;

  std::vector<IncomingCopy> incoming_copies;  // For a disk.
  int64_t replica_count = 0;                  // In layouts.
  int64_t bytes = 0;                          // Of the replicas that are kept outside a layout too.
  std::vector<uint64_t> unaligned_sizes;  // For a disk: the sizes that may be no multiple of its extent size.
};

// Returns the space that a full replica of `size_bytes` takes on `disk`.
uint64_t RoundUpToExtents(uint64_t size_bytes, const pb::DiskReport& disk);

// One replica's part of a SnapshotSummary.
struct SnapshotReport {
  uint64_t digest = 0;
  uint32_t incomplete_count = 0;
  uint64_t allocated_bytes = 0;
  uint64_t inherited_bytes = 0;
  bool has_damage = false;
};

// Whether a replica can be used, judged without the host. Says nothing about being in sync.
enum class ReplicaCondition {
  kAvailable,
  kRolledBack,   // It answers, but lacks writes that it acknowledged.
  kUnreachable,  // Its server is down, or its disk is stalled or not yet mounted.
  kDiskFailed,
  kMissing,  // Its disk was replaced or does not have it.
  kLost,     // Declared by an operator.
};

// Returns why a disk that may still work cannot be relied on, or null. Such a disk is emptied.
inline const char* FindDiskDefect(const pb::DiskReport& disk) {
  if (disk.is_path_lost()) return "the disk is no longer at its path";
  return disk.remapped_block_count() > disk.spare_block_count() ? "the disk has too many bad blocks"
                                                                : nullptr;
}

// The nodes of the cluster, their liveness and their load. Copyable.
struct Topology {
  // Both return null for an unknown name.
  // True if `server` was declared lost since the last restore of etcd. It may have been used again since an
  // earlier declaration.
  bool IsLossCurrent(const pb::ServerRecord& server) const {
    return server.lost() && server.lost_restore_id() == cluster.restore_id();
  }
  const pb::ServerRecord* FindServer(const std::string& name) const;
  const pb::HostRegistration* FindHost(const std::string& name) const;
  const pb::DiskReport& GetDiskReport(
      const pb::ReplicaLocation& replica) const;  // Empty for an unknown disk.
  bool IsServerUp(const std::string& name) const { return server_presence_counts.contains(name); }
  bool IsHostUp(const std::string& name) const { return host_presence_counts.contains(name); }

  // The servers that layouts name, but whose registration a restore of etcd has lost. Sorted.
  std::vector<std::string> ListUnregisteredServers() const;

  const Provisioning& GetDiskProvisioning(DiskId disk_id) const;
  Provisioning GetServerProvisioning(const std::string& name) const;
  int GetHostVolumeCount(const std::string& name) const;

  // The space that `replica` takes now, without its snapshots. 0 if its server does not report it.
  uint64_t GetAllocatedBytes(const pb::ReplicaLocation& replica) const;
  // The space that a replacement for `replica` would take, with its snapshots and what it inherits as a
  // clone.
  uint64_t GetCopiedBytes(const pb::ReplicaLocation& replica) const;
  SnapshotReport GetSnapshotReport(const pb::ReplicaLocation& replica) const;
  const pb::DamageSummary& GetDamageSummary(
      const pb::ReplicaLocation& replica) const;  // Empty without damage.

  // `sign` is 1 to add the load and -1 to remove it.
  void CountVolume(const pb::VolumeRecord& volume, int sign);
  void CountReplica(const pb::ReplicaLocation& replica, uint64_t size_bytes, int sign);
  void CountIncomingCopy(const pb::ReplicaLocation& replica, const pb::ReplicaLocation& source, int sign);
  void CountReplicaBytes(const pb::ReplicaLocation& replica, uint64_t size_bytes, int sign);

  ReplicaCondition GetReplicaCondition(const pb::VolumeRecord& volume,
                                       const pb::ReplicaLocation& replica) const;
  // True if the replica would be available, but for a disk that fails writes.
  bool IsReplicaReadOnly(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) const;

  // True if a deletion would not have to wait: the replica's disk is up, or is no longer registered.
  bool CanReclaimReplica(const pb::ReplicaLocation& replica) const;

  bool IsVerified(const pb::VolumeRecord& volume) const {
    return IsVolumeVerified(volume, cluster.restore_id());
  }

  pb::ClusterRecord cluster;
  absl::btree_map<std::string, std::shared_ptr<const pb::ServerRecord>> servers;
  absl::btree_map<std::string, std::shared_ptr<const pb::HostRegistration>> hosts;

  // The maps below are for look-up only, because their order is not deterministic.
  // How many controllers receive each node's heartbeats. A node that is down has no entry.
  absl::flat_hash_map<std::string, int> server_presence_counts;
  absl::flat_hash_map<std::string, int> host_presence_counts;
  absl::flat_hash_map<DiskId, Provisioning> disk_provisioning;
  absl::flat_hash_map<std::string, Provisioning> server_provisioning;
  absl::flat_hash_map<std::string, int> host_volume_counts;
};

struct FleetSnapshot {
  Topology topology;
  std::vector<SharedVolume> volumes;  // Sorted by name.
};

// True from a restore of etcd until the records name every volume and replica again.
bool IsRestoreInProgress(const FleetSnapshot& fleet);

// NotFound, as in "server server9 does not exist".
absl::Status MakeNotFoundError(const std::string& kind, const std::string& name);

}  // namespace sidewinder
