#include "replica/trend_meter.h"

#include "gtest/gtest.h"

namespace sidewinder {
namespace {

// A disk that completes 400 requests per second, in equal shares for its open replicas.
class TrendMeterTest : public testing::Test {
 protected:
  TrendMeterTest() {
    for (ReplicaId replica_id = 1; replica_id <= 4; ++replica_id)
      sample_.replicas.push_back({replica_id, kGiB, kMiB, {}, true});
  }

  // Returns true if the disk is hot after 30 s at `latency`.
  bool IsHotAfterLoad(Duration latency) {
    const uint64_t request_count = 400 / sample_.replicas.size();
    for (int index = 0; index < 30; ++index) {
      for (DiskSample::Replica& replica : sample_.replicas) {
        replica.traffic.guest_request_count += request_count;
        replica.traffic.guest_wait_seconds += request_count * ToSeconds(latency);
      }
      meter_.AddSample(sample_, current_time_ += 1s);
    }
    return meter_.trend().hot_seconds() > 0;
  }

  DiskSample sample_{kTiB, 100 * kMiB};
  TrendMeter meter_;
  MonotonicTime current_time_;
};

TEST_F(TrendMeterTest, DiskStaysHotUntilMovesHaveHalvedTheThresholds) {
  ASSERT_TRUE(IsHotAfterLoad(20ms));
  sample_.replicas.pop_back();
  EXPECT_TRUE(IsHotAfterLoad(8ms));
  sample_.replicas.pop_back();
  EXPECT_FALSE(IsHotAfterLoad(4ms));
  EXPECT_FALSE(IsHotAfterLoad(8ms));
}

TEST_F(TrendMeterTest, BurstWithoutAMoveKeepsTheThresholds) {
  ASSERT_TRUE(IsHotAfterLoad(20ms));
  EXPECT_FALSE(IsHotAfterLoad(8ms));
  sample_.replicas.pop_back();
  EXPECT_FALSE(IsHotAfterLoad(8ms));
}

}  // namespace
}  // namespace sidewinder
