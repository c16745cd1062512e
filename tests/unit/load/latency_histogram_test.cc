#include "bench/load/latency_histogram.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(LatencyHistogramTest, MergedPercentilesAreRoundedUpByUnderTwoPercent) {
  LatencyHistogram histograms[2];
  for (int index = 1; index <= 1000; ++index) histograms[index > 100].Record(index * 1ms);
  histograms[0].Merge(histograms[1]);
  for (int percentile = 1; percentile <= 100; ++percentile) {
    EXPECT_GE(histograms[0].GetPercentile(percentile), percentile * 10ms);
    EXPECT_LT(histograms[0].GetPercentile(percentile), percentile * 10200us);
  }
  EXPECT_EQ(histograms[0].max(), 1s);
  EXPECT_EQ(histograms[0].GetMean(), 500500us);
}

}  // namespace
}  // namespace sidewinder
