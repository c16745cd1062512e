#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

using ReadSplittingTest = Scenario;

TEST_F(ReadSplittingTest, FourConcurrentReadsUseBothLimitedDisks) {
  constexpr int kDiskIops = 400;
  constexpr uint64_t kBlockCount = 64;
  Write({0, kBlockCount * kBlockSize});
  world_.RunFor(10s);
  for (SimulatedServer& server : world_.servers())
    server.SetFault(LimitFault{.operations_per_second = kDiskIops}, /*keeps_disks_healthy=*/true);
  std::array<Request, 4> reads;
  uint64_t read_count = 0;
  const MonotonicTime end_time = world_.scheduler().GetTime() + 5s;
  ASSERT_TRUE(world_.scheduler().RunUntil([&] {
    for (Request& read : reads) {
      if (!read || read->status) read = StartRead({++read_count % kBlockCount * kBlockSize, kBlockSize});
    }
    return world_.scheduler().GetTime() >= end_time;
  }));
  EXPECT_GT(read_count / 5, 1.7 * kDiskIops);
}

}  // namespace
}  // namespace sidewinder
