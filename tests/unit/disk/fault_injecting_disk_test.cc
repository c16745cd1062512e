#include "disk/fault_injecting_disk.h"

#include <gmock/gmock.h>

#include "tests/simulation/simulated/simulated_disk.h"
#include "tests/unit/disk/blocking_disk.h"

namespace sidewinder {
namespace {

class FaultInjectingDiskTest : public testing::Test {
 protected:
  std::unique_ptr<FaultInjectingDisk> CreateDisk(SimulatedMedium& medium) {
    const SimulatedDiskOptions options{.min_latency = 0s, .max_latency = 0s};
    return std::make_unique<FaultInjectingDisk>(loop_,
                                                std::make_unique<SimulatedDisk>(loop_, medium, options));
  }

  void StartWrites(Disk& disk, int write_count) {
    for (int index = 0; index < write_count; ++index) {
      disk.Write(0, {ToBuffer(block_)}, Durability::kDurable, TrafficClass::kBackground,
                 [this, index](const absl::Status& status) {
                   if (!status.ok()) return;
                   completion_times_.push_back(scheduler_.GetElapsedTime());
                   completed_indexes_.push_back(index);
                 });
    }
  }

  void RunWrites(const DiskFault& fault, int write_count) {
    disk_->SetFault(fault);
    StartWrites(*disk_, write_count);
    scheduler_.RunFor(1h);
  }

  const std::string block_ = std::string(kBlockSize, 'a');
  Scheduler scheduler_;
  SimulatedLoop loop_{scheduler_};
  SimulatedMedium medium_{scheduler_};
  std::unique_ptr<FaultInjectingDisk> disk_ = CreateDisk(medium_);
  BlockingDisk blocking_disk_{scheduler_, *disk_};
  std::vector<Duration> completion_times_;
  std::vector<int> completed_indexes_;
};

TEST_F(FaultInjectingDiskTest, FreezeHoldsWritesThenAppliesThemOutOfOrder) {
  disk_->SetFault(FreezeFault{OperationFilter::kWrites}, 5s);
  StartWrites(*disk_, 20);
  EXPECT_EQ(blocking_disk_.Read({0, kBlockSize}).value(), std::string(kBlockSize, '\0'));
  EXPECT_EQ(disk_->GetByteCount(TrafficClass::kBackground), 0);
  scheduler_.RunFor(10s);
  EXPECT_EQ(completion_times_, std::vector<Duration>(20, 5s));
  EXPECT_FALSE(std::ranges::is_sorted(completed_indexes_));
  EXPECT_EQ(blocking_disk_.Read({0, kBlockSize}).value(), block_);
  EXPECT_EQ(disk_->GetByteCount(TrafficClass::kBackground), 20 * kBlockSize);
  EXPECT_EQ(disk_->GetByteCount(TrafficClass::kGuest), 2 * kBlockSize);
}

TEST_F(FaultInjectingDiskTest, SecondFreezeReplacesTheFirstWithoutAGap) {
  disk_->SetFault(FreezeFault{}, 1s);
  StartWrites(*disk_, 1);
  RunWrites(FreezeFault{}, 1);
  EXPECT_TRUE(completion_times_.empty());
  RunWrites(FreezeFault{OperationFilter::kReads}, 1);
  EXPECT_EQ(completion_times_.size(), 3);
}

TEST_F(FaultInjectingDiskTest, FreezeHoldsOperationsThatWereAlreadyDelayed) {
  disk_->SetFault(SlowFault{.median = 300ms, .p99 = 300ms});
  StartWrites(*disk_, 1);
  disk_->SetFault(FreezeFault{}, 2s);
  scheduler_.RunFor(2s);
  StartWrites(*disk_, 1);
  scheduler_.RunFor(2s);
  EXPECT_THAT(completion_times_, testing::ElementsAre(2s, 2300ms));
}

TEST_F(FaultInjectingDiskTest, SlowFollowsItsPercentilesAndMaximum) {
  RunWrites(SlowFault{.median = 20ms, .p99 = 300ms, .maximum = 900ms}, 50000);
  EXPECT_NEAR(ToMilliseconds(completion_times_.at(25000)), 20, 1);
  EXPECT_NEAR(ToMilliseconds(completion_times_.at(49500)), 300, 20);
  EXPECT_EQ(completion_times_.back(), 900ms);
}

TEST_F(FaultInjectingDiskTest, LimitIsSharedAndAppliesTheLowerRate) {
  SimulatedMedium other_medium(scheduler_);
  const auto other_disk = CreateDisk(other_medium);
  const LimitFault limit{.operations_per_second = 1000, .bytes_per_second = 100 * kBlockSize};
  other_disk->SetFault(limit);
  StartWrites(*other_disk, 100);
  RunWrites(limit, 100);
  EXPECT_EQ(completion_times_.at(199), 2s);
  RunWrites(LimitFault{.operations_per_second = 10}, 100);
  EXPECT_EQ(completion_times_.at(299), 1h + 10s);
}

TEST_F(FaultInjectingDiskTest, FailReturnsErrorsAndWritesNothing) {
  disk_->SetFault(FailFault{.operations = OperationFilter::kWrites});
  EXPECT_THAT(blocking_disk_.Write(0, {ToBuffer(block_)}).ToString(),
              testing::HasSubstr("Input/output error"));
  EXPECT_FALSE(blocking_disk_.WriteZeroes({0, kBlockSize}).ok());
  EXPECT_FALSE(blocking_disk_.Flush().ok());
  EXPECT_EQ(blocking_disk_.Read({0, kBlockSize}).value(), std::string(kBlockSize, '\0'));
  RunWrites(FailFault{.probability = 0.25}, 4000);
  EXPECT_NEAR(completion_times_.size(), 3000, 100);
}

TEST_F(FaultInjectingDiskTest, HangHoldsTheDrawnOperationsAndClearReleasesEverything) {
  RunWrites(HangFault{.probability = 0.1}, 4000);
  EXPECT_NEAR(completion_times_.size(), 3600, 100);
  disk_->SetFault(LimitFault{.operations_per_second = 1});
  StartWrites(*disk_, 100);
  disk_->ClearFaults();
  scheduler_.RunFor(1ms);
  EXPECT_EQ(completion_times_.size(), 4100);
}

TEST_F(FaultInjectingDiskTest, WriteHealsOnlyItsPartOfAnUnreadableRange) {
  disk_->defects().AddBadRange({kBlockSize, 3 * kBlockSize}, OperationFilter::kReads);
  EXPECT_FALSE(blocking_disk_.Read({2 * kBlockSize, kSectorSize}).ok());
  ASSERT_TRUE(blocking_disk_.Write(2 * kBlockSize, {ToBuffer(block_)}).ok());
  for (uint64_t index = 0; index < 5; ++index)
    EXPECT_EQ(blocking_disk_.Read({index * kBlockSize, kBlockSize}).ok(), index % 2 == 0) << index;
}

TEST_F(FaultInjectingDiskTest, UnwritableRangeAndReadOnlyDiskStayReadable) {
  disk_->defects().AddBadRange({0, kSectorSize}, OperationFilter::kWrites);
  EXPECT_FALSE(blocking_disk_.Write(0, {ToBuffer(block_)}).ok());
  EXPECT_FALSE(blocking_disk_.WriteZeroes({0, kBlockSize}).ok());
  EXPECT_TRUE(blocking_disk_.Write(kBlockSize, {ToBuffer(block_)}).ok());
  disk_->SetFault(ReadOnlyFault{});
  EXPECT_THAT(blocking_disk_.WriteZeroes({kBlockSize, kBlockSize}).ToString(),
              testing::HasSubstr("Read-only"));
  EXPECT_EQ(blocking_disk_.Read({0, 2 * kBlockSize}).value(), std::string(kBlockSize, '\0') + block_);
}

TEST_F(FaultInjectingDiskTest, LostAndMisdirectedWritesSucceed) {
  const std::string zeroes(kBlockSize, '\0');
  disk_->SetFault(LostWriteFault{.range = {0, kBlockSize}});
  disk_->SetFault(MisdirectedWriteFault{.range = {kBlockSize, 2 * kBlockSize}});
  for (const uint64_t index : {0, 1, 3})
    EXPECT_TRUE(blocking_disk_.Write(index * kBlockSize, {ToBuffer(block_)}).ok());
  EXPECT_EQ(blocking_disk_.Read({0, 4 * kBlockSize}).value(), zeroes + zeroes + block_ + block_);
}

TEST_F(FaultInjectingDiskTest, FlipBitChangesOneBit) {
  disk_->FlipBit(700, [](const absl::Status& status) { EXPECT_TRUE(status.ok()); });
  scheduler_.RunFor(1s);
  const std::string data = blocking_disk_.Read({0, kBlockSize}).value();
  EXPECT_EQ(std::popcount(static_cast<uint8_t>(data[700])), 1);
  EXPECT_EQ(std::ranges::count(data, '\0'), kBlockSize - 1);
}

TEST_F(FaultInjectingDiskTest, RemovedDeviceWorksOnlyThroughAHandleOpenedAfterItsReturn) {
  DeviceDefects& defects = disk_->defects();
  defects.RemoveDevice(loop_.GetTime() + 2s);
  const uint64_t early_handle = defects.OpenHandle(loop_.GetTime());
  scheduler_.RunFor(2s);
  EXPECT_THAT(blocking_disk_.Flush().ToString(), testing::HasSubstr("No such device"));
  EXPECT_FALSE(defects.IsHandleValid(early_handle));
  EXPECT_TRUE(defects.IsHandleValid(defects.OpenHandle(loop_.GetTime())));
}

TEST(DiskFaultTest, RefusesParametersOutOfRange) {
  EXPECT_EQ(ValidateFault(HangFault{.probability = 2}).message(), "probability=2 is not between 0 and 1");
  EXPECT_EQ(ValidateFault(SlowFault{.median = 2ms, .p99 = 1ms}).message(), "p99=1ms is less than median=2ms");
  EXPECT_FALSE(ValidateFault(SlowFault{}).ok());
  EXPECT_FALSE(ValidateFault(LimitFault{}).ok());
  EXPECT_FALSE(ValidateFault(FailFault{.probability = NAN}).ok());
}

}  // namespace
}  // namespace sidewinder
