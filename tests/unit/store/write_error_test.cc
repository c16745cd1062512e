// The side effects of failed writes and of stalled reads.

#include <gtest/gtest.h>

#include "store/bad_block_disk.h"
#include "tests/unit/store/checkpoint_harness.h"

namespace sidewinder {
namespace {

using Kind = SimulatedDiskOperation::Kind;

class WriteErrorTest : public testing::Test, public CheckpointHarness {
 protected:
  WriteErrorTest() : CheckpointHarness(kMinDiskSize) {
    FillRange({0, kMiB}, 1);
    SW_CHECK(LosePowerAndMount().ok());
  }

  // The device drops its cache at the start of a durable write, and reports the error `error_delay` later.
  void DropCacheInDurableWrite(Duration error_delay);
};

void WriteErrorTest::DropCacheInDurableWrite(Duration error_delay) {
  const ByteRange written_range{data_offset_, 512 * kKiB};
  for (uint64_t offset = 0; offset < written_range.length; offset += 2 * kBlockSize) {
    FillRange({offset, kBlockSize}, 2);
    if (medium.ReadBytes({data_offset_, 1}).data()[0] == 2) break;
  }
  ASSERT_EQ(medium.ReadBytes({data_offset_, 1}).data()[0], 2);
  SimulatedMedium durable_medium(scheduler);
  durable_medium.RestoreSnapshot(medium.TakeSnapshot());
  ASSERT_EQ(durable_medium.ReadBytes({data_offset_, 1}).data()[0], 1);

  bool has_failed = false;
  disk->options().should_fail = [&](const SimulatedDiskOperation& operation) {
    if (operation.durability != Durability::kDurable || std::exchange(has_failed, true)) return false;
    medium.WriteBytes(data_offset_, durable_medium.ReadBytes(written_range).span());
    return true;
  };
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation& operation) {
    return operation.durability == Durability::kDurable ? std::exchange(error_delay, 0s) : 0s;
  };
  ASSERT_TRUE(SetMetadata(kReplicaId, "changed").ok());  // Its second attempt succeeds.
  scheduler.RunFor(6s);
  ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
}

// A device without FUA flushes for each durable write.
TEST_F(WriteErrorTest, FailedDurableWriteThatDropsTheCacheLosesNothing) {
  ASSERT_NO_FATAL_FAILURE(DropCacheInDurableWrite(0s));
  ExpectContents();
}

// An open bug. A flush does not wait for the result of the durable writes in flight.
TEST_F(WriteErrorTest, DISABLED_LateErrorOfADurableWriteLosesNothing) {
  ASSERT_NO_FATAL_FAILURE(DropCacheInDurableWrite(10s));
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kBlockSize}, 2));
}

TEST_F(WriteErrorTest, FailedRelocationBlocksOnlyTheReadsOfItsOwnRange) {
  constexpr uint64_t kWriteSize = 64 * kKiB;
  constexpr ByteRange kLastRange{2 * kMinExtentSize - kWriteSize, kWriteSize};
  for (uint64_t offset = 0; offset < kLastRange.offset; offset += kWriteSize)
    FillRange({offset, kWriteSize}, 2);
  disk->options().should_fail = [](const auto& operation) { return operation.kind == Kind::kWrite; };
  ASSERT_FALSE(Write(kReplicaId, kLastRange.offset, CreateFilledBuffer(kWriteSize, 3)).ok());
  EXPECT_TRUE(IsFilledWith(kReplicaId, {0, kLastRange.offset}, 2));
  EXPECT_FALSE(Read(kReplicaId, kLastRange).ok());
}

TEST_F(WriteErrorTest, FailedRelocationDoesNotHideAFailedStagedWrite) {
  constexpr uint64_t kWriteSize = 64 * kKiB;
  constexpr ByteRange kStagedRange{2 * kMinExtentSize - 2 * kWriteSize, kWriteSize};
  for (uint64_t offset = 0; offset < kStagedRange.offset; offset += kWriteSize)
    FillRange({offset, kWriteSize}, 2);
  disk->options().should_fail = [](const auto& operation) { return operation.kind == Kind::kWrite; };
  store->Write(kReplicaId, kStagedRange.offset, CreateFilledBuffer(kWriteSize, 3), {},
               [](const absl::Status&) {});
  ASSERT_FALSE(Write(kReplicaId, kStagedRange.end(), CreateFilledBuffer(kWriteSize, 3)).ok());
  scheduler.RunFor(10ms);
  EXPECT_FALSE(Read(kReplicaId, kStagedRange).ok());
}

TEST_F(WriteErrorTest, WriteWaitsForAnExtentThatAStalledReadPins) {
  disk->options().get_extra_latency = [](const SimulatedDiskOperation& operation) {
    return operation.kind == Kind::kRead && operation.traffic_class == TrafficClass::kGuest ? 60s : 0s;
  };
  store->Read(kReplicaId, {0, kBlockSize}, TrafficClass::kGuest, [](const absl::StatusOr<Buffer>&) {});
  FillRange({0, kMinExtentSize}, 2);  // A relocation.
  const uint64_t capacity = store->GetUsage().capacity_bytes;
  for (uint64_t offset = kMiB; offset < capacity; offset += kMinExtentSize)
    ASSERT_EQ(Write(kReplicaId, offset, CreateFilledBuffer(kBlockSize, 3)), absl::OkStatus())
        << "offset=" << offset;
  EXPECT_TRUE(absl::IsResourceExhausted(Write(kReplicaId, capacity, CreateFilledBuffer(kBlockSize, 3))));
}

// A file with one bad block, whose file system has no room for a spare block.
class FullFileDisk final : public Disk {
 public:
  static constexpr uint64_t kBadOffset = 2 * kMiB;

  FullFileDisk(EventLoop& loop, Disk& disk) : loop_(loop), disk_(disk) {}

  uint64_t GetSize() const override { return disk_.GetSize(); }
  uint32_t GetSectorSize() const override { return disk_.GetSectorSize(); }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override {
    disk_.Read(range, traffic_class, std::move(callback));
  }
  void Write(uint64_t offset, BufferList, Durability, TrafficClass, StatusCallback callback) override {
    absl::Status status;
    if (offset != kProbeOffset && is_full) status = absl::ResourceExhaustedError("no space");
    if (offset == kBadOffset) status = absl::InternalError("bad block");
    loop_.Post(std::bind_front(std::move(callback), status));
  }
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override {
    disk_.WriteZeroes(range, traffic_class, std::move(callback));
  }
  void Flush(StatusCallback callback) override { disk_.Flush(std::move(callback)); }

  bool is_full = true;

 private:
  EventLoop& loop_;
  Disk& disk_;
};

TEST(BadBlockDiskTest, FullFileSystemDoesNotUseUpTheSpareBlocks) {
  StoreHarness harness;
  FullFileDisk file(*harness.loop, *harness.disk);
  BadBlockDisk device(file, /*checksum_seed=*/1);
  const uint64_t spare_count = device.remap_table().GetFreeSpareCount();
  const auto write_block = [&] {
    return harness.AwaitResult([&](auto done) {
      device.Write(FullFileDisk::kBadOffset, {CreateFilledBuffer(kBlockSize, 1)}, Durability::kDurable,
                   TrafficClass::kGuest, done);
    });
  };
  for (int attempt = 0; attempt < 3; ++attempt) EXPECT_TRUE(absl::IsResourceExhausted(write_block()));
  file.is_full = false;
  EXPECT_EQ(write_block(), absl::OkStatus());
  EXPECT_EQ(device.remap_table().GetFreeSpareCount(), spare_count - 1);
}

}  // namespace
}  // namespace sidewinder
