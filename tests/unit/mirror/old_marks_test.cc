// Attaches whose write marks come from a clean detach, or from an old state file without copy detection.

#include "store/layout.h"
#include "tests/unit/mirror/scenario.h"

namespace sidewinder {
namespace {

class OldMarksTest : public Scenario {
 protected:
  OldMarksTest() {
    server0_.SetExtraLatency(0, [this](const SimulatedDiskOperation& operation) {
      const StoreLayout layout = ChooseLayout(world_.config().medium.size);
      if (operation.kind == SimulatedDiskOperation::Kind::kWrite &&
          operation.range.Overlaps({layout.GetSegmentOffset(0), layout.GetJournalSize()}))
        last_batch_ = operation.range;
      return Duration();
    });
  }

  void RestartServer0WithUnreadableBlock(uint64_t offset) {
    server0_.LosePower();  // Its own marks are lost.
    server0_.defects(0).AddBadRange({offset, kBlockSize}, OperationFilter::kReads);
    server0_.Start();
    ASSERT_TRUE(world_.WaitUntil([&] { return server0_.GetReport().disks(0).disk_id() != 0; }));
  }

  void StartHostWithOldFiles(const SimulatedHost::StateFiles& old_files) {
    host0_.state_files() = old_files;
    host0_.state_files().at(kVolumeId).RemoveCopyDetection();
    host0_.Start();
  }

  ByteRange last_batch_;
};

TEST_F(OldMarksTest, CleanDetachShowsThatAnUnreadableBlockOfTheLastCopyHeldNoWrite) {
  server1_.Crash();
  Write();
  world_.admin().DetachVolume(kVolumeId, /*is_forced=*/false);
  ASSERT_TRUE(world_.WaitUntil([&] { return world_.GetVolumeRecord(kVolumeId).clean(); }));
  RestartServer0WithUnreadableBlock(last_batch_.end());
  AttachToHost1(AttachKind::kGuest);
  Read();
}

TEST_F(OldMarksTest, OldStateFileDoesNotShowThatAnUnreadableBlockOfTheLastCopyHeldNoWrite) {
  server1_.Crash();
  Write();
  world_.RunFor(1s);
  const SimulatedHost::StateFiles old_files = host0_.state_files();
  world_.corruption().SetCorruptDisk(MakeDiskSubject(server0_.name(), 0));
  Write();
  host0_.Crash();
  RestartServer0WithUnreadableBlock(last_batch_.offset);
  StartHostWithOldFiles(old_files);
  EXPECT_TRUE(KeepsWaiting(StartRead()));
}

TEST_F(OldMarksTest, OldStateFileDoesNotFlagAReplicaThatRejoinedInALaterMount) {
  Write();
  const SparseImage snapshot = server0_.medium(0).TakeSnapshot();
  Write();
  const SimulatedHost::StateFiles old_files = host0_.state_files();
  world_.ReplaceDisk(server0_, 0, snapshot);
  server0_.Start();
  Write();
  WaitUntilSettled();
  server1_.Crash();
  Write();
  host0_.Crash();
  StartHostWithOldFiles(old_files);
  world_.RunFor(5s);  // The host finds that the file is old, and attaches again.
  Read();
}

}  // namespace
}  // namespace sidewinder
