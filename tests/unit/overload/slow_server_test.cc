#include <gmock/gmock.h>

#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// Each disk has its own limit, and one volume that offers 10 MiB/s. Returns the number of ejections.
int RunWithIndependentLimits(uint64_t fast_bandwidth, uint64_t slow_bandwidth, Duration max_wait) {
  constexpr int kDiskCount = 12;
  ConfigureTrace(spdlog::level::err);
  World world({.disks_per_server = kDiskCount,
               .host_count = 1,
               .volume_count = kDiskCount,
               .volume_size = 16 * kMiB,
               .medium = {.size = 16 * kGiB},
               .checks_timing = false});
  world.RunFor(2s);
  for (int index = 0; index < kDiskCount; ++index) {
    world.servers()[0].SetDiskFault(index, LimitFault{.bytes_per_second = fast_bandwidth});
    world.servers()[1].SetDiskFault(index, LimitFault{.bytes_per_second = slow_bandwidth});
  }
  std::deque<QueuedLoad> loads;
  for (Guest& guest : world.guests())
    loads.emplace_back(world.scheduler(), guest, QueuedLoad::Config{256 * kKiB, 1, 64, 40});
  for (Duration time{}; time < 8s; time += 1ms) {
    for (QueuedLoad& load : loads) load.Advance(/*is_active=*/time < 4s);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  for (QueuedLoad& load : loads) EXPECT_LT(load.GetWaitQuantile(1) / 1ms, max_wait / 1ms);
  return std::ranges::count(world.mirror_events(), MirrorEvent::Kind::kEjected, &MirrorEvent::kind);
}

TEST(SlowServerTest, ManyDisksWithATenthOfTheBandwidthAreEjected) {
  EXPECT_EQ(RunWithIndependentLimits(30 * kMiB, 3 * kMiB, 2s), 12);
}

TEST(SlowServerTest, ManyDisksWithHalfTheBandwidthStay) {
  EXPECT_EQ(RunWithIndependentLimits(12 * kMiB, 6 * kMiB, 5s), 0);
}

}  // namespace
}  // namespace sidewinder
