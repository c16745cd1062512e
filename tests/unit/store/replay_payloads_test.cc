#include "store/replay_payloads.h"

#include <gtest/gtest.h>

#include "store/ranges.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

class ReplayPayloadsTest : public testing::Test {
 protected:
  static constexpr ByteRange kTwoBlocks{0, 2 * kBlockSize};

  static JournalEntry CreateWrite(uint64_t sequence, ByteRange range) {
    return {{.type = RecordType::kWrite, .layer_number = 1, .sequence = sequence, .range = range},
            CreateFilledBuffer(AlignOutward(range, kBlockSize).length, 1)};
  }

  void AddSegment(const std::vector<JournalEntry>& entries) {
    std::ranges::copy(entries, std::back_inserter(entries_));
    payloads_.CompactPayloads(entries_);
  }

  std::vector<uint64_t> ListSequencesWithData() const {
    std::vector<uint64_t> sequences;
    for (const JournalEntry& entry : entries_) {
      EXPECT_EQ(entry.payload.size(), entry.record.GetPayloadSize());
      if (entry.payload.data()[0] == 1) sequences.push_back(entry.record.sequence);
    }
    return sequences;
  }

  ReplayPayloads payloads_{ChooseLayout(kGiB)};
  std::vector<JournalEntry> entries_;
};

TEST_F(ReplayPayloadsTest, PayloadDoesNotReferToItsSegment) {
  const JournalEntry write = CreateWrite(1, kTwoBlocks);
  AddSegment({write});
  EXPECT_NE(entries_[0].payload.data(), write.payload.data());
  EXPECT_TRUE(std::ranges::equal(entries_[0].payload.span(), write.payload.span()));
}

TEST_F(ReplayPayloadsTest, DropsAPayloadOnceAllItsBlocksAreOverwritten) {
  AddSegment({CreateWrite(2, kTwoBlocks), CreateWrite(4, {0, kBlockSize})});
  EXPECT_EQ(ListSequencesWithData(), (std::vector<uint64_t>{2, 4}));
  AddSegment({CreateWrite(3, {kBlockSize, kBlockSize}), CreateWrite(1, kTwoBlocks)});
  EXPECT_EQ(ListSequencesWithData(), (std::vector<uint64_t>{4, 3}));
}

TEST_F(ReplayPayloadsTest, KeepsAPayloadThatReplayMayNotOverwrite) {
  std::vector<JournalEntry> writes;
  for (uint64_t sequence = 1; sequence <= 5; ++sequence) writes.push_back(CreateWrite(sequence, kTwoBlocks));
  writes[1].damage = PayloadDamage::kMismatch;
  writes[2].record.operand = 2;
  writes[3].record.layer_number = 2;
  writes[4].record.extent = 1;
  writes.push_back(CreateWrite(6, {kSectorSize, kTwoBlocks.length - kSectorSize}));
  AddSegment(writes);
  EXPECT_EQ(ListSequencesWithData(), (std::vector<uint64_t>{1, 2, 3, 4, 5, 6}));
}

}  // namespace
}  // namespace sidewinder
