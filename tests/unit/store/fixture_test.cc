// Every release must open store-v1.img.gz, so never regenerate it. It is a 16 MiB disk that lost power, with
// a checkpoint and each type of record in its journal.

#include <gmock/gmock.h>
#include <zlib.h>

#include "proto/replica.pb.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;

constexpr ReplicaId kHealthyReplica = 0xa1;
constexpr ReplicaId kSurvivingReplica = 0xb1;  // Of a degraded volume.

class StoreFixtureTest : public testing::Test, public StoreHarness {
 protected:
  StoreFixtureTest() : StoreHarness({.size = 16 * kMiB}) {}

  void SetUp() override {
    const Buffer image = Buffer::Allocate(disk->GetSize());
    gzFile file = gzopen(FIXTURE_DIRECTORY "/store-v1.img.gz", "rb");
    ASSERT_EQ(gzread(file, image.data(), image.size()), image.size());
    gzclose(file);
    medium.WriteBytes(0, image.span());
    ASSERT_EQ(Mount("server0"), absl::OkStatus());
  }

  pb::ReplicaMetadata ParseMetadata(ReplicaId replica_id) const {
    pb::ReplicaMetadata metadata;
    EXPECT_TRUE(metadata.ParseFromString(store->GetMetadata(replica_id)));
    return metadata;
  }
};

TEST_F(StoreFixtureTest, HasItsIdentityAndWriteMark) {
  EXPECT_EQ(store->GetIdentity().disk_id, 0xd15c);
  EXPECT_EQ(store->GetIdentity().bandwidth_bytes_per_second, 1000 * kMiB);
  EXPECT_THAT(store->ListReplicas(), ElementsAre(kHealthyReplica, kSurvivingReplica));
  EXPECT_EQ(store->GetMountHistory().front().sequence, 12 << 16);
  EXPECT_EQ(store->GetUsage().allocated_bytes, 5 * 256 * kKiB);
}

TEST_F(StoreFixtureTest, HoldsTheHealthyVolume) {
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

TEST_F(StoreFixtureTest, HoldsTheDegradedVolume) {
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

}  // namespace
}  // namespace sidewinder
