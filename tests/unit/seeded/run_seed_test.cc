#include "tests/simulation/seeded/run_seed.h"

#include <gtest/gtest.h>

#include "tests/simulation/world/trace.h"

namespace sidewinder {
namespace {

// The two runs use different heap addresses, which exposes a dependence on pointers or on hash table order.
TEST(RunSeedTest, EqualSeedsGiveEqualRuns) {
  ConfigureTrace(spdlog::level::off);
  SeedResult previous_result;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const SeedResult result = RunSeed(seed);
    EXPECT_EQ(result.violation, "") << "seed=" << seed;
    EXPECT_EQ(RunSeed(seed), result) << "seed=" << seed;
    EXPECT_NE(std::exchange(previous_result, result), result) << "seed=" << seed;
  }
}

}  // namespace
}  // namespace sidewinder
