#include <gmock/gmock.h>

#include <iostream>

#include "tests/simulation/overload/loaded_cluster.h"
#include "tests/simulation/overload/saturation_cases.h"
#include "tests/simulation/world/trace.h"

namespace sidewinder {
namespace {

TEST(WorkAmplificationTest, AcceptsFallingWorkAndASaturatedGoodput) {
  EXPECT_THAT(FindWorkAmplification({{"a", 100, {3, 40}}, {"b", 200, {2, 40}}, {"c", 185, {2.1, 43, 0.01}}}),
              testing::IsEmpty());
}

TEST(WorkAmplificationTest, ComparesWithEveryEarlierStep) {
  EXPECT_THAT(FindWorkAmplification({{"a", 50, {3}}, {"b", 100, {2}}, {"c", 93, {2.2}}, {"d", 86, {2.4}}}),
              testing::ElementsAre("device_ops rises from 2.00 at b to 2.40 at d",
                                   "goodput falls from 100.00 at b to 86.00 at d"));
}

TEST(LoadedClusterTest, DisksOfAllServersShareOneDevice) {
  ConfigureTrace(spdlog::level::err);
  LoadedCluster cluster({.disks_per_server = 2, .volume_count = 4});
  cluster.ShareDevice(500);
  cluster.StartLoads({.depth = 8});
  const StepResult step = cluster.RunStep("saturated", 4s);
  const auto get_work = [&](WorkKind kind) { return step.work_per_request[static_cast<size_t>(kind)]; };
  EXPECT_NEAR(step.goodput * get_work(WorkKind::kDeviceOperations), 500, 10);
  EXPECT_NEAR(get_work(WorkKind::kMessages) - get_work(WorkKind::kPolls), 2, 0.2);
}

// `sidewinder-simulate-overload --saturation NAME` prints the figures of a case.
void ExpectSaturationCasePasses(const std::string& name, uint64_t seed_count = 1) {
  ConfigureTrace(spdlog::level::err);
  for (uint64_t seed = 1; seed <= seed_count; ++seed) {
    const OverloadResult result = GetSaturationCases().at(name)(seed);
    for (const std::string& missed_target : result.missed_targets) ADD_FAILURE() << missed_target;
    if (result.missed_targets.empty()) continue;
    std::cout << "seed=" << seed << " " << result.description << "\n";
    return;
  }
}

TEST(SaturationTest, SharedDeviceServesTheLoadWithoutAFreeze) { ExpectSaturationCasePasses("thaw-control"); }

TEST(SaturationTest, EqualCpuQuotasServeTheLoad) { ExpectSaturationCasePasses("starved-control"); }

TEST(SaturationTest, ThawOnASharedDevice) { ExpectSaturationCasePasses("thaw", /*seed_count=*/3); }

TEST(SaturationTest, ErraticSharedDeviceEjectsNothing) {
  ExpectSaturationCasePasses("erratic-device", /*seed_count=*/2);
}

TEST(SaturationTest, ServerWithAFifthOfTheCpuTime) { ExpectSaturationCasePasses("starved-18"); }

TEST(SaturationTest, ServerWithHalfTheCpuTime) { ExpectSaturationCasePasses("starved-52"); }

TEST(SaturationTest, SaturatedDiskSlowsDown) { ExpectSaturationCasePasses("slowdown-disk"); }

TEST(SaturationTest, SaturatedCpuSlowsDown) { ExpectSaturationCasePasses("slowdown-cpu", /*seed_count=*/3); }

TEST(SaturationTest, WorkUnderRisingLatency) { ExpectSaturationCasePasses("work-latency"); }

TEST(SaturationTest, WorkUnderRisingLoadOnASharedCpuAtDepth16) {
  ExpectSaturationCasePasses("work-cpu-depth-16");
}

// Open bugs. tests/integration/overload/test_open_overload_bugs.py runs them as expected failures.
TEST(SaturationTest, DISABLED_WorkUnderRisingLoadOnTwoDisks) { ExpectSaturationCasePasses("work-two-disks"); }

TEST(SaturationTest, DISABLED_WorkUnderRisingLoadOnManyDisks) {
  ExpectSaturationCasePasses("work-many-disks");
}

TEST(SaturationTest, DISABLED_WorkUnderRisingLoadOnASharedCpu) { ExpectSaturationCasePasses("work-cpu"); }

TEST(SaturationTest, DISABLED_ThawOnAnOverloadedDevice) {
  ExpectSaturationCasePasses("thaw-overload", /*seed_count=*/6);
}

}  // namespace
}  // namespace sidewinder
