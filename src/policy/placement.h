#pragma once

#include <optional>
#include <random>
#include <set>

#include "policy/disk_model.h"

namespace sidewinder {

// A disk that has more than this fraction allocated takes no new replica.
inline constexpr double kMaxPlacementAllocatedFraction = 0.85;
inline constexpr double kFullDiskFraction = 0.95;

struct PlacementRequest {
  uint64_t size_bytes = 0;
  std::vector<std::string> peer_servers;  // The replica goes into another failure domain than these.
  std::vector<std::string> excluded_servers;
  std::string required_server;  // Empty means any.
  std::vector<DiskId> excluded_disk_ids;
  pb::ReplicaLocation source;                // Of the replica's data. Empty for a new volume.
  std::vector<std::string> avoided_servers;  // Used only if no other server fits.
  // Its failure domain is used only if no other one fits. Empty for a volume without guests.
  std::string guest_host;
  double max_allocated_fraction = kMaxPlacementAllocatedFraction;
  bool ignores_overcommit_limit = false;
  bool uses_snapshots = false;
  bool uses_quorum = false;
};

// A replica that has been placed and is not yet in a layout.
struct PendingReplica {
  pb::ReplicaLocation location;
  uint64_t size_bytes = 0;
  pb::ReplicaLocation source;  // As in PlacementRequest.
  bool ignores_overcommit_limit = false;
};

// The constraints on a replacement for `old_replica_id`. It may share a server with the replica that it
// replaces.
PlacementRequest MakeReplacementRequest(const pb::VolumeRecord& volume, ReplicaId old_replica_id);

// True for a disk that flaps, or whose server hosts cannot reach. Placement uses it only as a last resort.
bool IsDiskSuspect(const pb::ServerRecord& server, const pb::DiskReport& disk);

// Chooses disks and hosts. Taking the emptiest of a few random candidates balances the load, gives each
// server many peers, and keeps a new, empty server from receiving every rebuild. The references must outlive
// it.
class Placer {
 public:
  // The sizes of a disk's replicas may sum to `overcommit_ratio` times its capacity.
  Placer(const Topology& topology, double overcommit_ratio, std::mt19937_64& random);

  void CountPendingReplica(const PendingReplica& replica) {
    pending_.CountReplica(replica.location, replica.size_bytes, 1);
    pending_.CountIncomingCopy(replica.location, replica.source, 1);
  }

  // Returns a location with a new replica id, or an error that names the unmet constraint.
  absl::StatusOr<pb::ReplicaLocation> PlaceReplica(const PlacementRequest& request);

  // ResourceExhausted if another `added_bytes` would pass the overcommit limit of the disk of `replica`.
  absl::Status CheckSpace(const pb::ReplicaLocation& replica, uint64_t added_bytes) const;
  // The same for a new replica, or if its data would fill the disk.
  absl::Status CheckNewReplica(const PendingReplica& replica) const;
  // The same for each replica of the layout. A retiring one gets every write too.
  absl::Status CheckGrowth(const pb::VolumeRecord& volume, uint64_t added_bytes) const;

  // Returns nothing if no host outside `excluded_hosts` is up and can serve `volume`.
  std::optional<std::string> ChooseRepairHost(const pb::VolumeRecord& volume,
                                              const std::set<std::string>& excluded_hosts = {});

  // Returns the constraint of `request` that `server` violates, or null.
  const char* FindServerConflict(const pb::ServerRecord& server, const PlacementRequest& request) const;
  // The same for `request.peer_servers` alone.
  const char* FindPeerConflict(const std::string& name, const PlacementRequest& request) const;
  bool IsInGuestDomain(const pb::ServerRecord& server, const PlacementRequest& request) const;
  bool HasCapacity(const pb::ServerRecord& server, const pb::DiskReport& disk,
                   const PlacementRequest& request) const;
  pb::ReplicaLocation MakeLocation(const pb::ServerRecord& server, const pb::DiskReport& disk);
  // Includes the replicas that are still being copied to `disk`, and those that are leaving it.
  DiskSpace GetDiskSpace(const pb::ServerRecord& server, const pb::DiskReport& disk) const;

 private:
  struct Copy {
    pb::ReplicaLocation target;
    pb::ReplicaLocation source;
  };

  uint64_t GetSnapshotBytes(const pb::ReplicaLocation& replica) const {
    return replica.replica_id() == 0 ? 0 : topology_.GetSnapshotReport(replica).allocated_bytes;
  }
  // The space that every replica on `disk` may take, including pending and orphaned ones, and all snapshots.
  uint64_t GetProvisionedBytes(const pb::ServerRecord& server, const pb::DiskReport& disk) const;
  bool IsWithinOvercommitLimit(const pb::ServerRecord& server, const pb::DiskReport& disk,
                               uint64_t added_bytes) const;
  bool HasRoomForData(const pb::ServerRecord& server, const pb::DiskReport& disk,
                      const PlacementRequest& request) const;
  std::vector<Copy> ListIncomingCopies(const pb::ServerRecord& server, const pb::DiskReport& disk) const;
  double GetServerUtilization(const pb::ServerRecord& server) const;
  const pb::DiskReport* ChooseDisk(const pb::ServerRecord& server, const PlacementRequest& request) const;
  absl::StatusOr<pb::ReplicaLocation> PlaceOnRequiredServer(const PlacementRequest& request);
  std::string DescribeDiskRequirement(const PlacementRequest& request) const;

  const Topology& topology_;
  Topology pending_;  // Only its provisioning is used.
  const double overcommit_ratio_;
  std::mt19937_64& random_;
};

// Returns a random, non-zero identifier.
uint64_t GenerateId(std::mt19937_64& random);

}  // namespace sidewinder
