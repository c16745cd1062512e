#include "service/metrics.h"

#include <httplib.h>
#include <prometheus/text_serializer.h>

#include <limits>

#include "base/check.h"
#include "service/certificates.h"
#include "version/version.h"

namespace sidewinder {
namespace {

void AddNodeMetrics(const NodeConfig& config, std::chrono::system_clock::time_point start_time,
                    MetricsWriter& writer) {
  writer.AddGauge(
      "sidewinder_node_info", "Name, role and version of this node.", 1,
      {{"node", config.name}, {"role", GetRoleName(config.role)}, {"version", GetProgramVersion()}});
  writer.AddGauge("sidewinder_start_time_seconds", "Unix time at which the daemon started.",
                  ToSeconds(start_time.time_since_epoch()));
  if (!config.tls) return;
  const absl::StatusOr<std::chrono::sys_seconds> expiry_time = ReadChainExpiryTime(*config.tls);
  writer.AddGauge("sidewinder_certificate_expiry_time_seconds",
                  "Unix time at which the node's certificate or its CA expires; 0 if either is unreadable.",
                  expiry_time.ok() ? expiry_time->time_since_epoch().count() : 0);
}

}  // namespace

void MetricsWriter::AddCounter(const std::string& name, const std::string& help, double value,
                               const Labels& labels) {
  AddSample(name, help, prometheus::MetricType::Counter, labels).counter.value = value;
}

void MetricsWriter::AddGauge(const std::string& name, const std::string& help, double value,
                             const Labels& labels) {
  AddSample(name, help, prometheus::MetricType::Gauge, labels).gauge.value = value;
}

void MetricsWriter::AddHistogram(const std::string& name, const std::string& help,
                                 std::span<const double> upper_bounds,
                                 std::span<const uint64_t> bucket_counts, double sum, const Labels& labels) {
  SW_CHECK(bucket_counts.size() == upper_bounds.size() + 1);
  auto& histogram = AddSample(name, help, prometheus::MetricType::Histogram, labels).histogram;
  histogram.sample_sum = sum;
  for (size_t index = 0; index < bucket_counts.size(); ++index) {
    histogram.sample_count += bucket_counts[index];
    const double upper_bound =
        index < upper_bounds.size() ? upper_bounds[index] : std::numeric_limits<double>::infinity();
    histogram.bucket.push_back({histogram.sample_count, upper_bound});
  }
}

std::string MetricsWriter::SerializeText() const {
  std::vector<prometheus::MetricFamily> families;
  for (const auto& [name, family] : families_) families.push_back(family);
  return prometheus::TextSerializer().Serialize(families);
}

prometheus::ClientMetric& MetricsWriter::AddSample(const std::string& name, const std::string& help,
                                                   prometheus::MetricType type, const Labels& labels) {
  auto& family = families_.try_emplace(name, prometheus::MetricFamily{name, help, type}).first->second;
  prometheus::ClientMetric& sample = family.metric.emplace_back();
  for (const auto& [label, value] : labels) sample.label.push_back({label, value});
  return sample;
}

absl::StatusOr<std::unique_ptr<HttpServer>> StartMetricsEndpoint(
    const NodeConfig& config, std::function<void(MetricsWriter&)> collect_metrics,
    std::function<absl::Status()> check_health) {
  if (config.metrics_address.empty()) return std::unique_ptr<HttpServer>();
  const auto start_time = std::chrono::system_clock::now();
  auto server = CreateHttpRouter();
  server->Get("/metrics", [=](const httplib::Request&, httplib::Response& response) {
    MetricsWriter writer;
    AddNodeMetrics(config, start_time, writer);
    collect_metrics(writer);
    response.set_content(writer.SerializeText(), "text/plain; version=0.0.4");
  });
  server->Get("/health", [=](const httplib::Request&, httplib::Response& response) {
    const absl::Status health = check_health();
    response.status = health.ok() ? 200 : 503;
    response.set_content(health.ok() ? "ok\n" : std::string(health.message()) + "\n", "text/plain");
  });
  return HttpServer::Start(std::move(server), config.metrics_address, /*thread_count=*/2);
}

}  // namespace sidewinder
