// The pace of checksum passes, beside scattered writes that arrive at a constant rate.

#include <gtest/gtest.h>

#include "tests/unit/store/store_harness.h"

namespace sidewinder {
namespace {

class ChecksumPassTest : public testing::Test, public StoreHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;

  ChecksumPassTest() : StoreHarness({.size = 8 * kTiB}) {
    SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplicaId).ok());
  }

  // Each write changes another checksum page, and none is adjacent to the last. Returns the longest latency.
  Duration WriteScatteredBlocks(uint64_t write_size, Duration interval, int write_count) {
    const ByteRange pages{GetReservedArea().GetChecksumPageOffset(0), 4 * write_count * kBlockSize};
    int page_write_count = 0;
    disk->options().observe_operation = [&](const SimulatedDiskOperation& operation) {
      page_write_count +=
          operation.kind == SimulatedDiskOperation::Kind::kWrite && operation.range.Overlaps(pages);
    };
    const Buffer data = Buffer::AllocateZeroed(write_size);
    Duration max_latency{};
    int finished_count = 0;
    for (int index = 0; index < write_count; ++index) {
      store->Write(kReplicaId, index * layout_.extent_size, data, {},
                   [&, start_time = scheduler.GetTime()](const absl::Status& status) {
                     EXPECT_EQ(status, absl::OkStatus());
                     max_latency = std::max(max_latency, scheduler.GetTime() - start_time);
                     ++finished_count;
                   });
      scheduler.RunFor(interval);
    }
    SW_CHECK(scheduler.RunUntil([&] { return finished_count == write_count; }, 600s));
    EXPECT_GT(page_write_count, write_count / 3);
    disk->options() = {};
    return max_latency;
  }

  const StoreLayout layout_ = ChooseLayout(disk->GetSize());
};

TEST_F(ChecksumPassTest, PassBuildsNoQueueOnADiskWithFewSpareOperations) {
  MonotonicTime idle_time;
  disk->options().get_extra_latency = [&](const SimulatedDiskOperation&) {
    idle_time = std::max(idle_time, scheduler.GetTime()) + 250us;
    return idle_time - scheduler.GetTime();
  };
  // A write takes five operations, so the disk is about 80% busy.
  EXPECT_LT(WriteScatteredBlocks(32 * kKiB, /*interval=*/1600us, /*write_count=*/40'000), 200ms);
}

TEST_F(ChecksumPassTest, PassKeepsUpOnADiskWithHighLatency) {
  disk->options().min_latency = disk->options().max_latency = 300ms;
  EXPECT_LT(WriteScatteredBlocks(32 * kKiB, /*interval=*/500us, /*write_count=*/50'000), 700ms);
}

}  // namespace
}  // namespace sidewinder
