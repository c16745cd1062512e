#include "policy/traffic.h"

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

TEST(TrafficTest, ShowsLongWaitsOfOutstandingAndCompletedRequests) {
  pb::HostStatus status;
  for (const int wait : {7'000'000, 3'000'000})
    status.add_attachments()->mutable_activity()->set_oldest_wait_microseconds(wait);
  pb::RequestCounters& writes = *status.mutable_attachments(0)->mutable_writes();
  writes.mutable_latency_bucket_counts()->Resize(17, 0);
  writes.add_latency_bucket_counts(1);
  writes.set_max_latency_microseconds(40'000'000);
  const pb::TrafficRates waiting = SumTrafficCounters(status);
  const pb::admin::Traffic traffic = DescribeTraffic(ComputeTrafficRates({}, waiting, 1s));
  EXPECT_EQ(traffic.oldest_wait_microseconds(), 7'000'000);
  EXPECT_EQ(traffic.max_latency_microseconds(), 40'000'000);
  for (auto& attachment : *status.mutable_attachments()) attachment.clear_activity();
  EXPECT_EQ(DescribeTraffic(ComputeTrafficRates(waiting, SumTrafficCounters(status), 1s)).ByteSizeLong(), 0);
}

}  // namespace
}  // namespace sidewinder
