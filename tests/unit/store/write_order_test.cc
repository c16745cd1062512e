#include "store/write_order.h"

#include <gtest/gtest.h>

#include <list>
#include <set>

#include "tests/simulation/simulated/random.h"

namespace sidewinder {
namespace {

constexpr uint64_t kOrderedSpaceSize = 64;

struct TestWrite {
  ByteRange range;
  std::set<const TestWrite*> predecessors;
};

void CheckRandomWrites(uint64_t seed) {
  SeededRandom random(seed);
  WriteOrder<TestWrite> order;
  std::list<TestWrite> writes;
  std::vector<const TestWrite*> latest_writes(kOrderedSpaceSize);
  for (int step = 0; step < 300; ++step) {
    const uint64_t length = random.DrawElement({1, 2, 3, 8, 30});
    const ByteRange range{random.DrawInteger(0, kOrderedSpaceSize - length), length};
    std::set<const TestWrite*> expected(latest_writes.begin() + range.offset,
                                        latest_writes.begin() + range.end());
    expected.erase(nullptr);
    ASSERT_EQ(order.HasOverlap(range), !expected.empty());

    TestWrite& write = writes.emplace_back(TestWrite{range});
    order.AddWrite(range, &write, [&](TestWrite& predecessor) { write.predecessors.insert(&predecessor); });
    ASSERT_EQ(write.predecessors, expected);
    std::fill_n(latest_writes.begin() + range.offset, range.length, &write);

    writes.remove_if([&](const TestWrite& finished) {
      if (!finished.predecessors.empty() || random.DrawBool(0.6)) return false;
      order.RemoveWrite(finished.range, &finished);
      std::ranges::replace(latest_writes, &finished, nullptr);
      for (TestWrite& other : writes) other.predecessors.erase(&finished);
      return true;
    });
    std::vector<const TestWrite*> actual(kOrderedSpaceSize);
    order.ForEachOverlap({0, kOrderedSpaceSize}, [&](ByteRange part, const TestWrite& latest) {
      std::fill_n(actual.begin() + part.offset, part.length, &latest);
    });
    ASSERT_EQ(actual, latest_writes);
    ASSERT_EQ(order.IsEmpty(), writes.empty());
  }
}

TEST(WriteOrderTest, MatchesAModel) {
  for (uint64_t seed = 0; seed < 200; ++seed)
    ASSERT_NO_FATAL_FAILURE(CheckRandomWrites(seed)) << "seed=" << seed;
}

}  // namespace
}  // namespace sidewinder
