#include <gmock/gmock.h>

#include "tests/simulation/overload/overload_case.h"
#include "tests/simulation/overload/queued_load.h"
#include "tests/simulation/world/trace.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {
namespace {

void ExpectTargetsMet(const OverloadCase& overload_case) {
  ConfigureTrace(spdlog::level::err);
  const OverloadResult result = RunOverloadCase(overload_case);
  EXPECT_THAT(result.missed_targets, testing::IsEmpty()) << result.description;
}

TEST(OverloadTest, DiskWithHalfTheIopsStays) {
  ExpectTargetsMet(
      {.bottleneck = Bottleneck::kDiskIops, .capacity_percent = 50, .depth = 1024, .write_fraction = 0.65});
}

// Within its allowance, the peer completes every operation at once.
TEST(OverloadTest, DiskWithHalfTheBandwidthOfAThrottledPeerStays) {
  ExpectTargetsMet({.bottleneck = Bottleneck::kDiskBandwidth,
                    .capacity_percent = 50,
                    .burst_allowance = 100ms,
                    .duration = 4s});
}

TEST(OverloadTest, ServerWithHalfTheCpuStays) {
  ExpectTargetsMet(
      {.bottleneck = Bottleneck::kServerCpu, .capacity_percent = 50, .depth = 400, .duration = 4s});
}

// One iteration of its thread takes 600 ms, so the quiet volume's p99 is not checked.
TEST(OverloadTest, LaggingServerWithHalfTheCpuStays) {
  ConfigureTrace(spdlog::level::err);
  for (const size_t depth : {16, 40}) {
    const OverloadResult result = RunOverloadCase({.bottleneck = Bottleneck::kServerCpu,
                                                   .capacity_percent = 50,
                                                   .depth = depth,
                                                   .busy_volume_count = 45});
    EXPECT_THAT(result.missed_targets, testing::IsSubsetOf({"quiet p99"})) << result.description;
  }
}

// Its first load report takes over 800 ms.
TEST(OverloadTest, MissingReportShowsNoLackOfCapacity) {
  ConfigureTrace(spdlog::level::err);
  for (uint64_t seed = 2; seed <= 4; ++seed) {
    OverloadCase overload_case{
        .bottleneck = Bottleneck::kServerCpu, .capacity_percent = 50, .depth = 16, .busy_volume_count = 45};
    overload_case.seed = seed;
    overload_case.duration = 3s;
    EXPECT_THAT(RunOverloadCase(overload_case).missed_targets,
                testing::Not(testing::Contains(testing::HasSubstr("four times the capacity"))))
        << "seed=" << seed;
  }
}

TEST(OverloadTest, ServerWithHalfTheLinkSurvivesAFreezeOfItsPeer) {
  ExpectTargetsMet({.bottleneck = Bottleneck::kServerLink,
                    .capacity_percent = 50,
                    .depth = 400,
                    .frozen_server_index = 0});
}

TEST(OverloadTest, DisksThatShareALimitStay) {
  ExpectTargetsMet({.bottleneck = Bottleneck::kDiskIops,
                    .capacity_percent = 50,
                    .depth = 1024,
                    .write_fraction = 0.65,
                    .disk_count = 2});
}

TEST(OverloadTest, DiskWithATenthOfTheBandwidthIsEjected) {
  ExpectTargetsMet(
      {.bottleneck = Bottleneck::kDiskBandwidth, .capacity_percent = 10, .depth = 32, .duration = 4s});
}

TEST(OverloadTest, ServerWithATenthOfTheLinkIsEjected) {
  ExpectTargetsMet({.bottleneck = Bottleneck::kServerLink, .capacity_percent = 10, .duration = 4s});
}

// The guests do not offer enough for the peer to show its capacity.
TEST(OverloadTest, ServerWithATenthOfTheCpuIsEjectedAtTwiceItsCapacity) {
  ExpectTargetsMet({.bottleneck = Bottleneck::kServerCpu, .capacity_percent = 10, .load_factor = 2});
}

TEST(OverloadTest, ManyConnectionsKeepTheQueueOfALinkShort) {
  ExpectTargetsMet(
      {.bottleneck = Bottleneck::kHostLink, .depth = 16, .busy_volume_count = 30, .duration = 6s});
}

TEST(OverloadTest, DeepReadsAreNotDoubledByHedges) {
  ExpectTargetsMet(
      {.bottleneck = Bottleneck::kDiskIops, .capacity_percent = 85, .depth = 256, .write_fraction = 0});
}

TEST(OverloadTest, HungWriteBehindABacklogEjects) {
  ConfigureTrace(spdlog::level::err);
  World world({.host_count = 1, .medium = {.size = 16 * kGiB}, .checks_timing = false});
  world.RunFor(2s);
  for (SimulatedServer& server : world.servers()) server.SetFault(LimitFault{.bytes_per_second = 4 * kMiB});
  QueuedLoad load(world.scheduler(), world.guests().front(), {64 * kKiB, 1, 200});
  for (Duration time{}; time < 18s; time += 1ms) {
    if (time == 5s) world.servers()[1].SetFault(HangFault{0.02});
    load.Advance(/*is_active=*/true);
    world.RunFor(1ms);
  }
  EXPECT_LT(load.GetWaitQuantile(1) / 1ms, 7000);
  EXPECT_THAT(world.mirror_events(),
              testing::Contains(testing::Field(&MirrorEvent::kind, MirrorEvent::Kind::kEjected)));
}

// The next test has the target for the quiet volume's p99.
TEST(OverloadTest, ManyDisksThatShareALimitStayAndServeInTime) {
  ConfigureTrace(spdlog::level::err);
  const OverloadResult result = RunOverloadCase(
      {.bottleneck = Bottleneck::kDiskIops, .depth = 16, .busy_volume_count = 30, .disk_count = 24});
  EXPECT_THAT(result.missed_targets, testing::IsSubsetOf({"quiet p99"})) << result.description;
}

void ExpectNoEjectionOrQuietWaitAtAVeryLowLimit(uint64_t seed) {
  ConfigureTrace(spdlog::level::err);
  for (const double write_fraction : {1.0, 0.65}) {
    const OverloadResult result = RunOverloadCase({.bottleneck = Bottleneck::kDiskIops,
                                                   .capacity_percent = 50,
                                                   .depth = 16,
                                                   .write_fraction = write_fraction,
                                                   .busy_volume_count = 30,
                                                   .disk_count = 24,
                                                   .seed = seed});
    EXPECT_THAT(result.missed_targets, testing::IsSubsetOf({"quiet p99", "busy wait", "goodput"}))
        << result.description;
  }
}

TEST(OverloadTest, WaitInAQueueOfManyDisksIsQueueTime) { ExpectNoEjectionOrQuietWaitAtAVeryLowLimit(1); }

TEST(OverloadTest, ManyDisksShareALimit) {
  ExpectTargetsMet(
      {.bottleneck = Bottleneck::kDiskIops, .depth = 16, .busy_volume_count = 30, .disk_count = 24});
}

TEST(OverloadTest, ManyDisksShareAVeryLowLimit) {
  for (uint64_t seed = 2; seed <= 3; ++seed) ExpectNoEjectionOrQuietWaitAtAVeryLowLimit(seed);
}

TEST(OverloadTest, ManyBusyVolumesShareAServersCpu) {
  ExpectTargetsMet(
      {.bottleneck = Bottleneck::kServerCpu, .capacity_percent = 50, .depth = 16, .busy_volume_count = 30});
}

}  // namespace
}  // namespace sidewinder
