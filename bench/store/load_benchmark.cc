#include <sys/resource.h>
#include <sys/stat.h>

#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/store/benchmark_disk.h"
#include "bench/store/load_driver.h"
#include "disk/fault_injecting_disk.h"

namespace sidewinder {
namespace {

constexpr Duration kIntentClearInterval = 5s;

struct Counters {
  double user_microseconds = 0;
  double system_microseconds = 0;
  uint64_t disk_byte_count = 0;
};

Counters ReadCounters(const FaultInjectingDisk& disk) {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return {usage.ru_utime.tv_sec * 1e6 + usage.ru_utime.tv_usec,
          usage.ru_stime.tv_sec * 1e6 + usage.ru_stime.tv_usec,
          disk.GetByteCount(TrafficClass::kGuest) + disk.GetByteCount(TrafficClass::kMetadata)};
}

void PrefillVolumes(UringEventLoop& loop, BenchmarkLayout& layout, StoreBenchmarkConfig config) {
  config.is_sequential = true;
  config.misalignment = 0;
  config.load = {
      .targets = config.load.targets, .rate = 0, .queue_depth = 4, .write_fraction = 1, .request_size = kMiB};
  LoadDriver(loop, layout, config).RunLoad(24h, config.volume_count * config.volume_size / kMiB);
}

void ClearIntentPeriodically(Timer& timer, BenchmarkLayout& layout, size_t volume_count) {
  for (size_t index = 0; index < volume_count; ++index) layout.ClearIntent(index);
  timer.Start(kIntentClearInterval,
              [&, volume_count] { ClearIntentPeriodically(timer, layout, volume_count); });
}

nlohmann::ordered_json DescribeResult(const LoadResult& result, const Counters& before,
                                      const Counters& after) {
  const double request_count = result.read_latency.count() + result.write_latency.count();
  const double seconds = ToSeconds(result.elapsed_time);
  const double disk_byte_count = after.disk_byte_count - before.disk_byte_count;
  const double byte_count = result.read_byte_count + result.written_byte_count;
  nlohmann::ordered_json report{
      {"iops", request_count / seconds},
      {"mib_per_second", byte_count / seconds / kMiB},
      {"disk_bytes_per_byte", disk_byte_count / byte_count},
      {"user_us_per_request", (after.user_microseconds - before.user_microseconds) / request_count},
      {"system_us_per_request", (after.system_microseconds - before.system_microseconds) / request_count}};
  for (const auto& [name, latency] : {std::pair(std::string("read"), &result.read_latency),
                                      std::pair(std::string("write"), &result.write_latency)}) {
    if (latency->count() == 0) continue;
    report[name + "_p50_ms"] = ToMilliseconds(latency->GetPercentile(50));
    report[name + "_p99_ms"] = ToMilliseconds(latency->GetPercentile(99));
    report[name + "_max_ms"] = ToMilliseconds(latency->max());
  }
  return report;
}

// Ends as a crash does: the layout gets no chance to finish its background work.
nlohmann::ordered_json MeasureLoad(const StoreBenchmarkConfig& config, const LayoutFactory& create_layout) {
  const auto loop = GetValueOrThrow(UringEventLoop::Create());
  FaultInjectingDisk disk(*loop, OpenBenchmarkDisk(*loop, config));
  const auto layout = create_layout({*loop, disk, config.volume_count, config.volume_size, true});
  if (config.prefills_volumes) PrefillVolumes(*loop, *layout, config);
  if (config.has_burst_latency) disk.SetFault(SlowFault{20ms, 300ms, 900ms});
  Timer clear_timer(*loop);
  ClearIntentPeriodically(clear_timer, *layout, config.volume_count);
  LoadDriver driver(*loop, *layout, config);
  driver.RunLoad(config.warmup_duration);
  for (size_t count = 0; count < config.snapshot_count; ++count) {
    for (size_t index = 0; index < config.volume_count; ++index) layout->CreateSnapshot(*loop, index);
    driver.RunLoad(config.warmup_duration);
  }
  const Counters before = ReadCounters(disk);
  const LoadResult result = driver.RunLoad(config.duration);
  return DescribeResult(result, before, ReadCounters(disk));
}

}  // namespace

void RunLoadBenchmark(const StoreBenchmarkConfig& config, const LayoutFactory& create_layout) {
  nlohmann::ordered_json report = MeasureLoad(config, create_layout);
  const auto loop = GetValueOrThrow(UringEventLoop::Create());
  const auto disk = OpenBenchmarkDisk(*loop, config);
  std::unique_ptr<BenchmarkLayout> layout;
  report["recovery_ms"] = MeasureMilliseconds([&] {
    layout = create_layout({*loop, *disk, config.volume_count, config.volume_size});
  });
  StoreBenchmarkConfig read_config = config;
  read_config.load.write_fraction = read_config.load.rate = 0;
  LoadDriver(*loop, *layout, read_config).RunLoad(100ms);
  struct stat file_status {};
  stat(GetDiskPath(config).c_str(), &file_status);
  report["file_mib"] = file_status.st_blocks * kSectorSize / kMiB;
  std::cout << report << "\n";
}

}  // namespace sidewinder
