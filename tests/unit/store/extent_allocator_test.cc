#include "store/extent_allocator.h"

#include <gtest/gtest.h>

#include "tests/simulation/simulated/random.h"

namespace sidewinder {
namespace {

enum class State : uint8_t { kFree, kUntrimmed, kAllocated, kReleased, kCheckpointing, kTrimming };

bool IsAllocatable(State state) { return state == State::kFree || state == State::kUntrimmed; }

void CheckRandomOperations(uint64_t seed) {
  SeededRandom random(seed);
  std::vector<State> states(random.DrawInteger(1, 100), State::kFree);
  ExtentAllocator allocator(states.size());
  bool is_checkpointing = false;
  ExtentRun trim;
  for (int step = 0; step < 1000; ++step) {
    const ExtentIndex extent = random.DrawIndex(states.size());
    const uint64_t choice = random.DrawIndex(10);
    const auto lowest_free = std::ranges::find_if(states, IsAllocatable);
    if (choice < 3 && lowest_free != states.end()) {
      ASSERT_EQ(allocator.AllocateExtent(), lowest_free - states.begin());
      *lowest_free = State::kAllocated;
    } else if (choice == 3 && (IsAllocatable(states[extent]) || states[extent] == State::kReleased)) {
      allocator.ClaimExtent(extent);
      states[extent] = State::kAllocated;
    } else if (choice < 8 && states[extent] == State::kAllocated) {
      allocator.ReleaseExtent(extent);
      states[extent] = State::kReleased;
    } else if (choice == 8 && !std::exchange(is_checkpointing, !is_checkpointing)) {
      allocator.StartCheckpoint();
      std::ranges::replace(states, State::kReleased, State::kCheckpointing);
    } else if (choice == 8) {
      allocator.FinishCheckpoint();
      std::ranges::replace(states, State::kCheckpointing, State::kUntrimmed);
    } else if (choice == 9 && trim.extent_count > 0) {
      allocator.FinishTrim(std::exchange(trim, {}));
      std::ranges::replace(states, State::kTrimming, State::kFree);
    } else if (choice == 9) {
      trim = allocator.StartTrim(3);
      ASSERT_LE(trim.extent_count, 3);
      ASSERT_EQ(trim.extent_count > 0, std::ranges::count(states, State::kUntrimmed) > 0);
      for (uint32_t index = 0; index < trim.extent_count; ++index) {
        ASSERT_EQ(std::exchange(states[trim.first_extent + index], State::kTrimming), State::kUntrimmed);
      }
    }
    ASSERT_EQ(allocator.GetFreeCount(), std::ranges::count_if(states, IsAllocatable));
    ASSERT_EQ(allocator.GetAllocatedCount(), std::ranges::count(states, State::kAllocated));
  }
}

TEST(ExtentAllocatorTest, MatchesAModel) {
  for (uint64_t seed = 0; seed < 200; ++seed)
    ASSERT_NO_FATAL_FAILURE(CheckRandomOperations(seed)) << "seed=" << seed;
}

}  // namespace
}  // namespace sidewinder
