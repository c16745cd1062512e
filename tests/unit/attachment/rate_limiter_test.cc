#include "attachment/rate_limiter.h"

#include <gtest/gtest.h>

#include "tests/simulation/simulated/scheduler.h"
#include "tests/support/fake_block_device.h"

namespace sidewinder {
namespace {

struct RateLimiterTest : testing::Test {
  void StartReads(uint64_t count, uint64_t length) {
    for (uint64_t index = 0; index < count; ++index) limiter.Read({index * kSectorSize, length}, [](auto) {});
  }

  Scheduler scheduler;
  SimulatedLoop loop{scheduler};
  FakeBlockDevice device;
  RateLimiter limiter{loop, device};
};

TEST_F(RateLimiterTest, UnlimitedRequestsPassSynchronously) {
  StartReads(1000, kMiB);
  EXPECT_EQ(device.requests.size(), 1000);
  EXPECT_EQ(limiter.GetDelayedRequestCount(), 0);
}

TEST_F(RateLimiterTest, LimitsIopsInOrderWithBoundedBurst) {
  limiter.SetLimits(1000, 0);
  scheduler.RunFor(1h);
  StartReads(5000, 512);
  EXPECT_EQ(device.requests.size(), 101);
  scheduler.RunFor(2s);
  ASSERT_EQ(device.requests.size(), 2101);
  for (size_t index = 0; index < 2101; ++index)
    EXPECT_EQ(device.requests[index].range.offset, index * kSectorSize);
}

TEST_F(RateLimiterTest, RequestLargerThanBurstDelaysItsSuccessor) {
  limiter.SetLimits(0, kMiB);
  StartReads(2, 4 * kMiB);
  scheduler.RunFor(3800ms);
  EXPECT_EQ(device.requests.size(), 1);
  scheduler.RunFor(200ms);
  EXPECT_EQ(device.requests.size(), 2);
}

TEST_F(RateLimiterTest, MaxDelayBoundsTheWaitAndLeavesNoDebt) {
  limiter.SetLimits(0, kMiB);
  StartReads(32, kMiB);
  limiter.SetMaxDelay(1s);
  scheduler.RunFor(500ms);
  EXPECT_EQ(device.requests.size(), 1);
  scheduler.RunFor(600ms);
  EXPECT_EQ(device.requests.size(), 32);
  limiter.SetMaxDelay(std::nullopt);
  StartReads(32, kMiB);
  scheduler.RunFor(3s);
  EXPECT_EQ(device.requests.size(), 35);
}

TEST_F(RateLimiterTest, ZeroingUsesNoBandwidthButNeverOvertakesWrite) {
  limiter.SetLimits(0, kMiB);
  limiter.WriteZeroes({0, kGiB}, [](auto) {});
  limiter.Write(0, Buffer::AllocateZeroed(kMiB), [](auto) {});
  EXPECT_EQ(device.requests.size(), 2);
  limiter.Write(0, Buffer::AllocateZeroed(kMiB), [](auto) {});
  limiter.SetLimits(0, 0);
  limiter.WriteZeroes({0, kGiB}, [](auto) {});
  scheduler.RunFor(1ms);
  ASSERT_EQ(device.requests.size(), 4);
  EXPECT_EQ(device.requests[3].operation, FakeBlockDevice::Operation::kWriteZeroes);
}

TEST_F(RateLimiterTest, SettingUnchangedLimitsGrantsNoBurst) {
  limiter.SetLimits(10, 0);
  StartReads(100, 512);
  limiter.SetLimits(10, 0);
  scheduler.RunFor(1ms);
  EXPECT_EQ(device.requests.size(), 2);
}

}  // namespace
}  // namespace sidewinder
