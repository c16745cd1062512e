#pragma once

#include "store/checksum_page_codec.h"
#include "store/metadata_format.h"
#include "tests/unit/store/store_harness.h"

// Reads and changes the metadata on a harness's disk. No block of it may be remapped.
namespace sidewinder {

inline Superblock ReadSuperblock(const StoreHarness& harness) {
  return DecodeSuperblock(harness.medium.ReadBytes({0, kProbeOffset}), harness.disk->GetSize()).value();
}

inline pb::Checkpoint ReadCheckpoint(const StoreHarness& harness) {
  const Superblock superblock = ReadSuperblock(harness);
  pb::Checkpoint latest;
  for (const uint64_t slot : {0, 1}) {
    const uint64_t offset = superblock.layout.GetCheckpointOffset(slot);
    const uint64_t size =
        GetCheckpointReadSize(superblock.layout, harness.medium.ReadBytes({offset, kBlockSize}));
    const auto checkpoint = DecodeCheckpoint(superblock, slot, harness.medium.ReadBytes({offset, size}));
    if (checkpoint && checkpoint->checkpoint_number() > latest.checkpoint_number()) latest = *checkpoint;
  }
  return latest;
}

inline bool IsTableConverted(const StoreHarness& harness) {
  return ReadCheckpoint(harness).converted_page_count() == harness.GetReservedArea().GetBlockPageCount();
}

// Moves all logged checksums to their pages, which a mount does if a copy of the log is damaged.
inline void SweepChecksumLog(StoreHarness& harness) {
  SW_CHECK(harness.LosePowerAndMount().ok());
  const ReservedArea area = harness.GetReservedArea();
  const pb::Checkpoint checkpoint = ReadCheckpoint(harness);
  const uint64_t first_block = checkpoint.checksum_log_generation() * area.small_log_block_count() +
                               checkpoint.checksum_log_first_index();
  harness.Crash(/*loses_power=*/true);
  harness.FlipBits(area.GetLogBlockOffset(0, first_block % area.GetLogBlockCount()));
  SW_CHECK(harness.Mount().ok());
  harness.scheduler.RunFor(15s);
  SW_CHECK(harness.LosePowerAndMount().ok());
  SW_CHECK(ReadCheckpoint(harness).checksum_log_block_count() == 0);
}

// Gives the first `data_size` bytes of the extents the checksum table of format 4, and leaves the disk
// unmounted. Requires units of one block, and an empty journal.
inline void RevertToSectorPages(StoreHarness& harness, uint64_t data_size) {
  harness.Crash(/*loses_power=*/true);
  const Superblock superblock = ReadSuperblock(harness);
  const ReservedArea area = harness.GetReservedArea();
  pb::Checkpoint checkpoint = ReadCheckpoint(harness);
  data_size = std::min(data_size, area.extents().front() * superblock.layout.extent_size);
  for (uint64_t slot = 0; slot * kDataSizePerSectorPage < data_size; ++slot) {
    const Buffer data = harness.medium.ReadBytes(
        {superblock.layout.GetExtentOffset(0) + slot * kDataSizePerSectorPage, kDataSizePerSectorPage});
    const Buffer page = Buffer::Allocate(kBlockSize);
    ComputeSectorChecksums(data.span(), ViewPageChecksums(page.span()));
    ChecksumPageCodec(superblock.checksum_seed)
        .EncodePage({.slot = slot, .is_sector_page = true}, checkpoint.page_version_limit(), {},
                    ViewPageChecksums(page.span()));
    harness.medium.WriteBytes(area.GetSlotOffset(slot), page.span());
  }
  checkpoint.clear_checksum_log_block_count();
  checkpoint.clear_checksum_log_digests();
  checkpoint.clear_small_log_end_block();
  checkpoint.clear_converted_page_count();
  checkpoint.clear_released_page_count();
  for (int slot_count = 0; slot_count < 2; ++slot_count) {
    checkpoint.set_checkpoint_number(checkpoint.checkpoint_number() + 1);
    harness.medium.WriteBytes(GetCheckpointOffset(superblock.layout, checkpoint),
                              EncodeCheckpoint(superblock, checkpoint).span());
  }
}

}  // namespace sidewinder
