#include "frontend/vhost_user/used_ring.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

namespace sidewinder::vhost_user {
namespace {

constexpr uint16_t kRingSize = 4;
using RingMemory = std::vector<uint32_t>;

vring_used& GetRing(RingMemory& memory) { return *reinterpret_cast<vring_used*>(memory.data()); }

// Also recovers from a kill after each store of the recovery, up to `kill_count` times in a row.
void ExpectRecovery(RingMemory memory, const std::set<uint16_t>& expected_head_indexes, int kill_count) {
  UsedRing ring(GetRing(memory), kRingSize);
  if (kill_count > 0)
    ring.SetStoreObserver([&](ByteRange) { ExpectRecovery(memory, expected_head_indexes, kill_count - 1); });
  const std::vector<uint16_t> head_indexes = ring.Recover(ring.index() + kRingSize);
  EXPECT_THAT(head_indexes, testing::UnorderedElementsAreArray(expected_head_indexes));
  ring.SetRequestsInFlight(head_indexes);
}

void ExpectRecoveryAtEachStore(bool has_open_log_mark) {
  RingMemory memory(2 + 2 * kRingSize);
  GetRing(memory).idx = UINT16_MAX - 100;
  UsedRing ring(GetRing(memory), kRingSize);
  ring.SetOpenLogMark(has_open_log_mark);
  std::set<uint16_t> in_flight;
  std::mt19937 random(1);
  for (int step = 0; step < 1000 && !testing::Test::HasFailure(); ++step) {
    const uint16_t head_index = random() % kRingSize;
    const uint16_t used_index = ring.index();
    ring.SetStoreObserver([&](ByteRange) {
      if (GetRing(memory).idx != used_index) in_flight.erase(head_index);
      ExpectRecovery(memory, in_flight, 1);
      EXPECT_EQ(UsedRing(GetRing(memory), kRingSize).HasOpenLogMark(), has_open_log_mark);
    });
    if (!in_flight.contains(head_index)) {
      in_flight.insert(head_index);
      ring.RecordStart(head_index);
      continue;
    }
    ring.CompleteRequest(head_index, step);
    EXPECT_FALSE(in_flight.contains(head_index));
    EXPECT_THAT(GetRing(memory).ring[used_index % kRingSize], testing::FieldsAre(head_index, step));
    EXPECT_EQ(GetRing(memory).flags, has_open_log_mark ? 0x8000 : 0);
  }
}

TEST(UsedRingTest, RecoversExactlyTheRequestsInFlightAfterAKillAtAnyStore) {
  ExpectRecoveryAtEachStore(false);
}

TEST(UsedRingTest, KeepsTheOpenLogMarkThroughCompletionsAndKills) { ExpectRecoveryAtEachStore(true); }

}  // namespace
}  // namespace sidewinder::vhost_user
