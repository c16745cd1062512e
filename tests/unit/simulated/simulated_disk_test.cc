#include "tests/simulation/simulated/simulated_disk.h"

#include <gmock/gmock.h>

#include <optional>
#include <set>

namespace sidewinder {
namespace {

using testing::ElementsAre;

class SimulatedDiskTest : public testing::Test {
 protected:
  void StartWrite(ByteRange range, uint8_t value, Durability durability) {
    const Buffer data = Buffer::Allocate(range.length);
    std::ranges::fill(data.span(), value);
    disk_->Write(range.offset, {data}, durability, TrafficClass::kGuest, [](const absl::Status&) {});
  }

  void Write(ByteRange range, uint8_t value, Durability durability) {
    StartWrite(range, value, durability);
    scheduler_.RunFor(1s);
  }

  // Returns every state of the first two sectors, one digit each, that power loss after `action` leaves.
  std::set<std::string> CollectOutcomes(absl::FunctionRef<void()> action) {
    std::set<std::string> outcomes;
    for (int attempt = 0; attempt < 1000; ++attempt) {
      medium_.RestoreSnapshot({});
      disk_.emplace(loop_, medium_);
      action();
      disk_.reset();
      medium_.LosePower();
      const Buffer data = medium_.ReadBytes({0, 1024});
      outcomes.insert(std::to_string(data.data()[0]) + std::to_string(data.data()[512]));
    }
    return outcomes;
  }

  Scheduler scheduler_;
  SimulatedLoop loop_{scheduler_};
  SimulatedMedium medium_{scheduler_, {.size = kTiB, .garbage_offset = kMiB}};
  std::optional<SimulatedDisk> disk_;
};

TEST_F(SimulatedDiskTest, PowerLossTearsWritesInFlightAndVolatileWrites) {
  const auto any_subset = ElementsAre("00", "01", "10", "11");
  EXPECT_THAT(CollectOutcomes([&] { StartWrite({0, 1024}, 1, Durability::kDurable); }), any_subset);
  EXPECT_THAT(CollectOutcomes([&] { Write({0, 1024}, 1, Durability::kVolatile); }), any_subset);
}

TEST_F(SimulatedDiskTest, DurableWriteCoversOnlyItsOwnRange) {
  const auto outcomes = CollectOutcomes([&] {
    Write({0, 1024}, 1, Durability::kVolatile);
    Write({512, 512}, 2, Durability::kDurable);
  });
  EXPECT_THAT(outcomes, ElementsAre("02", "12"));
}

TEST_F(SimulatedDiskTest, FlushCoversOnlyCompletedWrites) {
  const auto outcomes = CollectOutcomes([&] {
    Write({0, 1024}, 1, Durability::kVolatile);
    StartWrite({512, 512}, 2, Durability::kVolatile);
    disk_->Flush([](const absl::Status&) {});
    scheduler_.RunFor(1s);
  });
  EXPECT_THAT(outcomes, ElementsAre("11", "12"));
}

TEST_F(SimulatedDiskTest, ZeroesReplaceGarbageUntilRollback) {
  const auto count_zeroes = [&] { return std::ranges::count(medium_.ReadBytes({kGiB, 512}).span(), 0); };
  const SparseImage snapshot = medium_.TakeSnapshot();
  disk_.emplace(loop_, medium_);
  disk_->WriteZeroes({0, kTiB}, TrafficClass::kGuest, [](const absl::Status&) {});
  scheduler_.RunFor(1s);
  EXPECT_EQ(count_zeroes(), 512);
  disk_.reset();
  medium_.RestoreSnapshot(snapshot);
  EXPECT_LT(count_zeroes(), 20);
}

}  // namespace
}  // namespace sidewinder
