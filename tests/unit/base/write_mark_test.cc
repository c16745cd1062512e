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

TEST(WriteMarkTest, MountsWithoutRecordsDoNotHideARollback) {
  for (const uint64_t copied_sequence : {0, 100}) {
    std::vector<WriteMark> history = {{MakeMountId(4, 1), 7}, {MakeMountId(5, 1), copied_sequence}};
    for (uint64_t count = 10; count < 300; ++count) {
      AppendMount(history, MakeMountId(count, 2));
      ASSERT_LE(history.size(), 64);
      ASSERT_FALSE(IsMarkCovered({MakeMountId(5, 1), 101}, history)) << count;
      ASSERT_FALSE(IsMarkCovered({MakeMountId(6, 1), 0}, history)) << count;
    }
  }
}

TEST(WriteMarkTest, EveryMountStaysCovered) {
  std::vector<WriteMark> history;
  std::vector<WriteMark> marks;
  for (uint64_t count = 1; count < 400; ++count) {
    AppendMount(history, MakeMountId(2 * count, 1));
    if (count % 100 > 70) history.back().sequence = 1 << 16;
    marks.push_back(history.back());
    for (const WriteMark& mark : marks) ASSERT_TRUE(IsMarkCovered(mark, history)) << count;
    marks.push_back({MakeReadOnlyMountId(history.back()), 0});
  }
}

WriteMark MakeMark(const std::vector<uint64_t>& in_flight_records, unsigned durable_mask) {
  DurableRecordSet records(in_flight_records.front() - 1);
  for (size_t index = in_flight_records.size(); index-- > 0;) {
    if ((durable_mask >> index & 1) != 0) records.AddRecord(in_flight_records[index]);
  }
  return records.GetMark(1);
}

// Checks every pair of subsets of the sorted `records`.
void CheckSubsets(const std::vector<uint64_t>& records, bool expects_exact_result) {
  for (unsigned mark_mask = 0; mark_mask < 1U << records.size(); ++mark_mask) {
    for (unsigned disk_mask = 0; disk_mask < 1U << records.size(); ++disk_mask) {
      const bool is_subset = (mark_mask & ~disk_mask) == 0;
      if (!is_subset && !expects_exact_result) continue;
      ASSERT_EQ(IsMarkCovered(MakeMark(records, mark_mask), std::vector{MakeMark(records, disk_mask)}),
                is_subset)
          << "mark_mask=" << mark_mask << " disk_mask=" << disk_mask;
    }
  }
}

TEST(WriteMarkTest, IsExactWithinTheWindow) {
  CheckSubsets({1, 2, 3, 4, 5, 6}, true);
  CheckSubsets({1000, 1001, 1063, 1064, 1128, 1254, 1255}, true);
}

TEST(WriteMarkTest, IsExactForOneRecordBelowTheWindow) { CheckSubsets({10, 265, 266, 267, 500}, true); }

TEST(WriteMarkTest, SupersetCoversTheMarkAtAnyDistance) {
  CheckSubsets({1, 2, 257, 258, 600, 65'537, 65'540, 70'000, 70'001}, false);
}

TEST(WriteMarkTest, EncodesHolesLittleEndianWithoutTrailingZeroes) {
  EXPECT_EQ(EncodeHoleBitmap({}), "");
  EXPECT_EQ(EncodeHoleBitmap(0x0102), "\x02\x01");
  const HoleBitmap last_bit = HoleBitmap().set(255);
  EXPECT_EQ(EncodeHoleBitmap(last_bit), std::string(31, '\0') + '\x80');
  EXPECT_EQ(DecodeHoleBitmap("\x02\x01"), HoleBitmap(0x0102));
  EXPECT_EQ(DecodeHoleBitmap(EncodeHoleBitmap(last_bit) + "excess"), last_bit);
}

}  // namespace
}  // namespace sidewinder
