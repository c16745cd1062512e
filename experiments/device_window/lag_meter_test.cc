#include "replica/lag_meter.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(LagMeterTest, OnlyRepeatedDelaysAreLag) {
  ServerLag server_lag;
  LagMeter meter(server_lag);
  MonotonicTime time(100s);
  meter.RecordTimerDelay(60s, time);
  EXPECT_EQ(meter.GetLag(time), 0s);
  meter.RecordTimerDelay(50ms, time += 100ms);
  EXPECT_EQ(meter.GetLag(time), 50ms);
  meter.RecordTimerDelay(5s, time += 5s);
  EXPECT_EQ(LagMeter(server_lag).GetLag(time), 200ms);
  EXPECT_EQ(meter.GetLag(time + 2s), 0s);
}

}  // namespace
}  // namespace sidewinder
