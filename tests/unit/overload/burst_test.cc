#include <gmock/gmock.h>

#include "tests/simulation/overload/burst_case.h"
#include "tests/simulation/world/trace.h"

namespace sidewinder {
namespace {

// `sidewinder-simulate-overload --burst` runs the whole grid.
void ExpectBurstIsServed(const BurstCase& burst_case) {
  ConfigureTrace(spdlog::level::err);
  const OverloadResult result = RunBurstCase(burst_case);
  EXPECT_THAT(result.missed_targets, testing::IsEmpty()) << result.description;
}

TEST(BurstTest, RandomLatencyIsNotTakenForAQueue) {
  ExpectBurstIsServed({.latency = {130ms, 300ms, 300ms}, .slow_server_count = 1, .duration = 6s});
}

TEST(BurstTest, RareFastOperationsDoNotSetTheBaseLatency) {
  ExpectBurstIsServed({.latency = {250ms, 2s, 300ms}, .requests_per_second = 540});
}

TEST(BurstTest, CongestionEndsIfASmallerWindowDoesNotLowerTheLatency) {
  ExpectBurstIsServed({.latency = {180ms, 180ms}, .requests_per_second = 540, .follows_saturation = true});
}

TEST(BurstTest, LongLatencyDirectlyAfterAnOverload) {
  for (uint64_t seed = 1; seed <= 4; ++seed)
    ExpectBurstIsServed(
        {.latency = {250ms, 2s, 300ms}, .duration = 4s, .seed = seed, .follows_saturation = true});
}

TEST(BurstTest, RandomLatencyDirectlyAfterAnOverload) {
  for (const uint64_t seed : {101, 113, 120})
    ExpectBurstIsServed(
        {.latency = {100ms, 150ms, 300ms}, .duration = 5s, .seed = seed, .follows_saturation = true});
}

TEST(BurstTest, PausesDoNotLowerTheBaseLatency) {
  ExpectBurstIsServed({.latency = {300ms, 300ms, 300ms},
                       .pause_period = 2s,
                       .duration = 5s,
                       .seed = 33,
                       .pause_duration = 106ms,
                       .pause_phase = 90ms});
}

TEST(BurstTest, GraduallyRisingLatencyIsNotTakenForAQueue) {
  ExpectBurstIsServed({.latency = {100ms, 300ms}, .duration = 3s, .seed = 235, .ramp_duration = 300ms});
  ExpectBurstIsServed(
      {.latency = {100ms, 300ms}, .duration = 4s, .seed = 240, .ramp_duration = 1s, .disk_count = 4});
}

TEST(BurstTest, LatencyRisesOnTwelveDisks) {
  ExpectBurstIsServed({.latency = {280ms, 300ms},
                       .slow_server_count = 1,
                       .duration = 4s,
                       .ramp_duration = 300ms,
                       .disk_count = 12});
}

}  // namespace
}  // namespace sidewinder
