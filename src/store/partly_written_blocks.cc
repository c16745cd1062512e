#include "store/partly_written_blocks.h"

#include "base/coverage.h"
#include "fmt/core.h"

namespace sidewinder {
namespace {

// Upper bounds of encoded sizes.
constexpr uint64_t kListedBlockSize = sizeof(BlockChecksums) + 8;
constexpr uint64_t kFramingSize = 256;  // The message header, the list's tags and the checkpoint number.

// Returns false if the list is invalid.
bool DecodeSplitBlocks(const StoreState& state,
                       absl::FunctionRef<void(uint64_t, std::span<const SectorChecksum>)> visit) {
  const pb::Checkpoint& checkpoint = state.last_checkpoint;
  std::span<const SectorChecksum> checksums(checkpoint.split_block_checksums().data(),
                                            checkpoint.split_block_checksums_size());
  if (checksums.size() != checkpoint.split_block_gaps().size() * kSectorsPerBlock) return false;
  const uint64_t block_count = state.area.IsAllocated() ? state.layout.GetDataSize() / kBlockSize : 0;
  uint64_t block_index = 0;
  for (const uint64_t gap : checkpoint.split_block_gaps()) {
    if (gap >= block_count - block_index) return false;
    block_index += gap;
    visit(state.layout.GetExtentOffset(0) + block_index++ * kBlockSize, checksums.first(kSectorsPerBlock));
    checksums = checksums.subspan(kSectorsPerBlock);
  }
  return true;
}

}  // namespace

void EncodeRetainedSectors(const WriteBackCache& cache, pb::Checkpoint& checkpoint) {
  checkpoint.clear_retained_sectors();
  for (const uint64_t offset : cache.retained_offsets()) {
    cache.ForEachCachedRange({offset, kBlockSize}, [&](ByteRange range, const uint8_t* data) {
      pb::Checkpoint::Sectors& sectors = *checkpoint.add_retained_sectors();
      sectors.set_offset(range.offset);
      sectors.set_data(data, range.length);
    });
  }
}

void EncodeSplitBlocks(const StoreLayout& layout, std::span<const ListedBlock> blocks,
                       BlockChecksums ListedBlock::*checksums, pb::Checkpoint& checkpoint) {
  checkpoint.clear_split_block_gaps();
  checkpoint.clear_split_block_checksums();
  uint64_t previous_end = layout.GetExtentOffset(0);
  for (const ListedBlock& block : blocks) {
    checkpoint.add_split_block_gaps((block.offset - previous_end) / kBlockSize);
    checkpoint.mutable_split_block_checksums()->Add((block.*checksums).begin(), (block.*checksums).end());
    previous_end = block.offset + kBlockSize;
  }
}

// The other lists of a checkpoint leave most of the slot's first 32 KiB free.
size_t GetSplitBlockCapacity(const StoreLayout& layout, const pb::Checkpoint& checkpoint) {
  const uint64_t replaced_size = checkpoint.split_block_checksums().size() * sizeof(SectorChecksum);
  const uint64_t used_size = checkpoint.ByteSizeLong() - replaced_size + kFramingSize;
  const uint64_t slot_size = layout.GetCheckpointSlotSize();
  const uint64_t free_size = slot_size - std::min(slot_size, used_size);
  return std::max<size_t>(1, std::min(free_size / kListedBlockSize, layout.GetMaxListedBlockCount()));
}

absl::Status ValidatePartlyWrittenBlocks(const StoreState& state) {
  for (const pb::Checkpoint::Sectors& sectors : state.last_checkpoint.retained_sectors()) {
    const ByteRange range{sectors.offset(), sectors.data().size()};
    if (range.length == 0 || !range.IsAligned(kSectorSize) ||
        !range.FitsIn(state.layout.GetExtentOffset(state.layout.extent_count)) ||
        range.offset % kBlockSize + range.length > kBlockSize) {
      return absl::DataLossError(fmt::format(
          "the checkpoint's retained sectors are invalid: offset={} length={}", range.offset, range.length));
    }
  }
  if (DecodeSplitBlocks(state, [](uint64_t, std::span<const SectorChecksum>) {})) return absl::OkStatus();
  return absl::DataLossError(fmt::format(
      "the checkpoint's split blocks are invalid: block_count={} checksum_count={}",
      state.last_checkpoint.split_block_gaps_size(), state.last_checkpoint.split_block_checksums_size()));
}

void LoadPartlyWrittenBlocks(StoreState& state) {
  DecodeSplitBlocks(state, [&](uint64_t offset, std::span<const SectorChecksum> checksums) {
    CountRareBranch("store.split_block_loaded");
    state.checksums.OverrideChecksums(offset, checksums);
  });
  for (const pb::Checkpoint::Sectors& sectors : state.last_checkpoint.retained_sectors()) {
    if (state.extents.FindOwner(sectors.offset()) == 0) continue;
    const Buffer block = Buffer::AllocateZeroed(kBlockSize);
    const std::span<uint8_t> data =
        block.span().subspan(sectors.offset() % kBlockSize, sectors.data().size());
    std::ranges::copy(sectors.data(), data.begin());
    state.split_blocks.WriteSectors({sectors.offset(), data.size()}, block, ComputeSectorChecksums(data));
  }
}

}  // namespace sidewinder
