#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "absl/functional/function_ref.h"

namespace sidewinder {

// Calls `run` with each seed until the test has failed. SIDEWINDER_STORE_FIRST_SEED and
// SIDEWINDER_STORE_SEED_COUNT select other seeds.
inline void ForEachSeed(uint64_t default_seed_count, absl::FunctionRef<void(uint64_t)> run) {
  const auto get_value = [](const char* name, uint64_t default_value) -> uint64_t {
    const char* value = std::getenv(name);
    return value == nullptr ? default_value : std::stoull(value);
  };
  const uint64_t first_seed = get_value("SIDEWINDER_STORE_FIRST_SEED", 1);
  const uint64_t end_seed = first_seed + get_value("SIDEWINDER_STORE_SEED_COUNT", default_seed_count);
  for (uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed=" << seed);
    run(seed);
  }
}

}  // namespace sidewinder
