#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class SilentConnectionTest : public Scenario {
 protected:
  static constexpr size_t kStreamIndex = 0;
  static constexpr size_t kControlIndex = 1;

  void SilenceConnectionToServer0(size_t index) {
    Write();
    world_.RunFor(30s);
    world_.network().SilenceConnection("host0", "server0", index);
  }

  // Returns the latency of a write, during which the guest adds a request of `kind` every 20 ms.
  Duration WriteDuringRequests(GuestRequest::Kind kind) {
    const Request write = StartWrite();
    for (uint64_t index = 1; index <= 200 && !write->status; ++index) {
      StartRequest(kind, {(1 + index % 8) * kBlockSize, kBlockSize});
      world_.RunFor(20ms);
    }
    return FinishRequest(write);
  }

  void ExpectOnlyServer1Ejected() {
    EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server1")));
  }
};

TEST_F(SilentConnectionTest, ControlConnectionDoesNotBlockAnEjectionWhileTheGuestReads) {
  SilenceConnectionToServer0(kControlIndex);
  server1_.SetFault(FreezeFault{});
  EXPECT_LT(WriteDuringRequests(GuestRequest::Kind::kRead) / 1ms, 1500);
  ExpectOnlyServer1Ejected();
}

TEST_F(SilentConnectionTest, ControlConnectionDoesNotBlockAnEjectionWhileTheGuestWrites) {
  SilenceConnectionToServer0(kControlIndex);
  server1_.SetFault(FreezeFault{});
  EXPECT_LT(WriteDuringRequests(GuestRequest::Kind::kWrite) / 1ms, 1500);
  ExpectOnlyServer1Ejected();
}

TEST_F(SilentConnectionTest, ControlConnectionDoesNotBlockAnEjectionForALoneWrite) {
  SilenceConnectionToServer0(kControlIndex);
  server1_.SetFault(FreezeFault{});
  EXPECT_LT(Write() / 1ms, 1500);
  ExpectOnlyServer1Ejected();
}

TEST_F(SilentConnectionTest, StreamIsReplacedForAWriteBesideAFrozenPeer) {
  SilenceConnectionToServer0(kStreamIndex);
  server1_.SetFault(FreezeFault{});
  EXPECT_LT(Write() / 1ms, 1500);
  ExpectOnlyServer1Ejected();
}

TEST_F(SilentConnectionTest, StreamIsReplacedForAReadBesideAFrozenPeer) {
  SilenceConnectionToServer0(kStreamIndex);
  server1_.SetPaused(true);
  EXPECT_LT(Read() / 1ms, 1500);
}

TEST_F(SilentConnectionTest, StreamIsReplacedWithoutAnEjection) {
  SilenceConnectionToServer0(kStreamIndex);
  EXPECT_LT(Write() / 1ms, 1500);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(SilentConnectionTest, ResyncOfAnIdleVolumeEnds) {
  EjectServer1();
  SilenceConnectionToServer0(kStreamIndex);
  server1_.ClearFaults();
  ExpectEqualReplicas();
}

class SlowConnectionTest : public Scenario {
 protected:
  SlowConnectionTest() : Scenario({.checks_timing = false}) {}
};

TEST_F(SlowConnectionTest, DeliversAFrameThatTakesSeconds) {
  Write();
  world_.network().options().bytes_per_second = 64 * kKiB;
  Write({0, kMaxDataLength});
}

}  // namespace
}  // namespace sidewinder
