#pragma once

#include <random>
#include <vector>

#include "bench/load/load_config.h"
#include "bench/load/load_request.h"

namespace sidewinder {

// Returns a target's rate relative to that of the busiest, unless it is idle.
double GetVolumeWeight(const LoadConfig& config, size_t target_index);
// Returns each target's fraction of the requests. The fractions sum to 1.
std::vector<double> ComputeVolumeShares(const LoadConfig& config);

// Draws the requests of one volume. They fall into segments that are spread evenly over the volume.
class TrafficPattern {
 public:
  static constexpr uint64_t kSegmentSize = 2 * kMiB;

  // `config` must outlive this object.
  TrafficPattern(const LoadConfig& config, size_t target_index, double share);

  // Both require `volume_size` >= kSegmentSize.
  LoadRequest DrawRequest(uint64_t volume_size);
  std::vector<ByteRange> ListSegments(uint64_t volume_size) const;

 private:
  uint64_t CountSegments(uint64_t volume_size) const;
  uint64_t GetSegmentSize(uint64_t segment_index) const {
    return segment_index == 0 ? kSegmentSize : config_.segment_size;
  }
  uint64_t GetSegmentOffset(uint64_t segment_index, uint64_t volume_size) const;
  ByteRange GetNextSequentialRange(uint64_t length, uint64_t volume_size);
  bool DrawBoolean(double probability);
  uint64_t DrawLength();
  LoadOperation DrawOperation();

  const LoadConfig& config_;
  const bool is_read_only_;
  const uint64_t segment_count_;
  std::mt19937_64 random_;
  uint64_t sequential_segment_index_ = 0;
  uint64_t sequential_position_ = 0;  // In that segment.
};

}  // namespace sidewinder
