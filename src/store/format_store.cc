#include "base/status_macros.h"
#include "store/metadata_format.h"

namespace sidewinder {
namespace {

struct BlockWrite {
  uint64_t offset = 0;
  Buffer block;
};

// The superblock is last, so the disk stays blank until the store is complete. Writing the probe block makes
// a read probe of a sparse file reach the device.
absl::StatusOr<std::vector<BlockWrite>> PlanFormat(uint64_t disk_size, StoreIdentity identity,
                                                   uint64_t checksum_seed) {
  SW_RETURN_IF_ERROR(ValidateDiskSize(disk_size));
  const Superblock superblock{std::move(identity), checksum_seed, ChooseLayout(disk_size)};
  SW_ASSIGN_OR_RETURN(Buffer superblock_bytes, EncodeSuperblock(superblock));
  pb::Checkpoint checkpoint;
  checkpoint.set_checkpoint_number(1);
  return std::vector<BlockWrite>{
      {kProbeOffset, Buffer::AllocateZeroed(kBlockSize)},
      {GetCheckpointOffset(superblock.layout, checkpoint), EncodeCheckpoint(superblock, checkpoint)},
      {0, std::move(superblock_bytes)}};
}

void WriteInOrder(Disk& disk, std::vector<BlockWrite> writes, StatusCallback callback) {
  const BlockWrite write = writes.front();
  writes.erase(writes.begin());
  disk.Write(
      write.offset, {write.block}, Durability::kDurable, TrafficClass::kMetadata,
      [&disk, writes = std::move(writes), callback = std::move(callback)](absl::Status status) mutable {
        if (!status.ok() || writes.empty()) return callback(std::move(status));
        WriteInOrder(disk, std::move(writes), std::move(callback));
      });
}

}  // namespace

void FormatStore(EventLoop& loop, Disk& disk, StoreIdentity identity, StatusCallback callback) {
  absl::StatusOr<std::vector<BlockWrite>> writes =
      PlanFormat(disk.GetSize(), std::move(identity), loop.GenerateRandom());
  if (writes.ok()) return WriteInOrder(disk, *std::move(writes), std::move(callback));
  loop.Post([callback = std::move(callback), status = writes.status()]() mutable { callback(status); });
}

}  // namespace sidewinder
