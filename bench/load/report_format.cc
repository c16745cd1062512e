#include "bench/load/report_format.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/types.h"

namespace sidewinder {
namespace {

std::vector<std::pair<const char*, LatencyHistogram>> ListClasses(const RequestLatencies& latencies) {
  return {{"write", latencies.write},
          {"read", latencies.read},
          {"overlapping_read", latencies.overlapping_read},
          {"all", latencies.CombineClasses()}};
}

std::vector<std::pair<const char*, Duration>> ListStatistics(const LatencyHistogram& histogram) {
  return {{"mean_ms", histogram.GetMean()},
          {"p50_ms", histogram.GetPercentile(50)},
          {"p99_ms", histogram.GetPercentile(99)},
          {"p999_ms", histogram.GetPercentile(99.9)},
          {"max_ms", histogram.max()}};
}

std::string FormatLatencyTable(const RequestLatencies& latencies) {
  std::string text = fmt::format("{:16} {:>10}", "", "count");
  for (const auto& [name, value] : ListStatistics({})) text += fmt::format(" {:>10}", name);
  for (const auto& [class_name, histogram] : ListClasses(latencies)) {
    text += fmt::format("\n{:16} {:10}", class_name, histogram.count());
    for (const auto& [name, value] : ListStatistics(histogram)) {
      text += fmt::format(" {:10.3f}", ToMilliseconds(value));
    }
  }
  return text + "\n";
}

// Phases with the same name are merged.
nlohmann::json ConvertPhasesToJson(const std::vector<LoadPhase>& phases) {
  std::map<std::string, LoadPhase> phases_by_name;
  for (const LoadPhase& phase : phases) {
    const auto [entry, is_new] = phases_by_name.try_emplace(phase.name, phase);
    if (is_new) continue;
    entry->second.latencies.Merge(phase.latencies);
    for (const auto& [volume, latency] : phase.max_latency_by_volume) {
      Duration& max_latency = entry->second.max_latency_by_volume[volume];
      max_latency = std::max(max_latency, latency);
    }
  }
  nlohmann::json json;
  for (const auto& [name, phase] : phases_by_name) {
    json[name] = ConvertLatenciesToJson(phase.latencies);
    json[name]["start_seconds"] = ToSeconds(phase.start_time);
    nlohmann::json& volumes = json[name]["max_ms_by_volume"] = nlohmann::json::object();
    for (const auto& [volume, latency] : phase.max_latency_by_volume)
      volumes[volume] = ToMilliseconds(latency);
  }
  return json;
}

}  // namespace

nlohmann::json ConvertLatenciesToJson(const RequestLatencies& latencies) {
  nlohmann::json json;
  for (const auto& [class_name, histogram] : ListClasses(latencies)) {
    json[class_name]["count"] = histogram.count();
    for (const auto& [name, value] : ListStatistics(histogram))
      json[class_name][name] = ToMilliseconds(value);
  }
  return json;
}

nlohmann::json ConvertReportToJson(const LoadReport& report) {
  const LoadCounters& counters = report.counters;
  return {{"start_monotonic_seconds", ToSeconds(report.start_time.time_since_epoch())},
          {"elapsed_seconds", ToSeconds(report.elapsed_time)},
          {"cpu_seconds", ToSeconds(report.cpu_time)},
          {"wrong_read_count", counters.wrong_read_count},
          {"error_count", counters.error_count},
          {"outstanding_count", counters.outstanding_count},
          {"dropped_count", counters.dropped_count},
          {"reconnect_count", counters.reconnect_count},
          {"read_bytes", counters.read_bytes},
          {"written_bytes", counters.written_bytes},
          {"read_back_bytes", counters.read_back_bytes},
          {"max_outstanding_age_ms", ToMilliseconds(counters.max_outstanding_age)},
          {"max_generator_delay_ms", ToMilliseconds(counters.max_generator_delay)},
          {"failures", counters.failures},
          {"total", ConvertLatenciesToJson(report.total)},
          {"phases", ConvertPhasesToJson(report.phases)}};
}

std::string FormatReportAsText(const LoadReport& report) {
  const LoadCounters& counters = report.counters;
  const double seconds = ToSeconds(report.elapsed_time);
  std::string text = FormatLatencyTable(report.total);
  text +=
      fmt::format("{:.1f} s, {:.0f} IOPS, {:.1f} MiB/s; generator: {:.2f} cores, at most {:.1f} ms late\n",
                  seconds, report.total.CombineClasses().count() / seconds,
                  (counters.read_bytes + counters.written_bytes) / seconds / kMiB,
                  ToSeconds(report.cpu_time) / seconds, ToMilliseconds(counters.max_generator_delay));
  text += fmt::format("{} wrong reads, {} errors, {} unanswered, {} reconnections, {} bytes read back\n",
                      counters.wrong_read_count, counters.error_count,
                      counters.outstanding_count + counters.dropped_count, counters.reconnect_count,
                      counters.read_back_bytes);
  for (const std::string& failure : counters.failures) text += failure + "\n";
  return text;
}

}  // namespace sidewinder
