#pragma once

#include <prometheus/metric_family.h>

#include <functional>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "service/http_server.h"
#include "service/node_config.h"

namespace sidewinder {

// Collects the samples of one scrape. Names are complete, as in "sidewinder_host_ejections_total".
class MetricsWriter {
 public:
  using Labels = std::vector<std::pair<std::string, std::string>>;

  void AddCounter(const std::string& name, const std::string& help, double value, const Labels& labels = {});
  void AddGauge(const std::string& name, const std::string& help, double value, const Labels& labels = {});
  // `bucket_counts` is not cumulative. It has one element per upper bound and a last one for larger values.
  void AddHistogram(const std::string& name, const std::string& help, std::span<const double> upper_bounds,
                    std::span<const uint64_t> bucket_counts, double sum, const Labels& labels = {});

  // Returns the Prometheus text format.
  std::string SerializeText() const;

 private:
  prometheus::ClientMetric& AddSample(const std::string& name, const std::string& help,
                                      prometheus::MetricType type, const Labels& labels);

  std::map<std::string, prometheus::MetricFamily> families_;
};

// Serves /metrics and /health (200, or 503 with the error) on config.metrics_address. Returns null if that is
// empty. The callbacks run on the endpoint's threads, possibly concurrently, and may block briefly.
absl::StatusOr<std::unique_ptr<HttpServer>> StartMetricsEndpoint(
    const NodeConfig& config, std::function<void(MetricsWriter&)> collect_metrics,
    std::function<absl::Status()> check_health);

}  // namespace sidewinder
