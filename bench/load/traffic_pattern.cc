#include "bench/load/traffic_pattern.h"

#include <cmath>
#include <numeric>

namespace sidewinder {
namespace {

constexpr uint64_t kHotRangeSize = 256 * kKiB;

struct SizeFrequency {
  uint64_t size;
  int per_ten_thousand;
};

// The remaining 3% are 1 to 15 sectors long and aligned only to a sector. The mean is about 11 KiB.
constexpr SizeFrequency kReferenceSizes[] = {{4 * kKiB, 5500}, {8 * kKiB, 2000}, {16 * kKiB, 1200},
                                             {32 * kKiB, 800}, {64 * kKiB, 140}, {128 * kKiB, 40},
                                             {256 * kKiB, 15}, {kMiB, 5}};

size_t CountActiveVolumes(const LoadConfig& config) {
  return config.targets.size() - config.idle_volume_count;
}

}  // namespace

double GetVolumeWeight(const LoadConfig& config, size_t target_index) {
  return config.is_closed_loop ? 1 : std::pow(target_index + 1, -config.volume_skew);
}

std::vector<double> ComputeVolumeShares(const LoadConfig& config) {
  std::vector<double> shares(config.targets.size());
  for (size_t index = 0; index < CountActiveVolumes(config); ++index) {
    shares[index] = GetVolumeWeight(config, index);
  }
  const double sum = std::accumulate(shares.begin(), shares.end(), 0.0);
  for (double& share : shares) share /= sum;
  return shares;
}

TrafficPattern::TrafficPattern(const LoadConfig& config, size_t target_index, double share)
    : config_(config),
      is_read_only_(target_index + config.read_only_volume_count >= CountActiveVolumes(config)),
      segment_count_(std::max<uint64_t>(1, std::llround(share * CountActiveVolumes(config) *
                                                        config.working_set_size / config.segment_size))),
      random_(config.seed ^ ComputeVolumeTag(config.targets[target_index].name)) {}

LoadRequest TrafficPattern::DrawRequest(uint64_t volume_size) {
  const uint64_t length = DrawLength();
  if (config_.is_sequential)
    return {.operation = DrawOperation(), .range = GetNextSequentialRange(length, volume_size)};
  const uint64_t default_alignment = length % kBlockSize == 0 ? kBlockSize : kSectorSize;
  const uint64_t alignment = config_.alignment != 0 ? config_.alignment : default_alignment;
  uint64_t offset_limit = AlignDown(kSegmentSize - length, alignment) + alignment;
  uint64_t segment_index = 0;
  if (DrawBoolean(config_.hot_block_fraction)) {
    offset_limit = std::min(offset_limit, kHotRangeSize);
  } else if (length <= config_.segment_size) {
    segment_index = random_() % CountSegments(volume_size);
    offset_limit = AlignDown(GetSegmentSize(segment_index) - length, alignment) + alignment;
  }
  const uint64_t offset =
      GetSegmentOffset(segment_index, volume_size) + AlignDown(random_() % offset_limit, alignment);
  return {.operation = DrawOperation(), .range = {offset, length}};
}

// Skips the rest of a segment that is too short. The first segment has room for every length.
ByteRange TrafficPattern::GetNextSequentialRange(uint64_t length, uint64_t volume_size) {
  while (sequential_position_ + length > GetSegmentSize(sequential_segment_index_)) {
    sequential_segment_index_ = (sequential_segment_index_ + 1) % CountSegments(volume_size);
    sequential_position_ = 0;
  }
  const uint64_t offset = GetSegmentOffset(sequential_segment_index_, volume_size) + sequential_position_;
  sequential_position_ += length;
  return {offset, length};
}

std::vector<ByteRange> TrafficPattern::ListSegments(uint64_t volume_size) const {
  std::vector<ByteRange> segments;
  for (uint64_t index = 0; index < CountSegments(volume_size); ++index) {
    segments.push_back({GetSegmentOffset(index, volume_size), GetSegmentSize(index)});
  }
  return segments;
}

uint64_t TrafficPattern::CountSegments(uint64_t volume_size) const {
  return std::min(segment_count_, volume_size / kSegmentSize);
}

uint64_t TrafficPattern::GetSegmentOffset(uint64_t segment_index, uint64_t volume_size) const {
  return segment_index * AlignDown(volume_size / CountSegments(volume_size), kSegmentSize);
}

bool TrafficPattern::DrawBoolean(double probability) {
  return std::bernoulli_distribution(probability)(random_);
}

uint64_t TrafficPattern::DrawLength() {
  if (config_.request_size != 0) return config_.request_size;
  int draw = random_() % 10000;
  for (const SizeFrequency& frequency : kReferenceSizes) {
    draw -= frequency.per_ten_thousand;
    if (draw < 0) return frequency.size;
  }
  return (1 + random_() % 15) * kSectorSize;
}

LoadOperation TrafficPattern::DrawOperation() {
  if (is_read_only_ || !DrawBoolean(config_.write_fraction)) return LoadOperation::kRead;
  if (!DrawBoolean(config_.zero_fraction)) return LoadOperation::kWrite;
  return DrawBoolean(0.5) ? LoadOperation::kWriteZeroes : LoadOperation::kTrim;
}

}  // namespace sidewinder
