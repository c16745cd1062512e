#include "host/host_metrics.h"

#include <fmt/core.h>

#include <algorithm>

#include "absl/strings/ascii.h"

namespace sidewinder {
namespace {

void WriteRequestMetrics(const std::string& operation, const RequestCounters& counters,
                         MetricsWriter& writer) {
  const MetricsWriter::Labels labels = {{"operation", operation}};
  std::array<double, RequestCounters::kBucketCount - 1> upper_bounds{};
  for (size_t index = 0; index < upper_bounds.size(); ++index) {
    upper_bounds[index] = ToSeconds(RequestCounters::kFirstBucketEnd * (1 << index));
  }
  writer.AddHistogram("sidewinder_host_request_duration_seconds",
                      "Guest request latency, without throttling.", upper_bounds,
                      counters.latency_bucket_counts, ToSeconds(counters.latency_sum), labels);
  writer.AddCounter("sidewinder_host_request_bytes_total", "Guest bytes transferred.", counters.byte_count,
                    labels);
  writer.AddCounter("sidewinder_host_request_errors_total", "Guest requests that failed.",
                    counters.error_count, labels);
}

void WriteVolumeMetrics(const pb::HostStatus& status, MetricsWriter& writer) {
  std::array<uint64_t, pb::AttachmentStatus::State_ARRAYSIZE> volume_counts{};
  uint64_t resync_remaining_bytes = 0;
  uint64_t oldest_wait_microseconds = 0;
  for (const pb::AttachmentStatus& attachment : status.attachments()) {
    ++volume_counts[attachment.state()];
    oldest_wait_microseconds =
        std::max(oldest_wait_microseconds, attachment.activity().oldest_wait_microseconds());
    for (const auto& replica : attachment.replicas())
      resync_remaining_bytes += replica.resync_remaining_bytes();
  }
  for (size_t state = 0; state < volume_counts.size(); ++state) {
    writer.AddGauge("sidewinder_host_volumes", "Attached volumes by state.", volume_counts[state],
                    {{"state", absl::AsciiStrToLower(pb::AttachmentStatus::State_Name(state))}});
  }
  writer.AddGauge("sidewinder_host_oldest_request_age_seconds",
                  "Age of the oldest outstanding guest request, or 0.", oldest_wait_microseconds / 1e6);
  writer.AddGauge("sidewinder_host_resync_remaining_bytes", "Bytes left to copy or compare.",
                  resync_remaining_bytes);
}

}  // namespace

void WriteHostMetrics(const HostMetrics& metrics, MetricsWriter& writer) {
  const VolumeCounters& counters = metrics.counters;
  WriteRequestMetrics("read", counters.reads, writer);
  WriteRequestMetrics("write", counters.writes, writer);
  writer.AddCounter("sidewinder_host_queue_seconds_total",
                    "Estimated time that guest writes spent in queues.",
                    ToSeconds(counters.mirror.queue_time));
  WriteVolumeMetrics(metrics.status, writer);
  writer.AddGauge("sidewinder_host_controller_reachable", "1 if the last heartbeat succeeded.",
                  metrics.is_controller_reachable ? 1 : 0);

  const auto add_counter = [&](const std::string& name, const std::string& help, uint64_t value) {
    writer.AddCounter(fmt::format("sidewinder_host_{}_total", name), help, value);
  };
  add_counter("ejections", "Committed ejections.", counters.ejection_count);
  add_counter("prepared_ejections", "Ejections prepared, committed or not.",
              counters.mirror.prepared_ejection_count);
  add_counter("rejoins", "Replicas that joined the in-sync set.", counters.rejoin_count);
  add_counter("replica_reads", "Guest reads after splitting.", counters.mirror.read_count);
  add_counter("hedged_reads", "Reads also sent to a second replica.", counters.mirror.hedged_read_count);
  add_counter("repaired_reads", "Failed reads whose range was rewritten.",
              counters.mirror.repaired_read_count);
  add_counter("repaired_bytes", "Damaged bytes that were rewritten.", counters.mirror.repaired_bytes);
  add_counter("resync_copied_bytes", "Bytes copied between replicas.", counters.mirror.resync_copied_bytes);
  add_counter("compared_bytes", "Bytes compared by hash.", counters.mirror.compared_bytes);
  add_counter("throttled_requests", "Requests delayed by a volume's limits.",
              counters.throttled_request_count);
  add_counter("discarded_writes", "Unacknowledged writes before NBD_CMD_DISC that may not have run in full.",
              counters.discarded_write_count);
  add_counter("dropped_events", "Events dropped because the report queue was full.",
              metrics.dropped_event_count);
}

absl::Status CheckHostHealth(const pb::HostStatus& status) {
  for (const pb::AttachmentStatus& attachment : status.attachments()) {
    if (attachment.state() != pb::AttachmentStatus::STALLED) continue;
    return absl::UnavailableError(fmt::format(
        "volume={} is stalled: {}", attachment.assignment().layout().name(), attachment.wait_reason()));
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
