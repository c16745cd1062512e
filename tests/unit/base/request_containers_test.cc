#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/sequence_map.h"
#include "base/slot_pool.h"

namespace sidewinder {
namespace {

// Alternates between phases in which a container grows and in which it drains.
bool ShouldAdd(int step, std::mt19937& random) { return random() % 10 < (step / 300 % 2 == 0 ? 7U : 2U); }

TEST(SequenceMapTest, MatchesAnOrderedMapUnderRandomOperations) {
  SequenceMap<int> map;
  std::map<uint64_t, int> expected;
  std::mt19937 random(1);
  uint64_t last_key = 0;
  for (int step = 0; step < 20'000; ++step) {
    if (expected.empty() || ShouldAdd(step, random)) {
      last_key += 1 + random() % 3;
      map.Append(last_key, std::make_unique<int>(step));
      expected[last_key] = step;
    } else {
      const auto entry =
          expected.extract(std::next(expected.begin(), random() % 2 * (random() % expected.size())));
      ASSERT_EQ(*map.Extract(entry.key()), entry.mapped());
    }
    ASSERT_EQ(map.size(), expected.size());
    ASSERT_TRUE(expected.empty() ? map.begin() == map.end() : map.front().first == expected.begin()->first);
    const uint64_t key = last_key - random() % std::min<uint64_t>(last_key, 300);
    ASSERT_EQ(map.Find(key) != nullptr, expected.contains(key));
    std::map<uint64_t, int> later_entries;
    for (auto entry = map.FindAfter(key); entry != map.end(); ++entry)
      later_entries[(*entry).first] = *(*entry).second;
    ASSERT_EQ(later_entries, std::map(expected.upper_bound(key), expected.end()));
  }
}

TEST(SlotPoolTest, KeepsValuesAndReusesIndexes) {
  SlotPool<int> pool;
  std::map<size_t, int> expected;
  std::mt19937 random(1);
  size_t peak_size = 0;
  for (int step = 0; step < 5'000; ++step) {
    if (expected.empty() || ShouldAdd(step, random)) {
      ASSERT_TRUE(expected.emplace(pool.Add(step), step).second);
      peak_size = std::max(peak_size, expected.size());
      ASSERT_LT(expected.rbegin()->first, peak_size);
    } else {
      const auto entry = expected.extract(std::next(expected.begin(), random() % expected.size()));
      ASSERT_EQ(pool.Extract(entry.key()), entry.mapped());
    }
    ASSERT_EQ(pool.size(), expected.size());
  }
}

}  // namespace
}  // namespace sidewinder
