#include "attachment/activity_meter.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(ActivityMeterTest, ReportsRecentRequestsOnly) {
  const MonotonicTime start_time;
  ActivityMeter meter(start_time);
  VolumeCounters counters;
  counters.writes.RecordRequest(512, 40s, true);
  EXPECT_EQ(meter.GetActivity(start_time + 1s, counters).p99_latency_microseconds(), 40'000'000);
  meter.AddSample(start_time + 2s, counters);
  meter.AddSample(start_time + 4s, counters);
  EXPECT_EQ(meter.GetActivity(start_time + 4s, counters).ByteSizeLong(), 0);

  for (int index = 0; index < 300; ++index) counters.reads.RecordRequest(4096, 1ms, true);
  for (int index = 0; index < 150; ++index) counters.writes.RecordRequest(512, 4ms, true);
  counters.mirror.queue_time = 45ms;
  meter.AddSample(start_time + 5s, counters);
  const pb::VolumeActivity activity = meter.GetActivity(start_time + 5s, counters);
  EXPECT_EQ(activity.read_iops(), 100);
  EXPECT_EQ(activity.write_iops(), 50);
  EXPECT_EQ(activity.read_bytes_per_second(), 409'600);
  EXPECT_EQ(activity.write_bytes_per_second(), 25'600);
  EXPECT_EQ(activity.mean_latency_microseconds(), 2000);
  EXPECT_EQ(activity.p99_latency_microseconds(), 4096);
  EXPECT_EQ(activity.mean_queue_microseconds(), 300);
}

}  // namespace
}  // namespace sidewinder
