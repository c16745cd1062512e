#include "controller/controller_metrics.h"

#include "absl/strings/ascii.h"
#include "policy/clone_parents.h"
#include "policy/snapshot_catalog.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

void WriteStateCounts(MetricsWriter& writer, const std::string& subject,
                      std::initializer_list<std::pair<const char*, uint32_t>> counts) {
  for (const auto& [state, count] : counts) {
    writer.AddGauge("sidewinder_cluster_" + subject, "Number of " + subject + " by state.", count,
                    {{"state", state}});
  }
}

void WriteTotals(const admin::ClusterStatus& status, MetricsWriter& writer) {
  WriteStateCounts(writer, "volumes",
                   {{"healthy", status.healthy_volume_count()},
                    {"degraded", status.degraded_volume_count()},
                    {"resyncing", status.resyncing_volume_count()},
                    {"stalled", status.stalled_volume_count()}});
  WriteStateCounts(writer, "servers",
                   {{"up", status.up_server_count()},
                    {"stalled", status.stalled_server_count()},
                    {"down", status.down_server_count()}});
  WriteStateCounts(
      writer, "disks",
      {{"up", status.up_disk_count()},
       {"failed", status.failed_disk_count()},
       {"unavailable", status.disk_count() - status.up_disk_count() - status.failed_disk_count()}});
  WriteStateCounts(writer, "hosts",
                   {{"up", status.up_host_count()}, {"down", status.host_count() - status.up_host_count()}});
  WriteStateCounts(writer, "snapshots",
                   {{"ready", status.snapshot_count() - status.degraded_snapshot_count()},
                    {"degraded", status.degraded_snapshot_count()}});
  writer.AddGauge("sidewinder_cluster_snapshot_bytes",
                  "The part of the disk space in use that snapshots take.", status.snapshot_bytes());
  writer.AddGauge("sidewinder_cluster_attached_volumes", "Volumes attached for guests.",
                  status.attached_volume_count());
  writer.AddGauge("sidewinder_cluster_three_replica_volumes", "Volumes that should have three replicas.",
                  status.three_replica_volume_count());
  writer.AddGauge("sidewinder_cluster_moving_volumes", "Volumes with a replica being replaced.",
                  status.moving_volume_count());
  writer.AddGauge("sidewinder_cluster_resync_remaining_bytes", "Bytes left to resync or rebuild.",
                  status.resync_remaining_bytes());
  writer.AddGauge("sidewinder_cluster_capacity_bytes", "Capacity of all disks.", status.capacity_bytes());
  writer.AddGauge("sidewinder_cluster_allocated_bytes", "Disk space in use.", status.allocated_bytes());
  writer.AddGauge("sidewinder_cluster_provisioned_bytes", "Sum of the sizes of all replicas.",
                  status.provisioned_bytes());
  writer.AddGauge("sidewinder_cluster_health", "0 is ok, 1 warning and 2 critical.", status.health());
  for (const auto& check : status.checks()) {
    writer.AddGauge(
        "sidewinder_cluster_health_check_failing", "1 for each health check that fails.", 1,
        {{"code", check.code()},
         {"severity", absl::AsciiStrToLower(admin::HealthCheck::Severity_Name(check.severity()))}});
  }
}

void WriteMoves(const admin::ClusterStatus& status, MetricsWriter& writer) {
  for (int cause = pb::MoveCause_MIN; cause <= pb::MoveCause_MAX; ++cause) {
    writer.AddGauge("sidewinder_cluster_moves", "Moves and rebuilds in progress by cause, of at most 1,000.",
                    std::ranges::count(status.moves(), cause, &admin::Move::cause),
                    {{"cause", absl::AsciiStrToLower(pb::MoveCause_Name(cause))}});
  }
  writer.AddGauge("sidewinder_cluster_automatic_moves_paused", "1 after `server pause-moves`.",
                  status.automatic_moves_paused());
}

}  // namespace

void WriteFleetMetrics(const FleetView& view, MetricsWriter& writer) {
  const auto status = view.GetStatus(Freshness::kLive);
  if (!status.ok()) return;
  WriteTotals(*status, writer);
  WriteMoves(*status, writer);
  const auto servers = view.ListServers({}, Freshness::kCached);
  if (!servers.ok()) return;
  for (const auto& server : servers->servers()) {
    const MetricsWriter::Labels labels = {{"server", server.name()}};
    writer.AddGauge("sidewinder_cluster_server_up", "1 if the server sends heartbeats.",
                    server.state() != admin::Server::DOWN, labels);
    writer.AddGauge("sidewinder_cluster_server_replicas", "Replicas placed on the server.",
                    server.replica_count(), labels);
  }
}

void WriteSnapshotMetrics(const FleetCache& cache, MetricsWriter& writer) {
  constexpr size_t kMaxSeriesCount = 1000;
  const FleetSnapshot fleet = cache.TakeSnapshot();
  std::vector<std::pair<const pb::VolumeRecord*, const pb::SnapshotRecord*>> snapshots;
  for (const SharedVolume& volume : fleet.volumes) {
    for (const pb::SnapshotRecord& snapshot : volume->catalog().snapshots()) {
      if (IsSnapshotVisible(snapshot) && !IsCopyVolume(*volume))
        snapshots.emplace_back(volume.get(), &snapshot);
    }
  }
  const auto end = snapshots.begin() + std::min(snapshots.size(), kMaxSeriesCount);
  std::ranges::partial_sort(snapshots, end, std::greater(),
                            [](const auto& entry) { return entry.second->allocated_bytes(); });
  for (const auto& [volume, snapshot] : std::span(snapshots.begin(), end)) {
    writer.AddGauge("sidewinder_snapshot_allocated_bytes",
                    "Space of one copy, for the 1,000 largest snapshots.", snapshot->allocated_bytes(),
                    {{"volume", volume->layout().name()}, {"snapshot", snapshot->name()}});
  }
}

}  // namespace sidewinder
