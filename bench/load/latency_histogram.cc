#include "bench/load/latency_histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace sidewinder {
namespace {

constexpr int kMantissaBits = 6;

size_t GetBucketIndex(uint64_t nanoseconds) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(nanoseconds)) - kMantissaBits - 1);
  return (static_cast<size_t>(shift) << kMantissaBits) + (nanoseconds >> shift);
}

Duration GetBucketMaximum(size_t index) {
  const size_t shift = std::max<size_t>(index >> kMantissaBits, 1) - 1;
  return Duration(((index - (shift << kMantissaBits) + 1) << shift) - 1);
}

}  // namespace

void LatencyHistogram::Record(Duration latency) {
  const size_t index = GetBucketIndex(latency.count());
  if (index >= bucket_counts_.size()) bucket_counts_.resize(index + 1);
  ++bucket_counts_[index];
  ++count_;
  sum_ += latency;
  max_ = std::max(max_, latency);
}

void LatencyHistogram::Merge(const LatencyHistogram& other) {
  bucket_counts_.resize(std::max(bucket_counts_.size(), other.bucket_counts_.size()));
  for (size_t index = 0; index < other.bucket_counts_.size(); ++index) {
    bucket_counts_[index] += other.bucket_counts_[index];
  }
  count_ += other.count_;
  sum_ += other.sum_;
  max_ = std::max(max_, other.max_);
}

Duration LatencyHistogram::GetMean() const { return sum_ / std::max<int64_t>(count_, 1); }

Duration LatencyHistogram::GetPercentile(double percentile) const {
  const auto rank = static_cast<uint64_t>(std::ceil(count_ * percentile / 100));
  uint64_t cumulative_count = 0;
  for (size_t index = 0; index < bucket_counts_.size(); ++index) {
    cumulative_count += bucket_counts_[index];
    if (cumulative_count >= rank) return std::min(GetBucketMaximum(index), max_);
  }
  return max_;
}

}  // namespace sidewinder
