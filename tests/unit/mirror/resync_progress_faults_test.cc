// Random faults during resyncs that are long enough to leave confirmed write trackers.
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

WorldConfig MakeProgressFaultConfig(uint64_t seed) {
  WorldConfig config{.seed = seed,
                     .server_count = 5,
                     .volume_size = 16 * kMiB,
                     .disk_bytes_per_second = 5 * kMiB,
                     .checks_timing = false};
  config.mirror.resync_checkpoint_interval = std::array<Duration, 3>{2ms, 30ms, 250ms}[seed % 3];
  if (seed % 7 == 0) config.quorum_volume_count = 1;
  if (seed % 5 == 0) config.network.max_latency = 20ms;
  return config;
}

class ResyncProgressFaultTest : public testing::WithParamInterface<int>, public Scenario {
 protected:
  ResyncProgressFaultTest() : Scenario(MakeProgressFaultConfig(GetParam())) {}

  size_t DrawIndex(size_t count) { return random_engine_() % count; }
  SimulatedHost& GetOwnerHost() { return world_.FindHost(world_.GetVolumeRecord(kVolumeId).owner_host()); }

  void StartRandomRequests() {
    for (size_t count = DrawIndex(4); count > 0 && world_.FindOwner(kVolumeId) != nullptr; --count) {
      using Kind = GuestRequest::Kind;
      const Kind kind = std::array{Kind::kWrite, Kind::kWrite, Kind::kWriteZeroes, Kind::kRead}[DrawIndex(4)];
      const uint64_t length = std::array<uint64_t, 4>{512, 4096, 8192, 256 * kKiB}[DrawIndex(4)];
      StartRequest(kind, {DrawIndex(8 * kMiB / 2048) * 2048, length});
    }
    world_.RunFor(DrawIndex(2) == 0 ? DrawIndex(500) * 1us : DrawIndex(300) * 1000us);
  }

  void InterruptHost() {
    SimulatedHost& owner = GetOwnerHost();
    const size_t choice = DrawIndex(4);
    if (choice < 2) owner.Crash();
    if (choice == 2) owner.LosePower();
    if (choice >= 2)
      world_.AttachVolume(kVolumeId, &owner == &host0_ ? host1_ : host0_, AttachKind::kTakeover);
    if (choice == 3) return;
    for (SimulatedServer& server : world_.servers())
      world_.network().ResetConnections(owner.name(), server.name());
    owner.Start();
  }

  void InjectFault() {
    const pb::VolumeLayout layout = world_.GetVolumeRecord(kVolumeId).layout();
    const pb::ReplicaLocation& replica = layout.replicas(DrawIndex(layout.replicas_size()));
    SimulatedServer& server = world_.FindServer(replica.server());
    switch (DrawIndex(12)) {
      case 0:
        server.LosePower();
        server.Start();
        return world_.RunFor(300ms);
      case 1:
      case 2:
        return world_.SetBlocked(GetOwnerHost(), server, true);
      case 3:
        return world_.SetBlocked(server, GetOwnerHost(), true);
      case 4:
        return server.SetFault(FreezeFault{OperationFilter::kWrites});
      case 5:
        return server.SetFault(FailFault{OperationFilter::kWrites, DrawIndex(2) == 0 ? 0.3 : 1.0});
      case 6:
        return server.SetFault(HangFault{0.3});
      case 7:
        return world_.controller().MoveReplica(kVolumeId, replica.replica_id());
      case 8:
        return world_.controller().ResizeVolume(kVolumeId, layout.size_bytes() + kMiB);
      case 9:
        return world_.network().ResetConnections(GetOwnerHost().name(), server.name());
      default:
        return;
    }
  }

  void EndFaults() {
    for (SimulatedServer& server : world_.servers()) {
      server.ClearFaults();
      for (SimulatedHost& host : world_.hosts()) {
        world_.SetBlocked(host, server, false);
        world_.SetBlocked(server, host, false);
      }
    }
  }

  std::mt19937_64 random_engine_{static_cast<uint64_t>(GetParam())};
};

TEST_P(ResyncProgressFaultTest, ReplicasAreEqualAfterTheRejoin) {
  Write({0, 9 * kMiB});
  if (DrawIndex(2) == 0) {
    EjectServer1();
    Write({0, 9 * kMiB});
    server1_.ClearFaults();
  } else {
    for (size_t index = DrawIndex(2); index < 2; ++index) {
      world_.controller().MoveReplica(
          kVolumeId, world_.GetVolumeRecord(kVolumeId).layout().replicas(index).replica_id());
    }
  }
  for (size_t round_count = 1 + DrawIndex(6); round_count > 0; --round_count) {
    world_.RunFor(DrawIndex(4000) * 1ms);
    for (size_t step_count = 1 + DrawIndex(3); step_count > 0; --step_count) {
      InjectFault();
      for (size_t batch_count = DrawIndex(6); batch_count > 0; --batch_count) StartRandomRequests();
      if (DrawIndex(3) == 0) EndFaults();
    }
    InterruptHost();
    for (size_t batch_count = DrawIndex(4); batch_count > 0; --batch_count) StartRandomRequests();
    EndFaults();
  }
  world_.RunFor(5s);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.IsSettled(kVolumeId); }, 300s));
  ReadBackVolume(world_, kVolumeId);
  ExpectEqualReplicas();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ResyncProgressFaultTest, testing::Range(1, 61));

// Two recorders keep a checkpoint outstanding on the source at all times.
class CheckpointLatencyTest : public testing::WithParamInterface<int>, public Scenario {
 protected:
  CheckpointLatencyTest() : Scenario({.server_count = 4, .disk_bytes_per_second = 10 * kMiB}) {}
};

TEST_P(CheckpointLatencyTest, OutstandingCheckpointsDoNotMakeAHealthySourceStalled) {
  const int latency_ms = GetParam();
  Write({0, 48 * kMiB});
  server1_.Crash();
  Write({0, 48 * kMiB});
  world_.network().options().min_latency = latency_ms * 1ms;
  world_.network().options().max_latency = latency_ms * 1100us;
  server1_.Start();
  world_.controller().MoveReplica(kVolumeId,
                                  world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id());
  EXPECT_FALSE(world_.WaitUntil([&] { return GetStatus().state() == pb::AttachmentStatus::STALLED; }, 30s))
      << GetStatus().wait_reason();
}

INSTANTIATE_TEST_SUITE_P(Latencies, CheckpointLatencyTest, testing::Values(70, 300));

}  // namespace
}  // namespace sidewinder
