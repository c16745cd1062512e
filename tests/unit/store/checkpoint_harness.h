#pragma once

#include <gtest/gtest.h>

#include "store/block_checksums.h"
#include "store/metadata_format.h"
#include "store/ranges.h"
#include "tests/unit/store/stored_metadata.h"

namespace sidewinder {

// A store with one replica and a record of its expected contents, whose checkpoints a test can inspect.
class CheckpointHarness : public StoreHarness {
 protected:
  static constexpr ReplicaId kReplicaId = 7;
  static constexpr uint64_t kReplicaSize = 3 * kMiB;

  explicit CheckpointHarness(uint64_t disk_size)
      : StoreHarness({.size = disk_size, .garbage_offset = kHeaderAreaSize}) {
    SW_CHECK(Format().ok() && Mount().ok() && CreateReplica(kReplicaId).ok());
  }

  // Sends all writes at once, and waits for them. A `value` of 0 discards.
  void FillRanges(const std::vector<ByteRange>& ranges, uint8_t value) {
    size_t pending_count = 0;
    const auto finish = [&](const absl::Status& status) {
      EXPECT_EQ(status, absl::OkStatus());
      --pending_count;
    };
    for (const ByteRange range : ranges) {
      std::fill_n(expected_values_.begin() + range.offset / kSectorSize, range.length / kSectorSize, value);
      ForEachPart(range, kMiB, [&](ByteRange part) {
        ++pending_count;
        if (value == 0) return store->WriteZeroes(kReplicaId, part, {}, finish);
        store->Write(kReplicaId, part.offset, CreateFilledBuffer(part.length, value), {}, finish);
      });
    }
    SW_CHECK(scheduler.RunUntil([&] { return pending_count == 0; }, 60s));
  }
  void FillRange(ByteRange range, uint8_t value) { FillRanges({range}, value); }

  void ExpectContents() {
    EXPECT_FALSE(store->HasLostWrites(kReplicaId));
    for (uint64_t offset = 0; offset < kReplicaSize; offset += kMiB) {
      const absl::StatusOr<Buffer> data = Read(kReplicaId, {offset, kMiB});
      ASSERT_EQ(data.status(), absl::OkStatus()) << "offset=" << offset;
      for (uint64_t position = 0; position < kMiB; position += kSectorSize) {
        const uint8_t value = expected_values_[(offset + position) / kSectorSize];
        ASSERT_EQ(std::ranges::count(data->span().subspan(position, kSectorSize), value), kSectorSize)
            << "offset=" << offset + position;
      }
    }
  }

  // Runs `write` on copies of the present disk, and crashes after each count of the operations that follow.
  void CrashAtEveryOperation(const std::function<void()>& write) {
    const SparseImage image = medium.TakeSnapshot();
    const std::vector<uint8_t> initial_values = expected_values_;
    constexpr int kAttemptsPerOperation = 3;  // A power loss keeps a random part of the unflushed writes.
    for (int attempt = 0, has_operations = true; has_operations && !testing::Test::HasFailure(); ++attempt) {
      SCOPED_TRACE(testing::Message() << "attempt=" << attempt);
      RestoreSnapshot(image);
      expected_values_ = initial_values;
      ASSERT_EQ(Mount(), absl::OkStatus());
      write();
      int operation_count = 0;
      disk->options().get_extra_latency = [&](const SimulatedDiskOperation&) {
        ++operation_count;
        return 0s;
      };
      has_operations =
          scheduler.RunUntil([&] { return operation_count > attempt / kAttemptsPerOperation; }, 20s);
      Crash(/*loses_power=*/attempt % kAttemptsPerOperation != 0);
      ASSERT_EQ(Mount(), absl::OkStatus());
      ExpectContents();
    }
  }

  Superblock ReadSuperblock() const { return sidewinder::ReadSuperblock(*this); }
  pb::Checkpoint ReadCheckpoint() const { return sidewinder::ReadCheckpoint(*this); }

  // By disk offset.
  std::map<uint64_t, BlockChecksums> ReadListedBlocks() const {
    const pb::Checkpoint checkpoint = ReadCheckpoint();
    std::map<uint64_t, BlockChecksums> blocks;
    uint64_t offset = data_offset_;
    for (const uint64_t gap : checkpoint.split_block_gaps()) {
      const auto first_checksum =
          checkpoint.split_block_checksums().begin() + blocks.size() * kSectorsPerBlock;
      offset += gap * kBlockSize;
      std::copy_n(first_checksum, kSectorsPerBlock, blocks[offset].begin());
      offset += kBlockSize;
    }
    return blocks;
  }

  const StoreLayout layout_ = ChooseLayout(disk->GetSize());
  const uint64_t data_offset_ = layout_.GetExtentOffset(0);

 private:
  std::vector<uint8_t> expected_values_ = std::vector<uint8_t>(kReplicaSize / kSectorSize);  // By sector.
};

}  // namespace sidewinder
