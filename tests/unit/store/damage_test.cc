// The store on a disk that corrupts data, loses writes or has bad blocks.

#include <gmock/gmock.h>

#include "store/page_version_table.h"
#include "store/ranges.h"
#include "store/spare_exhaustion.h"
#include "tests/unit/store/stored_metadata.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using Kind = SimulatedDiskOperation::Kind;

class DamageTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr ReplicaId kFirstReplica = 7;
  static constexpr ReplicaId kSecondReplica = 8;

  DamageTest() : StoreHarness({.size = 128 * kMiB, .garbage_offset = kHeaderAreaSize}) {
    SW_CHECK(Format().ok() && Mount().ok());
    SW_CHECK(CreateReplica(kFirstReplica).ok() && CreateReplica(kSecondReplica).ok());
    Remount();
  }

  void Remount() { ASSERT_EQ(LosePowerAndMount(), absl::OkStatus()); }

  void FillRange(ByteRange range, uint8_t value, ReplicaId replica_id = kFirstReplica) {
    ForEachPart(range, kMiB, [&](ByteRange part) {
      ASSERT_EQ(Write(replica_id, part.offset, CreateFilledBuffer(part.length, value)), absl::OkStatus());
    });
  }

  void FailRange(Kind kind, ByteRange range) {
    disk->options().should_fail = [=](const auto& operation) {
      return operation.kind == kind && operation.range.Overlaps(range);
    };
  }

  // Runs `write` and a checkpoint, and restores what `offsets` held before, as if the disk had lost the
  // writes.
  void LoseWrites(const std::vector<uint64_t>& offsets, const std::function<void()>& write) {
    std::vector<Buffer> blocks;
    for (const uint64_t offset : offsets) blocks.push_back(medium.ReadBytes({offset, kBlockSize}));
    write();
    scheduler.RunFor(20s);
    for (size_t index = 0; index < offsets.size(); ++index)
      medium.WriteBytes(offsets[index], blocks[index].span());
  }

  // Makes the store move all logged checksums to their pages.
  void WriteChecksumPages() {
    FillRange({0, 64 * kMiB}, 9, kSecondReplica);
    scheduler.RunFor(20s);
  }

  const StoreLayout layout_ = ChooseLayout(disk->GetSize());
  const ReservedArea area_ = GetReservedArea();
  const uint64_t data_offset_ = layout_.GetExtentOffset(0);
  const uint64_t journal_offset_ = layout_.GetSegmentOffset(0);
};

TEST_F(DamageTest, FlippedBitFailsOnlyItsSectorUntilThatIsOverwritten) {
  FillRange({0, kMiB}, 1);
  scheduler.RunFor(300ms);
  FlipBits(data_offset_ + 600);
  FlipBits(data_offset_ + kMiB - 1, 0x80);
  for (int mount_count = 0; mount_count < 3; ++mount_count) {
    EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}),
                ElementsAre(ByteRange{512, 512}, ByteRange{kMiB - 512, 512}));
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {1024, kMiB - 1536}, 1));
    Remount();
  }
  FillRange({0, 512}, 1);  // Its write-back reads and rewrites the damaged sector.
  ASSERT_TRUE(WriteZeroes(kFirstReplica, {kMiB - 512, 512}).ok());
  Remount();
  EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(ByteRange{512, 512}));
  FillRange({512, 512}, 1);
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB - 512}, 1));
}

TEST_F(DamageTest, DetectsBothEndsOfAMisdirectedWrite) {
  FillRange({0, kMiB}, 1);
  LoseWrites({data_offset_}, [&] { FillRange({0, kBlockSize}, 2); });
  medium.WriteBytes(data_offset_ + 64 * kKiB, CreateFilledBuffer(kBlockSize, 2).span());
  for (int mount_count = 0; mount_count < 2; ++mount_count) {
    EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}),
                ElementsAre(ByteRange{0, kBlockSize}, ByteRange{64 * kKiB, kBlockSize}));
    Remount();
  }
}

// Each block that the store writes during a checkpoint is, in turn, lost and corrupted.
TEST_F(DamageTest, NoSingleFaultGivesWrongDataOrPreventsAMount) {
  constexpr uint64_t kStride = 128 * kKiB;
  for (const uint64_t filler_size : {uint64_t{0}, 64 * kMiB}) {  // The second makes it write checksum pages.
    ASSERT_TRUE(WriteZeroes(kFirstReplica, {0, kGiB}).ok());
    FillRange({0, 4 * kStride}, 1);
    Remount();
    SimulatedMedium old_medium(scheduler);
    old_medium.RestoreSnapshot(medium.TakeSnapshot());
    std::set<uint64_t> offsets;
    disk->options().observe_operation = [&](const auto& operation) {
      if (operation.kind == Kind::kWrite && operation.traffic_class == TrafficClass::kMetadata)
        offsets.insert(operation.range.offset);
    };
    for (uint64_t offset = kStride; offset < kMiB; offset += kStride) FillRange({offset, kBlockSize}, 2);
    ASSERT_TRUE(WriteZeroes(kFirstReplica, {0, kBlockSize}).ok());
    FillRange({kMiB, filler_size}, 3);
    scheduler.RunFor(20s);
    const SparseImage image = medium.TakeSnapshot();
    int damaged_count = 0;
    for (const uint64_t fault_offset : offsets) {
      for (const bool is_lost : {false, true}) {
        SCOPED_TRACE(testing::Message() << "fault_offset=" << fault_offset << " is_lost=" << is_lost);
        RestoreSnapshot(image);
        is_lost ? medium.WriteBytes(fault_offset, old_medium.ReadBytes({fault_offset, kBlockSize}).span())
                : FlipBits(fault_offset + 30);
        ASSERT_EQ(Mount(), absl::OkStatus());
        EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
        for (ByteRange block{0, kBlockSize}; block.offset < kMiB; block.offset += kStride) {
          const bool is_damaged = !FindDamage(kFirstReplica, block).empty();
          EXPECT_TRUE(is_damaged || IsFilledWith(kFirstReplica, block, block.offset == 0 ? 0 : 2));
          damaged_count += is_damaged;
        }
      }
    }
    EXPECT_GT(damaged_count, 0);
  }
}

TEST_F(DamageTest, DetectsALostWriteOfBothCopiesOfTheTable) {
  FillRange({0, kBlockSize}, 1);
  Remount();
  LoseWrites(area_.ListTablePageOffsets({0}), [&] { FillRange({kBlockSize, kBlockSize}, 2); });
  EXPECT_TRUE(absl::IsDataLoss(LosePowerAndMount()));
}

TEST_F(DamageTest, PagesOfAnUnfinishedCheckpointDoNotHideALostWriteOfTheTable) {
  const uint64_t second_page_offset = kTableEntriesPerPage * layout_.extent_size;
  for (uint64_t offset = 0; offset <= second_page_offset; offset += layout_.extent_size)
    FillRange({offset, kBlockSize}, 1);
  Remount();
  LoseWrites(area_.ListTablePageOffsets({1}), [&] { FillRange({second_page_offset, 2 * kBlockSize}, 2); });
  const Buffer first_page = medium.ReadBytes({layout_.GetTablePageOffset(0), kBlockSize});
  FillRange({kBlockSize, kBlockSize}, 3);
  ASSERT_TRUE(scheduler.RunUntil([&] {
    return !std::ranges::equal(medium.ReadBytes({layout_.GetTablePageOffset(0), kBlockSize}).span(),
                               first_page.span());
  }));
  Crash(/*loses_power=*/false);
  EXPECT_TRUE(absl::IsDataLoss(Mount()));
}

TEST_F(DamageTest, DetectsALostWriteOfDataAndOfBothCopiesOfItsChecksums) {
  FillRange({0, kBlockSize}, 1);
  Remount();
  LoseWrites({data_offset_, area_.GetLogBlockOffset(0, 1), area_.GetLogBlockOffset(1, 1)}, [&] {
    FillRange({0, kBlockSize}, 2);
  });
  Remount();
  EXPECT_TRUE(store->HasLostWrites(kFirstReplica));
  ASSERT_TRUE(SetMetadata(kFirstReplica, "checked").ok());
  Remount();
  EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
}

TEST_F(DamageTest, LossOfALogBlockStaysKnownIfItsMountCrashes) {
  FillRange({0, kBlockSize}, 1);
  Remount();
  FillRange({kMiB, kBlockSize}, 1);  // Changes the extent table, so the mount commits in two steps.
  for (const uint64_t copy : {0, 1}) FlipBits(area_.GetLogBlockOffset(copy, 0));
  const SparseImage image = medium.TakeSnapshot();
  for (int write_count = 0; write_count < 3; ++write_count) {
    RestoreSnapshot(image);
    disk->options().should_fail = [this, remaining_count = write_count](const auto& operation) mutable {
      const ByteRange slots{layout_.GetCheckpointOffset(0), 2 * layout_.GetCheckpointSlotSize()};
      if (operation.kind != Kind::kWrite) return false;
      return (remaining_count -= operation.range.Overlaps(slots)) < 0;
    };
    ASSERT_FALSE(Mount().ok());
    Remount();
    EXPECT_TRUE(store->HasLostWrites(kFirstReplica)) << "write_count=" << write_count;
  }
}

TEST_F(DamageTest, DamagedJournalPayloadAffectsOnlyItsSector) {
  FillRange({0, kBlockSize}, 1);
  FillRange({0, kBlockSize}, 2, kSecondReplica);
  const WriteMark mark = store->GetWriteMark();
  FlipBits(journal_offset_ + kBlockSize);
  Remount();
  EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(ByteRange{0, 512}));
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {512, kBlockSize - 512}, 1));
  EXPECT_TRUE(IsFilledWith(kSecondReplica, {0, kBlockSize}, 2));
  EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
  EXPECT_TRUE(IsMarkCovered(mark, store->GetMountHistory()));
}

TEST_F(DamageTest, LostJournalRecordFlagsEveryReplicaAndKeepsTheOtherData) {
  FillRange({0, kBlockSize}, 1);
  FillRange({0, kBlockSize}, 2, kSecondReplica);
  FlipBits(journal_offset_ + 60);
  Remount();
  ASSERT_TRUE(SetMetadata(kSecondReplica, "checked").ok());
  Remount();
  EXPECT_TRUE(store->HasLostWrites(kFirstReplica));
  EXPECT_FALSE(store->HasLostWrites(kSecondReplica));
  EXPECT_TRUE(IsFilledWith(kSecondReplica, {0, kBlockSize}, 2));
}

TEST_F(DamageTest, DamageToTheLastBatchUncoversItsMark) {
  FillRange({0, kBlockSize}, 1);
  const WriteMark mark = store->GetWriteMark();
  FlipBits(journal_offset_ + kBlockSize);
  Remount();
  EXPECT_FALSE(IsMarkCovered(mark, store->GetMountHistory()));
}

TEST_F(DamageTest, StoredMarkExposesTheLossOfEveryBatch) {
  for (const Duration interval : {10ms, 110ms}) {  // A busy store, then an idle one.
    ASSERT_TRUE(SetMetadata(kFirstReplica, "checked").ok());
    Remount();
    ASSERT_FALSE(store->HasLostWrites(kFirstReplica));
    for (int write_count = interval == 10ms ? 55 : 1; write_count > 0; --write_count) {
      FillRange({0, kBlockSize}, 1);
      scheduler.RunFor(interval);
    }
    medium.WriteBytes(journal_offset_, Buffer::AllocateZeroed(layout_.segment_size).span());
    Remount();
    EXPECT_TRUE(store->HasLostWrites(kFirstReplica));
  }
}

TEST_F(DamageTest, StoredMarkExposesDamageToTheLastPayload) {
  FillRange({0, kBlockSize}, 1);
  scheduler.RunFor(60ms);
  FlipBits(journal_offset_ + kBlockSize);
  Remount();
  EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(ByteRange{0, 512}));
  EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
}

TEST_F(DamageTest, UnreadableLastBatchIsNoTornWrite) {
  FillRange({0, kBlockSize}, 1);
  const WriteMark mark = store->GetWriteMark();
  const SparseImage image = medium.TakeSnapshot();
  for (const bool is_header : {false, true}) {
    RestoreSnapshot(image);
    FailRange(Kind::kRead, {journal_offset_ + (is_header ? 0 : kBlockSize), 1});
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_EQ(store->MayLackLastWrites(kFirstReplica), is_header);
    EXPECT_EQ(IsMarkCovered(mark, store->GetMountHistory()), !is_header);
    EXPECT_EQ(FindDamage(kFirstReplica, {0, kMiB}).empty(), is_header);
  }
}

TEST_F(DamageTest, UnreadableBlockAfterTheLastBatchLosesNothing) {
  FillRange({0, kBlockSize}, 1);
  const WriteMark mark = store->GetWriteMark();
  Crash(/*loses_power=*/true);
  FailRange(Kind::kRead, {journal_offset_ + 2 * kBlockSize, 1});
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
  EXPECT_TRUE(IsMarkCovered(mark, store->GetMountHistory()));
  Remount();
  EXPECT_TRUE(store->MayLackLastWrites(kFirstReplica));
}

TEST_F(DamageTest, MountKeepsAnUnreadableJournalUnlessItMayDiscardIt) {
  mount_options.accepts_unreadable_journal = false;
  FillRange({0, kBlockSize}, 1);
  for (const uint64_t offset : {journal_offset_, journal_offset_ + kBlockSize}) {
    Crash(/*loses_power=*/true);
    FailRange(Kind::kRead, {offset, 1});
    EXPECT_TRUE(absl::IsAborted(Mount()));
  }
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kBlockSize}, 1));
}

TEST_F(DamageTest, UnreadableBatchAfterAnUnwrittenOneIsNotDiscardedSilently) {
  mount_options.accepts_unreadable_journal = false;
  disk->options().get_extra_latency = [this](const SimulatedDiskOperation& operation) {
    return operation.range.offset == journal_offset_ ? 100s : 0s;
  };
  store->Write(kFirstReplica, kBlockSize, CreateFilledBuffer(kBlockSize, 2), {}, [](const absl::Status&) {});
  scheduler.RunFor(10ms);
  FillRange({0, kBlockSize}, 1);
  Crash(/*loses_power=*/true);
  medium.WriteBytes(journal_offset_, Buffer::AllocateZeroed(2 * kBlockSize).span());
  FailRange(Kind::kRead, {journal_offset_ + 2 * kBlockSize, 1});
  EXPECT_TRUE(absl::IsAborted(Mount()));
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kBlockSize}, 1));
}

TEST_F(DamageTest, StoredMarkOutlastsAFailedLostOrRemappedWrite) {
  enum class Fault { kFailed, kLost, kRemapped };
  for (const Fault fault : {Fault::kFailed, Fault::kLost, Fault::kRemapped}) {
    ASSERT_TRUE(SetMetadata(kFirstReplica, "checked").ok());
    Remount();
    FillRange({0, kBlockSize}, 1);
    if (fault == Fault::kLost) {
      disk->options().observe_operation = [this](const auto&) { FlipBits(kStoredMarkOffset); };
    } else {
      FailRange(Kind::kWrite, {kStoredMarkOffset, fault == Fault::kFailed ? kMiB : 1});
    }
    scheduler.RunFor(200ms);
    if (fault == Fault::kLost) FlipBits(kStoredMarkOffset + 1);
    disk->options() = {};
    scheduler.RunFor(1s);
    medium.WriteBytes(journal_offset_, Buffer::AllocateZeroed(layout_.segment_size).span());
    Remount();
    EXPECT_TRUE(store->HasLostWrites(kFirstReplica)) << "fault=" << static_cast<int>(fault);
  }
}

TEST_F(DamageTest, DetectsTheLossOfTheRemapTable) {
  FailRange(Kind::kWrite, {data_offset_, 1});
  FillRange({0, kMiB}, 1);
  scheduler.RunFor(20s);
  for (const uint64_t slot : {0, 1}) FlipBits(kRemapTableOffset + slot * kRemapSlotSize);
  Remount();
  EXPECT_TRUE(store->HasLostWrites(kFirstReplica));
}

TEST_F(DamageTest, LostWritesOfASectorAndItsChecksumPageAreDamage) {
  FillRange({0, kDataSizePerBlockPage}, 1);
  WriteChecksumPages();
  const uint64_t page_offset = area_.GetSlotOffset(0);
  disk->options().observe_operation = [&, page = medium.ReadBytes({page_offset, kBlockSize})](const auto&) {
    medium.WriteBytes(page_offset, page.span());
  };
  LoseWrites({data_offset_, page_offset}, [&] {
    FillRange({0, kBlockSize}, 2);
    WriteChecksumPages();
  });
  EXPECT_THAT(store->GetSuspectRanges(), ElementsAre(Key(kFirstReplica)));
  Remount();
  EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(ByteRange{0, kBlockSize}));
}

TEST_F(DamageTest, SectorAndChecksumPageThatRevertAfterTheReadBackAreDamage) {
  FillRange({0, kMiB}, 1);
  WriteChecksumPages();
  for (const bool remounts_first : {false, true}) {
    if (remounts_first) Remount();
    LoseWrites({data_offset_, area_.GetSlotOffset(0)}, [&] {
      FillRange({0, kBlockSize}, 2 + remounts_first);
      WriteChecksumPages();
    });
    // Neither a mount nor the next write of the page makes the old checksums valid.
    for (int mount_count = 0; mount_count < 2; ++mount_count) {
      EXPECT_THAT(FindDamage(kFirstReplica, {0, kBlockSize}), ElementsAre(ByteRange{0, kBlockSize}));
      FillRange({kBlockSize, kBlockSize}, 4);
      Remount();
      EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
      WriteChecksumPages();
    }
    for (uint64_t offset = 0; offset < kMiB; offset += kBlockSize) FillRange({offset, kBlockSize}, 1);
    WriteChecksumPages();
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB}, 1));
  }
}

TEST_F(DamageTest, VersionOfAChecksumPageSurvivesOneRevertedCopyAndExposesTwo) {
  FillRange({0, kMiB}, 1);
  WriteChecksumPages();
  const SparseImage image = medium.TakeSnapshot();
  for (const std::vector<uint64_t>& copies : {std::vector<uint64_t>{0}, {1}, {0, 1}}) {
    RestoreSnapshot(image);
    ASSERT_EQ(Mount(), absl::OkStatus());
    std::vector<uint64_t> offsets{data_offset_, area_.GetSlotOffset(0)};
    for (const uint64_t copy : copies) offsets.push_back(area_.GetVersionBlockOffset(copy, 0));
    LoseWrites(offsets, [&] {
      FillRange({0, kBlockSize}, 2);
      WriteChecksumPages();
    });
    Remount();
    EXPECT_EQ(store->HasLostWrites(kFirstReplica), copies.size() == 2);
    if (copies.size() == 2) continue;
    FlipBits(area_.GetVersionBlockOffset(1 - copies.front(), 0));  // The mount has repaired the other copy.
    Remount();
    EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
    EXPECT_THAT(FindDamage(kFirstReplica, {0, kBlockSize}), ElementsAre(ByteRange{0, kBlockSize}));
  }
}

TEST(PageVersionTableTest, PassAfterTheCheckpointDoesNotHideALostWrite) {
  StoreHarness harness({.size = kGiB});
  const ReservedArea area = harness.GetReservedArea();
  RetryingDisk disk(*harness.loop, *harness.disk);
  PageVersionTable table(disk, area, /*checksum_seed=*/1);
  const auto store_version = [&](uint64_t page_index, PageVersion version) {
    table.SetVersion(page_index, version);
    table.WriteDirtyBlocks(/*max_concurrency=*/1, [] {});
    harness.scheduler.RunFor(1s);
  };
  store_version(kVersionsPerBlock, 1);
  const VersionTableSummary summary = table.GetSummary();
  store_version(0, 2);
  const auto is_complete = [&] {
    PageVersionTable loaded_table(disk, area, /*checksum_seed=*/1);
    return harness.AwaitResult<bool>([&](auto done) { loaded_table.LoadTable(summary, done); });
  };
  EXPECT_TRUE(is_complete());
  for (const uint64_t copy : {0, 1})
    harness.medium.WriteBytes(area.GetVersionBlockOffset(copy, 1), Buffer::AllocateZeroed(kBlockSize).span());
  EXPECT_FALSE(is_complete());
}

TEST_F(DamageTest, FlippedBitInAChecksumPageDamagesNothingAndTwoDamageOneBlock) {
  FillRange({0, kMiB}, 1);
  WriteChecksumPages();
  FlipBits(area_.GetSlotOffset(0), 1);  // A bit of the version.
  FlipBits(area_.GetSlotOffset(0) + sizeof(BlockEntry), 2);
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB}, 1));
  FlipBits(area_.GetSlotOffset(0) + sizeof(BlockEntry), 4);
  Remount();
  EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(ByteRange{kBlockSize, kBlockSize}));
}

TEST_F(DamageTest, LogBlockOfAnUnfinishedCheckpointIsNotLoaded) {
  FillRange({0, kBlockSize}, 1);
  const SparseImage early_image = medium.TakeSnapshot();
  FillRange({0, kBlockSize}, 2);
  const SparseImage late_image = medium.TakeSnapshot();
  for (const uint64_t copy : {0, 1}) {
    const ByteRange block{area_.GetLogBlockOffset(copy, 0), kBlockSize};
    RestoreSnapshot(early_image);
    ASSERT_EQ(Mount(), absl::OkStatus());
    const Buffer unfinished_block = medium.ReadBytes(block);
    RestoreSnapshot(late_image);
    ASSERT_EQ(Mount(), absl::OkStatus());
    medium.WriteBytes(block.offset, unfinished_block.span());
    Crash(/*loses_power=*/true);
    disk->options().get_extra_latency = [=](const auto& operation) {
      return operation.range.Overlaps(block) ? 1s : 0s;
    };
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kBlockSize}, 2)) << "copy=" << copy;
  }
}

TEST_F(DamageTest, UnconfirmedDirectWriteSurvivesAnUnreadableBlock) {
  FillRange({0, 64 * kKiB}, 1);
  const WriteMark mark = store->GetWriteMark();
  Crash(/*loses_power=*/true);
  FailRange(Kind::kRead, {data_offset_, 1});
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_TRUE(IsMarkCovered(mark, store->GetMountHistory()));
  EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(ByteRange{0, kBlockSize}));
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {kBlockSize, 64 * kKiB - kBlockSize}, 1));
}

TEST_F(DamageTest, SkippedWriteIsReportedUntilTheNextWrite) {
  ASSERT_TRUE(Write(kFirstReplica, kMiB, CreateFilledBuffer(kBlockSize, 1), {.sequence = 5}).ok());
  store->Write(kFirstReplica, 0, CreateFilledBuffer(64 * kKiB, 1), {.sequence = 6}, [](absl::Status) {});
  ASSERT_TRUE(Write(kFirstReplica, kMiB, CreateFilledBuffer(kBlockSize, 2), {.sequence = 7}).ok());
  scheduler.RunFor(5ms);
  FlipBits(data_offset_ + layout_.extent_size);
  for (int mount_count = 0; mount_count < 2; ++mount_count) {
    Remount();
    EXPECT_EQ(store->GetLastWriteSequence(kFirstReplica), 7);
    EXPECT_EQ(store->GetIntactWriteSequence(kFirstReplica), 5);
    EXPECT_EQ(store->GetIntactWriteSequence(kSecondReplica), std::nullopt);
  }
  ASSERT_TRUE(Write(kFirstReplica, 0, CreateFilledBuffer(kBlockSize, 3), {.sequence = 0}).ok());
  Remount();
  EXPECT_EQ(store->GetIntactWriteSequence(kFirstReplica), 5);
  EXPECT_EQ(store->GetReplayedWrites(kFirstReplica)->writes.back().sequence, 7);
  ASSERT_TRUE(Write(kFirstReplica, 0, CreateFilledBuffer(kBlockSize, 3), {.sequence = 8}).ok());
  Remount();
  EXPECT_EQ(store->GetIntactWriteSequence(kFirstReplica), std::nullopt);
}

TEST_F(DamageTest, WriteThatLosesOneOfItsRecordsIsNotIntact) {
  ASSERT_TRUE(Write(kFirstReplica, kMinExtentSize - kBlockSize, CreateFilledBuffer(2 * kBlockSize, 1),
                    {.sequence = 5})
                  .ok());
  FlipBits(journal_offset_ + 2 * kBlockSize);
  Remount();
  EXPECT_EQ(store->GetIntactWriteSequence(kFirstReplica), 4);
}

TEST_F(DamageTest, DamagedCheckpointSlotLosesNothingAfterTheJournalIsReused) {
  FillRange({0, kBlockSize}, 1);
  scheduler.RunFor(20s);
  FillRange({kBlockSize, kBlockSize}, 1);
  const SparseImage image = medium.TakeSnapshot();
  for (const uint64_t damaged_slot : {0, 1}) {
    RestoreSnapshot(image);
    FlipBits(layout_.GetCheckpointOffset(damaged_slot));
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_FALSE(store->HasLostWrites(kFirstReplica));
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, 2 * kBlockSize}, 1));
  }
}

TEST_F(DamageTest, DamagedMarkerLosesNothing) {
  FillRange({0, kBlockSize}, 1);
  FlipBits(layout_.GetMarkerOffset(0));
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kBlockSize}, 1));
}

TEST_F(DamageTest, RangeStoredAsUnreadableStaysSoUntilItIsOverwritten) {
  const ByteRange range{kSectorSize, 2 * kBlockSize};
  ASSERT_TRUE(AwaitResult([&](auto done) { store->WriteUnreadable(kFirstReplica, range, {}, done); }).ok());
  for (int mount_count = 0; mount_count < 3; ++mount_count) {
    EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(range));
    EXPECT_THAT(store->GetAllocatedRanges(kFirstReplica, range), ElementsAre(range));
    Remount();
  }
  FillRange(range, 1);
  EXPECT_TRUE(IsFilledWith(kFirstReplica, range, 1));
}

TEST_F(DamageTest, UnreadableBlockKeepsSectorWritesAndHealsWhenOverwritten) {
  FillRange({0, kMiB}, 1);
  Remount();
  for (const uint64_t offset : {512, 2560}) FillRange({offset, 512}, 2);
  auto remount_with_fault = [&] {
    Crash(/*loses_power=*/true);
    FailRange(Kind::kRead, {data_offset_, 1});
    ASSERT_EQ(Mount(), absl::OkStatus());
  };
  remount_with_fault();
  EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}),
              ElementsAre(ByteRange{0, 512}, ByteRange{1024, 1536}, ByteRange{3072, 1024}));
  for (const uint64_t offset : {512, 2560}) EXPECT_TRUE(IsFilledWith(kFirstReplica, {offset, 512}, 2));
  FillRange({0, kBlockSize}, 1);
  remount_with_fault();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB}, 1));
}

TEST_F(DamageTest, UnreadableBlockUnderSectorWritesKeepsItsOtherSectors) {
  FillRange({0, kBlockSize}, 1);
  Remount();
  for (const uint64_t sector : {1, 5}) FillRange({sector * kSectorSize, kSectorSize}, 2);
  for (int mount_count = 0; mount_count < 2; ++mount_count) {
    Crash(/*loses_power=*/true);
    FailRange(Kind::kRead, {data_offset_, 1});
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_FALSE(Read(kFirstReplica, {0, kBlockSize}).ok());
    WriteChecksumPages();
    EXPECT_THAT(store->GetSuspectRanges(), ElementsAre(Key(kFirstReplica)));
  }
  disk->options().should_fail = nullptr;
  scheduler.RunFor(6s);
  EXPECT_THAT(store->GetSuspectRanges(), IsEmpty());
  Remount();
  for (uint64_t sector = 0; sector < kBlockSize / kSectorSize; ++sector)
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {sector * kSectorSize, kSectorSize}, sector % 4 == 1 ? 2 : 1));
}

TEST_F(DamageTest, MoreUnreadableBlocksThanACheckpointRetainsLoseNothing) {
  for (const uint64_t size : {512 * kKiB, 2 * kMiB}) {
    FillRange({0, size}, 1);
    const bool has_enough_spares = size / kBlockSize < store->GetUsage().spare_block_count;
    Remount();
    FailRange(Kind::kRead, {data_offset_, size});
    for (uint64_t offset = 0; offset < size; offset += kBlockSize) FillRange({offset, kSectorSize}, 2);
    scheduler.RunFor(10s);
    EXPECT_THAT(store->GetSuspectRanges(), ElementsAre(Key(kFirstReplica)));
    if (has_enough_spares) {
      EXPECT_THAT(store->GetSuspectRanges()[kFirstReplica].GetRuns(), ElementsAre(ByteRange{0, size}));
      for (uint64_t offset = 0; offset < layout_.GetJournalSize(); offset += kBlockSize)
        FillRange({offset % size, kSectorSize}, 2);
      Crash(/*loses_power=*/true);
      FailRange(Kind::kRead, {data_offset_, size});
      ASSERT_EQ(Mount(), absl::OkStatus());
    }
    Remount();
    for (uint64_t offset = 0; offset < size; offset += kBlockSize) {
      EXPECT_TRUE(IsFilledWith(kFirstReplica, {offset, kSectorSize}, 2));
      EXPECT_TRUE(IsFilledWith(kFirstReplica, {offset + kSectorSize, kBlockSize - kSectorSize}, 1));
    }
    ASSERT_TRUE(WriteZeroes(kFirstReplica, {0, size}).ok());
    Remount();
  }
}

TEST_F(DamageTest, UnreadableChecksumPageIsNeitherCachedNorOverwritten) {
  FillRange({0, kDataSizePerBlockPage + kMiB}, 1);
  WriteChecksumPages();
  Remount();
  FailRange(Kind::kRead, {area_.GetSlotOffset(0), 1});
  const ByteRange last_part{kDataSizePerBlockPage - 512 * kKiB, 512 * kKiB};
  EXPECT_THAT(FindDamage(kFirstReplica, {last_part.offset, kMiB}), ElementsAre(last_part));
  FillRange({0, kBlockSize}, 2);
  for (int count = 0; count < 3; ++count) WriteChecksumPages();  // The log wraps.
  EXPECT_THAT(store->GetSuspectRanges(), ElementsAre(Key(kFirstReplica)));
  disk->options().should_fail = nullptr;
  for (int mount_count = 0; mount_count < 2; ++mount_count) {
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kBlockSize}, 2));
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {kBlockSize, kMiB - kBlockSize}, 1));
    Remount();
  }
}

TEST_F(DamageTest, MoreUnreadableChecksumPagesThanTheLogRetainsLoseNothing) {
  constexpr uint64_t kSize = 90 * kMiB;
  constexpr uint64_t kOldSize = 8 * kKiB;  // At the start of each extent.
  const ByteRange pages{area_.GetSlotOffset(0), kSize / kDataSizePerBlockPage * kBlockSize};
  FillRange({0, kSize}, 1);
  SweepChecksumLog(*this);
  for (const uint8_t value : {2, 3}) {
    FailRange(Kind::kRead, pages);
    for (uint64_t offset = 0; offset < kSize; offset += kMinExtentSize)
      FillRange({offset + kOldSize, kMinExtentSize - kOldSize}, value);
    EXPECT_THAT(store->GetSuspectRanges(), ElementsAre(Key(kFirstReplica)));
    Crash(/*loses_power=*/true);
    FailRange(Kind::kRead, pages);
    ASSERT_EQ(Mount(), absl::OkStatus());
  }
  for (uint64_t offset = 0; offset < kSize; offset += kMinExtentSize)
    ASSERT_TRUE(IsFilledWith(kFirstReplica, {offset + kOldSize, kMinExtentSize - kOldSize}, 3));
  FillRange({0, kBlockSize}, 1);
  Remount();
  for (uint64_t offset = 0; offset < kSize; offset += kMinExtentSize)
    ASSERT_TRUE(IsFilledWith(kFirstReplica, {offset, kOldSize}, 1)) << "offset=" << offset;
  scheduler.RunFor(20s);
  EXPECT_THAT(store->GetSuspectRanges(), IsEmpty());
}

TEST_F(DamageTest, UnreadableChecksumPageHealsWhenItsDataIsOverwritten) {
  FillRange({0, 2 * kBlockSize}, 1);
  WriteChecksumPages();
  FailRange(Kind::kRead, {area_.GetSlotOffset(0), 1});
  FillRange({0, kBlockSize}, 2);
  WriteChecksumPages();
  EXPECT_THAT(store->GetSuspectRanges(), testing::Contains(Key(kFirstReplica)));
  FillRange({kBlockSize, kBlockSize}, 2);
  scheduler.RunFor(20s);
  EXPECT_THAT(store->GetSuspectRanges(), IsEmpty());
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, 2 * kBlockSize}, 2));
}

TEST_F(DamageTest, ScrubRepairsTheStoredCopyOfCachedChecksums) {
  FillRange({0, kMiB}, 1);
  WriteChecksumPages();
  ASSERT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB}, 1));
  FlipBits(area_.GetSlotOffset(0));
  ASSERT_TRUE(AwaitResult<absl::StatusOr<Buffer>>([&](auto done) {
                store->ReadAndScrub(kFirstReplica, {0, kMiB}, TrafficClass::kBackground, done);
              }).ok());
  scheduler.RunFor(6s);
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB}, 1));
}

TEST_F(DamageTest, BlockThatFailsThreeReadsKeepsItsOtherSectorsUnderASectorWrite) {
  FillRange({0, kBlockSize}, 1);
  Remount();
  FillRange({512, 512}, 2);
  int failure_count = 0;
  disk->options().should_fail = [&](const auto& operation) {
    return operation.kind == Kind::kRead && operation.range.offset == data_offset_ && ++failure_count <= 3;
  };
  scheduler.RunFor(20s);
  EXPECT_EQ(failure_count, 4);
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, 512}, 1) && IsFilledWith(kFirstReplica, {512, 512}, 2) &&
              IsFilledWith(kFirstReplica, {1024, 3072}, 1));
}

TEST_F(DamageTest, WriteDoesNotShareTheErrorOfAnEarlierAttempt) {
  disk->options().min_latency = disk->options().max_latency = 100ms;
  FailRange(Kind::kWrite, {0, disk->GetSize()});
  ASSERT_FALSE(Write(kFirstReplica, 0, CreateFilledBuffer(kBlockSize, 1)).ok());
  scheduler.RunFor(80ms);  // A retry is in flight, and will fail.
  disk->options().should_fail = nullptr;
  FillRange({kMiB, kBlockSize}, 2);
}

TEST_F(DamageTest, FailureOfTheWholeDeviceDamagesNothing) {
  FillRange({0, kMiB}, 1);
  FillRange({512, 512}, 1);
  disk->options().should_fail = [](const auto&) { return true; };
  EXPECT_TRUE(absl::IsInternal(Read(kFirstReplica, {0, kMiB}).status()));
  scheduler.RunFor(60s);
  disk->options().should_fail = nullptr;
  scheduler.RunFor(20s);
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB}, 1));
  EXPECT_EQ(store->GetUsage().remapped_block_count, 0);
}

TEST_F(DamageTest, UnwritableBlockNeitherFillsTheJournalNorPreventsAMount) {
  uint8_t value = 0;
  for (const uint64_t offset : {data_offset_, journal_offset_, layout_.GetMarkerOffset(0),
                                layout_.GetCheckpointOffset(0), layout_.GetTablePageOffset(0)}) {
    FailRange(Kind::kWrite, {offset, 1});
    ++value;
    for (uint64_t size = 0; size < 2 * layout_.GetJournalSize(); size += kMiB) FillRange({0, kMiB}, value);
    FillRange({value * kMiB, kBlockSize}, value);
    Crash(/*loses_power=*/true);
    FailRange(Kind::kWrite, {offset, 1});
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, kMiB}, value));
    EXPECT_EQ(store->GetUsage().remapped_block_count, value);
  }
}

TEST_F(DamageTest, WriteFailsWhenNoSpareBlockIsLeft) {
  const uint64_t spare_size = store->GetUsage().spare_block_count * kBlockSize;
  FailRange(Kind::kWrite, {data_offset_, 16 * kMiB});
  FillRange({0, spare_size}, 1);
  EXPECT_EQ(store->GetUsage().spare_block_count, 0);
  EXPECT_FALSE(Write(kFirstReplica, 8 * kMiB, CreateFilledBuffer(kMiB, 2)).ok());
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, spare_size}, 1));
}

TEST_F(DamageTest, DiskWithMoreBadBlocksThanSpareBlocksMountsReadOnly) {
  constexpr uint64_t kSize = 2 * kMiB;
  FillRange({0, kSize}, 1);
  Remount();
  for (uint64_t offset = 0; offset < kSize; offset += kBlockSize) FillRange({offset, kSectorSize}, 2);
  for (const Kind kind : {Kind::kWrite, Kind::kRead}) {
    Crash(/*loses_power=*/true);
    FailRange(kind, {data_offset_, kSize});
    mount_options = {};
    mount_options.space_error = Mount();
    ASSERT_TRUE(IsSpareExhaustion(mount_options.space_error)) << mount_options.space_error;
    mount_options.is_read_only = true;
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {kSize - kBlockSize, kSectorSize}, 2));
    EXPECT_FALSE(Write(kFirstReplica, 0, CreateFilledBuffer(kBlockSize, 3)).ok());
  }
}

TEST_F(DamageTest, RequestsThatMissTheChecksumCacheTakeOneDiskRound) {
  constexpr uint64_t kSize = 100 * kMiB;
  FillRange({0, kSize}, 1);
  SweepChecksumLog(*this);
  disk->options().min_latency = disk->options().max_latency = 1ms;
  uint64_t read_count = 0;
  disk->options().observe_operation = [&](const auto& operation) {
    read_count += operation.kind == Kind::kRead;
  };
  const MonotonicTime start_time = scheduler.GetTime();
  for (uint64_t offset = 0; offset < kSize; offset += kMiB) {
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {offset, kBlockSize}, 1));
    FillRange({offset + 512 * kKiB, kSectorSize}, 1);
  }
  EXPECT_EQ(scheduler.GetTime() - start_time, 200ms);
  EXPECT_GE(read_count, kSize / kMiB + kSize / kDataSizePerBlockPage);
  Remount();
  ForEachPart({0, kSize}, kMiB, [&](ByteRange part) { EXPECT_TRUE(IsFilledWith(kFirstReplica, part, 1)); });
}

TEST_F(DamageTest, TornWriteOverOldPoisonIsNotCorruption) {
  const ByteRange extent_range{0, kMinExtentSize};
  ASSERT_TRUE(
      AwaitResult([&](auto done) { store->WriteUnreadable(kSecondReplica, extent_range, {}, done); }).ok());
  FillRange(extent_range, 1);
  const Buffer poison = medium.ReadBytes({data_offset_, kBlockSize});
  ASSERT_TRUE(DeleteReplica(kSecondReplica).ok());
  Remount();
  scheduler.RunFor(1s);  // The next write relocates to the extent that held the poison.
  FillRange(extent_range, 2);
  ASSERT_EQ(medium.ReadBytes({data_offset_, 1}).data()[0], 2);
  medium.WriteBytes(data_offset_, poison.span());
  Remount();
  EXPECT_TRUE(IsFilledWith(kFirstReplica, extent_range, 1));
}

TEST_F(DamageTest, TornOverwriteThatToleratesItDamagesOnlyTheOldSectorsOfTornBlocks) {
  FillRange({0, 4 * kBlockSize}, 1);
  Remount();
  disk->options().get_extra_latency = [this](const auto& operation) {
    return operation.range.offset == data_offset_ ? 100s : 0s;
  };
  store->Write(kFirstReplica, 0, CreateFilledBuffer(4 * kBlockSize, 2),
               {.traffic_class = TrafficClass::kBackground, .tolerates_torn_blocks = true},
               [](absl::Status) {});
  scheduler.RunFor(10ms);
  Crash(/*loses_power=*/true);
  std::ranges::for_each(
      std::initializer_list<std::pair<ByteRange, uint8_t>>{
          {{0, 4 * kBlockSize}, 1}, {{0, 6 * kKiB}, 2}, {{2 * kBlockSize, kSectorSize}, 2}},
      [this](const auto& write) {
        medium.WriteBytes(data_offset_ + write.first.offset,
                          CreateFilledBuffer(write.first.length, write.second).span());
      });
  for (int mount_count = 0; mount_count < 2; ++mount_count) {
    Remount();
    EXPECT_THAT(FindDamage(kFirstReplica, {0, kMiB}), ElementsAre(ByteRange{6 * kKiB, 2 * kKiB}));
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {0, 6 * kKiB}, 2));
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {2 * kBlockSize, kSectorSize}, 2));
    EXPECT_TRUE(IsFilledWith(kFirstReplica, {2 * kBlockSize + kSectorSize, 2 * kBlockSize - kSectorSize}, 1));
  }
}

TEST_F(DamageTest, PowerLossDuringALargeOverwriteIsNotCorruption) {
  FillRange({0, 4 * kMiB}, 1);
  for (uint8_t value = 2; value < 20; ++value) {
    store->Write(kFirstReplica, 3 * kMiB, CreateFilledBuffer(kMiB, value),
                 {.traffic_class = value % 2 == 0 ? TrafficClass::kGuest : TrafficClass::kBackground},
                 [](absl::Status) {});
    scheduler.RunFor(value * 30us);
    Remount();
    EXPECT_THAT(FindDamage(kFirstReplica, {3 * kMiB, kMiB}), IsEmpty());
  }
}

}  // namespace
}  // namespace sidewinder
