#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "store/ranges.h"
#include "tests/support/fixture.h"
#include "tests/unit/store/layer_harness.h"

namespace sidewinder {
namespace {

class SnapshotStoreTest : public testing::Test, public LayerHarness {
 protected:
  static constexpr ReplicaId kSourceId = 1;
  static constexpr ReplicaId kCloneId = 2;
  static constexpr ReplicaId kFillerId = 3;
  static constexpr SnapshotKey kHead{kSourceId, 0};
  static constexpr SnapshotKey kFirst{kSourceId, 11};
  static constexpr SnapshotKey kSecond{kSourceId, 12};
  static constexpr uint64_t kUnitSize = 16 * kKiB;
  static constexpr ByteRange kEverything{0, kMaxVolumeSize};

  SnapshotStoreTest() {
    SW_CHECK(CreateReplica(kSourceId).ok() && CreateReplica(kFillerId).ok());
    ForEachPart({0, 4 * kMiB}, kMiB, [&](ByteRange part) { Fill(part, 1); });
  }

  void Fill(ByteRange range, uint8_t value) {
    ASSERT_EQ(Write(kSourceId, range.offset, CreateFilledBuffer(range.length, value)), absl::OkStatus());
  }
  bool HasValue(SnapshotKey key, ByteRange range, uint8_t value) {
    const absl::StatusOr<Buffer> data = ReadLayer(key, range);
    return data.ok() && std::cmp_equal(std::ranges::count(data->span(), value), range.length);
  }
  absl::Status CreateFillingSnapshot(SnapshotKey key, SnapshotId base_id) {
    return AwaitResult([&](auto done) {
      snapshots().CreateFillingSnapshot(key.replica_id, {key.snapshot_id}, base_id, done);
    });
  }
  absl::Status RepairSnapshot(SnapshotKey key, ByteRange range, uint8_t value) {
    return AwaitResult([&](auto done) {
      snapshots().RepairSnapshot(key, range.offset, CreateFilledBuffer(range.length, value), done);
    });
  }
  // Until the process restarts.
  void MakeBlockUnreadable(uint64_t disk_offset) {
    disk->options().should_fail = [disk_offset](const SimulatedDiskOperation& operation) {
      return operation.kind == SimulatedDiskOperation::Kind::kRead &&
             operation.range.Overlaps({disk_offset, 1});
    };
  }
  // Delays the disk operations of `kind` that start from now until ResumeDisk.
  void DelayDisk(SimulatedDiskOperation::Kind kind, Duration delay) {
    disk->options().get_extra_latency = [=](const SimulatedDiskOperation& operation) {
      return operation.kind == kind ? delay : 0s;
    };
  }
  void ResumeDisk() {
    scheduler.RunFor(10us);
    disk->options().get_extra_latency = nullptr;
  }
};

TEST_F(SnapshotStoreTest, SnapshotKeepsItsContentsAndAllocatesNothing) {
  const uint64_t free_count = CountFreeExtents();
  ASSERT_EQ(CreateSnapshot(kFirst, "label"), absl::OkStatus());
  ASSERT_EQ(CreateClone(kCloneId, kFirst), absl::OkStatus());
  EXPECT_EQ(CountFreeExtents(), free_count);
  Fill({kSectorSize, kSectorSize}, 2);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(HasValue(kFirst, {0, kMiB}, 1));
  EXPECT_TRUE(HasValue({kCloneId, 0}, {0, kMiB}, 1));
  EXPECT_TRUE(HasValue(kHead, {kSectorSize, kSectorSize}, 2));
  EXPECT_TRUE(HasValue(kHead, {2 * kSectorSize, kMiB}, 1));
  const std::vector<SnapshotInfo> list = snapshots().ListSnapshots(kSourceId);
  ASSERT_EQ(list.size(), 1);
  EXPECT_EQ(list[0].label, (SnapshotLabel{kFirst.snapshot_id, kGiB, "label"}));
  EXPECT_EQ(list[0].allocated_bytes, 4 * kMiB);
  EXPECT_EQ(store->GetAllocatedBytes(kSourceId), kMiB);
  EXPECT_EQ(snapshots().GetInheritedBytes(kCloneId), 4 * kMiB);
  EXPECT_THAT(store->GetAllocatedRanges(kCloneId, kEverything), testing::ElementsAre(ByteRange{0, 4 * kMiB}));
  EXPECT_THAT(store->GetIntentRanges(kCloneId), testing::IsEmpty());
}

TEST_F(SnapshotStoreTest, InvalidRequestsChangeNothing) {
  EXPECT_TRUE(absl::IsNotFound(SealHead({99, 1})));
  EXPECT_TRUE(absl::IsInvalidArgument(SealHead(kHead)));
  EXPECT_TRUE(
      absl::IsInvalidArgument(SealHead(kFirst, std::string(SnapshotStore::kMaxLabelMetadataSize + 1, 'x'))));
  EXPECT_TRUE(absl::IsNotFound(ConfirmSnapshot(kFirst)));
  EXPECT_TRUE(absl::IsNotFound(DeleteSnapshot(kHead)));
  snapshots().SealHead(kSourceId, {kFirst.snapshot_id},
                       [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  EXPECT_TRUE(absl::IsAlreadyExists(SealHead(kFirst)));
  scheduler.RunFor(10ms);
  EXPECT_TRUE(absl::IsAlreadyExists(CreateFillingSnapshot(kFirst, 0)));
  EXPECT_TRUE(absl::IsFailedPrecondition(ReadLayer(kFirst, {0, kBlockSize}).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(CreateClone(kCloneId, kFirst)));
  EXPECT_TRUE(absl::IsFailedPrecondition(snapshots().GetChanges(kFirst, kHead, kEverything).status()));
  ASSERT_EQ(ConfirmSnapshot(kFirst), absl::OkStatus());
  EXPECT_TRUE(absl::IsAlreadyExists(CreateClone(kFillerId, kFirst)));
  EXPECT_TRUE(absl::IsFailedPrecondition(
      AwaitResult([&](auto done) { snapshots().FillSnapshotWithZeroes(kFirst, kEverything, done); })));
  EXPECT_EQ(snapshots().GetLayerUsage().snapshot_count, 1);
  EXPECT_TRUE(HasValue(kFirst, {0, kMiB}, 1));
}

TEST_F(SnapshotStoreTest, WriteAfterASealTakesOneDiskRound) {
  disk->options() = {.min_latency = 100ms, .max_latency = 100ms};
  store->Write(kSourceId, 0, CreateFilledBuffer(kBlockSize, 2), {}, [](const absl::Status&) {});
  scheduler.RunFor(30ms);
  snapshots().SealHead(kSourceId, {kFirst.snapshot_id}, [](const absl::Status&) {});
  scheduler.RunFor(30ms);
  const MonotonicTime start_time = scheduler.GetTime();
  Fill({0, kBlockSize}, 3);
  EXPECT_LT(scheduler.GetTime() - start_time, 110ms);
  ASSERT_EQ(ConfirmSnapshot(kFirst), absl::OkStatus());
  EXPECT_TRUE(HasValue(kFirst, {0, kBlockSize}, 2));
}

// The newest batch is otherwise the one that confirms the snapshot, and may precede the write's completion.
TEST_F(SnapshotStoreTest, DamageToAJournaledWriteOfAConfirmedSnapshotIsReported) {
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  DelayDisk(SimulatedDiskOperation::Kind::kWrite, 1s);
  store->Write(kFillerId, 0, CreateFilledBuffer(kBlockSize, 3), {}, [](const absl::Status&) {});
  ResumeDisk();
  Fill({0, kBlockSize}, 2);
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  Crash(/*loses_power=*/true);
  ForEachPart({layout.GetSegmentOffset(0), layout.segment_size}, kBlockSize, [&](ByteRange block) {
    if (std::cmp_equal(std::ranges::count(medium.ReadBytes(block).span(), 2), kBlockSize))
      FlipBits(block.offset);
  });
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_TRUE(absl::IsDataLoss(ReadLayer(kFirst, {0, kBlockSize}).status()));
}

TEST_F(SnapshotStoreTest, LostRecordsFlagSnapshotsForGood) {
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  Fill({0, kBlockSize}, 2);
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  Crash(/*loses_power=*/true);
  FlipBits(layout.GetSegmentOffset(0));
  ASSERT_EQ(Mount(), absl::OkStatus());
  ASSERT_EQ(SetMetadata(kSourceId, ""), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(snapshots().ListSnapshots(kSourceId).at(0).has_lost_writes);
  EXPECT_TRUE(absl::IsFailedPrecondition(CreateClone(kCloneId, kFirst)));
  EXPECT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
}

TEST_F(SnapshotStoreTest, DiscardOfEverythingTakesOneExtentPer64InheritedOnes) {
  Fill({kGiB, kBlockSize}, 1);
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  Fill({0, kBlockSize}, 2);
  ASSERT_EQ(WriteZeroes(kSourceId, kEverything), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_EQ(store->GetAllocatedBytes(kSourceId), 2 * kMiB);
  EXPECT_THAT(store->GetAllocatedRanges(kSourceId, kEverything), testing::IsEmpty());
  EXPECT_TRUE(HasValue(kHead, {0, kMiB}, 0));
  EXPECT_TRUE(HasValue(kFirst, {0, kMiB}, 1));
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  ASSERT_TRUE(WaitForMerges());
  EXPECT_EQ(store->GetUsage().allocated_bytes, 0);
}

TEST_F(SnapshotStoreTest, FullDiskRefusesChangesAboveASnapshotUntilItIsDeleted) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  Fill({0, kBlockSize}, 2);
  ASSERT_EQ(FillDisk(kFillerId), absl::OkStatus());
  EXPECT_TRUE(absl::IsResourceExhausted(Write(kSourceId, kMiB, CreateFilledBuffer(kBlockSize, 2))));
  EXPECT_TRUE(absl::IsResourceExhausted(WriteZeroes(kSourceId, {kMiB, kBlockSize})));
  EXPECT_TRUE(absl::IsResourceExhausted(WriteZeroes(kSourceId, {kMiB, kMiB})));
  EXPECT_EQ(WriteZeroes(kSourceId, {kGiB, kGiB}), absl::OkStatus());
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  ASSERT_TRUE(WaitForMerges());
  EXPECT_EQ(CountFreeExtents(), 1);
  EXPECT_TRUE(HasValue(kHead, {kBlockSize, kMiB}, 1));
  EXPECT_EQ(WriteZeroes(kSourceId, {kMiB, kMiB}), absl::OkStatus());
  EXPECT_EQ(CountFreeExtents(), 2);
}

// A write may follow a step of the merge, whose records were submitted earlier.
TEST_F(SnapshotStoreTest, GuestRequestsDuringAMergeTakeOneDiskRound) {
  constexpr Duration kDiskLatency = 100ms;
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  Fill({kMiB, kBlockSize}, 2);
  // The journal takes a rise of the latency since its mount for a queue, and then groups its commits.
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  disk->options() = {.min_latency = kDiskLatency, .max_latency = kDiskLatency};
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  ASSERT_GT(snapshots().GetLayerUsage().deleted_layer_count, 0U);
  Duration max_latency{};
  for (int count = 0; snapshots().GetLayerUsage().deleted_layer_count > 0; ++count) {
    ASSERT_LT(count, 10'000);
    const auto finish = [&, start_time = scheduler.GetTime()](const absl::Status& status) {
      EXPECT_EQ(status, absl::OkStatus());
      max_latency = std::max(max_latency, scheduler.GetTime() - start_time);
    };
    const uint64_t offset = scheduler.random().DrawIndex(2 * kMiB / kSectorSize) * kSectorSize;
    store->Write(kSourceId, offset, CreateFilledBuffer(kSectorSize, 3), {}, finish);
    StartRead(kHead, {3 * kMiB, kBlockSize},
              [finish](const absl::StatusOr<Buffer>& data) { finish(data.status()); });
    scheduler.RunFor(10ms);
  }
  scheduler.RunFor(1s);
  EXPECT_LT(max_latency, kDiskLatency + 10ms);
}

TEST_F(SnapshotStoreTest, WriteWhoseAdoptionRecordIsMissingKeepsTheExtent) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  std::vector<ByteRange> delayed_batches;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    if (operation.kind != SimulatedDiskOperation::Kind::kWrite ||
        operation.traffic_class != TrafficClass::kMetadata ||
        !operation.range.Overlaps({layout.GetSegmentOffset(0), layout.GetJournalSize()}) ||
        store->GetAllocatedBytes(kSourceId) == 0)
      return 0s;
    delayed_batches.push_back(operation.range);
    return 20s;
  };
  ASSERT_TRUE(scheduler.RunUntil([&] { return !delayed_batches.empty(); }));
  store->Write(kSourceId, 0, CreateFilledBuffer(kBlockSize, 2), {},
               [](const absl::Status&) { ADD_FAILURE(); });
  scheduler.RunFor(10ms);
  Crash(/*loses_power=*/true);
  for (const ByteRange batch : delayed_batches)
    medium.WriteBytes(batch.offset, Buffer::AllocateZeroed(batch.length).span());
  ASSERT_EQ(Mount(), absl::OkStatus());
  EXPECT_TRUE(HasValue(kHead, {0, kBlockSize}, 2));
  EXPECT_TRUE(HasValue(kHead, {kBlockSize, kMiB}, 1));
}

TEST_F(SnapshotStoreTest, MergeAdoptsNoExtentThatIsBeingDiscarded) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  bool has_checkpoint_started = false;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    has_checkpoint_started |= operation.kind == SimulatedDiskOperation::Kind::kFlush;
    return operation.traffic_class == TrafficClass::kGuest ? 2s : 0s;
  };
  ASSERT_TRUE(scheduler.RunUntil([&] { return has_checkpoint_started; }));
  ASSERT_EQ(WriteZeroes(kSourceId, {0, kMiB}), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(HasValue(kHead, {0, kMiB}, 0));
}

// The crash returns the zero bits to the deleted layer, which still has its own data.
TEST_F(SnapshotStoreTest, DiscardSurvivesACrashAfterZeroBitsHaveMoved) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(WriteZeroes(kSourceId, {0, kMiB}), absl::OkStatus());
  Fill({0, kUnitSize}, 2);
  ASSERT_EQ(CreateSnapshot(kSecond), absl::OkStatus());
  Fill({0, kUnitSize}, 3);
  ASSERT_EQ(DeleteSnapshot(kSecond), absl::OkStatus());
  ASSERT_TRUE(scheduler.RunUntil([&] { return store->GetAllocatedBytes(kSourceId) == 2 * kMiB; }));
  ASSERT_EQ(WriteZeroes(kSourceId, {0, kUnitSize}), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(HasValue(kHead, {0, kMiB}, 0));
}

TEST_F(SnapshotStoreTest, RepeatedClonesOfAnIdleVolumeAddNoLayers) {
  for (ReplicaId clone_id = 100; clone_id < 120; ++clone_id) {
    ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
    ASSERT_EQ(CreateClone(clone_id, kFirst), absl::OkStatus());
    ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  }
  EXPECT_TRUE(WaitForMerges(/*kept_count=*/1));
  ASSERT_EQ(DeleteReplica(kSourceId), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(HasValue({119, 0}, {0, kMiB}, 1));
  EXPECT_EQ(store->GetUsage().allocated_bytes, 4 * kMiB);
}

// The deletion of the source needs no earlier record, and leaves the clone's parent empty.
TEST_F(SnapshotStoreTest, CloneInFlightKeepsItsParent) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(CreateSnapshot(kSecond), absl::OkStatus());
  scheduler.RunFor(10s);
  DelayDisk(SimulatedDiskOperation::Kind::kWrite, 20s);
  store->Write(kFillerId, 0, CreateFilledBuffer(kBlockSize, 3), {}, [](const absl::Status&) {});
  ResumeDisk();
  ASSERT_EQ(SetMetadata(kFillerId, ""), absl::OkStatus());
  scheduler.RunFor(10s);  // A checkpoint now waits for that write.
  DelayDisk(SimulatedDiskOperation::Kind::kWrite, 15s);
  disk->options().should_apply_early = [](const auto&) { return true; };
  snapshots().CreateClone(kCloneId, "", kSecond, [](const absl::Status&) {});
  ResumeDisk();
  ASSERT_EQ(DeleteReplica(kSourceId), absl::OkStatus());
  scheduler.RunFor(12s);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(HasValue({kCloneId, 0}, {0, kMiB}, 1));
}

TEST_F(SnapshotStoreTest, ReadThatOutlastsItsSnapshotReturnsNoLaterData) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  DelayDisk(SimulatedDiskOperation::Kind::kRead, 20s);
  absl::Status status;
  StartRead(kFirst, {0, kBlockSize}, [&](const absl::StatusOr<Buffer>& data) { status = data.status(); });
  ResumeDisk();
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  ASSERT_TRUE(WaitForMerges());
  Fill({0, kBlockSize}, 2);
  scheduler.RunFor(30s);
  EXPECT_TRUE(absl::IsNotFound(status));
}

// Like a read whose checksums are not cached, a scrub fetches the data that a marker hides until the merge
// fills it.
TEST_F(SnapshotStoreTest, SlowReadDuringAMergeFindsNoDamage) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  Fill({0, kBlockSize}, 2);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  std::optional<absl::StatusOr<Buffer>> data;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    return operation.traffic_class == TrafficClass::kGuest ? 20s : 0s;
  };
  store->ReadAndScrub(kSourceId, {kBlockSize, kBlockSize}, TrafficClass::kGuest,
                      [&](absl::StatusOr<Buffer> result) { data = std::move(result); });
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  ASSERT_TRUE(WaitForMerges());
  ASSERT_FALSE(data.has_value());
  scheduler.RunFor(30s);
  ASSERT_EQ(data.value().status(), absl::OkStatus());
  EXPECT_EQ(std::ranges::count((*data)->span(), 1), kBlockSize);
}

// The second write splits the same block of the same extent, but inherits zeroes.
TEST_F(SnapshotStoreTest, DiscardDuringACompletionHidesTheParent) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  Fill({0, kSectorSize}, 2);
  DelayDisk(SimulatedDiskOperation::Kind::kRead, 20s);
  scheduler.RunFor(6s);
  ResumeDisk();
  store->WriteZeroes(kSourceId, {0, kMiB}, {}, [](const absl::Status&) {});
  Fill({0, kSectorSize}, 3);
  scheduler.RunFor(30s);
  EXPECT_TRUE(HasValue(kHead, {0, kSectorSize}, 3));
  EXPECT_TRUE(HasValue(kHead, {kSectorSize, kMiB - kSectorSize}, 0));
}

TEST_F(SnapshotStoreTest, ChangesAreTheUnitsBetweenTwoLayers) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(CreateClone(kCloneId, kFirst), absl::OkStatus());
  Fill({kUnitSize + kSectorSize, kSectorSize}, 2);
  ASSERT_EQ(WriteZeroes(kSourceId, {2 * kMiB, kMiB}), absl::OkStatus());
  ASSERT_EQ(CreateSnapshot(kSecond), absl::OkStatus());
  Fill({kMiB, kBlockSize}, 3);
  ASSERT_EQ(Write(kCloneId, kGiB, CreateFilledBuffer(kBlockSize, 4)), absl::OkStatus());
  const auto get_changes = [&](SnapshotKey first, SnapshotKey second) {
    return snapshots().GetChanges(first, second, kEverything).value();
  };
  using Ranges = std::vector<ByteRange>;
  EXPECT_EQ(get_changes(kFirst, kSecond), (Ranges{{kUnitSize, kUnitSize}, {2 * kMiB, kMiB}}));
  EXPECT_EQ(get_changes(kHead, kSecond), (Ranges{{kMiB, kUnitSize}}));
  EXPECT_EQ(get_changes(kSecond, {kCloneId, 0}),
            (Ranges{{kUnitSize, kUnitSize}, {2 * kMiB, kMiB}, {kGiB, kUnitSize}}));
  EXPECT_EQ(get_changes({}, kFirst), (Ranges{{0, 4 * kMiB}}));
  EXPECT_EQ(get_changes(kFirst, kFirst), Ranges{});
}

TEST_F(SnapshotStoreTest, FillingSnapshotSurvivesAMountAndTheDeletionOfItsBase) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(CreateFillingSnapshot(kSecond, kFirst.snapshot_id), absl::OkStatus());
  ASSERT_EQ(AwaitResult([&](auto done) {
              snapshots().FillSnapshot(kSecond, 0, CreateFilledBuffer(kSectorSize, 2), done);
            }),
            absl::OkStatus());
  ASSERT_EQ(AwaitResult([&](auto done) {
              snapshots().FillSnapshotWithDamage(kSecond, {kMiB, kSectorSize}, done);
            }),
            absl::OkStatus());
  ASSERT_EQ(AwaitResult([&](auto done) { snapshots().StoreFillOffset(kSecond, 2 * kMiB, done); }),
            absl::OkStatus());
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  const SnapshotInfo info = snapshots().ListSnapshots(kSourceId).at(0);
  EXPECT_EQ(std::tie(info.state, info.base_snapshot_id, info.fill_offset),
            std::tuple(SnapshotState::kFilling, kFirst.snapshot_id, 2 * kMiB));
  ASSERT_EQ(ConfirmSnapshot(kSecond), absl::OkStatus());
  EXPECT_TRUE(HasValue(kSecond, {0, kSectorSize}, 2));
  EXPECT_TRUE(HasValue(kSecond, {2 * kMiB, kMiB}, 1));
  EXPECT_THAT(GetDamagedRanges(ReadLayer(kSecond, {kMiB, kMiB}).status()),
              testing::ElementsAre(ByteRange{kMiB, kSectorSize}));
  EXPECT_TRUE(HasValue(kHead, {0, kMiB}, 1));
}

TEST_F(SnapshotStoreTest, RepairWritesOnlyDamagedSectorsAndReachesDescendants) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(CreateSnapshot(kSecond), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  FlipBits(layout.GetExtentOffset(0) + kBlockSize);
  const auto scrub = [&](SnapshotKey key) {
    return AwaitResult<absl::StatusOr<Buffer>>([&](auto done) {
             snapshots().ScrubSnapshot(key, {0, kMiB}, done);
           })
        .status();
  };
  const std::vector<ByteRange> damage = GetDamagedRanges(scrub(kSecond));
  ASSERT_EQ(damage.size(), 1);
  ASSERT_EQ(RepairSnapshot(kSecond, {0, kMiB}, 7), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_EQ(scrub(kSecond), absl::OkStatus());
  EXPECT_TRUE(HasValue(kHead, damage[0], 7));
  EXPECT_TRUE(HasValue(kSecond, {0, kBlockSize}, 1));
  EXPECT_TRUE(HasValue(kSecond, {damage[0].end(), kMiB}, 1));
  EXPECT_EQ(GetDamagedRanges(scrub(kFirst)), damage);
}

TEST_F(SnapshotStoreTest, MergeWaitsForAnUnreadableBlockAndReportsIt) {
  constexpr ByteRange kUnreadableBlock{kUnitSize, kBlockSize};
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  Fill({0, kBlockSize}, 2);
  ASSERT_EQ(CreateSnapshot(kSecond), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  MakeBlockUnreadable(layout.GetExtentOffset(0) + kUnreadableBlock.offset);
  int report_count = 0;
  store->SetDamageHandler([&] { ++report_count; });
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  scheduler.RunFor(20s);
  EXPECT_EQ(snapshots().GetLayerUsage().deleted_layer_count, 1);
  EXPECT_GE(report_count, 3);
  EXPECT_THAT(snapshots().GetSuspectSnapshotRanges().at(kSecond).GetRuns(),
              testing::ElementsAre(kUnreadableBlock));
  ASSERT_EQ(RepairSnapshot(kSecond, kUnreadableBlock, 1), absl::OkStatus());
  EXPECT_TRUE(WaitForMerges());
  EXPECT_THAT(snapshots().GetSuspectSnapshotRanges(), testing::IsEmpty());
  EXPECT_TRUE(HasValue(kHead, {kBlockSize, kMiB}, 1));
}

TEST_F(SnapshotStoreTest, PartialWriteAboveAnUnreadableBlockKeepsTheInheritedSectors) {
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  MakeBlockUnreadable(layout.GetExtentOffset(0));
  Fill({0, kSectorSize}, 2);
  scheduler.RunFor(20s);
  EXPECT_THAT(store->GetSuspectRanges().at(kSourceId).GetRuns(),
              testing::ElementsAre(ByteRange{0, kBlockSize}));
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(HasValue(kHead, {0, kSectorSize}, 2));
  EXPECT_TRUE(HasValue(kHead, {kSectorSize, kMiB}, 1));
}

// The further blocks are written while their other sectors still have the marker.
TEST_F(SnapshotStoreTest, PartialWritesBeyondTheRetentionLimitKeepTheInheritedSectors) {
  const ByteRange range{0, 2 * layout.GetMaxRetainedBlockCount() * kUnitSize};
  ASSERT_EQ(CreateSnapshot(kFirst), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  disk->options().should_fail = [&](const SimulatedDiskOperation& operation) {
    return operation.kind == SimulatedDiskOperation::Kind::kRead &&
           operation.range.Overlaps({layout.GetExtentOffset(0), range.length});
  };
  ForEachPart(range, kUnitSize, [&](ByteRange unit) { Fill({unit.offset, kSectorSize}, 2); });
  scheduler.RunFor(20s);
  const auto has_expected_contents = [&] {
    bool is_expected = true;
    ForEachPart(range, kUnitSize, [&](ByteRange unit) {
      is_expected &= HasValue(kHead, {unit.offset, kSectorSize}, 2) &&
                     HasValue(kHead, {unit.offset + kSectorSize, kUnitSize - kSectorSize}, 1);
    });
    return is_expected;
  };
  disk->options().should_fail = nullptr;
  EXPECT_TRUE(has_expected_contents());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(has_expected_contents());
  ASSERT_EQ(DeleteSnapshot(kFirst), absl::OkStatus());
  ASSERT_TRUE(WaitForMerges());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(has_expected_contents());
}

TEST_F(SnapshotStoreTest, DiskAtItsLimitsRefusesLayersAndStillMounts) {
  const std::string label(SnapshotStore::kMaxLabelMetadataSize, 'x');
  for (SnapshotId snapshot_id = 1; snapshot_id <= SnapshotStore::kMaxAncestorCount; ++snapshot_id)
    ASSERT_EQ(CreateSnapshot({kSourceId, snapshot_id}, label), absl::OkStatus());
  EXPECT_TRUE(absl::IsFailedPrecondition(snapshots().CheckNewSnapshot(kSourceId)));
  absl::Status status;
  for (ReplicaId replica_id = 100; status.ok(); ++replica_id) {
    status = CreateReplica(replica_id, std::string(Store::kMaxMetadataSize, 'x'));
    for (SnapshotId snapshot_id = 1; snapshot_id <= 40 && status.ok(); ++snapshot_id)
      status = CreateSnapshot({replica_id, snapshot_id}, label);
  }
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_TRUE(absl::IsResourceExhausted(CreateReplica(99)));
  const uint64_t snapshot_count =
      (layout.max_replica_count - store->ListReplicas().size()) * SnapshotStore::kLayersPerReplicaSlot;
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_EQ(snapshots().GetLayerUsage().snapshot_count, snapshot_count);
  EXPECT_TRUE(HasValue(kHead, {0, kMiB}, 1));
}

TEST(SnapshotSupportTest, EveryDiskFrom64MebibytesHoldsSnapshots) {
  for (uint64_t size = 64 * kMiB; size < 16 * kTiB; size = AlignUp(size + size / 16, kBlockSize)) {
    StoreHarness harness({.size = size});
    ASSERT_TRUE(harness.Format().ok() && harness.Mount().ok() && harness.CreateReplica(1).ok());
    EXPECT_EQ(harness.store->GetSnapshotStore().CheckNewSnapshot(1), absl::OkStatus()) << "size=" << size;
  }
}

TEST(SnapshotSupportTest, DiskWithoutAVersionTableRefusesSnapshots) {
  StoreHarness harness({.size = 35 * kMiB + 768 * kKiB});
  ASSERT_TRUE(harness.Format().ok() && harness.Mount().ok() && harness.CreateReplica(1).ok());
  const absl::Status status = harness.store->GetSnapshotStore().CheckNewSnapshot(1);
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("version table"));
}

TEST(SnapshotSupportTest, UnprotectedDataRefusesSnapshots) {
  constexpr ReplicaId kFixtureReplicaId = 0xa1;
  StoreHarness harness({.size = kMinDiskSize});
  const std::string image = ReadFixture("store-v1.img.gz");
  harness.medium.WriteBytes(0, {reinterpret_cast<const uint8_t*>(image.data()), image.size()});
  ASSERT_EQ(harness.Mount(), absl::OkStatus());
  const absl::Status status = harness.store->GetSnapshotStore().CheckNewSnapshot(kFixtureReplicaId);
  EXPECT_TRUE(absl::IsFailedPrecondition(status));
  EXPECT_THAT(std::string(status.message()), testing::HasSubstr("unprotected_bytes"));
}

}  // namespace
}  // namespace sidewinder
