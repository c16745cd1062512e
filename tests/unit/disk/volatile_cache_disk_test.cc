#include "disk/volatile_cache_disk.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <set>

#include "tests/simulation/simulated/simulated_disk.h"
#include "tests/unit/disk/blocking_disk.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMediumSize = 64 * kSectorSize;

// The medium never loses power, as when only the process is killed.
struct CachedMedium {
  explicit CachedMedium(uint64_t seed) : scheduler(seed) {}

  std::string KillAndReadMedium() {
    cache.reset();
    return ToString(medium.ReadBytes({0, kMediumSize}));
  }

  Scheduler scheduler;
  SimulatedLoop loop{scheduler};
  SimulatedMedium medium{scheduler, {.size = kMediumSize}};
  std::unique_ptr<Disk> cache = CreateVolatileCacheDisk(loop, std::make_unique<SimulatedDisk>(loop, medium));
  BlockingDisk disk{scheduler, *cache};
};

TEST(VolatileCacheDiskTest, KillDropsOrTearsUnflushedWrites) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    CachedMedium node(seed);
    ASSERT_TRUE(node.disk.Write(0, {ToBuffer(std::string(kMediumSize, 'a'))}, Durability::kVolatile).ok());
    node.scheduler.RunFor(1s);
    const uint64_t stored_size = std::ranges::count(node.KillAndReadMedium(), 'a');
    outcomes.insert(stored_size == 0 ? "dropped" : stored_size < kMediumSize ? "torn" : "stored");
  }
  EXPECT_THAT(outcomes, testing::IsSupersetOf({"dropped", "torn"}));
}

TEST(VolatileCacheDiskTest, ReadsSeeEveryWriteAndKillKeepsDurableOrFlushedOnes) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    CachedMedium node(seed);
    const auto draw = [&](uint64_t limit) { return node.loop.GenerateRandom() % limit; };
    std::string expected(kMediumSize, '\0');
    std::vector<bool> is_durable(kMediumSize, true);
    for (char value = 1; value < 60; ++value) {
      const ByteRange range{draw(48) * kSectorSize, (1 + draw(16)) * kSectorSize};
      const bool is_zeroing = draw(4) == 0;
      const Durability durability =
          !is_zeroing && draw(3) == 0 ? Durability::kDurable : Durability::kVolatile;
      const std::string data(range.length, is_zeroing ? '\0' : value);
      ASSERT_TRUE((is_zeroing ? node.disk.WriteZeroes(range)
                              : node.disk.Write(range.offset, {ToBuffer(data)}, durability))
                      .ok());
      expected.replace(range.offset, range.length, data);
      std::fill_n(is_durable.begin() + range.offset, range.length, durability == Durability::kDurable);
      if (draw(15) == 0) {
        ASSERT_TRUE(node.disk.Flush().ok());
        is_durable.assign(kMediumSize, true);
      } else if (draw(4) == 0) {
        ASSERT_TRUE(node.disk.Read({0, kMediumSize}).value() == expected);
      }
    }
    const std::string stored = node.KillAndReadMedium();
    for (uint64_t offset = 0; offset < kMediumSize; offset += kSectorSize)
      ASSERT_TRUE(!is_durable[offset] || stored[offset] == expected[offset]) << "offset=" << offset;
  }
}

}  // namespace
}  // namespace sidewinder
