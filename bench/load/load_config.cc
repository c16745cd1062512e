#include "bench/load/load_config.h"

#include <fmt/format.h>

#include <set>

#include "bench/load/traffic_pattern.h"

namespace sidewinder {
namespace {

absl::Status CheckRange(std::string_view name, double value, double minimum, double maximum) {
  if (value >= minimum && value <= maximum) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("{}={} is outside [{}, {}]", name, value, minimum, maximum));
}

absl::Status ValidateTargets(const std::vector<LoadTarget>& targets) {
  if (targets.empty()) return absl::InvalidArgumentError("targets is empty");
  std::set<std::string_view> names;
  for (const LoadTarget& target : targets) {
    if (target.name.empty() || target.name.find_first_of(", \t\r\n") != std::string::npos ||
        !names.insert(target.name).second) {
      return absl::InvalidArgumentError(
          fmt::format("target name '{}' is empty, repeated, or contains a comma or whitespace", target.name));
    }
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status ValidateLoadRate(double rate) { return CheckRange("rate", rate, 0, 1e7); }

absl::Status ValidateLoadConfig(const LoadConfig& config) {
  const double target_count = config.targets.size();
  absl::Status status = ValidateTargets(config.targets);
  status.Update(ValidateLoadRate(config.rate));
  status.Update(CheckRange("thread_count", config.thread_count, 1, 256));
  status.Update(CheckRange("connection_count", config.connection_count, 1, 64));
  status.Update(CheckRange("queue_depth", config.queue_depth, 1, 65536));
  status.Update(CheckRange("write_fraction", config.write_fraction, 0, 1));
  status.Update(CheckRange("zero_fraction", config.zero_fraction, 0, 1));
  status.Update(CheckRange("hot_block_fraction", config.hot_block_fraction, 0, 1));
  status.Update(CheckRange("volume_skew", config.volume_skew, 0, 4));
  status.Update(CheckRange("request_size", config.request_size, 0, TrafficPattern::kSegmentSize));
  status.Update(CheckRange("working_set_size", config.working_set_size, 0, kMaxVolumeSize));
  status.Update(CheckRange("segment_size", config.segment_size, kBlockSize, TrafficPattern::kSegmentSize));
  status.Update(CheckRange("idle_volume_count", config.idle_volume_count, 0, target_count - 1));
  status.Update(CheckRange("read_only_volume_count", config.read_only_volume_count, 0,
                           target_count - config.idle_volume_count));
  status.Update(CheckRange("reconnect_interval_ms", ToMilliseconds(config.reconnect_interval), 1, 60000));
  if (config.request_size % kSectorSize != 0) {
    status.Update(absl::InvalidArgumentError(
        fmt::format("request_size={} is not a multiple of {}", config.request_size, kSectorSize)));
  }
  if (config.alignment % kSectorSize != 0) {
    status.Update(absl::InvalidArgumentError(
        fmt::format("alignment={} is not a multiple of {}", config.alignment, kSectorSize)));
  }
  if (config.segment_size % kBlockSize != 0) {
    status.Update(absl::InvalidArgumentError(
        fmt::format("segment_size={} is not a multiple of {}", config.segment_size, kBlockSize)));
  }
  return status;
}

}  // namespace sidewinder
