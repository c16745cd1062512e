#include <gmock/gmock.h>

#include "store/ranges.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Kind = SimulatedDiskOperation::Kind;

constexpr ReplicaId kReplica = 7;

class StoreTest : public testing::Test, public StoreHarness {
 protected:
  explicit StoreTest(uint64_t disk_size = kTiB)
      : StoreHarness({.size = disk_size, .garbage_offset = kHeaderAreaSize}) {
    SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplica).ok());
    disk->options().observe_operation = [this](const auto& operation) { operations_.push_back(operation); };
  }

  uint64_t CountWrittenBytes(std::optional<TrafficClass> traffic_class = std::nullopt) const {
    uint64_t byte_count = 0;
    for (const SimulatedDiskOperation& operation : operations_) {
      if (operation.kind == Kind::kWrite &&
          operation.traffic_class == traffic_class.value_or(operation.traffic_class)) {
        byte_count += operation.range.length;
      }
    }
    return byte_count;
  }

  void SetConstantLatency(Duration latency) {
    disk->options().min_latency = disk->options().max_latency = latency;
  }

  // A callback that expects success and records the latency.
  auto TimeRequest() {
    ++outstanding_count_;
    return [this, start_time = scheduler.GetTime()](const auto& result) {
      EXPECT_TRUE(result.ok());
      --outstanding_count_;
      max_latency_ = std::max(max_latency_, scheduler.GetTime() - start_time);
    };
  }

  void WriteSequentially(uint64_t size, uint64_t request_size, StoreWriteOptions options = {}) {
    const Buffer data = CreateFilledBuffer(request_size, 1);
    for (uint64_t offset = 0; offset < size; offset += request_size)
      ASSERT_TRUE(Write(kReplica, offset, data, options).ok());
  }

  std::vector<SimulatedDiskOperation> operations_;
  Duration max_latency_{};
  int outstanding_count_ = 0;
};

class SmallStoreTest : public StoreTest {
 protected:
  SmallStoreTest() : StoreTest(kMinDiskSize) {}
};

TEST_F(StoreTest, FailedFlushThatDropsTheDiskCacheLosesNoData) {
  constexpr uint64_t kWriteCount = 200;
  const auto count_intact_blocks = [&](uint8_t value) {
    uint64_t intact_count = 0;
    for (uint64_t index = 0; index < kWriteCount; ++index)
      intact_count += IsFilledWith(kReplica, {value * kGiB + index * kMiB, kBlockSize}, value);
    return intact_count;
  };
  // The first flush of a checkpoint covers the data, and the second the table.
  for (const uint8_t failing_flush_number : {1, 2}) {
    int flush_count = 0;
    disk->options().should_fail = [&](const auto& operation) {
      return operation.kind == Kind::kFlush && ++flush_count == failing_flush_number;
    };
    const uint8_t value = failing_flush_number;
    for (uint64_t index = 0; index < kWriteCount; ++index)
      ASSERT_TRUE(Write(kReplica, value * kGiB + index * kMiB, CreateFilledBuffer(kBlockSize, value)).ok());
    scheduler.RunFor(20s);
    EXPECT_GT(flush_count, failing_flush_number);
    EXPECT_EQ(count_intact_blocks(value), kWriteCount);
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    EXPECT_EQ(count_intact_blocks(value), kWriteCount);
  }
}

TEST_F(StoreTest, WrittenBlocksLeaveMemoryWithoutACheckpoint) {
  // No checkpoint can pass this record.
  disk->options().get_extra_latency = [](const auto&) { return 1h; };
  store->Write(kReplica, kTiB, CreateFilledBuffer(kBlockSize, 2), {}, [](absl::Status) { ADD_FAILURE(); });
  scheduler.RunFor(1ms);
  disk->options().get_extra_latency = nullptr;
  constexpr uint64_t kRequestSize = 16 * kKiB;
  WriteSequentially(64 * kMiB, kRequestSize);
  uint64_t cached_size = 0;
  ForEachPart({0, 64 * kMiB}, kRequestSize, [&](ByteRange range) {
    operations_.clear();
    ASSERT_TRUE(IsFilledWith(kReplica, range, 1));
    if (std::ranges::count(operations_, Kind::kRead, &SimulatedDiskOperation::kind) == 0)
      cached_size += range.length;
  });
  EXPECT_LE(cached_size, 10 * kMiB);
}

TEST_F(StoreTest, TablePagesAreWrittenAgainAfterAFailedFlushOfTheCache) {
  WriteSequentially(12 * kMiB, 256 * kKiB);
  const uint64_t table_offset = ChooseLayout(kTiB).GetTablePageOffset(0);
  int table_write_count = 0;
  disk->options().should_apply_early = [](const auto&) { return true; };
  disk->options().get_extra_latency = [&](const auto& operation) {
    return operation.range.offset == table_offset && ++table_write_count == 1 ? 10s : 0s;
  };
  ASSERT_TRUE(scheduler.RunUntil([&] { return table_write_count == 1; }));
  int flush_count = 0;
  disk->options().should_fail = [&](const auto& operation) {
    return operation.kind == Kind::kFlush && ++flush_count == 1;
  };
  WriteSequentially(12 * kMiB, 16 * kKiB);  // Overwrites change no table page.
  ASSERT_GT(flush_count, 0);
  ASSERT_EQ(table_write_count, 1);
  scheduler.RunFor(30s);
  EXPECT_EQ(table_write_count, 2);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  ForEachPart({0, 12 * kMiB}, kMiB, [&](ByteRange range) { EXPECT_TRUE(IsFilledWith(kReplica, range, 1)); });
}

TEST_F(StoreTest, RejectsInvalidReplicaOperations) {
  EXPECT_TRUE(absl::IsAlreadyExists(CreateReplica(kReplica, "other")));
  EXPECT_TRUE(absl::IsInvalidArgument(SetMetadata(kReplica, std::string(Store::kMaxMetadataSize + 1, 'x'))));
  EXPECT_EQ(store->GetMetadata(kReplica), "");
  EXPECT_TRUE(absl::IsNotFound(Write(8, 0, CreateFilledBuffer(kSectorSize, 1))));
  EXPECT_TRUE(absl::IsNotFound(Read(8, {0, kSectorSize}).status()));
  EXPECT_TRUE(absl::IsNotFound(SetMetadata(8, "")));
  EXPECT_TRUE(absl::IsNotFound(ClearIntent(8, 0)));
  EXPECT_TRUE(absl::IsNotFound(DeleteReplica(8)));
  EXPECT_THAT(store->ListReplicas(), ElementsAre(kReplica));
}

TEST_F(StoreTest, LargeDiscardsYieldToTheEventLoopAndKeepTheirOrder) {
  constexpr int kDiscardCount = 4;
  constexpr uint64_t kLastOffset = (kDiscardCount - 1) * kGiB;
  const Buffer block = CreateFilledBuffer(kBlockSize, 1);
  for (uint64_t offset = 0; offset < kDiscardCount * kGiB; offset += kMinExtentSize)
    ASSERT_TRUE(Write(kReplica, offset, block).ok());
  ASSERT_TRUE(Write(kReplica, kLastOffset, CreateFilledBuffer(2 * kBlockSize, 1)).ok());
  SetConstantLatency(100ms);
  bool has_yielded = true;
  for (int index = 0; index < kDiscardCount; ++index) {
    store->WriteZeroes(kReplica, {index * kGiB, kGiB}, {},
                       [&, done = TimeRequest()](const absl::Status& status) {
                         EXPECT_TRUE(std::exchange(has_yielded, false));
                         loop->ScheduleIo(0s, [&] { has_yielded = true; });
                         done(status);
                       });
  }
  ASSERT_TRUE(Write(kReplica, kLastOffset, CreateFilledBuffer(kBlockSize, 2)).ok());
  EXPECT_EQ(outstanding_count_, 0);
  EXPECT_LT(max_latency_, 200ms);
  EXPECT_TRUE(IsFilledWith(kReplica, {kLastOffset, kBlockSize}, 2));
  EXPECT_TRUE(IsFilledWith(kReplica, {kLastOffset + kBlockSize, kBlockSize}, 0));
}

TEST_F(StoreTest, EveryRequestTakesOneDiskRound) {
  SetConstantLatency(300ms);
  SeededRandom& random = scheduler.random();
  const Buffer data = CreateFilledBuffer(kMiB, 1);
  for (int count = 0; count < 4000; ++count) {
    const uint64_t length =
        count % 100 == 0 ? kMiB : random.DrawElement({kSectorSize, kBlockSize, 32 * kKiB});
    const uint64_t offset = random.DrawIndex(random.DrawElement({1, 1000, 100'000'000})) * kBlockSize;
    store->Write(kReplica, offset, data.Slice(0, length), {}, TimeRequest());
    store->Read(kReplica, {offset, length}, TrafficClass::kGuest, TimeRequest());
    if (count % 30 == 0) store->SetMetadata(kReplica, "record", TimeRequest());
    if (count % 70 == 0) store->WriteZeroes(kReplica, {offset, 4 * length}, {}, TimeRequest());
    if (count % 500 == 0) store->ClearIntent(kReplica, 0, TimeRequest());
    scheduler.RunFor(1ms);
  }
  ASSERT_TRUE(scheduler.RunUntil([&] { return outstanding_count_ == 0; }));
  EXPECT_EQ(max_latency_, 300ms);
}

TEST_F(StoreTest, WriteBackKeepsUpWithABurstOnASlowDisk) {
  SetConstantLatency(300ms);
  const Buffer data = CreateFilledBuffer(kBlockSize, 1);
  for (int step = 0; step < 2000; ++step) {
    for (int count = 0; count < 40; ++count) {
      store->Write(kReplica, scheduler.random().DrawIndex(100'000) * 2 * kBlockSize, data, {}, TimeRequest());
    }
    scheduler.RunFor(2ms);
  }
  ASSERT_TRUE(scheduler.RunUntil([&] { return outstanding_count_ == 0; }));
  EXPECT_EQ(max_latency_, 300ms);
}

TEST_F(StoreTest, HungOperationsDelayNoOtherRequest) {
  SetConstantLatency(1ms);
  disk->options().get_extra_latency = [](const auto&) { return 1h; };
  store->Write(kReplica, kTiB, CreateFilledBuffer(kBlockSize, 2), {}, [](absl::Status) { ADD_FAILURE(); });
  scheduler.RunFor(1ms);
  disk->options().get_extra_latency = [](const SimulatedDiskOperation& operation) {
    return operation.durability == Durability::kDurable ? 0h : 1h;
  };
  const MonotonicTime start_time = scheduler.GetTime();
  WriteSequentially(32 * kMiB, 16 * kKiB);
  EXPECT_EQ(scheduler.GetTime() - start_time, 2048ms);
  ASSERT_TRUE(LosePowerAndMount().ok());
  for (uint64_t offset = 0; offset < 32 * kMiB; offset += kMiB)
    EXPECT_TRUE(IsFilledWith(kReplica, {offset, kMiB}, 1));
}

// The parameters are the sizes of the disk and of each write.
class SequentialWriteTest : public StoreTest,
                            public testing::WithParamInterface<std::pair<uint64_t, uint64_t>> {
 protected:
  SequentialWriteTest() : StoreTest(GetParam().first) {}
};
INSTANTIATE_TEST_SUITE_P(Sizes, SequentialWriteTest,
                         testing::Values(std::pair(kTiB, 256 * kKiB), std::pair(4 * kTiB, 256 * kKiB),
                                         std::pair(4 * kTiB, kMiB), std::pair(4 * kTiB, 640 * kKiB),
                                         std::pair(16 * kTiB, kMiB)));

TEST_P(SequentialWriteTest, OverwritesBypassTheJournalInOneDiskRound) {
  constexpr uint64_t kSize = 160 * kMiB;
  WriteSequentially(kSize, kMiB);
  scheduler.RunFor(20s);
  SetConstantLatency(1ms);
  operations_.clear();
  ForEachPart({0, kSize}, GetParam().second, [&](ByteRange range) {
    store->Write(kReplica, range.offset, CreateFilledBuffer(range.length, 2), {}, TimeRequest());
    ASSERT_TRUE(scheduler.RunUntil([&] { return outstanding_count_ == 0; }));
  });
  EXPECT_EQ(max_latency_, 1ms);
  scheduler.RunFor(60s);
  EXPECT_LT(CountWrittenBytes(), kSize * 1.1);
  EXPECT_EQ(store->GetUsage().allocated_bytes, kSize);
  ASSERT_TRUE(LosePowerAndMount().ok());
  ForEachPart({0, kSize}, kMiB, [&](ByteRange range) { EXPECT_TRUE(IsFilledWith(kReplica, range, 2)); });
}

TEST_F(StoreTest, RelocationKeepsTheIntentOfAStagedWriteWhoseRecordIsLost) {
  constexpr uint64_t kHalfSize = kMinExtentSize / 2;
  WriteSequentially(2 * kMinExtentSize, kMinExtentSize);
  WriteSequentially(kMinExtentSize, kMinExtentSize);  // The next write continues this one.
  ASSERT_TRUE(ClearIntent(kReplica, 0).ok());
  scheduler.RunFor(60s);
  const uint64_t data_offset = ChooseLayout(kTiB).GetExtentOffset(0);
  disk->options().should_apply_early = [](const auto&) { return false; };
  disk->options().get_extra_latency = [&](const auto& operation) {
    return operation.range.offset < data_offset ? 1h : 0h;
  };
  for (const uint64_t offset : {2 * kHalfSize, 3 * kHalfSize}) {
    store->Write(kReplica, offset, CreateFilledBuffer(kHalfSize, 2), {}, [](absl::Status) { ADD_FAILURE(); });
    scheduler.RunFor(10ms);
    disk->options().get_extra_latency = nullptr;
  }
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_TRUE(IsFilledWith(kReplica, {kMinExtentSize, kMinExtentSize}, 2));
  EXPECT_THAT(store->GetIntentRanges(kReplica), ElementsAre(ByteRange{kMinExtentSize, kMinExtentSize}));
}

TEST_F(StoreTest, LargeFirstWritesBypassTheJournal) {
  WriteSequentially(64 * kMiB, 256 * kKiB);
  scheduler.RunFor(20s);
  EXPECT_LT(CountWrittenBytes(), 68 * kMiB);
}

TEST_F(StoreTest, BackgroundDataIsWrittenOnce) {
  for (const char* pass : {"first write", "overwrite"}) {
    operations_.clear();
    WriteSequentially(kMiB, 16 * kKiB,
                      {.traffic_class = TrafficClass::kBackground, .tolerates_torn_blocks = true});
    EXPECT_EQ(CountWrittenBytes(TrafficClass::kBackground), kMiB + 64 * kBlockSize) << pass;
    ASSERT_TRUE(ClearIntent(kReplica, 0).ok());
    scheduler.RunFor(20s);
    EXPECT_LT(CountWrittenBytes(), kMiB + 80 * kBlockSize)
        << pass;  // One record per write, and a checkpoint.
  }
}

TEST_F(StoreTest, ReusesASmallJournalAreaAndThenGoesIdle) {
  WriteSequentially(96 * kMiB, 16 * kKiB);
  ASSERT_TRUE(DeleteReplica(kReplica).ok());
  scheduler.RunFor(60s);
  EXPECT_FALSE(scheduler.RunNextEvent());
  const StoreLayout layout = ChooseLayout(disk->GetSize());
  const uint64_t cold_offset = layout.GetSegmentOffset(0) + 32 * kMiB;
  uint64_t trimmed_size = 0;
  for (const SimulatedDiskOperation& operation : operations_) {
    ASSERT_FALSE(operation.range.Overlaps({cold_offset, layout.GetTablePageOffset(0) - cold_offset}));
    if (operation.kind == Kind::kWriteZeroes) trimmed_size += operation.range.length;
  }
  EXPECT_EQ(trimmed_size, 96 * kMiB);
}

TEST_F(StoreTest, ClearIntentKeepsLaterAndOutstandingWrites) {
  const Buffer data = CreateFilledBuffer(kBlockSize, 1);
  ASSERT_TRUE(Write(kReplica, 0, data, {.sequence = 1}).ok());
  ASSERT_TRUE(Write(kReplica, kGiB, data, {.sequence = 3}).ok());
  store->Write(kReplica, kMaxVolumeSize - kBlockSize, data, {.sequence = 2}, TimeRequest());
  ASSERT_TRUE(ClearIntent(kReplica, 2).ok());
  scheduler.RunFor(20s);
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_THAT(store->GetIntentRanges(kReplica),
              ElementsAre(ByteRange{kGiB, 64 * kKiB}, ByteRange{kMaxVolumeSize - 64 * kKiB, 64 * kKiB}));
  ASSERT_TRUE(ClearIntent(kReplica, 0).ok());
  EXPECT_THAT(store->GetIntentRanges(kReplica), IsEmpty());
}

TEST_F(StoreTest, ZeroingTheWholeAddressSpaceFreesEveryExtent) {
  ASSERT_TRUE(Write(kReplica, kTiB + kSectorSize, CreateFilledBuffer(kSectorSize, 1)).ok());
  EXPECT_THAT(store->GetAllocatedRanges(kReplica, {0, kMaxVolumeSize}),
              ElementsAre(ByteRange{kTiB, kBlockSize}));
  EXPECT_EQ(store->GetUsage().allocated_bytes, kMinExtentSize);
  ASSERT_TRUE(WriteZeroes(kReplica, {0, kMaxVolumeSize}).ok());
  EXPECT_EQ(store->GetUsage().allocated_bytes, 0);
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_THAT(store->GetIntentRanges(kReplica), ElementsAre(ByteRange{0, kMaxVolumeSize}));
  EXPECT_TRUE(IsFilledWith(kReplica, {kTiB, kBlockSize}, 0));
}

TEST_F(StoreTest, ReleasesTheExtentsOfALargeReplicaInSteps) {
  for (const ReplicaId replica_id : {8, 9}) {
    ASSERT_TRUE(CreateReplica(replica_id).ok());
    for (uint64_t index = 0; index < 5000; ++index) {
      store->Write(replica_id, index * kMiB, CreateFilledBuffer(kBlockSize, 1), {}, TimeRequest());
    }
  }
  ASSERT_TRUE(DeleteReplica(8).ok());
  EXPECT_GT(store->GetUsage().allocated_bytes, 5000 * kMinExtentSize);
  scheduler.RunFor(20s);
  EXPECT_EQ(store->GetUsage().allocated_bytes, 5000 * kMinExtentSize);
  ASSERT_TRUE(DeleteReplica(9).ok());
  ASSERT_TRUE(LosePowerAndMount().ok());
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_EQ(store->GetUsage().allocated_bytes, 0);
}

TEST_F(StoreTest, DelayedReadNeverSeesTheNextOwnerOfItsExtent) {
  WriteSequentially(kMinExtentSize, kMinExtentSize);
  ASSERT_TRUE(CreateReplica(8).ok());
  disk->options().get_extra_latency = [](const auto& operation) {
    return operation.kind == Kind::kRead ? 60s : 0s;
  };
  for (int count = 0; count < 10; ++count) {
    store->Read(kReplica, {0, kBlockSize}, TrafficClass::kGuest,
                [done = TimeRequest()](absl::StatusOr<Buffer> data) {
                  EXPECT_EQ(std::ranges::count(data->span(), 2), 0);
                  done(data);
                });
  }
  ASSERT_TRUE(WriteZeroes(kReplica, {0, kMinExtentSize}).ok());
  scheduler.RunFor(20s);
  ASSERT_TRUE(Write(8, 0, CreateFilledBuffer(kMinExtentSize, 2)).ok());
  EXPECT_TRUE(scheduler.RunUntil([&] { return outstanding_count_ == 0; }));
}

TEST_F(StoreTest, WorksAgainAfterDiskErrors) {
  auto send_probe = [&](ProbeKind kind) { return AwaitResult([&](auto done) { store->Probe(kind, done); }); };
  disk->options().should_fail = [](const auto& operation) { return operation.kind != Kind::kRead; };
  EXPECT_FALSE(Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 1)).ok());
  EXPECT_FALSE(Read(kReplica, {0, kBlockSize}).ok());
  EXPECT_TRUE(IsFilledWith(kReplica, {kBlockSize, kBlockSize}, 0));
  EXPECT_FALSE(CreateReplica(8).ok());
  EXPECT_FALSE(send_probe(ProbeKind::kDurableWrite).ok());
  EXPECT_TRUE(send_probe(ProbeKind::kRead).ok());
  operations_.clear();
  scheduler.RunFor(60s);
  EXPECT_LE(operations_.size(), 60 * 20);

  disk->options().should_fail = nullptr;
  scheduler.RunFor(disk->options().max_latency);  // An attempt in flight still fails.
  EXPECT_TRUE(CreateReplica(8).ok());
  EXPECT_TRUE(Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 2)).ok());
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_TRUE(IsFilledWith(kReplica, {0, kBlockSize}, 2));
  EXPECT_THAT(store->ListReplicas(), ElementsAre(kReplica, 8));
}

TEST_F(StoreTest, ErrorOfAnEarlierAttemptFailsNoLaterRequest) {
  SetConstantLatency(10ms);
  disk->options().should_fail = [](const auto&) { return true; };
  EXPECT_FALSE(Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 1)).ok());
  operations_.clear();
  ASSERT_TRUE(scheduler.RunUntil([&] { return !operations_.empty(); }));
  disk->options().should_fail = nullptr;
  store->Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 1), {}, TimeRequest());
  EXPECT_TRUE(IsFilledWith(kReplica, {0, kBlockSize}, 1));
}

TEST_F(StoreTest, MetadataUpdatesOnAFailedDiskLeaveBoundedRetries) {
  disk->options().should_fail = [](const auto&) { return true; };
  for (int index = 0; index < 1000; ++index) ASSERT_FALSE(SetMetadata(kReplica, "failed").ok());
  disk->options().should_fail = nullptr;
  operations_.clear();
  ASSERT_EQ(SetMetadata(kReplica, "last"), absl::OkStatus());
  EXPECT_LT(operations_.size(), 100);
  EXPECT_EQ(store->GetMetadata(kReplica), "last");
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_EQ(store->GetMetadata(kReplica), "last");
}

TEST_F(StoreTest, ReadWaitsForAFailedWriteUnderALaterOne) {
  disk->options().should_fail = [](const auto&) { return true; };
  EXPECT_FALSE(Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 1)).ok());
  disk->options().should_fail = nullptr;
  store->Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 1), {}, TimeRequest());
  EXPECT_TRUE(IsFilledWith(kReplica, {0, kBlockSize}, 1));
}

// The parameter is the size of the range that is written: a small one fills the journal, and a large one the
// memory for checksums.
class SaturatedStoreTest : public StoreTest, public testing::WithParamInterface<uint64_t> {
 protected:
  SaturatedStoreTest() : StoreTest(GetParam() < kGiB ? 512 * kMiB : kTiB) {}
};
INSTANTIATE_TEST_SUITE_P(Ranges, SaturatedStoreTest, testing::Values(16 * kMiB, 500 * kGiB));

TEST_P(SaturatedStoreTest, NoWriteWaitsForAWholeCheckpoint) {
  constexpr Duration kServiceTime = 2ms;
  MonotonicTime idle_time;
  // Write-back has a fixed share of the disk, as under FairQueue.
  disk->options().get_extra_latency = [&](const auto& operation) -> Duration {
    if (operation.durability == Durability::kDurable || operation.kind == Kind::kFlush) return 5ms;
    idle_time = std::max(idle_time, scheduler.GetTime()) + kServiceTime;
    return idle_time - scheduler.GetTime();
  };
  const Buffer data = CreateFilledBuffer(kBlockSize, 1);
  int stalled_step_count = 0;
  for (int step = 0; step < (GetParam() < kGiB ? 20'000 : 200'000); ++step) {
    while (outstanding_count_ < 64 && !store->HasWaitingWrite())
      store->Write(kReplica, scheduler.random().DrawIndex(GetParam() / kBlockSize) * kBlockSize, data, {},
                   TimeRequest());
    stalled_step_count += store->HasWaitingWrite();
    scheduler.RunFor(kServiceTime);
  }
  EXPECT_TRUE(scheduler.RunUntil([&] { return outstanding_count_ == 0; }));
  EXPECT_GT(stalled_step_count, 0);
  EXPECT_LT(ToMilliseconds(max_latency_), 1000);
}

TEST_F(SmallStoreTest, FullDiskRefusesOnlyNewExtents) {
  const uint64_t capacity = store->GetUsage().capacity_bytes;
  const Buffer data = CreateFilledBuffer(2 * kBlockSize, 2);
  WriteSequentially(capacity, kMinExtentSize);
  EXPECT_TRUE(absl::IsResourceExhausted(Write(kReplica, capacity - kBlockSize, data)));
  EXPECT_TRUE(IsFilledWith(kReplica, {capacity - kBlockSize, kBlockSize}, 1));
  EXPECT_TRUE(Write(kReplica, 0, data).ok());
  EXPECT_TRUE(SetMetadata(kReplica, "record").ok());

  ASSERT_TRUE(WriteZeroes(kReplica, {0, kMinExtentSize}).ok());
  EXPECT_TRUE(Write(kReplica, capacity, data).ok());
  EXPECT_TRUE(IsFilledWith(kReplica, {capacity + data.size(), kMiB}, 0));
}

TEST_F(SmallStoreTest, WriteTakesADiscardedExtentWithoutACheckpoint) {
  constexpr ReplicaId kOtherReplica = 8;
  ASSERT_TRUE(CreateReplica(kOtherReplica).ok());
  WriteSequentially(store->GetUsage().capacity_bytes, kMinExtentSize);
  scheduler.RunFor(20s);
  SetConstantLatency(300ms);
  ASSERT_TRUE(Write(kReplica, 0, CreateFilledBuffer(2 * kBlockSize, 2)).ok());
  ASSERT_TRUE(WriteZeroes(kReplica, {0, kMinExtentSize}).ok());
  const MonotonicTime start_time = scheduler.GetTime();
  ASSERT_TRUE(Write(kOtherReplica, kSectorSize, CreateFilledBuffer(kSectorSize, 3)).ok());
  EXPECT_EQ(scheduler.GetTime() - start_time, 300ms);
  // At some of these steps of a checkpoint, the table has the new owner and the journal has both.
  std::vector<SparseImage> images;
  for (; images.size() < 80; scheduler.RunFor(100ms)) images.push_back(medium.TakeSnapshot());
  for (SparseImage& image : images) {
    RestoreSnapshot(std::move(image));
    ASSERT_EQ(Mount(), absl::OkStatus());
    EXPECT_TRUE(IsFilledWith(kReplica, {0, kMinExtentSize}, 0));
    EXPECT_TRUE(IsFilledWith(kOtherReplica, {kSectorSize, kSectorSize}, 3));
    EXPECT_TRUE(IsFilledWith(kOtherReplica, {2 * kSectorSize, kMinExtentSize}, 0));
  }
}

TEST_F(StoreTest, SlowDiskGetsNoHolePunchUntilItIsFast) {
  WriteSequentially(16 * kMiB, kMiB);
  const auto count_trimmed_bytes = [this] {
    uint64_t byte_count = 0;
    for (const SimulatedDiskOperation& operation : operations_)
      byte_count += operation.kind == Kind::kWriteZeroes ? operation.range.length : 0;
    return byte_count;
  };
  SetConstantLatency(300ms);
  ASSERT_TRUE(WriteZeroes(kReplica, {0, 16 * kMiB}).ok());
  scheduler.RunFor(60s);
  EXPECT_EQ(count_trimmed_bytes(), 0);
  SetConstantLatency(1ms);
  Duration max_punch_duration{};
  disk->options().get_extra_latency = [&](const auto& operation) {
    const Duration duration =
        operation.kind == Kind::kWriteZeroes ? static_cast<int>(operation.range.length / kKiB) * 100us : 0us;
    max_punch_duration = std::max(max_punch_duration, duration);
    return duration;
  };
  scheduler.RunFor(120s);
  EXPECT_EQ(count_trimmed_bytes(), 16 * kMiB);
  EXPECT_LT(max_punch_duration, 200ms);
}

TEST_F(StoreTest, SmallDiscardsFreeAUnitUnlessAWriteIntervenes) {
  ASSERT_TRUE(Write(kReplica, 0, CreateFilledBuffer(2 * kBlockSize, 1)).ok());
  for (uint64_t offset = 0; offset < 2 * kBlockSize; offset += kKiB) {
    store->WriteZeroes(kReplica, {offset, kKiB}, {}, TimeRequest());
    if (offset == 0) store->Write(kReplica, 0, CreateFilledBuffer(kSectorSize, 2), {}, TimeRequest());
  }
  scheduler.RunFor(1s);
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_THAT(store->GetAllocatedRanges(kReplica, {0, kMiB}), ElementsAre(ByteRange{0, kBlockSize}));
  EXPECT_TRUE(IsFilledWith(kReplica, {0, kSectorSize}, 2));
}

TEST_F(StoreTest, SmallDiscardsSpareAWriteThatFollowsACompletedOne) {
  ASSERT_TRUE(Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 1)).ok());
  ASSERT_TRUE(WriteZeroes(kReplica, {0, kKiB}).ok());
  ASSERT_TRUE(Write(kReplica, 0, CreateFilledBuffer(kSectorSize, 2)).ok());
  ASSERT_TRUE(WriteZeroes(kReplica, {kKiB, kBlockSize - kKiB}).ok());
  scheduler.RunFor(1s);
  EXPECT_TRUE(IsFilledWith(kReplica, {0, kSectorSize}, 2));
}

TEST_F(SmallStoreTest, UnfinishedRelocationTakesNoCapacity) {
  const uint64_t capacity = store->GetUsage().capacity_bytes;
  WriteSequentially(2 * kMinExtentSize, kMinExtentSize);
  WriteSequentially(kMinExtentSize * 3 / 2, kMinExtentSize / 2);
  const Buffer block = CreateFilledBuffer(kBlockSize, 2);
  for (uint64_t offset = 2 * kMinExtentSize; offset < capacity; offset += kMinExtentSize)
    ASSERT_EQ(Write(kReplica, offset, block), absl::OkStatus());
  EXPECT_EQ(store->GetUsage().allocated_bytes, capacity);
}

TEST_F(SmallStoreTest, MetadataPassesDataThatWaitsForJournalSpace) {
  SetConstantLatency(1ms);
  disk->options().get_extra_latency = [](const auto& operation) {
    return operation.kind == Kind::kFlush ? 10s : 0s;
  };
  for (int count = 0; count < 4096; ++count)
    store->Write(kReplica, 0, CreateFilledBuffer(kBlockSize, 1), {}, TimeRequest());
  scheduler.RunFor(1s);
  ASSERT_GT(outstanding_count_, 0);
  const MonotonicTime start_time = scheduler.GetTime();
  for (int count = 0; count < 100; ++count) ASSERT_TRUE(SetMetadata(kReplica, "record").ok());
  EXPECT_EQ(scheduler.GetTime() - start_time, 100ms);
  disk->options().get_extra_latency = nullptr;
  EXPECT_TRUE(scheduler.RunUntil([&] { return outstanding_count_ == 0; }));
}

TEST_F(SmallStoreTest, CheckpointHoldsTheMaximumOfReplicasAndIntent) {
  const std::string metadata(Store::kMaxMetadataSize, 'x');
  ReplicaId replica_id = 100;
  while (CreateReplica(replica_id, metadata).ok()) ++replica_id;
  EXPECT_TRUE(absl::IsResourceExhausted(CreateReplica(replica_id)));
  for (const ReplicaId listed_id : store->ListReplicas()) {
    for (uint64_t offset = 0; offset < kMaxVolumeSize; offset += 4 * kGiB) {
      store->WriteZeroes(listed_id, {offset, kSectorSize}, {}, TimeRequest());
    }
  }
  scheduler.RunFor(20s);
  ASSERT_TRUE(LosePowerAndMount().ok());
  EXPECT_EQ(store->ListReplicas().size(), ChooseLayout(kMinDiskSize).max_replica_count);
  EXPECT_EQ(store->GetMetadata(100), metadata);
  EXPECT_THAT(store->GetIntentRanges(100), ElementsAre(ByteRange{0, kMaxVolumeSize}));
}

}  // namespace
}  // namespace sidewinder
