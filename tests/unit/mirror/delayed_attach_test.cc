#include "store/layout.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class DelayedAttachTest : public Scenario {
 protected:
  DelayedAttachTest() : Scenario({.checks_timing = false}) {}
};

TEST_F(DelayedAttachTest, RequestThatHasLostItsTwoSecondsLeavesAReplicaItsFullTimeout) {
  Write();
  for (SimulatedServer* server : {&server0_, &server1_}) server->SetFault(FreezeFault{});
  RestartHost();
  const Request write = StartWrite();
  world_.RunFor(2200ms);
  server0_.ClearFaults();
  world_.RunFor(400ms);
  server1_.SetExtraLatency(0, [](const SimulatedDiskOperation& operation) {
    return operation.traffic_class == TrafficClass::kGuest ? 800ms : 0ms;
  });
  server1_.ClearFaults();
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

// An open bug. tests/integration/overload/test_open_overload_bugs.py runs it as an expected failure.
TEST_F(DelayedAttachTest, DISABLED_ReplicaGoesSilentBesideASlowSurvivor) {
  Write();
  for (SimulatedServer* server : {&server0_, &server1_}) {
    server->SetExtraLatency(0, [](const SimulatedDiskOperation& operation) {
      return operation.range.offset == kProbeOffset ? 0ms : 900ms;
    });
  }
  RestartHost();
  world_.scheduler().Schedule(1s, [this] { server0_.SetPaused(true); });
  EXPECT_LT(Write() / 1ms, 2000);
}

}  // namespace
}  // namespace sidewinder
