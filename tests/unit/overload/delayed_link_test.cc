#include <gtest/gtest.h>

#include "base/send_window.h"
#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// Returns the longest wait of a guest that writes 5 MiB/s for 10 s, on links of unlimited bandwidth.
Duration RunOnDelayedLink(Duration round_trip_time) {
  ConfigureTrace(spdlog::level::err);
  World world({.seed = 1,
               .disks_per_server = 1,
               .host_count = 1,
               .volume_count = 1,
               .volume_size = 128 * kMiB,
               .medium = {.size = 16 * kGiB},
               .network = {.window_bytes = SendWindow::kMaxSize},
               .checks_timing = false});
  world.RunFor(2s);
  // A simulated segment leaves the window when it arrives, and a real one after a round trip.
  world.network().options().min_latency = world.network().options().max_latency = round_trip_time;
  QueuedLoad load(world.scheduler(), world.guests().front(), {16 * kKiB, 1, 1024, 320});
  for (Duration time{}; time < 10s; time += 1ms) {
    load.Advance(/*is_active=*/true);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  return load.GetLongestWait();
}

TEST(DelayedLinkTest, BusyVolumeAtARoundTripOf50Ms) { EXPECT_LT(RunOnDelayedLink(50ms) / 1ms, 2000); }

// An open bug. tests/integration/overload/test_open_overload_bugs.py runs it as an expected failure.
TEST(DelayedLinkTest, DISABLED_BusyVolumeAtARoundTripOf150Ms) {
  EXPECT_LT(RunOnDelayedLink(150ms) / 1ms, 2000);
}

}  // namespace
}  // namespace sidewinder
