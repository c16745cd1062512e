// A request must reach the replica that works, and wait for nothing else.

#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class RequestProgressTest : public Scenario {
 protected:
  RequestProgressTest() {
    Write({0, kMiB});
    world_.RunFor(15s);
  }

  void ExpectSuccessAfterTransientError(GuestRequest::Kind kind) {
    server1_.SetFault(FreezeFault{});
    server0_.SetFault(FailFault{});
    const Request request = StartRequest(kind, kBlock);
    world_.RunFor(300ms);
    server0_.ClearFaults();
    ASSERT_FALSE(KeepsWaiting(request, 2s));
    FinishRequest(request);
    server1_.ClearFaults();
    ExpectEqualReplicas();
  }

  void ExpectDiscardRetryBelowALaterWrite(uint64_t discard_length) {
    server1_.SetFault(FreezeFault{});
    server0_.SetFault(FailFault{});
    const Request discard = StartRequest(GuestRequest::Kind::kWriteZeroes, {0, discard_length});
    world_.RunFor(300ms);
    server0_.ClearFaults();
    FinishRequest(StartWrite());
    FinishRequest(discard);
    Read({0, discard_length});
    server1_.ClearFaults();
    ExpectEqualReplicas();
  }
};

TEST_F(RequestProgressTest, ReadIsRetriedBesideAFrozenPeer) {
  ExpectSuccessAfterTransientError(GuestRequest::Kind::kRead);
}

TEST_F(RequestProgressTest, WriteIsRetriedBesideAFrozenPeer) {
  ExpectSuccessAfterTransientError(GuestRequest::Kind::kWrite);
}

TEST_F(RequestProgressTest, WriteIsRetriedBelowALaterOne) {
  server1_.SetFault(FreezeFault{});
  server0_.SetFault(FailFault{});
  std::vector<Request> writes;
  for (uint64_t index = 0; index < 200; ++index) {
    if (index == 150) server0_.ClearFaults();
    const auto kind = index % 7 == 0 ? GuestRequest::Kind::kWriteZeroes : GuestRequest::Kind::kWrite;
    writes.push_back(StartRequest(kind, {index % 5 * kSectorSize, kBlockSize}));
    world_.RunFor(2ms);
  }
  for (const Request& write : writes) FinishRequest(write);
  Read({0, 2 * kBlockSize});
  server1_.ClearFaults();
  ExpectEqualReplicas();
}

TEST_F(RequestProgressTest, ShortDiscardIsRetriedBelowALaterWrite) {
  ExpectDiscardRetryBelowALaterWrite(kMaxDataLength);
}

TEST_F(RequestProgressTest, LongDiscardIsRetriedBelowALaterWrite) {
  ExpectDiscardRetryBelowALaterWrite(2 * kMaxDataLength);
}

// The parameter is the seed.
class RetryOrderTest : public Scenario, public testing::WithParamInterface<uint64_t> {
 protected:
  RetryOrderTest() : Scenario({.seed = GetParam()}) {}
};

// server1 stores the requests in their original order, and server0 with retries and resends.
TEST_P(RetryOrderTest, LongDiscardsAndWritesLeaveEqualReplicas) {
  SeededRandom& random = world_.scheduler().random();
  Write({0, kMiB});
  server1_.SetFault(FreezeFault{});
  server0_.SetFault(FailFault{});
  std::vector<Request> requests;
  const uint64_t reset_index = random.DrawInteger(40, 80);
  for (uint64_t index = 0; index < 80; ++index) {
    if (index == 30) {
      server0_.ClearFaults();
      server0_.SetFault(SlowFault{.median = 2ms, .p99 = 20ms});
    }
    if (index == 60 && random.DrawBool()) server1_.ClearFaults();
    if (index == reset_index) {
      server0_.Crash();
      server0_.Start();
    }
    const uint64_t offset = random.DrawInteger(0, 1000) * kSectorSize;
    requests.push_back(index % 8 == 0 ? StartRequest(GuestRequest::Kind::kWriteZeroes, {offset, 300 * kKiB})
                                      : StartWrite({offset, 8 * kKiB}));
    world_.RunFor(3ms);
  }
  for (const Request& request : requests) {
    ASSERT_FALSE(KeepsWaiting(request, 5s));
    FinishRequest(request);
  }
  Read({0, kMiB});
  for (SimulatedServer& server : world_.servers()) server.ClearFaults();
  ExpectEqualReplicas();
}

INSTANTIATE_TEST_SUITE_P(EachSeed, RetryOrderTest, testing::Range<uint64_t>(1, 21));

TEST_F(RequestProgressTest, ReadDoesNotWaitForTheEjectionOfADeadDisk) {
  server1_.SetFault(SlowFault{850ms, 850ms, 850ms});
  server0_.SetFault(FailFault{});
  EXPECT_LT(Read(), 1s);
}

// The guest's checker has no writes with equal sectors, so this one bypasses it.
TEST_F(RequestProgressTest, ReadIsNotHeldForAWriteWithOneUnchangedSector) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(FreezeFault{OperationFilter::kWrites});
  const Buffer data = Buffer::AllocateZeroed(kBlockSize);
  data.data()[kSectorSize] = 1;
  world_.FindOwner(kVolumeId)->device().Write(2 * kMiB, data, [](const absl::Status&) {});
  EXPECT_FALSE(KeepsWaiting(StartRead({2 * kMiB, kBlockSize}), 100ms));
}

TEST_F(RequestProgressTest, ReadIsNotHeldForTwoWritesThatItHasNotSeen) {
  for (SimulatedServer& server : world_.servers()) server.SetFault(FreezeFault{OperationFilter::kWrites});
  for (const uint8_t value : {1, 2}) {
    const Buffer data = Buffer::AllocateZeroed(kBlockSize);
    data.data()[kSectorSize] = value;
    world_.FindOwner(kVolumeId)->device().Write(2 * kMiB, data, [](const absl::Status&) {});
  }
  EXPECT_FALSE(KeepsWaiting(StartRead({2 * kMiB, kBlockSize}), 100ms));
}

TEST_F(RequestProgressTest, RejoinIsCommittedWithoutADeadSource) {
  EjectServer1();
  world_.controller().Crash();
  server1_.ClearFaults();
  world_.RunFor(10s);
  server0_.Crash();
  world_.controller().Start();
  EXPECT_LT(Write(), 10s);
  Read({0, kMiB});
  server0_.Start();
  ExpectEqualReplicas();
}

}  // namespace
}  // namespace sidewinder
