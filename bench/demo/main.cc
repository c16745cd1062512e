// Freezes one server of a local cluster under verified guest load, and shows what the guests notice.
#include <fmt/format.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "base/status_macros.h"
#include "base/units.h"
#include "bench/demo/temporary_cluster.h"
#include "bench/load/load_generator.h"

namespace sidewinder {
namespace {

constexpr int kVolumeCount = 6;
constexpr int kServerCount = 3;
constexpr int kHostCount = 2;
constexpr int kNormalSeconds = 3;
constexpr int kFrozenSeconds = 8;
constexpr int kResyncTimeoutSeconds = 120;
constexpr Duration kMaxGuestWait = 2s;

std::atomic<int> received_signal = 0;

std::string GetText(const Json& object, const char* key) { return object.at(key); }
uint64_t GetCount(const Json& object, const char* key) { return object.at(key); }

class FreezeDemo {
 public:
  explicit FreezeDemo(const TemporaryCluster& cluster) : cluster_(cluster) {}

  absl::Status Run() {
    SW_RETURN_IF_ERROR(StartCluster());
    SW_RETURN_IF_ERROR(StartLoad());
    SW_RETURN_IF_ERROR(FreezeServer());
    SW_RETURN_IF_ERROR(ThawServer());
    SW_RETURN_IF_ERROR(ReadBack());
    return ReportResult();
  }

 private:
  absl::StatusOr<Json> RunCommand(const std::vector<std::string>& arguments) const {
    if (received_signal != 0) return absl::CancelledError("interrupted");
    return cluster_.RunCommand(arguments);
  }

  absl::StatusOr<Json> EchoAndRunCommand(const std::vector<std::string>& arguments) const {
    fmt::print("   $ sidewinder {}\n", fmt::join(arguments, " "));
    return RunCommand(arguments);
  }

  absl::Status StartCluster() const {
    fmt::print(
        "1. Start a local cluster. Its bandwidth is low, so that the resync is slow enough to follow.\n");
    SW_ASSIGN_OR_RETURN(
        const Json result,
        EchoAndRunCommand({"cluster", "up", "--servers", std::to_string(kServerCount), "--hosts",
                           std::to_string(kHostCount), "--server-bandwidth", "16M"}));
    fmt::print("   Directory: {}\n   Dashboard: {}\n", GetText(result, "directory"),
               GetText(result, "dashboard_url"));
    return absl::OkStatus();
  }

  absl::Status StartLoad() {
    fmt::print("\n2. Attach {} volumes and start guest load. Every read is checked.\n", kVolumeCount);
    LoadConfig config{.rate = 500, .working_set_size = 16 * kMiB};
    for (int index = 0; index < kVolumeCount; ++index) {
      const std::string name = fmt::format("vol{}", index);
      const std::string servers =
          fmt::format("server{},server{}", index % kServerCount, (index + 1) % kServerCount);
      const std::string host = fmt::format("host{}", index % kHostCount);
      SW_RETURN_IF_ERROR(
          RunCommand({"volume", "create", name, "--size", "100G", "--servers", servers}).status());
      SW_ASSIGN_OR_RETURN(const Json volume, RunCommand({"volume", "attach", name, "--host", host}));
      fmt::print("   {}: 100 GiB on {}, attached to {}\n", name, servers, host);
      config.targets.push_back({name, GetText(volume, "nbd_uri")});
    }
    SW_ASSIGN_OR_RETURN(load_, LoadGenerator::Start(std::move(config)));
    start_time_ = sample_time_ = std::chrono::steady_clock::now();
    PrintHeading();
    for (int second = 0; second < kNormalSeconds; ++second) SW_RETURN_IF_ERROR(PrintNextSample());
    return absl::OkStatus();
  }

  absl::Status FreezeServer() {
    fmt::print("\n3. Freeze every disk of server0. It returns no error and keeps its connections.\n");
    SW_RETURN_IF_ERROR(EchoAndRunCommand({"fault", "freeze", "server0"}).status());
    PrintHeading();
    for (int second = 0; second < kFrozenSeconds; ++second) SW_RETURN_IF_ERROR(PrintNextSample());
    return absl::OkStatus();
  }

  absl::Status ThawServer() {
    fmt::print("\n4. Thaw server0. The hosts copy what it missed, within 20% of its bandwidth.\n");
    SW_RETURN_IF_ERROR(EchoAndRunCommand({"fault", "clear", "server0"}).status());
    PrintHeading();
    for (int second = 0; second < kResyncTimeoutSeconds; ++second) {
      SW_RETURN_IF_ERROR(PrintNextSample());
      if (healthy_volume_count_ == kVolumeCount) return absl::OkStatus();
    }
    return absl::DeadlineExceededError(fmt::format("{} of {} volumes are healthy {}s after the thaw",
                                                   healthy_volume_count_, kVolumeCount,
                                                   kResyncTimeoutSeconds));
  }

  absl::Status ReadBack() {
    fmt::print("\n5. All volumes are healthy. Read back everything that the guests wrote.\n");
    load_->SetRate(0);
    SW_RETURN_IF_ERROR(load_->ReadBack());
    return load_->Stop();
  }

  absl::Status ReportResult() const {
    const LoadReport report = load_->GetReport();
    const LatencyHistogram latencies = report.total.CombineClasses();
    fmt::print(
        "   Requests:           {}\n   Read back:          {}\n   Wrong reads:        {}\n"
        "   I/O errors:         {}\n   Longest guest wait: {} (the limit is {})\n",
        latencies.count(), FormatSize(report.counters.read_back_bytes), report.counters.wrong_read_count,
        report.counters.error_count, FormatDuration(latencies.max()), FormatDuration(kMaxGuestWait));
    if (!report.IsCorrect()) {
      return absl::DataLossError(
          fmt::format("guest I/O failed: {}", fmt::join(report.counters.failures, "; ")));
    }
    if (latencies.max() > kMaxGuestWait)
      return absl::DeadlineExceededError("a guest waited longer than the limit");
    return absl::OkStatus();
  }

  static void PrintRow(const auto&... cells) {
    fmt::print("   {:>4} {:>6} {:>8} {:>8} {:>8}  {:>7} {:>8} {:>9} {:>10}\n", cells...);
  }

  static void PrintHeading() {
    PrintRow("TIME", "IOPS", "MEDIAN", "P99", "MAXIMUM", "HEALTHY", "DEGRADED", "RESYNCING", "TO RESYNC");
  }

  absl::Status PrintNextSample() {
    std::this_thread::sleep_until(sample_time_ + 1s);
    const MonotonicTime previous_time = std::exchange(sample_time_, std::chrono::steady_clock::now());
    const LatencyHistogram latencies = load_->TakeIntervalLatencies().CombineClasses();
    SW_ASSIGN_OR_RETURN(const Json status, RunCommand({"status"}));
    SW_RETURN_IF_ERROR(PrintNewReplicaEvents());
    healthy_volume_count_ = GetCount(status, "healthy_volume_count");
    PrintRow(fmt::format("{}s", (sample_time_ - start_time_) / 1s),
             std::lround(latencies.count() / ToSeconds(sample_time_ - previous_time)),
             FormatDuration(latencies.GetPercentile(50)), FormatDuration(latencies.GetPercentile(99)),
             FormatDuration(latencies.max()), healthy_volume_count_,
             GetCount(status, "degraded_volume_count"), GetCount(status, "resyncing_volume_count"),
             FormatSize(GetCount(status, "resync_remaining_bytes")));
    return absl::OkStatus();
  }

  absl::Status PrintNewReplicaEvents() {
    SW_ASSIGN_OR_RETURN(const Json events, RunCommand({"events"}));
    for (const Json& event : events) {
      const std::string kind = GetText(event, "kind");
      if (!kind.starts_with("replica_") || !printed_event_ids_.insert(GetText(event, "id")).second) continue;
      fmt::print("        * {} {} on {}: {}\n", kind, GetText(event, "volume"), GetText(event, "server"),
                 GetText(event, "detail"));
    }
    return absl::OkStatus();
  }

  const TemporaryCluster& cluster_;
  std::unique_ptr<LoadGenerator> load_;
  MonotonicTime start_time_;
  MonotonicTime sample_time_;
  uint64_t healthy_volume_count_ = 0;
  std::set<std::string> printed_event_ids_;
};

absl::Status RunDemo() {
  SW_ASSIGN_OR_RETURN(const std::unique_ptr<TemporaryCluster> cluster, TemporaryCluster::Create());
  return FreezeDemo(*cluster).Run();
}

}  // namespace
}  // namespace sidewinder

int main() {
  using sidewinder::received_signal;
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int number) { received_signal = number; });
  }
  const absl::Status status = sidewinder::RunDemo();
  if (status.ok()) return 0;
  fmt::print(stderr, "error: {}\n", std::string(status.message()));
  return received_signal == 0 ? 1 : 128 + received_signal;
}
