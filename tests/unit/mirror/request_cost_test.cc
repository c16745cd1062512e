// No pattern of requests may occupy a host's thread for long. Each test compares the CPU time of two steps,
// so that the machine's speed does not matter.

#include <ctime>

#include "mirror/repair/replica_difference.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

std::clock_t MeasureCpuTime(absl::FunctionRef<void()> step) {
  const std::clock_t start_time = std::clock();
  step();
  return std::clock() - start_time;
}

class RequestCostTest : public Scenario {
 protected:
  // Bypasses the guest's checker, whose own cost grows with the overlap.
  void RunWritesAndReads(uint64_t stride) {
    constexpr uint64_t kRequestCount = 256;
    constexpr uint64_t kLength = 32 * kKiB;
    auto& device = world_.FindOwner(kVolumeId)->device();
    uint64_t reply_count = 0;
    server1_.SetFault(FreezeFault{});
    for (uint64_t index = 0; index < kRequestCount; ++index) {
      const Buffer data = Buffer::Allocate(kLength);
      std::ranges::fill(data.span(), index);
      device.Write(index * stride, data, [&](const absl::Status& status) { reply_count += status.ok(); });
    }
    world_.RunFor(200ms);
    for (uint64_t index = 0; index < kRequestCount; ++index)
      device.Read({index * stride, kLength}, [&](const auto& data) { reply_count += data.ok(); });
    world_.RunFor(200ms);
    server1_.ClearFaults();
    ASSERT_TRUE(world_.WaitUntil([&] { return reply_count == 2 * kRequestCount; }));
  }
};

TEST_F(RequestCostTest, OverlappingRequestsCostLittleMoreThanDistinctOnes) {
  const std::clock_t distinct_time = MeasureCpuTime([&] { RunWritesAndReads(32 * kKiB); });
  EXPECT_LT(MeasureCpuTime([&] { RunWritesAndReads(0); }), 20 * distinct_time);
}

TEST(ResyncCostTest, StartCostsLittleMoreThanLoadingScatteredSectors) {
  std::vector<ByteRange> sectors;
  for (uint64_t offset = 0; offset < 256 * kMiB; offset += 3 * kSectorSize)
    sectors.push_back({offset, kSectorSize});
  ReplicaDifference difference(/*creation_sequence=*/0);
  difference.SetIntentBaseMark(WriteMark{});
  const std::clock_t load_time = MeasureCpuTime([&] { difference.SetIntentRanges(sectors); });
  EXPECT_LT(MeasureCpuTime([&] { difference.StartResync(OpenState(1), {0, kGiB}, 0); }), 10 * load_time);
  EXPECT_EQ(difference.dirty_blocks().GetByteCount(), 256 * kMiB);
  EXPECT_EQ(difference.GetSectorState(2 * kSectorSize), ReplicaDifference::SectorState::kCurrent);
  EXPECT_EQ(difference.GetSectorState(3 * kSectorSize), ReplicaDifference::SectorState::kUnknown);
}

}  // namespace
}  // namespace sidewinder
