#include "base/moving_median.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(MovingMedianTest, IgnoresTheSizeOfOutliers) {
  MovingMedian median;
  for (int count = 0; count < 200; ++count) {
    for (const Duration sample : std::initializer_list<Duration>{1us, 20ms, 20ms, 60s})
      median.AddSample(sample);
  }
  EXPECT_NEAR(ToSeconds(median.GetMedian()), 0.020, 0.003);
}

TEST(MovingMedianTest, RecoversSoonAfterManyBlockedRequests) {
  MovingMedian median;
  for (int count = 0; count < 10'000; ++count) median.AddSample(60s);
  for (int count = 0; count < 100; ++count) median.AddSample(200us);
  EXPECT_LT(median.GetMedian(), 1ms);
}

}  // namespace
}  // namespace sidewinder
