#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// server0 has the last in-sync replica, and `old_copy_` lacks its last write.
class RollbackScenarioTest : public Scenario {
 protected:
  RollbackScenarioTest() {
    EjectServer1();
    world_.RunFor(2s);
    old_copy_ = server0_.medium(0).TakeSnapshot();
    Write();
    world_.RunFor(2s);
  }

  // Returns the disk that was taken out.
  SparseImage SwapDisk(const SparseImage& image) {
    server0_.LosePower();
    SparseImage previous_image = server0_.medium(0).TakeSnapshot();
    world_.ReplaceDisk(server0_, 0, image);
    server0_.Start();
    world_.RunFor(5s);
    return previous_image;
  }

  void ExpectTakeoverToWait() {
    AttachToHost1(AttachKind::kTakeover);
    EXPECT_TRUE(KeepsWaiting(StartRead()));
  }

  SparseImage old_copy_;
};

TEST_F(RollbackScenarioTest, RestoreOfEtcdKeepsTheEvidence) {
  host0_.LosePower();
  server0_.LosePower();
  server1_.ClearFaults();
  world_.controller().RestoreEtcd(world_.controller().etcd());
  SwapDisk(old_copy_);
  ASSERT_TRUE(world_.admin().FinishRestore());
  ExpectTakeoverToWait();
}

TEST_F(RollbackScenarioTest, OldCopyThatWasDetectedDoesNotHideASecondOne) {
  host0_.LosePower();
  SwapDisk(old_copy_);
  SwapDisk(old_copy_);
  ExpectTakeoverToWait();
}

TEST_F(RollbackScenarioTest, OwnerAcceptsTheRealDiskAfterAnOldCopy) {
  const SparseImage real_disk = SwapDisk(old_copy_);
  const Request read = StartRead();
  EXPECT_TRUE(KeepsWaiting(read));
  SwapDisk(real_disk);
  FinishRequest(read);
  Read();
  server1_.ClearFaults();
  ExpectEqualReplicas();
}

TEST_F(RollbackScenarioTest, TakeoverAcceptsTheRealDiskAfterAnOldCopy) {
  host0_.LosePower();
  SwapDisk(SwapDisk(old_copy_));
  AttachToHost1(AttachKind::kTakeover);
  Read();
}

}  // namespace
}  // namespace sidewinder
