#include <gmock/gmock.h>

#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// Both disk files are on a file system that other processes overload. Its queue grows to `queue_time` within
// 4 s. Each operation also waits up to `jitter` for the journal's commit.
void ExpectNoEjectionBehindForeignQueue(uint64_t seed, Duration queue_time, Duration jitter) {
  ConfigureTrace(spdlog::level::err);
  World world({.seed = seed,
               .disks_per_server = 1,
               .host_count = 1,
               .volume_count = 4,
               .volume_size = 16 * kMiB,
               .medium = {.size = 16 * kGiB},
               .checks_timing = false});
  world.RunFor(2s);
  std::deque<QueuedLoad> loads;
  for (Guest& guest : world.guests())
    loads.emplace_back(world.scheduler(), guest, QueuedLoad::Config{16 * kKiB, 0.65, 1024, 33});
  Duration time{};
  for (SimulatedServer& server : world.servers()) {
    server.SetExtraLatency(0, [&](const SimulatedDiskOperation&) {
      return (queue_time + world.scheduler().random().DrawDuration(1ms, jitter)) *
             (std::min<Duration>(time, 4s) / 1ms) / 4000;
    });
  }
  for (; time < 15s; time += 1ms) {
    for (QueuedLoad& load : loads) load.Advance(/*is_active=*/true);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  for (const MirrorEvent& event : world.mirror_events()) {
    ASSERT_NE(event.kind, MirrorEvent::Kind::kEjected)
        << "seed=" << seed << " queue_ms=" << queue_time / 1ms << " jitter_ms=" << jitter / 1ms << ": "
        << event.detail;
  }
}

void SweepForeignQueue(Duration queue_time) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    for (const Duration jitter : {20ms, 300ms, 800ms})
      ExpectNoEjectionBehindForeignQueue(seed, queue_time, jitter);
  }
}

TEST(ForeignQueueTest, EquallyDelayedReplicasStay) {
  for (const Duration queue_time : {1400ms, 1700ms, 2500ms}) SweepForeignQueue(queue_time);
}

TEST(ForeignQueueTest, DelayOfAboutOneSecond) { SweepForeignQueue(1100ms); }

// Returns the longest wait when one write hangs on server1, while server0's device takes `queue_time`.
Duration MeasureWaitForHungWrite(Duration queue_time, bool is_suspect_slow) {
  ConfigureTrace(spdlog::level::err);
  World world(
      {.disks_per_server = 1, .host_count = 1, .medium = {.size = 16 * kGiB}, .checks_timing = false});
  world.RunFor(2s);
  QueuedLoad load(world.scheduler(), world.guests().front(), {16 * kKiB, 1, 1024, 10});
  Duration time{};
  bool has_hung = false;
  const auto get_latency = [&] { return queue_time * (std::min<Duration>(time, 4s) / 1ms) / 4000; };
  world.servers()[0].SetExtraLatency(0, [&](const SimulatedDiskOperation&) { return get_latency(); });
  world.servers()[1].SetExtraLatency(0, [&](const SimulatedDiskOperation& operation) -> Duration {
    const bool is_guest_write =
        operation.durability == Durability::kDurable && operation.range.length >= 16 * kKiB;
    if (time >= 8s && is_guest_write && !std::exchange(has_hung, true)) return 1h;
    return is_suspect_slow ? get_latency() : 0s;
  });
  for (; time < 20s; time += 1ms) {
    load.Advance(/*is_active=*/time < 14s);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  EXPECT_TRUE(has_hung);
  EXPECT_EQ(load.GetBacklog(), 0U) << "queue_ms=" << queue_time / 1ms;
  return load.GetWaitQuantile(1);
}

// The survivor must store the write, and then the record of the ejection.
TEST(ForeignQueueTest, HungWriteWaitsOnlyForTheSurvivor) {
  for (const auto& [queue_time, is_suspect_slow] :
       {std::pair(950ms, false), std::pair(1100ms, false), std::pair(930ms, true)}) {
    EXPECT_LT(MeasureWaitForHungWrite(queue_time, is_suspect_slow) / 1ms, (2 * queue_time + 100ms) / 1ms)
        << "queue_ms=" << queue_time / 1ms;
  }
}

// An open bug. The record of the ejection follows the write, and takes as long.
TEST(ForeignQueueTest, DISABLED_HungWriteBesideASurvivorOfOverOneSecond) {
  EXPECT_LT(MeasureWaitForHungWrite(1100ms, /*is_suspect_slow=*/false) / 1ms, 2000);
}

}  // namespace
}  // namespace sidewinder
