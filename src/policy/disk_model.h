#pragma once

#include "base/time.h"
#include "policy/topology.h"

// The model of a disk that placement, `rebalance` and automatic moves share.
namespace sidewinder {

// The space of one replica, or of all replicas of a disk.
struct DiskSpace {
  DiskSpace operator+(const DiskSpace& other) const {
    return {provisioned_bytes + other.provisioned_bytes, expected_bytes + other.expected_bytes};
  }
  DiskSpace operator-(const DiskSpace& other) const {
    return {provisioned_bytes - other.provisioned_bytes, expected_bytes - other.expected_bytes};
  }
  // True if over `fraction` of the disk is expected to be in use, and writes could fill the rest.
  bool Exceeds(double fraction, double capacity_bytes) const {
    return expected_bytes > fraction * capacity_bytes && provisioned_bytes > capacity_bytes;
  }
  // Counts both the space in use and the space that thin replicas may still take. With a very high
  // `overcommit_ratio` the latter would vanish, and a few written blocks would outweigh whole volumes.
  double GetWeight(double overcommit_ratio) const {
    constexpr double kMaxWeightedRatio = 4;
    return provisioned_bytes / std::min(overcommit_ratio, kMaxWeightedRatio) + expected_bytes;
  }

  double provisioned_bytes = 0;  // The most that it can take until the next snapshot.
  double expected_bytes = 0;     // Allocated now, plus DiskTrend.Replica.expected_growth_mib.
};

inline bool IsDiskHot(const pb::DiskReport& disk) {
  return disk.state() == pb::DiskReport::UP && disk.trend().hot_seconds() > 0;
}

// Returns an empty message for a replica that neither grows nor loads a hot disk.
const pb::DiskTrend::Replica& GetReplicaTrend(const pb::DiskReport& disk, ReplicaId replica_id);

uint64_t SumExpectedGrowth(const pb::DiskReport& disk);

// Returns DiskSpace::expected_bytes of `replica` with its snapshots, or 0 if its server does not report it.
double GetExpectedBytes(const Topology& topology, const pb::ReplicaLocation& replica);
// The same for a replacement, which also stores what a clone inherits.
double GetExpectedCopyBytes(const Topology& topology, const pb::ReplicaLocation& replica);

// Returns the shortest time that a copy of `replica` takes within the background limit of its disk. Zero if
// the disk's bandwidth is unknown.
Duration EstimateCopyDuration(const Topology& topology, const pb::ReplicaLocation& replica);

}  // namespace sidewinder
