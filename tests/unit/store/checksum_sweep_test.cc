// The pace and the cost of the checksum sweep, beside scattered writes that arrive at a constant rate.

#include <gtest/gtest.h>

#include "store/ranges.h"
#include "tests/unit/store/stored_metadata.h"

namespace sidewinder {
namespace {

class ChecksumSweepTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;
  // The checksums of 32,000 such writes fill one period of the log.
  static constexpr uint64_t kLargeWriteSize = 256 * kKiB;

  ChecksumSweepTest() : StoreHarness({.size = 8 * kTiB}) {
    SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplicaId).ok());
    disk->options().observe_operation = [this](const SimulatedDiskOperation& operation) {
      const DiskArea area = store->FindArea(operation.range.offset);
      checksum_operation_count_ += area == DiskArea::kChecksumPages || area == DiskArea::kChecksumLog;
      if (area == DiskArea::kChecksumPages && operation.kind == SimulatedDiskOperation::Kind::kWrite)
        written_page_count_ += operation.range.length / kBlockSize;
    };
  }

  // Returns the longest latency.
  Duration WriteAtRate(Duration interval, int write_count, absl::FunctionRef<ByteRange(int)> get_range) {
    const Buffer data = Buffer::AllocateZeroed(kMiB);
    Duration max_latency{};
    int finished_count = 0;
    for (int index = 0; index < write_count; ++index) {
      const ByteRange range = get_range(index);
      store->Write(kReplicaId, range.offset, data.Slice(0, range.length), {},
                   [&, start_time = scheduler.GetTime()](const absl::Status& status) {
                     EXPECT_EQ(status, absl::OkStatus());
                     max_latency = std::max(max_latency, scheduler.GetTime() - start_time);
                     ++finished_count;
                   });
      scheduler.RunFor(interval);
    }
    SW_CHECK(scheduler.RunUntil([&] { return finished_count == write_count; }, 600s));
    return max_latency;
  }

  // Each write changes another checksum page.
  Duration WriteScatteredBlocks(Duration interval, int write_count) {
    const Duration max_latency = WriteAtRate(interval, write_count, [this](int index) {
      return ByteRange{index * layout_.extent_size, kLargeWriteSize};
    });
    EXPECT_GT(written_page_count_, write_count / 3);
    return max_latency;
  }

  const StoreLayout layout_ = ChooseLayout(disk->GetSize());
  int written_page_count_ = 0;
  int checksum_operation_count_ = 0;
};

TEST_F(ChecksumSweepTest, BuildsNoQueueOnADiskWithFewSpareOperations) {
  MonotonicTime idle_time;
  Duration busy_duration{};
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation&) {
    busy_duration += 250us;
    idle_time = std::max(idle_time, scheduler.GetTime()) + 250us;
    return idle_time - scheduler.GetTime();
  };
  EXPECT_LT(WriteScatteredBlocks(/*interval=*/700us, /*write_count=*/40'000), 200ms);
  EXPECT_GT(busy_duration, 40'000 * 700us * 0.7);
  disk->options() = {};
}

TEST_F(ChecksumSweepTest, KeepsUpOnADiskWithHighLatency) {
  disk->options().min_latency = disk->options().max_latency = 300ms;
  EXPECT_LT(WriteScatteredBlocks(/*interval=*/500us, /*write_count=*/100'000), 700ms);
}

TEST_F(ChecksumSweepTest, ColdRandomWritesShareTheOperationsOfTheirChecksums) {
  constexpr uint64_t kSize = 16 * kGiB;
  constexpr int kWriteCount = 200'000;
  WriteAtRate(1ms, kSize / kMiB, [](int index) { return ByteRange{index * kMiB, kMiB}; });
  written_page_count_ = checksum_operation_count_ = 0;
  WriteAtRate(100us, kWriteCount, [this](int) {
    return ByteRange{scheduler.random().DrawIndex(kSize / kBlockSize) * kBlockSize, kBlockSize};
  });
  EXPECT_GT(written_page_count_, 1000);
  EXPECT_LT(checksum_operation_count_, kWriteCount / 100);
}

// The log of this disk lies in the slots of the reserved area's own extents.
TEST_F(ChecksumSweepTest, MountContinuesTheSmallLogInTheLargeOne) {
  const ReservedArea area = GetReservedArea();
  ASSERT_GT(area.GetLogBlockCount(), area.small_log_block_count());
  ASSERT_TRUE(Write(kReplicaId, 0, CreateFilledBuffer(kMiB, 1)).ok());
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
  pb::Checkpoint checkpoint = ReadCheckpoint(*this);
  ASSERT_EQ(checkpoint.checksum_log_block_count(), 1);
  for (const uint64_t copy : {0, 1}) {
    const ByteRange block{area.GetLogBlockOffset(copy, 0), kBlockSize};
    medium.WriteBytes(area.GetSmallLogBlockOffset(copy, 0), medium.ReadBytes(block).span());
    FlipBits(block.offset);
  }
  checkpoint.clear_small_log_end_block();
  medium.WriteBytes(GetCheckpointOffset(layout_, checkpoint),
                    EncodeCheckpoint(ReadSuperblock(*this), checkpoint).span());
  for (const uint64_t offset : {kMiB, 2 * kMiB, 3 * kMiB}) {
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    EXPECT_FALSE(store->HasLostWrites(kReplicaId));
    ForEachPart({0, offset}, kMiB, [&](ByteRange part) { EXPECT_TRUE(IsFilledWith(kReplicaId, part, 1)); });
    ASSERT_TRUE(Write(kReplicaId, offset, CreateFilledBuffer(kMiB, 1)).ok());
  }
}

// An open bug; see README.md. More pages are unreadable than the spare blocks and the log can
// take.
TEST(UnreadableChecksumTableTest, DISABLED_WritesContinueWithoutSpareBlocks) {
  constexpr ReplicaId kReplicaId = 7;
  constexpr uint64_t kSize = 40 * kGiB;
  StoreHarness harness({.size = 48 * kGiB});
  ASSERT_TRUE(harness.Format().ok() && harness.Mount().ok() && harness.CreateReplica(kReplicaId).ok());
  const Buffer data = Buffer::AllocateZeroed(kMiB);
  for (uint64_t offset = 0; offset < kSize; offset += kMiB)
    ASSERT_EQ(harness.Write(kReplicaId, offset, data), absl::OkStatus());
  SweepChecksumLog(harness);
  const ByteRange pages{harness.GetReservedArea().GetSlotOffset(0),
                        kSize / kDataSizePerBlockPage * kBlockSize};
  harness.disk->options().should_fail = [pages](const SimulatedDiskOperation& operation) {
    return operation.kind == SimulatedDiskOperation::Kind::kRead && operation.range.Overlaps(pages);
  };
  for (uint64_t offset = 0; offset < kSize; offset += kDataSizePerBlockPage)
    ASSERT_EQ(harness.Write(kReplicaId, offset, data), absl::OkStatus()) << "offset=" << offset;
}

}  // namespace
}  // namespace sidewinder
