// Mounts with each fault in each metadata block, after a crash at each write of a checkpoint.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "store/disk_area.h"
#include "store/ranges.h"
#include "tests/unit/store/layer_harness.h"

namespace sidewinder {
namespace {

using Kind = SimulatedDiskOperation::Kind;

enum class Fault : uint8_t { kUnreadableOnce, kOutdated, kFlipped };

// Units have 16 KiB, so a first write leaves blocks that only a marker hides.
class MetadataFaultTest : public testing::TestWithParam<Fault>, public LayerHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;
  static constexpr ReplicaId kFillerId = 8;
  static constexpr ByteRange kCheckedRanges[] = {{0, 128 * kKiB}, {kMiB, 128 * kKiB}};
  using BlockMap = std::map<uint64_t, Buffer>;  // By disk offset.

  MetadataFaultTest() : LayerHarness(64 * kMiB) {
    std::vector<ExtentIndex> extents(area_.GetRequiredExtentCount());
    std::iota(extents.begin(), extents.end(), layout.extent_count - extents.size());
    area_.SetExtents(std::move(extents));

    RecordWrites();
    SW_CHECK(CreateReplica(kReplicaId).ok() && CreateReplica(kFillerId).ok());
    FillRange(kCheckedRanges[0], 0xaa);
    FillRange({64 * kKiB, 32 * kKiB}, 0);  // Its old data and checksums stay on the disk.
    // Makes the sweep write the checksum pages.
    for (uint64_t offset = 0; offset < 40 * kMiB; offset += kMiB)
      SW_CHECK(Write(kFillerId, offset, CreateFilledBuffer(kMiB, 9)).ok());
    scheduler.RunFor(20s);
    std::erase_if(previous_blocks_,
                  [this](const auto& block) { return FindArea(block.first) == DiskArea::kJournal; });
    for (const uint64_t offset : {uint64_t{0}, kSuperblockCopyOffset})
      previous_blocks_[offset] = medium.ReadBytes({offset, kBlockSize});
    base_image_ = medium.TakeSnapshot();
    base_blocks_ = previous_blocks_;
  }

  DiskArea FindArea(uint64_t offset) const { return FindDiskArea(layout, area_, offset); }
  bool IsMetadata(uint64_t offset) const {
    return FindArea(offset) != DiskArea::kData && FindArea(offset) != DiskArea::kProbeArea &&
           (FindArea(offset) != DiskArea::kHeader || offset < kHeaderSpareOffset);
  }

  // A `value` of 0 discards.
  void FillRange(ByteRange range, uint8_t value) {
    std::fill_n(expected_bytes_.begin() + range.offset, range.length, value);
    SW_CHECK((value == 0 ? WriteZeroes(kReplicaId, range)
                         : Write(kReplicaId, range.offset, CreateFilledBuffer(range.length, value)))
                 .ok());
  }

  void RecordWrites() {
    disk->options().observe_operation = [this](const SimulatedDiskOperation& operation) {
      if (operation.kind != Kind::kWrite) return;
      ++write_count_;
      last_write_area_ = FindArea(operation.range.offset);
      if (IsMetadata(operation.range.offset))
        previous_blocks_[operation.range.offset] = medium.ReadBytes({operation.range.offset, kBlockSize});
      // The last block of a batch is a payload.
      if (const uint64_t offset = operation.range.end() - kBlockSize; IsMetadata(offset))
        previous_blocks_[offset] = medium.ReadBytes({offset, kBlockSize});
    };
  }

  // Returns false if the checkpoint has fewer writes than `write_index`, and has ended.
  bool CrashInCheckpoint(int write_index, bool loses_power) {
    RestoreSnapshot(base_image_);
    previous_blocks_ = base_blocks_;
    SW_CHECK(Mount().ok());
    RecordWrites();
    disk->options().should_fail = [this](const SimulatedDiskOperation& operation) {
      return operation.kind == Kind::kWrite && operation.range.Overlaps({layout.GetExtentOffset(41), 1});
    };
    FillRange({kMiB, 64 * kKiB}, 1);        // A direct write, whose first block moves to a spare block.
    FillRange({kSectorSize, 9 * kKiB}, 2);  // Splits two blocks.
    FillRange({64 * kKiB, 5 * kKiB}, 3);    // The first write to a part of a unit.
    FillRange({32 * kKiB, kBlockSize}, 0);
    SW_CHECK(store->GetUsage().remapped_block_count == 1);
    mark_ = store->GetWriteMark();
    for (const uint64_t slot : {0, 1}) {
      const uint64_t offset = layout.GetCheckpointOffset(slot);
      previous_checkpoint_[offset] = medium.ReadBytes({offset, kBlockSize});
    }

    scheduler.RunFor(1s);  // Stores the mark.
    write_count_ = 0;
    const bool has_write = scheduler.RunUntil([&] { return write_count_ > write_index; }, 6s);
    Crash(loses_power);
    SW_CHECK(AwaitResult([this](auto done) { disk->Flush(done); }).ok());
    return has_write;
  }

  // Returns the damaged sectors, and fails the test if another one is wrong.
  RangeSet CheckContents() {
    RangeSet damaged_ranges;
    for (const ByteRange range : kCheckedRanges) {
      const RangeSet damage(FindDamage(kReplicaId, range));
      RangeSet intact_ranges({{range}});
      intact_ranges.Remove(damage);
      for (const ByteRange run : damage.GetRuns()) damaged_ranges.Add(run);
      for (const ByteRange run : intact_ranges.GetRuns()) {
        const absl::StatusOr<Buffer> data = Read(kReplicaId, run);
        EXPECT_TRUE(
            data.ok() &&
            std::ranges::equal(data->span(), std::span(expected_bytes_).subspan(run.offset, run.length)))
            << "offset=" << run.offset;
      }
    }
    return damaged_ranges;
  }

  bool IsFlagged() const {
    return store->HasLostWrites(kReplicaId) || !IsMarkCovered(mark_, store->GetMountHistory());
  }

  void ExpectIntactReplica() {
    EXPECT_FALSE(IsFlagged() || store->MayLackLastWrites(kReplicaId));
    EXPECT_EQ(CheckContents().GetRuns(), std::vector<ByteRange>());
  }

  // The first mount either needs none of `blocks`, or writes nothing.
  void CheckUnreadableBlocks(const BlockMap& blocks) {
    bool has_written = false;
    disk->options().should_fail = [&](const SimulatedDiskOperation& operation) {
      has_written |= operation.kind == Kind::kWrite || operation.kind == Kind::kWriteZeroes;
      return operation.kind == Kind::kRead &&
             blocks.lower_bound(operation.range.offset) != blocks.lower_bound(operation.range.end());
    };
    mount_options.accepts_unreadable_journal = false;
    if (const absl::Status status = Mount(); !status.ok()) {
      EXPECT_TRUE(absl::IsAborted(status) || absl::IsInternal(status)) << status;
      EXPECT_FALSE(has_written);
    }
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    ExpectIntactReplica();
  }

  void CheckCorruptBlocks(const BlockMap& blocks) {
    for (const auto& [offset, previous_block] : blocks)
      GetParam() == Fault::kOutdated ? medium.WriteBytes(offset, previous_block.span())
                                     : FlipBits(offset + 30);
    const DiskArea area = FindArea(blocks.begin()->first);
    // The crash may have torn the other slot.
    const bool has_intact_copy = blocks.size() == 1 && area != DiskArea::kJournal &&
                                 area != DiskArea::kChecksumPages &&
                                 (area != DiskArea::kCheckpoints || last_write_area_ != area) &&
                                 (area != DiskArea::kExtentTable || last_write_area_ != area);
    const absl::Status status = Mount();
    if (!has_intact_copy && absl::IsDataLoss(status)) return;
    ASSERT_EQ(status, absl::OkStatus());
    ASSERT_EQ(LosePowerAndMount(), absl::OkStatus());
    if (has_intact_copy) return ExpectIntactReplica();
    if (IsFlagged()) return;
    RangeSet unreported_ranges = CheckContents();
    unreported_ranges.Remove(store->GetSuspectRanges()[kReplicaId]);
    // Only a read finds the damage to a checksum page.
    EXPECT_TRUE(unreported_ranges.IsEmpty() || area == DiskArea::kChecksumPages);
  }

  // Each block alone, and all copies of each structure together.
  std::vector<BlockMap> ListFaultyBlocks() const {
    std::vector<BlockMap> faults{previous_checkpoint_};
    std::map<DiskArea, BlockMap> copies;
    for (const auto& [offset, block] : previous_blocks_) {
      const DiskArea area = FindArea(offset);
      faults.push_back({{offset, block}});
      if (area != DiskArea::kHeader || offset >= kRemapTableOffset) copies[area][offset] = block;
    }
    for (const auto& [area, blocks] : copies) faults.push_back(blocks);
    return faults;
  }

  ReservedArea area_{layout};
  std::vector<uint8_t> expected_bytes_ = std::vector<uint8_t>(2 * kMiB);
  SparseImage base_image_;
  BlockMap base_blocks_;
  BlockMap previous_blocks_;      // What each metadata block held before its last write.
  BlockMap previous_checkpoint_;  // Both slots before the interrupted checkpoint.
  WriteMark mark_;
  int write_count_ = 0;
  DiskArea last_write_area_{};
};

TEST_P(MetadataFaultTest, MountGivesCorrectDataOrFlagsTheReplica) {
  std::set<DiskArea> areas;
  int crash_count = 0;
  for (bool has_write = true; has_write && !HasFailure(); ++crash_count) {
    has_write =
        CrashInCheckpoint(crash_count / 2, /*loses_power=*/crash_count % 2 == 0) || crash_count % 2 == 0;
    const SparseImage image = medium.TakeSnapshot();
    for (const BlockMap& blocks : ListFaultyBlocks()) {
      SCOPED_TRACE(testing::Message()
                   << "crash_count=" << crash_count << " first_offset=" << blocks.begin()->first << " area="
                   << static_cast<int>(FindArea(blocks.begin()->first)) << " block_count=" << blocks.size());
      areas.insert(FindArea(blocks.begin()->first));
      RestoreSnapshot(image);
      GetParam() == Fault::kUnreadableOnce ? CheckUnreadableBlocks(blocks) : CheckCorruptBlocks(blocks);
    }
  }
  EXPECT_GE(crash_count, 20);
  EXPECT_EQ(areas.size(), 8);  // All but the probe area and the data.
}

INSTANTIATE_TEST_SUITE_P(Faults, MetadataFaultTest,
                         testing::Values(Fault::kUnreadableOnce, Fault::kOutdated, Fault::kFlipped));

}  // namespace
}  // namespace sidewinder
