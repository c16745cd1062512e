#include "control/traffic.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(TrafficTest, ComputesRatesAndIgnoresCounterReset) {
  pb::HostStatus status;
  pb::RequestCounters& writes = *status.add_attachments()->mutable_writes();
  writes.set_request_count(1000);
  for (const int count : {0, 995, 0, 5}) writes.add_latency_bucket_counts(count);
  const pb::TrafficRates zero = SumTrafficCounters({});
  const pb::admin::Traffic traffic =
      DescribeTraffic(ComputeTrafficRates(zero, SumTrafficCounters(status), 2s));
  EXPECT_EQ(traffic.write_iops(), 500);
  EXPECT_EQ(traffic.p99_latency_microseconds(), 128);
  EXPECT_EQ(traffic.max_latency_microseconds(), 512);
  EXPECT_EQ(DescribeTraffic(ComputeTrafficRates(SumTrafficCounters(status), zero, 2s)).ByteSizeLong(), 0);
}

}  // namespace
}  // namespace sidewinder
