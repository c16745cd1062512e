// Every release must open these images, so never regenerate them. Each is a 16 MiB disk that lost power.
//
// store-v1.img.gz and store-v2.img.gz hold the same replicas, with a checkpoint and each type of record in
// the journal. The second also has a remapped block, a sector stored as unreadable, and checksums in the
// table's pages, the log and the journal. store-v1-full.img.gz has no free extent.
// The journal of store-v2-relocation.img.gz has a relocation, a finished sequence of staged writes, and an
// unfinished one. The checkpoint of store-v3.img.gz has a retained sector, and a checksum log that starts
// inside its ring. store-v4.img.gz has page versions, and checksum pages that moved while they were
// unreadable. store-v4-misaligned.img.gz lost power inside a checkpoint, and has partly written blocks in the
// log, in the journal and among the retained sectors. store-v4-split.img.gz has the same contents, and its
// checkpoint lists split blocks, one of them with a block marker. store-v5-converting.img.gz and
// store-v5.img.gz have those contents too, and more from 2 MiB on. The first has one converted page, and
// entries in its sector pages. The second has block pages, and every kind of run in its log.

#include <gmock/gmock.h>

#include "proto/replica.pb.h"
#include "store/checksum.h"
#include "store/metadata_format.h"
#include "store/ranges.h"
#include "tests/support/fixture.h"
#include "tests/unit/store/stored_metadata.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

constexpr ReplicaId kHealthyReplica = 0xa1;
constexpr ReplicaId kSurvivingReplica = 0xb1;  // Of a degraded volume.

class StoreImageTest : public testing::Test, public StoreHarness {
 protected:
  StoreImageTest() : StoreHarness({.size = 16 * kMiB}) {}

  void LoadImage(const std::string& name) {
    const std::string image = ReadFixture("store-" + name + ".img.gz");
    ASSERT_EQ(image.size(), disk->GetSize());
    medium.WriteBytes(0, {reinterpret_cast<const uint8_t*>(image.data()), image.size()});
  }

  absl::Status ProtectRange(ReplicaId replica_id, ByteRange range) {
    return AwaitResult([&](auto done) { store->ProtectRange(replica_id, range, done); });
  }

  void CheckHealthyVolume();
  void CheckDegradedVolume();

  pb::ReplicaMetadata ParseMetadata(ReplicaId replica_id) const {
    pb::ReplicaMetadata metadata;
    EXPECT_TRUE(metadata.ParseFromString(store->GetMetadata(replica_id)));
    return metadata;
  }
};

class StoreFixtureTest : public StoreImageTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    LoadImage(GetParam());
    ASSERT_EQ(Mount("server0"), absl::OkStatus());
  }
};
INSTANTIATE_TEST_SUITE_P(Formats, StoreFixtureTest, testing::Values("v1", "v2"));

TEST_P(StoreFixtureTest, HasItsIdentityAndWriteMark) {
  EXPECT_EQ(store->GetIdentity().disk_id, 0xd15c);
  EXPECT_EQ(store->GetIdentity().bandwidth_bytes_per_second, 1000 * kMiB);
  EXPECT_THAT(store->ListReplicas(), ElementsAre(kHealthyReplica, kSurvivingReplica));
  EXPECT_EQ(store->GetMountHistory().front().sequence, (GetParam() == "v1" ? 12 : 19) << 16);
  EXPECT_EQ(store->GetUsage().allocated_bytes, 5 * 256 * kKiB);
}

void StoreImageTest::CheckHealthyVolume() {
  const pb::ReplicaMetadata metadata = ParseMetadata(kHealthyReplica);
  EXPECT_EQ(metadata.volume_id(), 0xa);
  EXPECT_EQ(metadata.fence().generation(), 5);
  EXPECT_THAT(metadata.record().in_sync_replica_ids(), ElementsAre(kHealthyReplica, 0xa2));
  EXPECT_THAT(store->GetIntentRanges(kHealthyReplica), ElementsAre());
  EXPECT_EQ(store->GetLastWriteSequence(kHealthyReplica), 2);
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {0, 8 * kKiB}, 0x11));
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {8 * kKiB, kMiB}, 0));
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {499 * kGiB, 256 * kKiB}, 0x12));
}

void StoreImageTest::CheckDegradedVolume() {
  const pb::ReplicaMetadata metadata = ParseMetadata(kSurvivingReplica);
  EXPECT_EQ(metadata.volume_id(), 0xb);
  EXPECT_EQ(metadata.record().ejection_count(), 1);
  EXPECT_THAT(metadata.record().in_sync_replica_ids(), ElementsAre(kSurvivingReplica));
  EXPECT_THAT(store->GetIntentRanges(kSurvivingReplica),
              ElementsAre(ByteRange{0, 128 * kKiB}, ByteRange{kGiB, 512 * kKiB}));
  EXPECT_EQ(store->GetLastWriteSequence(kSurvivingReplica), 5);
  EXPECT_TRUE(IsFilledWith(kSurvivingReplica, {0, kSectorSize}, 0x22));
  EXPECT_TRUE(IsFilledWith(kSurvivingReplica, {kSectorSize, kBlockSize - kSectorSize}, 0x21));
  EXPECT_TRUE(IsFilledWith(kSurvivingReplica, {kBlockSize, kBlockSize}, 0));
  EXPECT_TRUE(IsFilledWith(kSurvivingReplica, {2 * kBlockSize, 120 * kKiB}, 0x21));
  EXPECT_TRUE(IsFilledWith(kSurvivingReplica, {kGiB, 512 * kKiB}, 0x23));
}

TEST_P(StoreFixtureTest, HoldsBothVolumes) {
  CheckHealthyVolume();
  CheckDegradedVolume();
}

TEST_F(StoreImageTest, CheckpointRetainsAPartialWriteToAnUnreadableBlockOfFormat1) {
  constexpr ByteRange kSector{499 * kGiB, kSectorSize};
  const auto fail_reads_of_old_data = [this] {
    disk->options().should_fail = [this](const SimulatedDiskOperation& operation) {
      return operation.kind == SimulatedDiskOperation::Kind::kRead &&
             std::ranges::count(medium.ReadBytes({operation.range.offset, kBlockSize}).span(), 0x12) ==
                 kBlockSize;
    };
  };
  for (const bool is_checkpoint_of_mount : {false, true}) {
    RestoreSnapshot({});
    LoadImage("v1");
    ASSERT_EQ(Mount(), absl::OkStatus());
    ASSERT_TRUE(Write(kHealthyReplica, kSector.offset, CreateFilledBuffer(kSectorSize, 1)).ok());
    if (is_checkpoint_of_mount) Crash(/*loses_power=*/true);
    fail_reads_of_old_data();
    if (is_checkpoint_of_mount) {
      ASSERT_EQ(Mount(), absl::OkStatus());
    } else {
      scheduler.RunFor(6s);
    }
    ASSERT_FALSE(store->GetSuspectRanges().empty());
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    EXPECT_TRUE(IsFilledWith(kHealthyReplica, kSector, 1))
        << "is_checkpoint_of_mount=" << is_checkpoint_of_mount;
    EXPECT_TRUE(IsFilledWith(kHealthyReplica, {kSector.end(), kBlockSize}, 0x12));
  }
}

TEST_F(StoreImageTest, Format2KeepsItsChecksumsAndBadBlocks) {
  LoadImage("v2");
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_EQ(store->GetUsage().unprotected_bytes, 0);
  EXPECT_EQ(store->GetUsage().remapped_block_count, 1);
  EXPECT_THAT(FindDamage(kSurvivingReplica, {0, kMiB}), ElementsAre(ByteRange{200 * kKiB, kSectorSize}));
}

TEST_F(StoreImageTest, Format3KeepsItsRetainedSector) {
  LoadImage("v3");
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_FALSE(store->HasLostWrites(kHealthyReplica));
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {0, kSectorSize}, 2));
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {kSectorSize, 256 * kKiB - kSectorSize}, 1));
}

TEST_F(StoreImageTest, Format4KeepsTheVersionsAndInheritedChecksumsOfItsPages) {
  LoadImage("v4");
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_FALSE(store->HasLostWrites(kHealthyReplica));
  EXPECT_GT(store->GetUsage().remapped_block_count, 0);
  ForEachPart({0, 2 * kMiB}, 256 * kKiB, [&](ByteRange part) {
    EXPECT_TRUE(IsFilledWith(kHealthyReplica, {part.offset, kBlockSize}, 1));
    EXPECT_TRUE(IsFilledWith(kHealthyReplica, {part.offset + kBlockSize, part.length - kBlockSize}, 2));
  });
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {2 * kMiB, kMiB}, 1));
}

TEST_F(StoreImageTest, Format4SurvivesTheLossOfARangeAroundEitherVersionTable) {
  for (const ByteRange range : {ByteRange{GetReservedArea().GetVersionBlockOffset(0, 0), 64 * kKiB},
                                ByteRange{36 * kKiB, 24 * kKiB}}) {
    RestoreSnapshot({});
    LoadImage("v4");
    medium.WriteBytes(range.offset, CreateFilledBuffer(range.length, 0x55).span());
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_FALSE(store->HasLostWrites(kHealthyReplica)) << "offset=" << range.offset;
  }
}

class MisalignedImageTest : public StoreImageTest, public testing::WithParamInterface<std::string> {};
INSTANTIATE_TEST_SUITE_P(Formats, MisalignedImageTest,
                         testing::Values("v4-misaligned", "v4-split", "v5-converting", "v5"));

TEST_P(MisalignedImageTest, KeepsItsPartlyWrittenBlocks) {
  LoadImage(GetParam());
  ASSERT_EQ(Mount(), absl::OkStatus());
  std::vector<uint8_t> expected_bytes(2 * kMiB);
  for (const auto& [range, value] :
       std::initializer_list<std::pair<ByteRange, uint8_t>>{{{0, kMiB}, 1},
                                                            {{512, 4096}, 2},
                                                            {{64 * kKiB + 512, 512}, 3},
                                                            {{128 * kKiB + 512, 8192}, 4},
                                                            {{kMiB + 1024, 1024}, 5}})
    std::fill_n(expected_bytes.begin() + range.offset, range.length, value);
  for (const uint64_t offset : {uint64_t{0}, kMiB}) {
    EXPECT_TRUE(std::ranges::equal(Read(kHealthyReplica, {offset, kMiB}).value().span(),
                                   std::span(expected_bytes).subspan(offset, kMiB)));
  }
  if (!GetParam().starts_with("v5")) return;
  for (const uint64_t offset : {2 * kMiB, 3 * kMiB})
    EXPECT_TRUE(IsFilledWith(kHealthyReplica, {offset, kMiB}, 6));
}

class FirstMountTest : public StoreImageTest, public testing::WithParamInterface<std::string> {
 protected:
  // Returns the metadata of each replica, and the checksum or the error of each allocated part.
  std::vector<std::string> DescribeContents() {
    std::vector<std::string> lines;
    for (const ReplicaId replica_id : store->ListReplicas()) {
      EXPECT_FALSE(store->HasLostWrites(replica_id));
      lines.push_back(store->GetMetadata(replica_id));
      for (const ByteRange range : store->GetAllocatedRanges(replica_id, {0, kMaxVolumeSize})) {
        ForEachPart(range, 64 * kKiB, [&](ByteRange part) {
          const absl::StatusOr<Buffer> data = Read(replica_id, part);
          lines.push_back(data.ok() ? std::to_string(ComputeChecksum(data->span(), part.offset))
                                    : std::string(data.status().message()));
        });
      }
    }
    return lines;
  }

  // Damages the last sector of each block of the extents, reads every replica, and undoes the damage.
  void ExpectFlippedBitsToBeDamage() {
    const StoreLayout layout = ChooseLayout(disk->GetSize());
    const ByteRange extents{layout.GetExtentOffset(0),
                            GetReservedArea().extents().front() * layout.extent_size};
    const Buffer original = medium.ReadBytes(extents);
    const Buffer damaged = Buffer::CopyFrom(original.span());
    for (uint64_t end = kBlockSize; end <= damaged.size(); end += kBlockSize) damaged.data()[end - 1] ^= 1;
    medium.WriteBytes(extents.offset, damaged.span());
    uint64_t undamaged_count = 0;
    for (const ReplicaId replica_id : store->ListReplicas()) {
      for (const ByteRange range : store->GetAllocatedRanges(replica_id, {0, kMaxVolumeSize})) {
        ForEachPart(range, kMiB, [&](ByteRange part) {
          undamaged_count += part.length / kBlockSize - FindDamage(replica_id, part).size();
        });
      }
    }
    EXPECT_EQ(undamaged_count, 0);
    medium.WriteBytes(extents.offset, original.span());
  }
};
INSTANTIATE_TEST_SUITE_P(Formats, FirstMountTest,
                         testing::Values("v1", "v1-full", "v2", "v2-relocation", "v3", "v4", "v4-misaligned",
                                         "v4-split", "v5-converting", "v5"));

TEST_P(FirstMountTest, CrashAtEveryWriteLosesNothing) {
  LoadImage(GetParam());
  const SparseImage image = medium.TakeSnapshot();
  ASSERT_EQ(Mount(), absl::OkStatus());
  const std::vector<std::string> expected_contents = DescribeContents();
  for (int attempt = 0, is_mounted = false; !is_mounted && !HasFailure(); ++attempt) {
    RestoreSnapshot(image);
    int write_count = 0;
    disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      write_count += operation.kind != SimulatedDiskOperation::Kind::kRead;
    };
    MountStore(*loop, *disk, {kServer}, [&](absl::StatusOr<std::unique_ptr<Store>> result) {
      store = std::move(result).value();
      is_mounted = true;
    });
    ASSERT_TRUE(scheduler.RunUntil([&] { return is_mounted || write_count > attempt / 4; }));
    Crash(/*loses_power=*/attempt % 4 != 0);
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_EQ(DescribeContents(), expected_contents) << "attempt=" << attempt;
  }
  for (const uint64_t offset : {uint64_t{0}, kSuperblockCopyOffset}) {
    pb::Superblock superblock;
    ASSERT_TRUE(DecodeMessage(medium.ReadBytes({offset, kSectorSize}), /*seed=*/0, superblock));
    EXPECT_NE(superblock.incompatible_features() & 8, 0) << "release 2.0.1 must refuse the disk";
  }
}

TEST_P(FirstMountTest, CrashAtEveryWriteOfTheConversionLosesNothingAndSkipsNoVerification) {
  LoadImage(GetParam());
  ASSERT_EQ(Mount(), absl::OkStatus());
  const std::vector<std::string> expected_contents = DescribeContents();
  const bool is_protected = store->GetUsage().unprotected_bytes == 0;
  for (int attempt = 0, has_writes = true; has_writes && !HasFailure(); ++attempt) {
    SCOPED_TRACE(testing::Message() << "attempt=" << attempt);
    RestoreSnapshot({});
    LoadImage(GetParam());
    ASSERT_EQ(Mount(), absl::OkStatus());
    int write_count = 0;
    disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      write_count += operation.kind != SimulatedDiskOperation::Kind::kRead;
    };
    has_writes = scheduler.RunUntil([&] { return write_count > attempt / 3; }, 60s);
    Crash(/*loses_power=*/attempt % 3 != 0);
    for (const Duration pause : {60s, 0s}) {
      ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
      EXPECT_EQ(DescribeContents(), expected_contents);
      if (is_protected) ExpectFlippedBitsToBeDamage();
      scheduler.RunFor(pause);
    }
    EXPECT_EQ(IsTableConverted(*this), store->GetUsage().has_checksums);
  }
}

TEST_F(StoreImageTest, ReplaysRelocationsAndStagedWrites) {
  LoadImage("v2-relocation");
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {0, 256 * kKiB}, 2));
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {256 * kKiB, 384 * kKiB}, 3));
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {640 * kKiB, 384 * kKiB}, 1));
  EXPECT_EQ(store->GetUsage().allocated_bytes, kMiB);
}

TEST_F(StoreImageTest, MigrationTakesNoSpaceThatAReplicaNeeds) {
  LoadImage("v1");
  const uint64_t capacity = ChooseLayout(disk->GetSize()).GetDataSize();
  mount_options.decode_replica_size = [=](const std::string&) { return capacity / 2; };
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_EQ(store->GetUsage().capacity_bytes, capacity);
  ASSERT_TRUE(DeleteReplica(kSurvivingReplica).ok());
  scheduler.RunFor(20s);
  EXPECT_TRUE(store->GetUsage().has_checksums);
}

TEST_F(StoreImageTest, MigrationAndProtectionSurviveACrashAtEveryStep) {
  LoadImage("v1");
  const SparseImage image = medium.TakeSnapshot();
  auto protect_data = [this](absl::StatusOr<std::unique_ptr<Store>> result) {
    store = std::move(result).value();
    for (const ReplicaId replica_id : store->ListReplicas()) {
      for (const ByteRange range : store->GetUnprotectedRanges(replica_id, {0, kMaxVolumeSize}))
        store->ProtectRange(replica_id, range,
                            [](absl::Status status) { EXPECT_EQ(status, absl::OkStatus()); });
    }
  };
  for (int attempt = 0, is_finished = false; !is_finished && !HasFailure(); ++attempt) {
    SCOPED_TRACE(testing::Message() << "attempt=" << attempt);
    RestoreSnapshot(image);
    scheduler.RunFor(60s);  // Discards the events of the previous process.
    MountStore(*loop, *disk, {kServer}, protect_data);
    for (int count = 0; count < attempt / 4; ++count) is_finished = !scheduler.RunNextEvent();
    Crash(/*loses_power=*/attempt % 4 != 0);
    ASSERT_EQ(Mount(), absl::OkStatus());
    CheckHealthyVolume();
    CheckDegradedVolume();
    EXPECT_FALSE(store->HasLostWrites(kSurvivingReplica));
  }
  EXPECT_EQ(store->GetUsage().unprotected_bytes, 0);
  EXPECT_EQ(medium.ReadBytes({16, 1}).data()[0], 5);  // The superblock's format version.
}

TEST_F(StoreImageTest, FullDiskServesUnprotectedUntilSpaceIsFreed) {
  LoadImage("v1-full");
  ASSERT_EQ(Mount(), absl::OkStatus());
  ASSERT_TRUE(Write(kHealthyReplica, 0, CreateFilledBuffer(kMiB, 2)).ok());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_FALSE(store->GetUsage().has_checksums);
  EXPECT_EQ(store->GetUsage().unprotected_bytes, 6 * kMiB);
  EXPECT_TRUE(absl::IsResourceExhausted(ProtectRange(kHealthyReplica, {0, kMiB})));

  ASSERT_TRUE(WriteZeroes(kHealthyReplica, {2 * kMiB, kMiB}).ok());
  scheduler.RunFor(20s);
  EXPECT_TRUE(store->GetUsage().has_checksums);
  ForEachPart({0, kMiB}, 64 * kKiB,
              [&](ByteRange part) { EXPECT_TRUE(ProtectRange(kHealthyReplica, part).ok()); });
  scheduler.RunFor(20s);
  FlipBits(ChooseLayout(disk->GetSize()).GetExtentOffset(0));
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_THAT(FindDamage(kHealthyReplica, {0, kMiB}), ElementsAre(ByteRange{0, kSectorSize}));
  EXPECT_THAT(store->GetUnprotectedRanges(kHealthyReplica, {0, kGiB}),
              ElementsAre(ByteRange{kMiB, kMiB}, ByteRange{3 * kMiB, 3 * kMiB}));
  EXPECT_EQ(store->GetUnprotectedBytes(kHealthyReplica), 4 * kMiB);
  for (const uint64_t index : {1, 3, 4, 5})
    EXPECT_TRUE(IsFilledWith(kHealthyReplica, {index * kMiB, kMiB}, 1));
}

TEST_F(StoreImageTest, ProtectionKeepsTheChecksumsOfConcurrentWrites) {
  LoadImage("v1");
  ASSERT_EQ(Mount(), absl::OkStatus());
  disk->options().get_extra_latency = [](const auto& operation) {
    return operation.traffic_class == TrafficClass::kBackground ? 1s : 0s;
  };
  store->Write(kHealthyReplica, 0, CreateFilledBuffer(kBlockSize, 2), {}, [](absl::Status) {});
  ASSERT_TRUE(ProtectRange(kHealthyReplica, {0, kMiB}).ok());
  scheduler.RunFor(20s);
  EXPECT_THAT(store->GetUnprotectedRanges(kHealthyReplica, {0, kMiB}), ElementsAre());
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {0, kBlockSize}, 2));
  EXPECT_TRUE(IsFilledWith(kHealthyReplica, {kBlockSize, kBlockSize}, 0x11));
}

}  // namespace
}  // namespace sidewinder
