// An attach must not eject a healthy replica whose open or record takes several steps.

#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

using AttachTimeoutTest = Scenario;

// Seed 7129246. The label updates overlap, so one is always outstanding.
TEST_F(AttachTimeoutTest, OpenDoesNotWaitForLabelUpdates) {
  const pb::ReplicaLocation replica = world_.GetVolumeRecord(kVolumeId).layout().replicas(0);
  pb::ReplicaRequest request;
  request.set_volume_id(kVolumeId);
  request.set_disk_id(replica.disk_id());
  request.set_replica_id(replica.replica_id());
  request.set_label(server0_.ListReplicas().replicas(0).label());
  server0_.SetFault(kConstantDelay, /*keeps_disks_healthy=*/true);
  for (int index = 0; index < 20; ++index) {
    world_.scheduler().Schedule(index * 100ms, [this, request] {
      server0_.SetReplicaLabel(request,
                               [](const absl::Status& status) { EXPECT_EQ(status, absl::OkStatus()); });
    });
  }
  world_.RunFor(50ms);
  RestartHost();
  Write();
  world_.RunFor(5s);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

// Seed 9107174. The host replaces the connections while the record is outstanding.
TEST_F(AttachTimeoutTest, IdleAttachWaitsForAReconnection) {
  server0_.SetFault(kConstantDelay, /*keeps_disks_healthy=*/true);
  RestartHost();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().replicas(0).is_connected(); }));
  world_.network().SilenceConnection("host0", "server0", /*index=*/1);
  WaitUntilSettled();
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

TEST_F(AttachTimeoutTest, LateAttachWaitsForABacklogOfHandshakesAsLongAsForTheFirstReplica) {
  world_.network().options().has_handshake_backlog = true;
  for (SimulatedServer* server : {&server0_, &server1_}) server->SetPaused(true);
  RestartHost();
  StartWrite();
  world_.RunFor(1500ms);
  server0_.SetPaused(false);
  world_.RunFor(1200ms);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  world_.RunFor(700ms);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server1")));
}

// Seed 7435814. An open bug. tests/integration/overload/test_open_overload_bugs.py runs it as an expected
// failure.
TEST_F(AttachTimeoutTest, DISABLED_OpenTakesSeveralSlowRoundTrips) {
  // server1 opens before the network becomes slow.
  world_.network().SetBlocked("host0", "server0", true);
  RestartHost();
  const Request write = StartWrite();
  world_.RunFor(20ms);
  SimulatedNetworkOptions& options = world_.network().options();
  options.min_latency = options.max_latency = 300ms;
  world_.network().SetBlocked("host0", "server0", false);
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
}

}  // namespace
}  // namespace sidewinder
