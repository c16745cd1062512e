#include <gmock/gmock.h>

#include "base/send_window.h"
#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// Returns the guest's longest wait while the link of `lossy_node`, or every link if it is empty, loses
// segments.
Duration RunOnLossyLink(uint64_t seed, double writes_per_second, size_t& ejection_count,
                        const std::string& lossy_node = "server1") {
  ConfigureTrace(spdlog::level::err);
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
  world.network().options().lossy_node = lossy_node;
  QueuedLoad load(world.scheduler(), world.guests().front(), {16 * kKiB, 1, 1024, writes_per_second});
  for (Duration time{}; time < 12s; time += 1ms) {
    load.Advance(/*is_active=*/time < 10s);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  EXPECT_EQ(load.GetBacklog(), 0U) << "seed " << seed;
  for (const MirrorEvent& event : world.mirror_events()) {
    if (event.kind != MirrorEvent::Kind::kEjected) continue;
    EXPECT_THAT(event.server, testing::StartsWith(lossy_node));
    ++ejection_count;
  }
  return load.GetWaitQuantile(1);
}

TEST(LossyLinkTest, QuietVolumeWaitsUnderTwoSeconds) {
  size_t ejection_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed)
    EXPECT_LT(RunOnLossyLink(seed, 30, ejection_count) / 1ms, 2000) << seed;
}

TEST(LossyLinkTest, ModerateLoadWaitsUnderTwoSeconds) {
  size_t ejection_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed)
    EXPECT_LT(RunOnLossyLink(seed, 300, ejection_count) / 1ms, 2000) << seed;
}

TEST(LossyLinkTest, BacklogDoesNotExcuseTheLoss) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    size_t ejection_count = 0;
    EXPECT_LT(RunOnLossyLink(seed, 1000, ejection_count) / 1ms, 2000) << seed;
    EXPECT_GT(ejection_count, 0U) << seed;
  }
}

// An open bug. tests/integration/overload/test_open_overload_bugs.py runs it as an expected failure.
TEST(LossyLinkTest, DISABLED_LossOnBothPaths) {
  size_t ejection_count = 0;
  for (uint64_t seed = 1; seed <= 10; ++seed)
    EXPECT_LT(RunOnLossyLink(seed, 300, ejection_count, "") / 1ms, 2000) << seed;
}

}  // namespace
}  // namespace sidewinder
