#include <gtest/gtest.h>

#include "mirror/repair/replica_difference.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// The source's widened intent is at kSourceUnit, and the target's at kTargetUnit.
struct DeferredSectorsTest : testing::Test {
  static constexpr ByteRange kSourceUnit{0, 64 * kKiB};
  static constexpr ByteRange kTargetUnit{kMiB, 64 * kKiB};
  static constexpr ByteRange kLastWrite{kMiB, kSectorSize};

  void StartResync(uint64_t required_sequence, uint64_t proven_sequence, bool is_intent_valid = true) {
    SectorSet sectors;
    sectors.Add(kSourceUnit);
    difference.DeferSectors(sectors, required_sequence);
    difference.ExcludeAtAttach({});
    difference.SetIntentRanges({&kTargetUnit, 1});
    if (is_intent_valid) difference.SetIntentBaseMark(WriteMark{});
    pb::OpenReply reply;
    *reply.add_mount_history() = EncodeMark({MakeMountId(1, 7), 0});
    *reply.mutable_last_write_ranges() = EncodeRanges(std::vector{kLastWrite});
    OpenState target(/*replica_id=*/1);
    target.RecordOpen(reply);
    difference.StartResync(target, {0, kGiB}, /*last_write_sequence=*/0, proven_sequence);
  }
  bool IsCopied(uint64_t offset) const {
    return difference.GetSectorState(offset) != ReplicaDifference::SectorState::kCurrent;
  }

  ReplicaDifference difference{/*creation_sequence=*/0};
};

TEST_F(DeferredSectorsTest, ResyncCopiesOnlyKnownWrites) {
  StartResync(/*required_sequence=*/7, /*proven_sequence=*/7);
  EXPECT_TRUE(IsCopied(kLastWrite.offset));
  for (const uint64_t offset : {kSourceUnit.offset, kLastWrite.end()}) {
    EXPECT_FALSE(IsCopied(offset));
    EXPECT_TRUE(difference.deferred_sectors()->Contains(offset));
  }
}

TEST_F(DeferredSectorsTest, ResyncCopiesBothIntentsToAPossibleOldCopy) {
  StartResync(/*required_sequence=*/7, /*proven_sequence=*/6);
  EXPECT_TRUE(IsCopied(kSourceUnit.offset) && IsCopied(kLastWrite.end()));
  EXPECT_FALSE(difference.deferred_sectors());
}

TEST_F(DeferredSectorsTest, ResyncDefersNothingWithoutAValidIntent) {
  StartResync(/*required_sequence=*/0, /*proven_sequence=*/7, /*is_intent_valid=*/false);
  EXPECT_TRUE(IsCopied(kSourceUnit.offset) && IsCopied(kLastWrite.end()));
  EXPECT_FALSE(difference.deferred_sectors());
}

}  // namespace
}  // namespace sidewinder
