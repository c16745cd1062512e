#include "mirror/membership/expected_mark.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

constexpr WriteMark kFirstMount{MakeMountId(1, 0), 5};
constexpr WriteMark kLostWrite{MakeMountId(1, 0), 9};
constexpr WriteMark kSecondMount{MakeMountId(2, 0), 3};

TEST(ExpectedMarkTest, EvidenceOfARollbackLastsUntilTheCurrentDiskReturns) {
  ExpectedMark expected;
  expected.Initialize(kLostWrite);
  for (int open_count = 0; open_count < 2; ++open_count) {
    expected.HandleOpen({kFirstMount, kSecondMount});
    EXPECT_TRUE(expected.is_uncovered());
    EXPECT_FALSE(expected.Advance(kSecondMount));
  }
  expected.HandleOpen({kLostWrite});
  EXPECT_FALSE(expected.is_uncovered());
}

}  // namespace
}  // namespace sidewinder
