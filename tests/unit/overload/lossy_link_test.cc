#include <gmock/gmock.h>

#include "base/send_window.h"
#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// The parameter is the guest's writes per second.
class LossyLinkTest : public testing::TestWithParam<double> {};

TEST_P(LossyLinkTest, GuestWaitsUnderTwoSeconds) {
  ConfigureTrace(spdlog::level::err);
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    World world({.seed = seed,
                 .disks_per_server = 1,
                 .host_count = 1,
                 .volume_count = 1,
                 .volume_size = 128 * kMiB,
                 .medium = {.size = 16 * kGiB},
                 .network = {.window_bytes = SendWindow::kMaxSize},
                 .checks_timing = false});
    world.RunFor(2s);
    world.network().options().loss_probability = 0.15;
    world.network().options().lossy_node = "server1";
    QueuedLoad load(world.scheduler(), world.guests().front(), {16 * kKiB, 1, 1024, GetParam()});
    for (Duration time{}; time < 12s; time += 1ms) {
      load.Advance(/*is_active=*/time < 10s);
      world.RunFor(1ms);
    }
    EXPECT_EQ(world.violation(), "");
    EXPECT_EQ(load.GetBacklog(), 0U) << "seed " << seed;
    EXPECT_LT(load.GetWaitQuantile(1) / 1ms, 2000) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Rates, LossyLinkTest, testing::Values(30, 300, 1000));

}  // namespace
}  // namespace sidewinder
