#include <gmock/gmock.h>

#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// Each disk has its own limit. 12 disks of server1 have one volume each that offers 10 MiB/s. With
// `has_idle_peer`, one more has its other replica on an otherwise idle server. Both servers wait `lag` of
// every 400 ms for a CPU. Returns the number of ejections.
int RunWithIndependentLimits(uint64_t fast_bandwidth, uint64_t slow_bandwidth, Duration max_wait,
                             bool has_idle_peer = false, Duration lag = 0s) {
  const int disk_count = has_idle_peer ? 36 : 12;
  ConfigureTrace(spdlog::level::err);
  World world({.server_count = has_idle_peer ? 3 : 2,
               .disks_per_server = disk_count,
               .host_count = 1,
               .volume_count = disk_count,
               .volume_size = 16 * kMiB,
               .medium = {.size = 16 * kGiB},
               .checks_timing = false});
  world.RunFor(2s);
  for (int index = 0; index < disk_count; ++index) {
    for (SimulatedServer& server : world.servers())
      server.SetDiskFault(index, LimitFault{.bytes_per_second = server.name() == "server1" ? slow_bandwidth
                                                                                           : fast_bandwidth});
  }
  std::deque<QueuedLoad> loads;
  for (Guest& guest : world.guests()) {
    if (!has_idle_peer || guest.volume_id() == 1 || guest.volume_id() % 3 == 2)
      loads.emplace_back(world.scheduler(), guest, QueuedLoad::Config{256 * kKiB, 1, 64, 40});
  }
  for (Duration time{}; time < 8s; time += 1ms) {
    for (SimulatedServer& server : world.servers()) server.SetPaused(time % 400ms >= 400ms - lag);
    for (QueuedLoad& load : loads) load.Advance(/*is_active=*/time < 4s);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  for (QueuedLoad& load : loads) EXPECT_LT(load.GetWaitQuantile(1) / 1ms, max_wait / 1ms);
  return std::ranges::count(world.mirror_events(), MirrorEvent::Kind::kEjected, &MirrorEvent::kind);
}

TEST(SlowServerTest, ManyDisksWithATenthOfTheBandwidthAreEjected) {
  EXPECT_EQ(RunWithIndependentLimits(30 * kMiB, 3 * kMiB, 1500ms), 12);
}

TEST(SlowServerTest, LagOfBothServersHidesNoSlowDisks) {
  EXPECT_EQ(RunWithIndependentLimits(100 * kMiB, 3 * kMiB, 2s, /*has_idle_peer=*/false, /*lag=*/150ms), 12);
  EXPECT_EQ(RunWithIndependentLimits(12 * kMiB, 6 * kMiB, 8s, /*has_idle_peer=*/false, /*lag=*/150ms), 0);
}

TEST(SlowServerTest, IdlePeerShowsTheCapacityOfAllItsDisks) {
  EXPECT_EQ(RunWithIndependentLimits(30 * kMiB, 3 * kMiB, 2s, /*has_idle_peer=*/true), 13);
  EXPECT_EQ(RunWithIndependentLimits(12 * kMiB, 6 * kMiB, 5s, /*has_idle_peer=*/true), 0);
}

// server1 falls to 3% of its capacity, and server0 freezes before the ejection is due.
TEST(SlowServerTest, SlowReplicaIsNotEjectedForAFrozenOne) {
  ConfigureTrace(spdlog::level::err);
  for (const Duration freeze_delay : {600ms, 700ms, 800ms, 900ms}) {
    World world(
        {.host_count = 1, .volume_size = 16 * kMiB, .medium = {.size = 16 * kGiB}, .checks_timing = false});
    world.RunFor(2s);
    world.servers()[1].SetFault(LimitFault{.bytes_per_second = 3 * kMiB});
    QueuedLoad load(world.scheduler(), world.guests().front(), {64 * kKiB, 1, 128});
    for (Duration time{}; time < 4s; time += 1ms) {
      if (time == freeze_delay) world.servers()[0].SetFault(FreezeFault{});
      load.Advance(/*is_active=*/true);
      world.RunFor(1ms);
    }
    for (const MirrorEvent& event : world.mirror_events()) {
      EXPECT_FALSE(event.kind == MirrorEvent::Kind::kEjected && event.server == "server1")
          << "freeze_delay_ms=" << freeze_delay / 1ms << ": " << event.detail;
    }
  }
}

TEST(SlowServerTest, ManyDisksWithHalfTheBandwidthStay) {
  EXPECT_EQ(RunWithIndependentLimits(12 * kMiB, 6 * kMiB, 5s), 0);
}

}  // namespace
}  // namespace sidewinder
