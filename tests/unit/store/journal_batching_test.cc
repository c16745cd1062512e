// The number of journal batches and markers that a store writes for its requests.

#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

class JournalBatchingTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;

  JournalBatchingTest() : StoreHarness({.size = 4 * kTiB, .garbage_offset = kHeaderAreaSize}) {
    SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplicaId).ok());
    disk->options().observe_operation = [this](const SimulatedDiskOperation& operation) {
      if (operation.kind == SimulatedDiskOperation::Kind::kWrite) writes_.push_back(operation);
    };
    SetLatency(1ms);
    SW_CHECK(Write(kReplicaId, 0, block_).ok());
    writes_.clear();
  }

  void SetLatency(Duration latency) { disk->options().min_latency = disk->options().max_latency = latency; }

  int CountWrites(DiskArea area) const {
    return std::ranges::count(writes_, area, [this](const SimulatedDiskOperation& write) {
      return store->FindArea(write.range.offset);
    });
  }

  void StartWrite(uint64_t offset, const Buffer& data) {
    ++outstanding_count_;
    store->Write(kReplicaId, offset, data, {}, [this, start_time = scheduler.GetTime()](absl::Status status) {
      EXPECT_EQ(status, absl::OkStatus());
      --outstanding_count_;
      max_latency_ = std::max(max_latency_, scheduler.GetTime() - start_time);
    });
  }

  void WriteBlocks(int write_count, Duration interval) {
    for (int index = 0; index < write_count; ++index, scheduler.RunFor(interval))
      StartWrite(index * kBlockSize, block_);
    ASSERT_TRUE(scheduler.RunUntil([&] { return outstanding_count_ == 0; }, 10s));
  }

  const StoreLayout layout_ = ChooseLayout(4 * kTiB);
  const Buffer block_ = CreateFilledBuffer(kBlockSize, 1);
  std::vector<SimulatedDiskOperation> writes_;
  int outstanding_count_ = 0;
  Duration max_latency_{};
};

TEST_F(JournalBatchingTest, BatchesPerWriteFallAsTheQueueingDelayRises) {
  int previous_count = 1001;
  for (const Duration latency : {1ms, 20ms, 50ms, 150ms}) {
    SetLatency(latency);
    writes_.clear();
    WriteBlocks(1000, 3ms);
    EXPECT_LT(CountWrites(DiskArea::kJournal), previous_count);
    EXPECT_LE(max_latency_, latency + (latency - 1ms) / 4);
    previous_count = CountWrites(DiskArea::kJournal);
  }
  EXPECT_LT(previous_count, 130);
}

TEST_F(JournalBatchingTest, WriteOnAnIdleJournalNeverWaits) {
  SetLatency(300ms);
  WriteBlocks(100, 10ms);
  SetLatency(1ms);
  max_latency_ = 0s;
  for (int count = 0; count < 10; ++count) WriteBlocks(1, 0s);
  EXPECT_EQ(max_latency_, 1ms);
}

TEST_F(JournalBatchingTest, SlowDiskWritesOneMarkerPerSegment) {
  SetLatency(300ms);
  WriteBlocks(3000, 1ms);  // About 13 MiB of journal.
  EXPECT_EQ(CountWrites(DiskArea::kJournalMarkers), 3);
}

TEST_F(JournalBatchingTest, HungMarkerIsWrittenAgainBeforeItsBatchesComplete) {
  bool is_first_marker = true;
  disk->options().should_apply_early = [](const auto&) { return false; };
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    return operation.range.offset == layout_.GetMarkerOffset(1) && std::exchange(is_first_marker, false) ? 1h
                                                                                                         : 0h;
  };
  WriteBlocks(600, 2ms);
  EXPECT_EQ(CountWrites(DiskArea::kJournalMarkers), 2);
  EXPECT_EQ(max_latency_, 4ms);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {344 * kBlockSize, kMiB}, 1));
}

TEST_F(JournalBatchingTest, FileGetsZeroesAheadOfItsBatches) {
  disk->options().is_in_file_system = true;
  WriteBlocks(1500, 2ms);
  RangeSet zeroed_ranges;
  for (const SimulatedDiskOperation& write : writes_) {
    if (store->FindArea(write.range.offset) != DiskArea::kJournal) continue;
    if (write.traffic_class == TrafficClass::kMetadata) {
      zeroed_ranges.Add(write.range);
    } else {
      EXPECT_EQ(zeroed_ranges.Overlaps(write.range), write.range.offset >= layout_.GetSegmentOffset(1));
    }
  }
}

TEST_F(JournalBatchingTest, LateZeroesOverwriteNoBatch) {
  disk->options().is_in_file_system = true;
  disk->options().should_apply_early = [](const auto&) { return false; };
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    return operation.range.offset == layout_.GetSegmentOffset(1) && operation.range.length > 64 * kKiB ? 2s
                                                                                                       : 0s;
  };
  WriteBlocks(768, 2ms);
  scheduler.RunFor(1s);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  EXPECT_FALSE(store->HasLostWrites(kReplicaId));
  EXPECT_TRUE(IsFilledWith(kReplicaId, {2 * kMiB, kMiB}, 1));
}

}  // namespace
}  // namespace sidewinder
