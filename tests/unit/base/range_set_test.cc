#include "base/range_set.h"

#include <gmock/gmock.h>

namespace sidewinder {
namespace {

TEST(RangeSetTest, MergesSplitsAndClipsRuns) {
  RangeSet ranges(std::vector<ByteRange>{{20, 10}, {0, 10}, {10, 10}, {50, 5}});
  EXPECT_THAT(ranges.GetRuns(), testing::ElementsAre(ByteRange{0, 30}, ByteRange{50, 5}));
  EXPECT_EQ(ranges.Remove(ByteRange{5, 5}), 5);
  ranges.Intersect(RangeSet(std::vector<ByteRange>{{2, 50}}));
  EXPECT_THAT(ranges.GetRuns({4, 47}),
              testing::ElementsAre(ByteRange{4, 1}, ByteRange{10, 20}, ByteRange{50, 1}));
}

}  // namespace
}  // namespace sidewinder
