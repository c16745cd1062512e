// Sweeps the times at which replicas stop answering, with slow survivors, against the 2 s bound.
#include "store/layout.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

enum class Silence { kServerPaused, kDiskFrozen, kWriteHangs };
// A read of a block that was written just before a restart is followed by a write-back.
enum class Access { kWrite, kRead, kUnreconciledRead };

struct TimedSilence {
  Duration start_time;
  Silence kind;
};

struct WaitCase {
  int replica_count = 3;
  bool restarts_host = true;
  Duration disk_latency;
  Access access = Access::kWrite;
  Duration open_delay{};               // Of server0.
  Duration slowdown_time{};            // If set, only server2 slows down, at this time.
  std::vector<TimedSilence> silences;  // Of server0, then server1.
};

constexpr std::array kSilences = {Silence::kServerPaused, Silence::kDiskFrozen, Silence::kWriteHangs};

// One request at time 0. With three replicas, the volume is in the middle of a move.
class WaitScenario : public Scenario {
 public:
  explicit WaitScenario(const WaitCase& wait_case) : Scenario(MakeConfig()), case_(wait_case) {
    if (case_.replica_count == 3) StartMoveWithThreeInSyncReplicas();
  }

  void TestBody() override {
    Write();
    if (case_.slowdown_time == 0s) {
      for (SimulatedServer& server : world_.servers()) SlowDown(server);
    } else {
      world_.scheduler().Schedule(case_.slowdown_time, [this] { SlowDown(world_.servers()[2]); });
    }
    std::vector<std::string> silent_servers;
    std::string description =
        fmt::format("disk_latency={}ms open_delay={}ms access={}", case_.disk_latency / 1ms,
                    case_.open_delay / 1ms, static_cast<int>(case_.access));
    for (const TimedSilence silence : case_.silences) {
      SimulatedServer& server = world_.servers()[silent_servers.size()];
      world_.scheduler().Schedule(silence.start_time, [&server, silence] { Impair(server, silence.kind); });
      silent_servers.push_back(server.name());
      description +=
          fmt::format(" silence={} at {}ms", static_cast<int>(silence.kind), silence.start_time / 1ms);
    }
    SCOPED_TRACE(description);
    if (case_.open_delay > 0s) {
      world_.SetBlocked(host0_, server0_, true);
      world_.scheduler().Schedule(case_.open_delay, [this] { world_.SetBlocked(host0_, server0_, false); });
    }
    if (case_.restarts_host) RestartHost();
    host0_.loop().SetPeakSendDelay(1s);  // Gives the longest timeouts.
    const ByteRange range{case_.access == Access::kRead ? 64 * kMiB : 0, kBlockSize};
    const Request request = case_.access == Access::kWrite ? StartWrite(range) : StartRead(range);
    ASSERT_FALSE(KeepsWaiting(request, Guest::kPromisedLatency));
    EXPECT_EQ(request->status, absl::OkStatus());
    for (const std::string& ejection : ListEjections())
      EXPECT_THAT(silent_servers, testing::Contains(ejection.substr(0, ejection.find(':')))) << ejection;
    TearDown();
  }

 private:
  static WorldConfig MakeConfig() {
    SetUpTestSuite();
    return {.server_count = 4};
  }

  // A disk that completes nothing for stall_timeout is not healthy, so a slower one still answers probes.
  void SlowDown(SimulatedServer& server) const {
    const Duration latency = case_.disk_latency;
    if (latency < world_.config().mirror.stall_timeout)
      return server.SetFault(SlowFault{latency, latency}, /*keeps_disks_healthy=*/true);
    server.SetExtraLatency(0, [latency](const SimulatedDiskOperation& operation) {
      return operation.range.offset == kProbeOffset ? Duration::zero() : latency;
    });
  }

  static void Impair(SimulatedServer& server, Silence kind) {
    if (kind == Silence::kServerPaused) return server.SetPaused(true);
    if (kind == Silence::kDiskFrozen) return server.SetFault(FreezeFault{});
    HangNextWrite(server);
  }

  const WaitCase case_;
};

// Runs `wait_case` with one more silence, of every kind and at every time at which the request can wait.
void SweepSilence(WaitCase wait_case) {
  wait_case.silences.emplace_back();
  for (const Silence kind : kSilences) {
    for (Duration start_time = 0ms; start_time < 1900ms; start_time += 110ms) {
      wait_case.silences.back() = {start_time, kind};
      WaitScenario(wait_case).TestBody();
    }
  }
}

void SweepTwoSilences(WaitCase wait_case) {
  for (const Silence kind : kSilences) {
    for (const Duration start_time :
         {Duration::zero(), wait_case.disk_latency + 10ms, 2 * wait_case.disk_latency + 10ms}) {
      wait_case.silences = {{start_time, kind}};
      SweepSilence(wait_case);
    }
  }
}

TEST(BoundedWaitTest, RestartWithTwoSilentReplicasAndAFastSurvivor) {
  for (const Access access : {Access::kWrite, Access::kUnreconciledRead})
    SweepTwoSilences({.disk_latency = 2ms, .access = access});
}

TEST(BoundedWaitTest, RestartWithTwoSilentReplicasAndASlowSurvivor) {
  for (const Access access : {Access::kWrite, Access::kRead, Access::kUnreconciledRead})
    SweepTwoSilences({.disk_latency = 300ms, .access = access});
}

TEST(BoundedWaitTest, RestartWithAReplicaThatOpensLateAndGoesSilent) {
  for (const Duration open_delay : {300ms, 650ms, 950ms}) {
    for (const Access access : {Access::kWrite, Access::kUnreconciledRead})
      SweepSilence({.replica_count = 2, .disk_latency = 300ms, .access = access, .open_delay = open_delay});
  }
}

TEST(BoundedWaitTest, WriteWithTwoSilentReplicasAndASlowSurvivor) {
  SweepTwoSilences({.restarts_host = false, .disk_latency = 300ms});
}

TEST(BoundedWaitTest, WriteWithTwoSilentReplicasAndASurvivorThatSlowsDown) {
  SweepTwoSilences({.restarts_host = false, .disk_latency = 300ms, .slowdown_time = 1500ms});
}

// The end of a move: server0's replica is surplus, and its retirement waits for server2 to store the record.
class SurplusReplicaWaitTest : public Scenario {
 protected:
  SurplusReplicaWaitTest() : Scenario({.server_count = 3}) {}

  // server2 completes only probes from the time of its rejoin. server1 is healthy, with 300 ms per round.
  void StartRetirement() {
    Write();
    world_.RunFor(2s);
    server1_.SetFault(SlowFault{300ms, 300ms}, /*keeps_disks_healthy=*/true);
    world_.controller().MoveReplica(kVolumeId,
                                    world_.GetVolumeRecord(kVolumeId).layout().replicas(0).replica_id());
    ASSERT_TRUE(world_.WaitUntil(
        [&] { return world_.GetVolumeRecord(kVolumeId).membership().in_sync_replica_ids_size() == 3; }));
    world_.RunFor(100ms);
    world_.servers()[2].SetExtraLatency(0, [](const SimulatedDiskOperation& operation) {
      return operation.range.offset == kProbeOffset ? Duration::zero() : Duration(1h);
    });
    ASSERT_TRUE(world_.WaitUntil(
        [&] { return world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size() == 3; }));
  }
};

TEST_F(SurplusReplicaWaitTest, StalledSurplusReplicaLeavesInTheRecordThatEjectsItsSuccessor) {
  StartRetirement();
  HangNextWrite(server0_);
  EXPECT_LT(Write(), Guest::kPromisedLatency);
  EXPECT_THAT(world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids(),
              testing::ElementsAre(world_.GetVolumeRecord(kVolumeId).layout().replicas(1).replica_id()));
}

TEST_F(SurplusReplicaWaitTest, HealthySurplusReplicaStaysWhenItsSuccessorIsEjected) {
  StartRetirement();
  EXPECT_LT(Write(), Guest::kPromisedLatency);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server2")));
  EXPECT_EQ(world_.GetCommittedRecord(kVolumeId).in_sync_replica_ids_size(), 2);
}

// Seed 82232588. Both promises cannot hold: server1 is healthy, but looks the same as a second silent replica
// when the 2 s run out. The wait takes precedence, since the ejection loses nothing.
class SecondTimeoutTest : public Scenario {
 protected:
  SecondTimeoutTest() : Scenario({.server_count = 4}) { StartMoveWithThreeInSyncReplicas(); }

  // A write waits for the timeout of server0 after a restart, and then `latency` for server1.
  void WriteBesideSlowReplica(Duration latency) {
    Write();
    server0_.SetPaused(true);
    RestartHost();
    host0_.loop().SetPeakSendDelay(1s);  // Gives the longest timeouts.
    const Request write = StartWrite();
    world_.RunFor(100ms);
    server1_.SetExtraLatency(0, [latency](const SimulatedDiskOperation& operation) {
      return operation.range.offset == kProbeOffset ? Duration::zero() : latency;
    });
    EXPECT_LT(FinishRequest(write), Guest::kPromisedLatency);
  }
};

TEST_F(SecondTimeoutTest, ReplicaThatAnswersInTheRestOfTheWaitStays) {
  WriteBesideSlowReplica(340ms);
  EXPECT_THAT(ListEjections(), testing::ElementsAre(testing::StartsWith("server0")));
}

TEST_F(SecondTimeoutTest, SlowerReplicaIsEjectedAndRejoins) {
  WriteBesideSlowReplica(990ms);
  EXPECT_THAT(ListEjections(), testing::Contains(testing::StartsWith("server1")));
  server0_.SetPaused(false);
  world_.SetBlocked(host0_, world_.servers()[3], false);
  ExpectEqualReplicas();
}

TEST(BoundedWaitTest, RestartTakesTwoDiskRounds) {
  for (const int replica_count : {2, 3}) {
    for (const Access access : {Access::kWrite, Access::kRead})
      WaitScenario({.replica_count = replica_count, .disk_latency = 950ms, .access = access}).TestBody();
  }
}

TEST(BoundedWaitTest, RestartWithoutOneReplicaTakesOneDiskRoundAfterItsTimeout) {
  for (const Access access : {Access::kWrite, Access::kRead}) {
    WaitScenario({.replica_count = 2,
                  .disk_latency = 950ms,
                  .access = access,
                  .silences = {{0ms, Silence::kServerPaused}}})
        .TestBody();
  }
}

}  // namespace
}  // namespace sidewinder
