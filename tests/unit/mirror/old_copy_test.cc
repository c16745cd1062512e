// Old copies of a disk that no surviving write mark exposes, beside an intact peer.

#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class OldCopyTest : public Scenario {
 protected:
  struct WriteTiming {
    Duration extra_latency{};
    bool applies_early = false;
  };

  explicit OldCopyTest(const std::shared_ptr<WriteTiming>& timing = std::make_shared<WriteTiming>())
      : Scenario({.disk{.get_extra_latency = [timing](const auto&) { return timing->extra_latency; },
                        .should_apply_early = [timing](const auto&) { return timing->applies_early; }}}),
        timing_(*timing) {}

  void SetUp() override {
    Write();
    world_.RunFor(10s);
    world_.SetBlocked(server0_, world_.controller(), true);  // No heartbeat carries a later mark.
  }

  // Leaves the host and server0 without power. That disk lacks the acknowledged write to kBlock, but has a
  // later write of the volume.
  void RollBackServer0ToOvertakingWrite(bool reaches_peer) {
    timing_ = {.extra_latency = 20ms};
    const Request write = StartWrite();
    world_.RunFor(5ms);
    timing_ = {.extra_latency = 40ms, .applies_early = true};
    world_.SetBlocked(host0_, server1_, !reaches_peer);
    StartWrite({kMiB, kBlockSize});
    world_.RunFor(5ms);
    timing_ = {};
    const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
    FinishRequest(write);
    if (reaches_peer) world_.RunFor(50ms);
    host0_.LosePower();
    RollBackServer0(snapshot);
  }

  void RollBackServer0(const SparseImage& snapshot) {
    server0_.LosePower();
    world_.ReplaceDisk(server0_, 0, snapshot);
    world_.SetBlocked(server0_, world_.controller(), false);
  }

  void StartServer0AndTakeOver() {
    server0_.Start();
    world_.RunFor(5s);
    AttachToHost1(AttachKind::kTakeover);
  }

  WriteTiming& timing_;
};

// The parameter says whether the peer has the overtaking write too.
class OvertakenWriteTest : public OldCopyTest, public testing::WithParamInterface<bool> {};

TEST_P(OvertakenWriteTest, RunningPeerSuppliesAnOvertakenWrite) {
  RollBackServer0ToOvertakingWrite(GetParam());
  StartServer0AndTakeOver();
  Read();
  ExpectEqualReplicas();
}

TEST_P(OvertakenWriteTest, RestartedPeerSuppliesAnOvertakenWrite) {
  RollBackServer0ToOvertakingWrite(GetParam());
  server1_.LosePower();
  server1_.Start();
  StartServer0AndTakeOver();
  Read();
  ExpectEqualReplicas();
}

TEST_P(OvertakenWriteTest, RestartedPeerThatStallsSuppliesAnOvertakenWrite) {
  RollBackServer0ToOvertakingWrite(GetParam());
  server1_.LosePower();
  server1_.Start();
  world_.RunFor(5s);
  server1_.SetFault(FreezeFault{});
  StartServer0AndTakeOver();
  const Request read = StartRead();
  world_.RunFor(5s);
  server1_.ClearFaults();
  FinishRequest(read);
  ExpectEqualReplicas();
}

TEST_P(OvertakenWriteTest, PeerThatRestartsTwiceSuppliesAnOvertakenWrite) {
  RollBackServer0ToOvertakingWrite(GetParam());
  for (int index = 0; index < 2; ++index) {
    server1_.LosePower();
    server1_.Start();
    world_.RunFor(5s);
  }
  StartServer0AndTakeOver();
  Read();
  ExpectEqualReplicas();
}

INSTANTIATE_TEST_SUITE_P(OnPeer, OvertakenWriteTest, testing::Bool());

TEST_F(OldCopyTest, DISABLED_PeerExposesACopyThatMatchesAnOldStateFile) {
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  const SimulatedHost::StateFiles old_files = host0_.state_files();
  Write();
  host0_.Crash();
  RollBackServer0(snapshot);
  server0_.Start();
  world_.RunFor(5s);
  host0_.state_files() = old_files;
  host0_.Start();
  Read();
}

}  // namespace
}  // namespace sidewinder
