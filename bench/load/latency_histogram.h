#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"

namespace sidewinder {

// Log-linear histogram. Percentiles are rounded up by less than 2%; the mean and the maximum are exact.
class LatencyHistogram {
 public:
  void Record(Duration latency);
  void Merge(const LatencyHistogram& other);

  uint64_t count() const { return count_; }
  Duration max() const { return max_; }
  // Both return zero for an empty histogram. `percentile` is in (0, 100].
  Duration GetMean() const;
  Duration GetPercentile(double percentile) const;

 private:
  std::vector<uint64_t> bucket_counts_;
  uint64_t count_ = 0;
  Duration sum_{};
  Duration max_{};
};

}  // namespace sidewinder
