#include "server/server_metrics.h"

#include "absl/strings/ascii.h"
#include "fmt/format.h"

namespace sidewinder {
namespace {

using Labels = MetricsWriter::Labels;

std::string GetStateName(pb::DiskReport::State state) {
  return absl::AsciiStrToLower(pb::DiskReport::State_Name(state));
}

Labels AppendLabel(Labels labels, const std::string& name, const std::string& value) {
  labels.emplace_back(name, value);
  return labels;
}

void WriteDiskGauges(const pb::DiskReport& disk, const Labels& labels, MetricsWriter& writer) {
  for (const auto state :
       {pb::DiskReport::MOUNTING, pb::DiskReport::UP, pb::DiskReport::STALLED, pb::DiskReport::FAILED}) {
    writer.AddGauge("sidewinder_server_disk_state", "1 for the disk's current state.", disk.state() == state,
                    AppendLabel(labels, "state", GetStateName(state)));
  }
  writer.AddGauge("sidewinder_server_disk_capacity_bytes", "Space for replica data.", disk.capacity_bytes(),
                  labels);
  writer.AddGauge("sidewinder_server_disk_allocated_bytes", "Space that replicas use.",
                  disk.allocated_bytes(), labels);
  writer.AddGauge("sidewinder_server_disk_bandwidth_bytes_per_second", "Configured or measured bandwidth.",
                  disk.bandwidth_bytes_per_second(), labels);
  writer.AddGauge("sidewinder_server_replicas", "Stored replicas.", disk.replica_count(), labels);
  writer.AddGauge("sidewinder_server_open_replicas", "Replicas that a host has open.",
                  disk.open_replica_count(), labels);
  writer.AddGauge("sidewinder_server_rolled_back_replicas", "Replicas that lack acknowledged writes.",
                  disk.rolled_back_replica_ids_size(), labels);
  writer.AddGauge("sidewinder_server_admitted_resyncs", "Resyncs admitted to the disk.",
                  disk.admitted_resync_count(), labels);
  writer.AddGauge("sidewinder_server_waiting_resyncs", "Resyncs that wait for admission.",
                  disk.waiting_resync_count(), labels);
}

void WriteDiskCounters(const pb::DiskReport& disk, const Labels& labels, MetricsWriter& writer) {
  writer.AddCounter("sidewinder_server_guest_requests_total", "Completed guest requests.",
                    disk.guest_requests_total(), labels);
  writer.AddCounter("sidewinder_server_guest_bytes_total", "Guest bytes read and written.",
                    disk.guest_bytes_total(), labels);
  writer.AddCounter("sidewinder_server_resync_bytes_total", "Background bytes read and written.",
                    disk.resync_bytes_total(), labels);
  for (const auto& [traffic_class, byte_count] : {std::pair{"guest", disk.device_guest_bytes_total()},
                                                  {"background", disk.device_background_bytes_total()},
                                                  {"metadata", disk.device_metadata_bytes_total()}}) {
    writer.AddCounter("sidewinder_server_device_bytes_total", "Bytes read and written at the disk layer.",
                      byte_count, AppendLabel(labels, "class", traffic_class));
  }
  writer.AddCounter("sidewinder_server_device_errors_total", "Failed device operations.",
                    disk.device_errors_total(), labels);
  writer.AddCounter("sidewinder_server_probes_total", "Probes sent to the device.", disk.probes_total(),
                    labels);
}

}  // namespace

void WriteServerMetrics(const pb::ServerReport& report, MetricsWriter& writer) {
  writer.AddGauge("sidewinder_server_bandwidth_bytes_per_second", "Bandwidth of the whole server.",
                  report.bandwidth_bytes_per_second());
  writer.AddGauge("sidewinder_server_background_limit_ratio",
                  "Share of the bandwidth that background traffic may use.", report.background_fraction());
  for (const pb::DiskReport& disk : report.disks()) {
    const Labels labels = {{"disk", std::to_string(disk.index())}};
    WriteDiskGauges(disk, labels, writer);
    WriteDiskCounters(disk, labels, writer);
  }
}

void WriteDeviceMetrics(const DiskGroup& group, MetricsWriter& writer) {
  for (size_t index = 0; index < kDevicePurposeNames.size(); ++index) {
    DeviceAccounting::Totals totals;
    for (const DiskGroup::Member& member : group.members())
      member.accounting.AddTotals(static_cast<DevicePurpose>(index), totals);
    const Labels labels = {{"purpose", std::string(kDevicePurposeNames[index])}};
    writer.AddCounter("sidewinder_server_device_operations_total", "Completed device operations.",
                      totals.operation_count, labels);
    writer.AddCounter("sidewinder_server_device_operation_bytes_total", "Bytes of those operations.",
                      totals.byte_count, labels);
    writer.AddCounter("sidewinder_server_device_operation_seconds_total", "Sum of their latencies.",
                      ToSeconds(totals.latency_sum), labels);
  }
}

absl::Status CheckServerHealth(const pb::ServerReport& report) {
  std::vector<std::string> problems;
  for (const pb::DiskReport& disk : report.disks()) {
    if (disk.state() == pb::DiskReport::UP) continue;
    problems.push_back(fmt::format("disk {} is {}", disk.index(), GetStateName(disk.state())));
  }
  return problems.empty() ? absl::OkStatus()
                          : absl::UnavailableError(fmt::to_string(fmt::join(problems, ", ")));
}

}  // namespace sidewinder
