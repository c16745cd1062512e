#include "tests/simulation/checkers/linearizability_checker.h"

#include <gtest/gtest.h>

namespace sidewinder {
namespace {

constexpr ByteRange kSector{4096, 512};

class LinearizabilityCheckerTest : public testing::Test {
 protected:
  Buffer Write(bool is_acknowledged = true, ByteRange range = kSector) {
    const auto write_id = checker_.StartWrite(range);
    Buffer data = checker_.BuildWriteData(write_id);
    checker_.FinishWrite(write_id, is_acknowledged);
    return data;
  }

  bool AcceptsRead(const Buffer& data) {
    return checker_.FinishRead(checker_.StartRead(kSector), data.span()).ok();
  }

  LinearizabilityChecker checker_{7};
  const Buffer zeroes_ = Buffer::AllocateZeroed(512);
};

TEST_F(LinearizabilityCheckerTest, RejectsLostWrite) {
  EXPECT_TRUE(AcceptsRead(zeroes_));
  const Buffer old_data = Write();
  const Buffer new_data = Write();
  EXPECT_FALSE(AcceptsRead(zeroes_));
  EXPECT_FALSE(AcceptsRead(old_data));
  EXPECT_TRUE(AcceptsRead(new_data));
}

TEST_F(LinearizabilityCheckerTest, RejectsCorruptAndMisplacedData) {
  const Buffer data = Write();
  data.data()[300] ^= 1;
  EXPECT_FALSE(AcceptsRead(data));
  EXPECT_FALSE(AcceptsRead(Write(true, {0, 512})));
}

TEST_F(LinearizabilityCheckerTest, RejectsOldValueOnceAnOutstandingWriteWasRead) {
  const Buffer old_data = Write();
  const Buffer new_data = checker_.BuildWriteData(checker_.StartWrite(kSector));
  EXPECT_TRUE(AcceptsRead(old_data));
  EXPECT_TRUE(AcceptsRead(new_data));
  EXPECT_FALSE(AcceptsRead(old_data));
}

TEST_F(LinearizabilityCheckerTest, AcceptsOldValueFromAReadThatStartedEarlier) {
  const Buffer old_data = Write();
  const auto read_id = checker_.StartRead(kSector);
  Write();
  Write();
  EXPECT_TRUE(checker_.FinishRead(read_id, old_data.span()).ok());
}

TEST_F(LinearizabilityCheckerTest, FailedWriteCannotTakeEffectLater) {
  const Buffer old_data = Write();
  const Buffer failed_data = Write(false);
  EXPECT_TRUE(AcceptsRead(old_data));
  EXPECT_FALSE(AcceptsRead(failed_data));
}

TEST_F(LinearizabilityCheckerTest, FailedWriteStaysOnceRead) {
  const Buffer old_data = Write();
  EXPECT_TRUE(AcceptsRead(Write(false)));
  EXPECT_FALSE(AcceptsRead(old_data));
}

TEST_F(LinearizabilityCheckerTest, ConcurrentZeroingMayFollowTheFirstWrite) {
  const auto write_id = checker_.StartWriteZeroes({0, kTiB});
  const Buffer data = Write();
  checker_.FinishWrite(write_id, true);
  EXPECT_TRUE(AcceptsRead(zeroes_));
  EXPECT_FALSE(AcceptsRead(data));
}

}  // namespace
}  // namespace sidewinder
