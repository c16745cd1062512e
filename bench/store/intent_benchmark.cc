#include <iostream>
#include <nlohmann/json.hpp>

#include "bench/store/benchmark_disk.h"
#include "bench/store/request_source.h"
#include "store/intent_map.h"

namespace sidewinder {
namespace {

void MeasureIntent(const std::vector<VolumeRequest>& writes, size_t volume_count, uint64_t min_unit_size,
                   size_t max_region_count) {
  std::vector<IntentMap> maps(volume_count, IntentMap(min_unit_size, max_region_count));
  const double milliseconds = MeasureMilliseconds([&] {
    for (const VolumeRequest& write : writes) maps[write.volume_index].AddRange(write.range, 1);
  });
  double intent_size = 0;
  size_t range_count = 0;
  for (const IntentMap& map : maps) {
    for (const ByteRange range : map.GetRanges()) {
      intent_size += range.length;
      ++range_count;
    }
  }
  std::cout << nlohmann::ordered_json{{"min_unit_kib", min_unit_size / kKiB},
                                      {"adaptive", max_region_count != SIZE_MAX},
                                      {"intent_gib", intent_size / kGiB},
                                      {"range_count", range_count},
                                      {"ns_per_write", milliseconds * 1e6 / writes.size()}}
            << "\n";
}

}  // namespace

void RunIntentBenchmark(const StoreBenchmarkConfig& config) {
  RequestSource source(config);
  std::vector<VolumeRequest> writes;
  for (uint64_t count = config.load.rate * ToSeconds(config.duration); count > 0; --count) {
    if (const VolumeRequest request = source.DrawRequest(); request.is_write) writes.push_back(request);
  }
  for (const uint64_t unit_size : {64 * kKiB, kMiB, 4 * kMiB, 64 * kMiB}) {
    MeasureIntent(writes, config.volume_count, unit_size, SIZE_MAX);
  }
  MeasureIntent(writes, config.volume_count, kIntentUnitSize, IntentMap::kDefaultMaxRegionCount);
}

}  // namespace sidewinder
