#include "base/write_mark.h"

#include <vector>

#include "gtest/gtest.h"

namespace sidewinder {
namespace {

TEST(WriteMarkTest, CoversOnlyMarksOfTheSameHistory) {
  const std::vector<WriteMark> history = {{MakeMountId(5, 1), 100}, {MakeMountId(6, 2), 7}};
  EXPECT_TRUE(IsMarkCovered({}, history));
  EXPECT_TRUE(IsMarkCovered({MakeMountId(4, 9), 1000}, history));
  EXPECT_TRUE(IsMarkCovered({MakeMountId(5, 1), 100}, history));
  EXPECT_FALSE(IsMarkCovered({MakeMountId(5, 1), 101}, history));
  EXPECT_FALSE(IsMarkCovered({MakeMountId(6, 3), 1}, history));
  EXPECT_FALSE(IsMarkCovered({MakeMountId(7, 2), 1}, history));
}

}  // namespace
}  // namespace sidewinder
