// A disk whose journal lacks a record below its highest one: a rollback if that record was acknowledged, and
// otherwise an ordinary crash.

#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class JournalHoleTest : public Scenario {
 protected:
  static constexpr VolumeId kOtherVolumeId = 2;

  struct WriteTiming {
    Duration extra_latency{};
    bool applies_early = false;
  };

  explicit JournalHoleTest(const std::shared_ptr<WriteTiming>& timing = std::make_shared<WriteTiming>())
      : Scenario({.volume_count = 2,
                  .disk{.get_extra_latency = [timing](const auto&) { return timing->extra_latency; },
                        .should_apply_early = [timing](const auto&) { return timing->applies_early; }}}),
        timing_(*timing) {}

  void SetUp() override {
    Write();
    FinishRequest(StartOtherVolumeWrite());
  }

  Request StartOtherVolumeWrite() {
    return world_.guest(kOtherVolumeId)
        .SubmitRequest(*world_.FindOwner(kOtherVolumeId), GuestRequest::Kind::kWrite, kBlock);
  }

  // Returns a write that is not on the medium yet, while a later write of the other volume is. The later
  // write completes after `later_write_latency`.
  Request StartOvertakenWrite(Duration later_write_latency) {
    timing_ = {.extra_latency = 20ms};
    const Request write = StartWrite();
    world_.RunFor(5ms);
    timing_ = {.extra_latency = later_write_latency, .applies_early = true};
    StartOtherVolumeWrite();
    world_.RunFor(5ms);
    timing_ = {};
    return write;
  }

  // Leaves server0 down, with a disk that lacks an acknowledged write but has a later, unacknowledged one.
  void RollBackServer0() {
    const Request write = StartOvertakenWrite(40ms);
    const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
    FinishRequest(write);
    world_.ReplaceDisk(server0_, 0, snapshot);
  }

  void ExpectReadWaitsForServer1() {
    const Request read = StartRead();
    EXPECT_TRUE(KeepsWaiting(read));
    server1_.Start();
    FinishRequest(read);
    world_.RunFor(1s);
    ExpectEqualReplicas();
  }

  void ExpectWriteSurvivesPowerLoss(Duration later_write_latency) {
    const Request write = StartOvertakenWrite(later_write_latency);
    for (SimulatedServer& server : world_.servers()) {
      if (!server.IsRunning()) continue;
      server.LosePower();
      server.Start();
    }
    FinishRequest(write);
    Read();
    FinishRequest(StartOtherVolumeWrite());
  }

  void MakeServer0TheLastCopy() {
    server1_.Crash();
    Write();
    FinishRequest(StartOtherVolumeWrite());
  }

 private:
  WriteTiming& timing_;
};

TEST_F(JournalHoleTest, RolledBackInSyncReplicaServesNothing) {
  RollBackServer0();
  server1_.Crash();
  server0_.Start();
  ExpectReadWaitsForServer1();
}

TEST_F(JournalHoleTest, RolledBackEjectedReplicaIsComparedInFull) {
  RollBackServer0();
  Write({kMiB, kBlockSize});
  server0_.Start();
  ExpectEqualReplicas();
}

TEST_F(JournalHoleTest, StateFileExposesTheRollbackAfterAHostRestart) {
  RollBackServer0();
  server1_.Crash();
  RestartHost();
  server0_.Start();
  ExpectReadWaitsForServer1();
}

TEST_F(JournalHoleTest, EtcdExposesTheRollbackAfterACleanDetach) {
  RollBackServer0();
  world_.controller().UpdateVolume(kVolumeId, BeginDetach);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  server1_.Crash();
  server0_.Start();
  AttachToHost1(AttachKind::kGuest);
  ExpectReadWaitsForServer1();
}

TEST_F(JournalHoleTest, RolledBackLastCopyServesNothing) {
  MakeServer0TheLastCopy();
  RollBackServer0();
  server0_.Start();
  EXPECT_TRUE(KeepsWaiting(StartRead()));
}

TEST_F(JournalHoleTest, CheckpointKeepsTheHolesOfAnEarlierMount) {
  RollBackServer0();
  host0_.Crash();
  server1_.Crash();
  server0_.Start();
  world_.RunFor(1s);
  server0_.Crash();
  server0_.Start();
  host0_.Start();
  ExpectReadWaitsForServer1();
}

TEST_F(JournalHoleTest, PowerLossOfBothServersIsNoRollback) {
  for (const Duration later_write_latency : {0ms, 40ms}) ExpectWriteSurvivesPowerLoss(later_write_latency);
  EXPECT_THAT(ListEjections(), testing::IsEmpty());
  ExpectEqualReplicas();
}

TEST_F(JournalHoleTest, PowerLossOfTheLastCopyIsNoRollback) {
  MakeServer0TheLastCopy();
  for (const Duration later_write_latency : {0ms, 40ms}) ExpectWriteSurvivesPowerLoss(later_write_latency);
}

}  // namespace
}  // namespace sidewinder
