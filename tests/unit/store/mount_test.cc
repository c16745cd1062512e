#include <gmock/gmock.h>

#include "store/checksum.h"
#include "store/journal_format.h"
#include "store/metadata_format.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

using Kind = SimulatedDiskOperation::Kind;
using absl::StatusCode;

constexpr ReplicaId kReplicaId = 7;

class MountTest : public testing::Test, public StoreHarness {
 protected:
  void CreateStore() { SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplicaId).ok()); }

  void WriteBlock(uint64_t offset, uint8_t value) {
    ASSERT_TRUE(Write(kReplicaId, offset, CreateFilledBuffer(kBlockSize, value)).ok());
  }

  void ExpectRefusedUntouched(StatusCode code, const std::string& text, const std::string& server = kServer) {
    Crash(false);
    disk->options().observe_operation = [](const SimulatedDiskOperation& operation) {
      EXPECT_THAT(operation.kind, testing::AnyOf(Kind::kRead, Kind::kFlush));
    };
    const absl::Status status = Mount(server);
    EXPECT_EQ(status.code(), code);
    EXPECT_THAT(std::string(status.message()), testing::HasSubstr(text));
    EXPECT_FALSE(scheduler.RunNextEvent());
  }

  const StoreLayout layout_ = ChooseLayout(disk->GetSize());
};

TEST_F(MountTest, ReportsABlankDisk) { ExpectRefusedUntouched(StatusCode::kNotFound, "blank"); }

TEST_F(MountTest, RefusesForeignData) {
  FlipBits(kHeaderAreaSize - 1);
  ExpectRefusedUntouched(StatusCode::kFailedPrecondition, "foreign data");
}

TEST_F(MountTest, RefusesTheStoreOfAnotherServer) {
  CreateStore();
  ExpectRefusedUntouched(StatusCode::kFailedPrecondition, "server=server0", "server1");
}

TEST_F(MountTest, RefusesTheStoreOfAnotherCluster) {
  CreateStore();
  WriteBlock(0, 1);
  ASSERT_TRUE(AwaitResult([&](auto done) { store->StoreClusterId(5, done); }).ok());
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_EQ(store->GetIdentity().cluster_id, 5);
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));

  FlipBits(0);  // The superblock's copy has the id too.
  mount_options.check_cluster = [](const StoreIdentity& identity, StatusCallback done) {
    done(absl::FailedPreconditionError("cluster_id=" + std::to_string(identity.cluster_id)));
  };
  ExpectRefusedUntouched(StatusCode::kFailedPrecondition, "cluster_id=5");
}

TEST_F(MountTest, RefusesAnUnknownVersion) {
  CreateStore();
  for (const uint64_t offset : {uint64_t{0}, kSuperblockCopyOffset})
    FlipBits(offset + offsetof(MessageHeader, format_version), 3);
  ExpectRefusedUntouched(StatusCode::kFailedPrecondition, "format_version=6");
}

TEST_F(MountTest, RefusesAnUnknownFeature) {
  CreateStore();
  const Buffer sector = medium.ReadBytes({0, kSectorSize});
  auto header = LoadValue<MessageHeader>(sector.span(), 0);
  pb::Superblock extension;
  extension.set_incompatible_features(4);
  ASSERT_TRUE(extension.SerializeToArray(sector.data() + sizeof(header) + header.message_size, 2));
  header.message_size += 2;
  StoreValue(sector.span(), 0, header);
  StoreChecksum(sector.span().first(sizeof(header) + header.message_size), 0);
  medium.WriteBytes(0, sector.span());
  ExpectRefusedUntouched(StatusCode::kFailedPrecondition, "incompatible_features=0x4");
}

TEST_F(MountTest, DetectsACorruptSuperblock) {
  CreateStore();
  for (const uint64_t offset : {uint64_t{0}, kSuperblockCopyOffset})
    FlipBits(offset + sizeof(MessageHeader) + 2);
  ExpectRefusedUntouched(StatusCode::kDataLoss, "superblock");
}

TEST_F(MountTest, RepairsEitherSuperblockFromTheOther) {
  CreateStore();
  WriteBlock(0, 1);
  for (uint64_t position = 0; position < 2 * sizeof(MessageHeader); ++position) {
    for (const uint64_t offset : {uint64_t{0}, kSuperblockCopyOffset}) {
      FlipBits(offset + position);
      ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    }
  }
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));
}

TEST_F(MountTest, RefusesAForeignHeaderBesideTheSuperblockCopy) {
  CreateStore();
  medium.WriteBytes(0, CreateFilledBuffer(kBlockSize, 0x55).span());
  ExpectRefusedUntouched(StatusCode::kFailedPrecondition, "foreign data");
}

TEST_F(MountTest, RepairsASuperblockThatIsZeroedOrReplacedByOtherMetadata) {
  CreateStore();
  WriteBlock(0, 1);
  for (const uint64_t source_offset : {kBlockSize, layout_.GetCheckpointOffset(0)}) {
    medium.WriteBytes(0, medium.ReadBytes({source_offset, kBlockSize}).span());
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus()) << "source_offset=" << source_offset;
    EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));
    EXPECT_TRUE(std::ranges::equal(medium.ReadBytes({0, kSectorSize}).span(),
                                   medium.ReadBytes({kSuperblockCopyOffset, kSectorSize}).span()));
  }
}

TEST_F(MountTest, RefusesAForeignHeaderAfterAZeroedSuperblock) {
  CreateStore();
  medium.WriteBytes(0, Buffer::AllocateZeroed(kSectorSize).span());
  FlipBits(kSectorSize);
  ExpectRefusedUntouched(StatusCode::kFailedPrecondition, "foreign data");
}

TEST(ReservedAreaTest, CopiesOfTheVersionTableAreFarApartAndDoNotOverlap) {
  for (uint64_t disk_size = kMinDiskSize; disk_size < 64 * kGiB; disk_size += AlignUp(disk_size / 16, kMiB)) {
    SCOPED_TRACE(testing::Message() << "disk_size=" << disk_size);
    const ReservedArea area = StoreHarness({.size = disk_size}).GetReservedArea();
    std::set<uint64_t> offsets;
    for (uint64_t block = 0; block < area.GetVersionBlockCount(); ++block) {
      const auto [low_offset, high_offset] =
          std::minmax({area.GetVersionBlockOffset(0, block), area.GetVersionBlockOffset(1, block)});
      ASSERT_GE(high_offset - low_offset, 384 * kKiB);
      offsets.insert({low_offset, high_offset});
    }
    EXPECT_EQ(offsets.size(), 2 * area.GetVersionBlockCount());
  }
}

TEST_F(MountTest, NoSingleUnreadableHeaderBlockPreventsAMount) {
  CreateStore();
  for (uint64_t offset = 0; offset < kHeaderAreaSize; offset += kBlockSize) {
    Crash(false);
    disk->options().should_fail = [=](const auto& operation) {
      return operation.kind == Kind::kRead && operation.range.Overlaps({offset, 1});
    };
    const SparseImage image = medium.TakeSnapshot();
    ASSERT_EQ(Mount(), absl::OkStatus()) << "offset=" << offset;
    EXPECT_FALSE(store->HasLostWrites(kReplicaId));
    RestoreSnapshot(image);
  }
}

TEST_F(MountTest, UnreadableCheckpointsAreNotCorrupt) {
  CreateStore();
  Crash(false);
  disk->options().should_fail = [this](const auto& operation) {
    return operation.range.offset == layout_.GetCheckpointOffset(0) ||
           operation.range.offset == layout_.GetCheckpointOffset(1);
  };
  EXPECT_EQ(Mount().code(), StatusCode::kInternal);
  EXPECT_EQ(LosePowerAndMount(), absl::OkStatus());
}

TEST_F(MountTest, ResumesTrimming) {
  CreateStore();
  for (const Duration delay : {0ms, 5200ms}) {  // Before the checkpoint, and while trimming.
    for (uint64_t offset = 0; offset < 64 * kMiB; offset += kMiB)
      ASSERT_TRUE(Write(kReplicaId, offset, CreateFilledBuffer(kMiB, 1)).ok());
    scheduler.RunFor(20s);
    disk->options().get_extra_latency = [](const auto& operation) {
      return operation.kind == Kind::kWriteZeroes ? 1s : 0s;
    };
    ASSERT_TRUE(DeleteReplica(kReplicaId).ok());
    scheduler.RunFor(delay);
    ASSERT_TRUE(LosePowerAndMount().ok() && LosePowerAndMount().ok());
    scheduler.RunFor(20s);
    EXPECT_EQ(std::ranges::count(medium.ReadBytes({layout_.GetExtentOffset(0), 64 * kMiB}).span(), 0),
              64 * kMiB);
    ASSERT_TRUE(CreateReplica(kReplicaId).ok());
  }
}

TEST_F(MountTest, DetectsCorruptCheckpoints) {
  CreateStore();
  for (const int slot : {0, 1}) FlipBits(layout_.GetCheckpointOffset(slot));
  ExpectRefusedUntouched(StatusCode::kDataLoss, "checkpoints");
}

TEST_F(MountTest, DetectsACorruptExtentTable) {
  CreateStore();
  WriteBlock(0, 1);
  scheduler.RunFor(20s);
  for (const uint64_t offset : GetReservedArea().ListTablePageOffsets({0})) FlipBits(offset + 20);
  ExpectRefusedUntouched(StatusCode::kDataLoss, "extent table");
}

TEST_F(MountTest, DetectsATruncatedDisk) {
  CreateStore();
  EXPECT_TRUE(absl::IsDataLoss(
      DecodeSuperblock(medium.ReadBytes({0, kHeaderAreaSize}), disk->GetSize() / 2).status()));
}

TEST_F(MountTest, InterruptedFormatLeavesABlankOrFormattedDisk) {
  for (int attempt = 0; attempt < 40; ++attempt) {
    RestoreSnapshot({});
    FormatStore(*loop, *disk, {kDiskId, kServer, 1}, [](absl::Status) {});
    for (int count = 0; count < attempt % 4; ++count) scheduler.RunNextEvent();
    EXPECT_THAT(LosePowerAndMount().code(), testing::AnyOf(StatusCode::kOk, StatusCode::kNotFound));
  }
}

TEST_F(MountTest, NewFormatIgnoresTheRemainsOfAnOldStore) {
  CreateStore();
  WriteBlock(0, 1);
  scheduler.RunFor(20s);
  Crash(false);
  medium.WriteBytes(0, Buffer::AllocateZeroed(kHeaderAreaSize).span());
  CreateStore();
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 0));
}

TEST_F(MountTest, CopyThatLacksOneWriteDoesNotCoverItsMark) {
  CreateStore();
  WriteBlock(0, 1);
  const WriteMark copied_mark = store->GetWriteMark();
  const SparseImage copy = medium.TakeSnapshot();
  WriteBlock(0, 2);
  const WriteMark later_mark = store->GetWriteMark();
  ASSERT_TRUE(LosePowerAndMount().ok());
  const WriteMark later_mount_mark = store->GetWriteMark();

  RestoreSnapshot(copy);
  ASSERT_TRUE(Mount().ok());
  for (int count = 0; count < 5; ++count) WriteBlock(0, 3);
  EXPECT_TRUE(IsMarkCovered(copied_mark, store->GetMountHistory()));
  EXPECT_FALSE(IsMarkCovered(later_mark, store->GetMountHistory()));
  EXPECT_FALSE(IsMarkCovered(later_mount_mark, store->GetMountHistory()));
}

TEST_F(MountTest, CopyThatLacksADelayedWriteDoesNotCoverItsMark) {
  CreateStore();
  disk->options().should_fail = [](const auto&) { return true; };
  ASSERT_FALSE(Write(kReplicaId, 0, CreateFilledBuffer(kBlockSize, 1)).ok());
  disk->options().should_fail = nullptr;
  ASSERT_TRUE(SetMetadata(kReplicaId, "overtakes the write").ok());
  const WriteMark copied_mark = store->GetWriteMark();
  const SparseImage copy = medium.TakeSnapshot();
  ASSERT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));
  const WriteMark later_mark = store->GetWriteMark();

  RestoreSnapshot(copy);
  ASSERT_TRUE(Mount().ok());
  EXPECT_TRUE(IsMarkCovered(copied_mark, store->GetMountHistory()));
  EXPECT_FALSE(IsMarkCovered(later_mark, store->GetMountHistory()));
}

TEST_F(MountTest, ReadOnlyMountServesTheJournalAndItsMarkExposesAnOldCopy) {
  CreateStore();
  const SparseImage copy = medium.TakeSnapshot();
  WriteBlock(0, 1);
  Crash(false);
  mount_options.is_read_only = true;
  EXPECT_FALSE(Mount().ok());
  disk->options().should_fail = [](const auto& operation) { return operation.kind != Kind::kRead; };
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_FALSE(Write(kReplicaId, 0, CreateFilledBuffer(kBlockSize, 2)).ok());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 1));
  const WriteMark mark = store->GetWriteMark();

  mount_options.is_read_only = false;
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_TRUE(IsMarkCovered(mark, store->GetMountHistory()));
  RestoreSnapshot(copy);
  ASSERT_TRUE(Mount().ok());
  EXPECT_FALSE(IsMarkCovered(mark, store->GetMountHistory()));
}

TEST_F(MountTest, KeepsTheLast64Mounts) {
  CreateStore();
  for (int count = 0; count < 70; ++count) ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_EQ(store->GetMountHistory().size(), 64);
  EXPECT_EQ(GetMountCount(store->GetWriteMark().mount_id), 71);
  EXPECT_EQ(store->GetIdentity().disk_id, kDiskId);
}

TEST(JournalFormatTest, BatchInGuestDataIsNotReplayed) {
  constexpr uint64_t kSeed = 12345;
  const JournalEntry deletion{{.type = RecordType::kDeleteReplica, .sequence = 1, .replica_number = 1}, {}};
  const Buffer batch = JoinBuffers(EncodeBatch({&deletion, 1}, 0, 0, kSeed));
  auto count_records = [](const BufferList& segment, uint64_t epoch, uint64_t seed) {
    JournalContents contents;
    EXPECT_TRUE(
        DecodeSegment(ChooseLayout(kGiB), {JoinBuffers(segment), epoch, seed}, Poison(0), contents).ok());
    return contents.entries.size();
  };
  EXPECT_EQ(count_records({batch}, 0, kSeed), 1);
  // An exact copy as the payload of a batch whose first block was lost.
  EXPECT_EQ(count_records({Buffer::AllocateZeroed(kBlockSize), batch}, 0, kSeed), 0);
  EXPECT_EQ(count_records({batch}, 1, kSeed), 0);
  EXPECT_EQ(count_records({batch}, 0, kSeed + 1), 0);
}

TEST(LayoutTest, FitsEveryDiskSize) {
  for (uint64_t disk_size = kMinDiskSize; disk_size < 256 * kTiB; disk_size += disk_size / 7) {
    const StoreLayout layout = ChooseLayout(disk_size);
    EXPECT_EQ(ValidateLayout(layout, disk_size), absl::OkStatus());
    EXPECT_GT(layout.GetExtentOffset(layout.extent_count + 1) + kMiB, disk_size);
    EXPECT_LE(layout.extent_count, 5'000'000);
  }
}

TEST(LayoutTest, RefusesASmallDisk) {
  StoreHarness harness({.size = 64 * kKiB});
  EXPECT_TRUE(absl::IsFailedPrecondition(harness.Mount()));
  EXPECT_TRUE(absl::IsFailedPrecondition(harness.Format()));
}

}  // namespace
}  // namespace sidewinder
