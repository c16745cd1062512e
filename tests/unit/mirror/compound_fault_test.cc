// Sequences of faults that random seeds rarely draw.
#include "policy/grants.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class CompoundFaultTest : public Scenario {
 protected:
  void RestartHostAndDropItsMessages() {
    host0_.Crash();
    for (SimulatedServer& server : world_.servers()) {
      world_.network().ResetConnections("host0", server.name());
      world_.SetBlocked(host0_, server, false);
      world_.SetBlocked(server, host0_, false);
    }
    host0_.Start();
  }

  void RestartHostWithout(SimulatedServer& server) {
    RestartHostAndDropItsMessages();
    world_.SetBlocked(host0_, server, true);
  }

  // Returns when the restart has decided without server1. Only kBlock differs, and only it is cached.
  void RestartWithALaterWriteOnServer0() {
    Write({0, 64 * kKiB});
    world_.SetBlocked(host0_, server1_, true);
    StartWrite();
    world_.RunFor(10ms);
    server0_.SetFault(kConstantDelay);
    RestartHostWithout(server1_);
    ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("membership record"); }));
  }

  void OpenServer1() {
    world_.SetBlocked(host0_, server1_, false);
    ASSERT_TRUE(world_.scheduler().RunUntil([&] { return GetStatus().replicas(1).is_connected(); }, 1s));
  }

  static void DelayNextGuestRead(SimulatedServer& server, Duration delay) {
    server.SetExtraLatency(0, [delay](const SimulatedDiskOperation& operation) mutable {
      const bool is_guest_read = operation.kind == SimulatedDiskOperation::Kind::kRead &&
                                 operation.traffic_class == TrafficClass::kGuest;
      return is_guest_read ? std::exchange(delay, {}) : Duration();
    });
  }

  // Two restarts each send a write to server1 alone, and end before their commit.
  void RaiseWriteSequenceOfServer1() {
    Write();
    for (int restart_count = 0; restart_count < 2; ++restart_count) {
      RestartHostWithout(server0_);
      StartWrite();
      world_.RunFor(900ms);
      world_.SetBlocked(server1_, host0_, true);
      world_.RunFor(300ms);
    }
  }

  // The host's marks are lost and both servers restart, so only server0 can expose the rollback.
  Request StartReadAfterRollbackOfServer1(const SparseImage& snapshot) {
    world_.controller().Crash();
    host0_.LosePower();
    server0_.LosePower();
    world_.ReplaceDisk(server1_, 0, snapshot);
    for (SimulatedServer& server : world_.servers()) server.Start();
    world_.RunFor(1s);
    world_.SetBlocked(server1_, world_.controller(), true);
    world_.controller().Start();
    AttachToHost1(AttachKind::kTakeover);
    world_.RunFor(1s);
    server0_.SetFault(FreezeFault{OperationFilter::kReads});
    Request read = StartRead();
    world_.RunFor(100ms);
    server0_.ClearFaults();
    return read;
  }
};

TEST_F(CompoundFaultTest, ReadOfAFailedWriteIsNotRevertedByARestart) {
  Write();
  world_.SetBlocked(server1_, host0_, true);
  for (SimulatedServer& server : world_.servers()) server.SetFault(FailFault{OperationFilter::kWrites});
  const Request failed_write = StartWrite();
  world_.RunFor(10ms);
  world_.SetBlocked(server0_, host0_, true);  // Otherwise the host would retry the write.
  server0_.ClearFaults();                     // Its store retries the write, which then becomes visible.
  world_.RunFor(100ms);
  world_.SetBlocked(host0_, server1_, true);
  const Request read = StartRead();
  world_.RunFor(50ms);
  world_.SetBlocked(server1_, host0_, false);
  ASSERT_FALSE(KeepsWaiting(failed_write));
  ASSERT_FALSE(failed_write->status->ok());

  // This write takes the block out of the unreconciled set, and reaches no replica.
  world_.SetBlocked(host0_, server0_, true);
  StartWrite();
  world_.RunFor(10ms);
  world_.SetBlocked(server0_, host0_, false);
  world_.RunFor(300ms);
  server0_.Crash();
  server1_.LosePower();
  server1_.Start();
  RestartHostAndDropItsMessages();
  Read();
}

TEST_F(CompoundFaultTest, EarlyReadIsNotRevertedByAWriteBackFromAReplicaThatIsDroppedAgain) {
  RestartWithALaterWriteOnServer0();
  const Request first_read = StartRead();
  world_.RunFor(10ms);
  OpenServer1();
  server1_.SetFault(FreezeFault{OperationFilter::kWrites});
  world_.RunFor(1ms);
  Read();
  FinishRequest(first_read);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server1")));
  Read();
}

TEST_F(CompoundFaultTest, EarlyReadIsNotRevertedByAWriteBackFromAReplicaThatIsEjectedAfterTheCommit) {
  RestartWithALaterWriteOnServer0();
  DelayNextGuestRead(server0_, 3s);
  DelayNextGuestRead(server1_, 3s);
  const Request first_read = StartRead({0, 2 * kBlockSize});
  world_.RunFor(10ms);
  OpenServer1();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().state() != pb::AttachmentStatus::OPENING; }));
  ASSERT_THAT(ListEjections(), testing::IsEmpty());
  Read();
  server1_.Crash();
  Write({kMiB, kBlockSize});
  ASSERT_FALSE(first_read->status.has_value());
  FinishRequest(first_read);
  Read();
}

TEST_F(CompoundFaultTest, WritesOfInterruptedRestartsDoNotHideALaterRollback) {
  RaiseWriteSequenceOfServer1();
  RestartHostWithout(server1_);
  world_.RunFor(5s);
  world_.SetBlocked(host0_, server1_, false);
  WaitUntilSettled();
  Write();
  world_.RunFor(20s);
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  Write();
  FinishRequest(StartReadAfterRollbackOfServer1(snapshot));
  EXPECT_THAT(ListEjections().back(), testing::StartsWith("server1"));
}

TEST_F(CompoundFaultTest, WriteBeforeALateOpenSurvivesARollbackOfThatReplica) {
  RaiseWriteSequenceOfServer1();
  const SparseImage snapshot = server1_.medium(0).TakeSnapshot();
  server0_.SetFault(kConstantDelay);
  RestartHostWithout(server1_);
  world_.RunFor(900ms);
  const Request write = StartWrite();
  world_.RunFor(150ms);
  world_.SetBlocked(host0_, server1_, false);
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  EXPECT_TRUE(KeepsWaiting(StartReadAfterRollbackOfServer1(snapshot)));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("server1 lacks writes"));
}

TEST_F(CompoundFaultTest, DetachOfARestartThatDecidedWithoutEtcdNeedsNoReplica) {
  Write();
  world_.controller().Crash();
  for (SimulatedServer& server : world_.servers()) server.SetFault(kConstantDelay);
  RestartHost();
  ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().wait_reason().ends_with("membership record"); }));
  for (SimulatedServer& server : world_.servers()) server.SetPaused(true);
  world_.RunFor(10s);
  world_.controller().Start();
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  EXPECT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  EXPECT_TRUE(world_.GetVolumeRecord(kVolumeId).clean());
}

class MovedReplicaTest : public Scenario {
 protected:
  MovedReplicaTest() : Scenario({.server_count = 4}) {}

  pb::ReplicaLocation GetLocation(int index) {
    return world_.GetVolumeRecord(kVolumeId).layout().replicas(index);
  }

  SimulatedServer& GetServer(int index) {
    return *std::ranges::find(world_.servers(), GetLocation(index).server(), &SimulatedServer::name);
  }

  void MoveReplica(int index) {
    const ReplicaId replica_id = GetLocation(index).replica_id();
    world_.controller().MoveReplica(kVolumeId, replica_id);
    ASSERT_TRUE(world_.WaitUntil(
        [&] { return FindReplica(world_.GetVolumeRecord(kVolumeId), replica_id) == nullptr; }));
    world_.RunFor(5s);
  }
};

TEST_F(MovedReplicaTest, MarkInAPreviousSlotDoesNotHideARollback) {
  world_.RunFor(2s);
  // The last replica of the layout gets slot 0, and slot 1 after a restart.
  MoveReplica(0);
  MoveReplica(1);
  Write();
  SimulatedServer& survivor = GetServer(1);
  GetServer(0).Crash();
  world_.controller().Crash();
  RestartHost();
  Write();
  const SparseImage snapshot = survivor.medium(0).TakeSnapshot();
  Write();
  host0_.Crash();
  world_.ReplaceDisk(survivor, 0, snapshot);
  survivor.Start();
  host0_.Start();
  EXPECT_TRUE(KeepsWaiting(StartRead()));
  EXPECT_THAT(GetStatus().wait_reason(), testing::HasSubstr("lacks writes"));
}

// One case of a sweep: a restart in the middle of a move, with a read of an unreconciled block.
class RestartScenario : public Scenario {
 public:
  RestartScenario() : Scenario(MakeConfig()) {
    StartMoveWithThreeInSyncReplicas();
    Write(
        {0, 64 * kKiB});  // A first write of this size bypasses the store's cache, so a read needs the disk.
  }
  void TestBody() override {}

  void RunWithOverload(Duration overload_time, Duration overload_latency, Duration return_time) {
    SCOPED_TRACE(fmt::format("overload_time={}ms overload_latency={}ms return_time={}ms", overload_time / 1ms,
                             overload_latency / 1ms, return_time / 1ms));
    server2_.LosePower();
    world_.scheduler().Schedule(return_time, [this] { server2_.Start(); });
    world_.scheduler().Schedule(overload_time, [=, this] {
      server0_.SetFault(SlowFault{overload_latency, 4 * overload_latency});
    });
    RestartHost();
    ExpectTimelyRead();
    EXPECT_THAT(ListEjections(), testing::Not(testing::Contains(testing::StartsWith("server1"))));
  }

  // Each entry of `pause_times` belongs to one server. Duration::max() spares it.
  void RunWithReportedLatency(const std::array<Duration, 3>& pause_times, Duration open_delay) {
    SCOPED_TRACE(fmt::format("open_delay={}ms pause_times={}ms,{}ms,{}ms", open_delay / 1ms,
                             pause_times[0] / 1ms, pause_times[1] / 1ms, pause_times[2] / 1ms));
    MakeServersReportSlowDisks();
    for (size_t index = 0; index < pause_times.size(); ++index) {
      if (pause_times[index] == Duration::max()) continue;
      world_.scheduler().Schedule(pause_times[index], [=, this] { world_.servers()[index].SetPaused(true); });
    }
    SimulatedServer& late_server =
        world_.servers()[std::ranges::min_element(pause_times) - pause_times.begin()];
    world_.SetBlocked(host0_, late_server, true);
    world_.scheduler().Schedule(open_delay, [&] { world_.SetBlocked(host0_, late_server, false); });
    RestartHost();
    ExpectTimelyRead();
  }

  void RunWithPausesAfterTheCommit(size_t survivor_index) {
    SCOPED_TRACE(fmt::format("survivor_index={}", survivor_index));
    MakeServersReportSlowDisks();
    RestartHost();
    ASSERT_TRUE(world_.WaitUntil([&] { return GetStatus().state() != pb::AttachmentStatus::OPENING; }));
    for (size_t index = 0; index < 3; ++index) world_.servers()[index].SetPaused(index != survivor_index);
    world_.RunFor(10ms);
    ExpectTimelyRead();
  }

 private:
  static WorldConfig MakeConfig() {
    SetUpTestSuite();
    return {.server_count = 4};
  }

  void MakeServersReportSlowDisks() {
    for (SimulatedServer& server : world_.servers())
      server.SetFault(kConstantDelay, /*keeps_disks_healthy=*/true);
    for (int write_count = 0; write_count < 8; ++write_count) Write({kBlockSize, kBlockSize});
  }

  void ExpectTimelyRead() {
    const Request read = StartRead();
    EXPECT_FALSE(KeepsWaiting(read, Guest::kPromisedLatency));
    TearDown();
  }

  SimulatedServer& server2_ = world_.servers()[2];
};

TEST(RestartSweepTest, OneReplicaIsDownAndAnotherBecomesOverloaded) {
  for (Duration overload_time = 0ms; overload_time < 1500ms; overload_time += 150ms) {
    for (const Duration overload_latency : {200ms, 400ms, 800ms, 3000ms}) {
      for (const Duration return_time : {500ms, 900ms, 1060ms, 1400ms, 5000ms})
        RestartScenario().RunWithOverload(overload_time, overload_latency, return_time);
    }
  }
}

TEST(RestartSweepTest, TwoReplicasGoSilentWhileAllDisksAreReportedAsSlow) {
  for (const auto& [open_delay, first_time] : std::initializer_list<std::pair<Duration, Duration>>{
           {0ms, 0ms}, {0ms, 310ms}, {0ms, 610ms}, {350ms, 660ms}, {680ms, 990ms}}) {
    for (Duration second_time = first_time; second_time < 1900ms; second_time += 110ms) {
      std::array<Duration, 3> pause_times{first_time, second_time, Duration::max()};
      do {
        RestartScenario().RunWithReportedLatency(pause_times, open_delay);
      } while (std::ranges::next_permutation(pause_times).found);
    }
  }
}

TEST(RestartSweepTest, TwoReplicasGoSilentBeforeTheyAreReconciled) {
  for (const size_t survivor_index : {0, 1, 2}) RestartScenario().RunWithPausesAfterTheCommit(survivor_index);
}

}  // namespace
}  // namespace sidewinder
