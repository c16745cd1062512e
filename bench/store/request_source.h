#pragma once

#include "bench/load/traffic_pattern.h"
#include "bench/store/store_benchmark.h"

namespace sidewinder {

struct VolumeRequest {
  size_t volume_index = 0;
  ByteRange range;
  bool is_write = false;
};

// Draws the requests of all volumes.
class RequestSource {
 public:
  // `config` must outlive this object.
  explicit RequestSource(const StoreBenchmarkConfig& config) : config_(config) {
    const std::vector<double> shares = ComputeVolumeShares(config.load);
    volume_distribution_ = {shares.begin(), shares.end()};
    for (size_t index = 0; index < shares.size(); ++index)
      patterns_.emplace_back(config.load, index, shares[index]);
  }

  VolumeRequest DrawRequest() {
    const size_t volume_index = volume_distribution_(random_);
    const LoadRequest drawn = patterns_[volume_index].DrawRequest(config_.volume_size);
    VolumeRequest request{volume_index, drawn.range, drawn.operation != LoadOperation::kRead};
    if (config_.is_sequential) {
      request.volume_index = sequential_offset_ / config_.volume_size % config_.volume_count;
      request.range.offset = sequential_offset_ % config_.volume_size;
      request.range.length = std::min(request.range.length, config_.volume_size - request.range.offset);
      sequential_offset_ += request.range.length;
    }
    if (request.range.end() < config_.volume_size) request.range.offset += config_.misalignment;
    return request;
  }

 private:
  const StoreBenchmarkConfig& config_;
  std::vector<TrafficPattern> patterns_;
  std::discrete_distribution<size_t> volume_distribution_;
  std::mt19937_64 random_;
  uint64_t sequential_offset_ = 0;
};

}  // namespace sidewinder
