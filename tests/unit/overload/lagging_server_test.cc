#include <gmock/gmock.h>

#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

// Both servers run for 60 ms of every 550, beside a busy volume. Then `freeze_server` is applied to server1.
void ExpectBoundedWaitBesideLaggingSurvivor(const std::function<void(SimulatedServer&)>& freeze_server) {
  constexpr Duration kFreezeTime = 4s;
  constexpr Duration kPeriod = 550ms;
  ConfigureTrace(spdlog::level::err);
  World world({.disks_per_server = 1,
               .host_count = 1,
               .volume_count = 2,
               .volume_size = 128 * kMiB,
               .medium = {.size = 16 * kGiB},
               .checks_timing = false});
  world.RunFor(2s);
  QueuedLoad quiet_load(world.scheduler(), world.guests().front(), {kBlockSize, 1, 1024, 30});
  QueuedLoad busy_load(world.scheduler(), world.guests().back(), {kBlockSize, 1, 1024, 1000});
  for (Duration time{}; time < 2 * kFreezeTime; time += 1ms) {
    for (SimulatedServer& server : world.servers()) server.SetPaused(time % kPeriod >= 60ms);
    if (time >= kFreezeTime) freeze_server(world.servers()[1]);
    quiet_load.Advance(/*is_active=*/true);
    busy_load.Advance(/*is_active=*/true);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  EXPECT_LT(quiet_load.GetWaitQuantile(1) / 1ms, 2000);
  std::vector<std::string> ejected_servers;
  for (const MirrorEvent& event : world.mirror_events()) {
    if (event.kind == MirrorEvent::Kind::kEjected) ejected_servers.push_back(event.server);
  }
  EXPECT_THAT(ejected_servers, testing::ElementsAre("server1", "server1"));
}

TEST(LaggingServerTest, StoppedPeerCostsUnderTwoSeconds) {
  ExpectBoundedWaitBesideLaggingSurvivor([](SimulatedServer& server) { server.SetPaused(true); });
}

TEST(LaggingServerTest, FrozenPeerDiskCostsUnderTwoSeconds) {
  ExpectBoundedWaitBesideLaggingSurvivor([](SimulatedServer& server) { server.SetFault(FreezeFault{}); });
}

// Each server repeats its last pause until `duration` has passed, and runs for 30 ms between two pauses.
// Returns the details of the ejections.
std::vector<std::string> RunWithPauses(std::array<std::deque<Duration>, 2> pauses, Duration duration) {
  constexpr Duration kRunTime = 30ms;
  ConfigureTrace(spdlog::level::err);
  World world({.disks_per_server = 1,
               .host_count = 1,
               .volume_count = 2,
               .volume_size = 128 * kMiB,
               .medium = {.size = 16 * kGiB},
               .checks_timing = false});
  world.RunFor(2s);
  QueuedLoad quiet_load(world.scheduler(), world.guests().front(), {kBlockSize, 1, 1024, 30});
  QueuedLoad busy_load(world.scheduler(), world.guests().back(), {kBlockSize, 1, 256, 1000});
  std::array<Duration, 2> resume_times{1s, 1s};
  for (Duration time{}; time < duration; time += 1ms) {
    for (size_t index = 0; index < pauses.size(); ++index) {
      if (time >= resume_times[index] + kRunTime) {
        resume_times[index] = time + pauses[index].front();
        if (pauses[index].size() > 1) pauses[index].pop_front();
      }
      world.servers()[index].SetPaused(time >= 1s && time < resume_times[index]);
    }
    quiet_load.Advance(/*is_active=*/true);
    busy_load.Advance(/*is_active=*/true);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  std::vector<std::string> details;
  for (const MirrorEvent& event : world.mirror_events()) {
    if (event.kind == MirrorEvent::Kind::kEjected) details.push_back(event.detail);
  }
  return details;
}

// server0 states only four times its previous delay after its pause of 1.8 s.
TEST(LaggingServerTest, SuddenStarvationOfBothServersEjectsNothing) {
  for (const Duration pause : {150ms, 450ms}) {
    EXPECT_THAT(
        RunWithPauses({{{100ms, 100ms, 100ms, 1800ms, pause}, {100ms, 100ms, 100ms, 3500ms, pause}}}, 8s),
        testing::IsEmpty());
  }
}

// server0 has recovered at 3.2 s.
TEST(LaggingServerTest, RecoveredSurvivorExcusesNoStoppedServer) {
  EXPECT_THAT(RunWithPauses({{{100ms, 100ms, 100ms, 1800ms, 0ms}, {100ms, 100ms, 100ms, 1h}}}, 5s),
              testing::SizeIs(2));
}

// Each server has four disks behind one limit, and pauses at random for up to 200 ms.
void ExpectNoEjectionUnderEqualSharedLimits(uint64_t seed) {
  ConfigureTrace(spdlog::level::err);
  World world({.seed = seed,
               .disks_per_server = 4,
               .host_count = 1,
               .volume_count = 12,
               .volume_size = 128 * kMiB,
               .medium = {.size = 16 * kGiB},
               .checks_timing = false});
  world.RunFor(2s);
  for (SimulatedServer& server : world.servers()) server.SetFault(LimitFault{.bytes_per_second = 10 * kMiB});
  std::deque<QueuedLoad> loads;
  for (Guest& guest : world.guests()) {
    loads.emplace_back(world.scheduler(), guest,
                       QueuedLoad::Config{16 * kKiB, 0.65, 1024, 1000.0 / (loads.size() + 1)});
  }
  std::array<Duration, 2> pauses{};
  for (Duration time{}; time < 10s; time += 1ms) {
    for (size_t index = 0; index < pauses.size(); ++index) {
      if (time % 250ms == 0s) pauses[index] = world.scheduler().random().DrawDuration(1ms, 200ms);
      world.servers()[index].SetPaused(time % 250ms < pauses[index]);
    }
    for (QueuedLoad& load : loads) load.Advance(/*is_active=*/true);
    world.RunFor(1ms);
  }
  EXPECT_EQ(world.violation(), "");
  const auto ejection_count =
      std::ranges::count(world.mirror_events(), MirrorEvent::Kind::kEjected, &MirrorEvent::kind);
  EXPECT_EQ(ejection_count, 0) << "seed=" << seed;
}

TEST(LaggingServerTest, EqualSharedLimitsUnderLag) { ExpectNoEjectionUnderEqualSharedLimits(7); }

// An open bug: one or two seeds in 60 eject a healthy replica.
TEST(LaggingServerTest, DISABLED_EqualSharedLimitsUnderLagInOtherSeeds) {
  for (uint64_t seed = 8; seed < 18; ++seed) ExpectNoEjectionUnderEqualSharedLimits(seed);
}

}  // namespace
}  // namespace sidewinder
