#include "service/metrics.h"

#include <gmock/gmock.h>
#include <httplib.h>

#include "tests/unit/service/loopback_address.h"

namespace sidewinder {
namespace {

using testing::HasSubstr;

TEST(MetricsTest, ServesMetricsAndHealth) {
  const NodeConfig config{.name = "host0", .metrics_address = AllocateLoopbackAddress()};
  const auto collect_metrics = [](MetricsWriter& writer) {
    writer.AddGauge("disk_state", "State.", 1, {{"path", "a\"b\n"}});
    writer.AddHistogram("wait", "Wait.", std::vector{1.0}, std::vector<uint64_t>{2, 3}, 9);
  };
  const auto check_health = [] { return absl::UnavailableError("disk 3 is stalled"); };
  const auto endpoint = StartMetricsEndpoint(config, collect_metrics, check_health).value();
  httplib::Client client("http://" + config.metrics_address);
  EXPECT_THAT(client.Get("/metrics")->body, testing::AllOf(HasSubstr(R"(disk_state{path="a\"b\n"} 1)"),
                                                           HasSubstr(R"(wait_bucket{le="+Inf"} 5)")));
  EXPECT_EQ(client.Get("/health")->status, 503);
  EXPECT_EQ(client.Get("/health")->body, "disk 3 is stalled\n");
  EXPECT_FALSE(StartMetricsEndpoint(config, collect_metrics, check_health).ok());
}

}  // namespace
}  // namespace sidewinder
