#include "replica/read_only_range.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

TEST(ReadOnlyRangeTest, IgnoresWritesBelowItsEndUnlessAReadHasFoundDamage) {
  ReadOnlyRange range(8 * kMiB);
  const auto get_ignored_length = [&](FrameType type, uint64_t offset) {
    return range.GetIgnoredLength({.type = type, .offset = offset, .length = 2 * kBlockSize});
  };
  EXPECT_EQ(get_ignored_length(FrameType::kRead, 0), 0);
  EXPECT_EQ(get_ignored_length(FrameType::kWriteZeroes, kMiB), 2 * kBlockSize);
  EXPECT_EQ(get_ignored_length(FrameType::kWrite, 8 * kMiB - kBlockSize), kBlockSize);
  EXPECT_EQ(get_ignored_length(FrameType::kWrite, 8 * kMiB), 0);
  range.RecordDamagedRead({kMiB + kSectorSize, kSectorSize});
  EXPECT_EQ(get_ignored_length(FrameType::kWrite, kMiB), 0);
  EXPECT_EQ(get_ignored_length(FrameType::kWrite, 2 * kMiB), 2 * kBlockSize);
}

}  // namespace
}  // namespace sidewinder
