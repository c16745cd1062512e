#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

// The disk of server0 fails every read or every write, and its peer is in trouble too.
class FailedLastCopyTest : public Scenario {
 protected:
  FailedLastCopyTest() : Scenario({.server_count = 3}) {
    Write({0, kMiB});
    world_.RunFor(10s);
  }

  void DeclareServer1LostBesideAReadOnlyDisk() {
    server1_.Crash();
    server0_.SetFault(ReadOnlyFault{});
    if (world_.FindOwner(kVolumeId) != nullptr) StartWrite({2 * kMiB, kBlockSize});
    // On an idle disk, only the rebuild that the first declaration starts exposes the fault.
    for (int count = 0; count < 2; ++count) {
      world_.RunFor(15s);
      world_.admin().DeclareServerLost(server1_.name(), /*allows_data_loss=*/true);
    }
  }

  bool WaitForReplacement() {
    const auto is_replaced = [&] {
      const pb::VolumeRecord& volume = world_.GetVolumeRecord(kVolumeId);
      return std::ranges::any_of(volume.layout().replicas(), [&](const pb::ReplicaLocation& replica) {
        return replica.server() == "server2" && IsInSync(volume.membership(), replica.replica_id()) &&
               !ContainsId(volume.incomplete_replica_ids(), replica.replica_id());
      });
    };
    return world_.WaitUntil(is_replaced, 120s);
  }
};

TEST_F(FailedLastCopyTest, FrozenReplicaIsNotEjectedForOneThatFailsEveryRead) {
  server0_.SetFault(FailFault{OperationFilter::kReads});
  world_.FindOwner(kVolumeId)->product().Scrub([](const auto&) {});  // It reads both disks.
  world_.RunFor(5s);
  ASSERT_EQ(server0_.GetReport().disks(0).state(), pb::DiskReport::FAILED);
  server1_.SetFault(FreezeFault{});
  const Request write = StartWrite({2 * kMiB, kMiB});
  world_.RunFor(3s);
  server1_.ClearFaults();
  FinishRequest(write);
  EXPECT_THAT(ListEjections(), testing::Not(testing::Contains(testing::StartsWith("server1"))));
  Read({0, kMiB});
}

TEST_F(FailedLastCopyTest, ReadOnlyLastCopyOfADetachedVolumeIsRebuilt) {
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).owner_host().empty(); }));
  DeclareServer1LostBesideAReadOnlyDisk();
  ASSERT_TRUE(WaitForReplacement()) << world_.GetVolumeRecord(kVolumeId).ShortDebugString();
  AttachToHost1(AttachKind::kGuest);
  Read({0, kMiB});
}

TEST_F(FailedLastCopyTest, ReadOnlyLastCopyOfAnAttachedVolumeIsRebuiltAfterARestartOfItsHost) {
  DeclareServer1LostBesideAReadOnlyDisk();
  world_.RunFor(10s);
  RestartHost();
  ASSERT_TRUE(WaitForReplacement());
  Write();
  Read({0, kMiB});
}

// An open bug. Only an attach commits a record that its read-only members cannot store.
TEST_F(FailedLastCopyTest, DISABLED_ReadOnlyLastCopyOfAnAttachedVolumeIsRebuilt) {
  DeclareServer1LostBesideAReadOnlyDisk();
  EXPECT_TRUE(WaitForReplacement());
}

}  // namespace
}  // namespace sidewinder
