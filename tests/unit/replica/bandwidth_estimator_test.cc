#include <gtest/gtest.h>

#include "replica/bandwidth_estimator.h"

namespace sidewinder {
namespace {

class BandwidthEstimatorTest : public testing::Test {
 protected:
  static constexpr double kInitialMib = 2600;

  // Completes operations of 64 KiB at `mib_per_second`, and returns the estimate in MiB/s.
  double RunDevice(Duration duration, double mib_per_second, Duration latency,
                   bool shows_saturation = false) {
    for (const MonotonicTime end_time = current_time_ + duration; current_time_ < end_time;) {
      current_time_ += std::chrono::round<Duration>(1s / (16 * mib_per_second));
      estimator_.RecordCompletion(64 * kKiB, latency, current_time_, shows_saturation);
    }
    return static_cast<double>(estimator_.GetBandwidth()) / kMiB;
  }

  MonotonicTime current_time_{1h};
  BandwidthEstimator estimator_{static_cast<uint64_t>(kInitialMib * kMiB)};
};

TEST_F(BandwidthEstimatorTest, IgnoresABurstAllowance) {
  for (int round = 0; round < 2; ++round) {
    RunDevice(10s, 5, 100us);
    RunDevice(300ms, 2000, 5ms);
    EXPECT_NEAR(RunDevice(1600ms, 100, 80ms), 100, 1);
    EXPECT_NEAR(RunDevice(60s, 18, 100us), 100, 1);
  }
}

TEST_F(BandwidthEstimatorTest, LongLatencyWithoutAQueueIsNoSaturation) {
  estimator_ = BandwidthEstimator(400 * kMiB);  // What formatting measures at a latency of 20 ms.
  EXPECT_EQ(RunDevice(10s, 100, 25ms), 400);
}

TEST_F(BandwidthEstimatorTest, SlowDeviceSaturatesWithLittleOutstandingWork) {
  RunDevice(1s, 1, 100us);
  EXPECT_EQ(RunDevice(3s, 16, 5ms, /*shows_saturation=*/true), kInitialMib);
  EXPECT_EQ(RunDevice(3s, 5, 25ms), kInitialMib);
  EXPECT_NEAR(RunDevice(1600ms, 8, 25ms, /*shows_saturation=*/true), 8, 0.1);
}

TEST_F(BandwidthEstimatorTest, TrickleAndFreezeRevealNothing) {
  RunDevice(1s, 50, 100us);
  EXPECT_EQ(RunDevice(10s, 0.5, 5s), kInitialMib);
  current_time_ += 10s;
  RunDevice(100ms, 1000, 10s);
  EXPECT_EQ(RunDevice(2s, 50, 100us), kInitialMib);
}

TEST_F(BandwidthEstimatorTest, FollowsADeviceThatRecovers) {
  RunDevice(1s, 5, 100us);
  EXPECT_NEAR(RunDevice(2s, 10, 80ms), 10, 1);
  EXPECT_NEAR(RunDevice(2s, 400, 80ms), 400, 4);
  EXPECT_EQ(RunDevice(BandwidthEstimator::kRetentionTime + 2s, 1, 100us), kInitialMib);
}

TEST_F(BandwidthEstimatorTest, MeanRateAboveTheLearnedValueRestoresTheEarlierOne) {
  RunDevice(1s, 5, 100us);
  RunDevice(2s, 100, 80ms);
  RunDevice(5s, 5, 100us);
  EXPECT_NEAR(RunDevice(4500ms, 9, 300ms), 9, 1);
  EXPECT_FALSE(estimator_.NeedsProbe());
  EXPECT_NEAR(RunDevice(600ms, 2, 100us), 9, 1);
  EXPECT_TRUE(estimator_.NeedsProbe());
  EXPECT_NEAR(RunDevice(50ms, 500, 100us), 100, 1);
}

TEST_F(BandwidthEstimatorTest, ProbesEndWhenTheAllowanceIsUsed) {
  RunDevice(1s, 5, 100us);
  RunDevice(2s, 100, 80ms);
  RunDevice(600ms, 2, 100us);
  EXPECT_NEAR(RunDevice(30ms, 2000, 100us), 100, 1);
  for (int probe_count = 0; probe_count < 3; ++probe_count) {
    EXPECT_TRUE(estimator_.NeedsProbe());
    estimator_.RecordProbe(2500us);
  }
  EXPECT_FALSE(estimator_.NeedsProbe());
}

TEST_F(BandwidthEstimatorTest, FalseRecoveryIsNotRepeated) {
  RunDevice(1s, 5, 100us);
  for (const double expected_mib : {kInitialMib, 100.0}) {
    EXPECT_NEAR(RunDevice(2s, 100, 80ms), 100, 1);
    EXPECT_NEAR(RunDevice(600ms, 1000, 100us), expected_mib, 1);
  }
}

}  // namespace
}  // namespace sidewinder
