#include "policy/disk_model.h"

namespace sidewinder {

const pb::DiskTrend::Replica& GetReplicaTrend(const pb::DiskReport& disk, ReplicaId replica_id) {
  const auto& trends = disk.trend().replicas();
  const auto trend =
      std::ranges::find(trends, static_cast<uint32_t>(replica_id), &pb::DiskTrend::Replica::replica_id);
  return trend == trends.end() ? pb::DiskTrend::Replica::default_instance() : *trend;
}

uint64_t SumExpectedGrowth(const pb::DiskReport& disk) {
  uint64_t growth_bytes = 0;
  for (const auto& trend : disk.trend().replicas()) growth_bytes += trend.expected_growth_mib() * kMiB;
  return growth_bytes;
}

double GetExpectedBytes(const Topology& topology, const pb::ReplicaLocation& replica) {
  const auto& trend = GetReplicaTrend(topology.GetDiskReport(replica), replica.replica_id());
  return topology.GetAllocatedBytes(replica) + topology.GetSnapshotReport(replica).allocated_bytes +
         trend.expected_growth_mib() * kMiB;
}

double GetExpectedCopyBytes(const Topology& topology, const pb::ReplicaLocation& replica) {
  const auto& trend = GetReplicaTrend(topology.GetDiskReport(replica), replica.replica_id());
  return topology.GetCopiedBytes(replica) + trend.expected_growth_mib() * kMiB;
}

Duration EstimateCopyDuration(const Topology& topology, const pb::ReplicaLocation& replica) {
  constexpr double kMaxSeconds = 1e9;  // Within the range of Duration.
  const pb::ServerRecord* server = topology.FindServer(replica.server());
  const double bytes_per_second = topology.GetDiskReport(replica).bandwidth_bytes_per_second() *
                                  (server != nullptr ? server->report().background_fraction() : 0);
  if (!(bytes_per_second > 0)) return 0s;
  return std::chrono::duration_cast<Duration>(
      1s * std::min(topology.GetCopiedBytes(replica) / bytes_per_second, kMaxSeconds));
}

}  // namespace sidewinder
