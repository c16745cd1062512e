#pragma once

#include <map>

#include "base/range_set.h"
#include "store/checksum_table.h"
#include "store/sparse_block_map.h"

namespace sidewinder {

// The entry of a split block in a checkpoint. A sector that could not be verified has kUnknownChecksum.
struct ListedBlock {
  uint64_t offset = 0;
  BlockChecksums checksums{};
  // For use until the block's write is durable. Sectors that the disk lacks because of a marker still have
  // it.
  BlockChecksums initial_checksums{};
};

struct SplitBlockList {
  std::vector<ListedBlock> blocks;  // Sorted by offset.
  bool is_complete = true;          // False if the drain has other split blocks, which need another list.
};

// Applies changes of data to the cache and to the checksum table, so that the table changes in whole blocks.
// A write of a part of a block splits it, and the block then takes these steps:
//
// 1. Its new sector checksums stay here. The table still describes the stored block.
// 2. Write-back completes it with a verified read, and then holds it.
// 3. A checkpoint lists its checksums durably, and releases it.
// 4. Its write in place starts, and its checksums move to the table. It is no longer split.
//
// Blocks without checksums are never split. Ranges are disk ranges in one extent. Only write-back and
// checkpoints start I/O.
class SplitBlocks final : private WriteBackCache::BlockCompleter {
 public:
  // Supplies the contents of `inherit` markers.
  class ParentReader {
   public:
    // False if they are zeroes in all of `range`.
    virtual bool HasInheritedData(ByteRange range) const = 0;
    // The result has poison in its damaged sectors. It holds until DiscardRange.
    virtual void ReadInheritedData(ByteRange range, ResultCallback<Buffer> callback) = 0;

   protected:
    ~ParentReader() = default;
  };

  using ResolutionHandler = absl::AnyInvocable<void(ByteRange, const uint8_t*)>;

  SplitBlocks(RetryingDisk& disk, BadBlockDisk& device, WriteBackCache& cache, ChecksumTable& table,
              const ReservedArea& area, const ExtentMap& extents);

  // `handler` gets the range and the contents of the marked or verified sectors with which write-back
  // completes a block.
  void SetResolutionHandler(ResolutionHandler handler) { on_resolved_ = std::move(handler); }

  // Required before the first write-back.
  void SetParentReader(ParentReader& reader) { parent_reader_ = &reader; }
  // Returns the marker of the block at `offset`, if it has one and that is in memory.
  std::optional<BlockMarker> FindKnownMarker(uint64_t offset) const {
    return table_.marker_codec().DecodeMarker(table_.GetKnownChecksums(offset));
  }

  // `range` lies in one block group, `blocks` starts with the blocks that it touches, and `checksums` are
  // those of its sectors.
  void WriteSectors(ByteRange range, const Buffer& blocks, std::span<const SectorChecksum> checksums);
  // Whole blocks only get a marker, unless the extent is unprotected or its page has no stored version.
  void WriteZeroes(ByteRange range);
  // Hides the old contents of `range`, a part of an invalid unit. The caller must then write the rest of each
  // block that `range` covers only in part.
  void PadUnit(ByteRange range);
  // Stores the checksums of the present contents of the block-aligned `range`, which has none yet.
  void AddChecksums(ByteRange range, std::span<const SectorChecksum> checksums);
  // Drops the unwritten changes of the block-aligned `range`.
  void DiscardRange(ByteRange range);
  // Call after replay for each direct write. The disk may already hold a later write of a part of its blocks,
  // which only its sector checksums tolerate.
  void KeepReplayedChecksums(ByteRange range, std::span<const SectorChecksum> checksums);

  // The sectors in which the store has replaced damaged data with poison. A write or a discard removes them.
  RangeSet& poisoned_ranges() { return poisoned_ranges_; }
  const RangeSet& poisoned_ranges() const { return poisoned_ranges_; }

  // Returns at most `max_block_count` held blocks, and prefers those that the cache's drain waits for.
  SplitBlockList ListHeldBlocks(size_t max_block_count) const;

 private:
  struct SplitBlock {
    BlockChecksums checksums{};      // Of the cached sectors, except the unverified ones.
    SectorMask written_sectors = 0;  // Since the block was split.
    SectorMask marked_sectors = 0;   // Had `marker` when the block was completed.
    BlockMarker marker{};
  };
  struct Completion;

  bool CanMarkBlocks(ByteRange range) const;
  void WriteZeroData(ByteRange range);
  void MarkBlocks(ByteRange range, BlockMarker marker);
  ListedBlock GetListEntry(uint64_t offset) const;
  BlockChecksums ComputeCachedChecksums(uint64_t offset) const;
  // Returns false if the write ends the split.
  bool SplitBlockForWrite(ByteRange range, std::span<const SectorChecksum> checksums);

  void CompleteBlocks(std::vector<uint64_t> offsets, Task on_finished) override;
  void HandleSplitWrite(ByteRange range) override;

  // Returns false unless the block is split and its marker is in memory and stands for zeroes.
  bool CompleteMarkedBlock(uint64_t offset);
  void AwaitChecksumPage(uint64_t page_index, Task on_loaded);
  bool NeedsInheritedData(const Completion& completion) const;
  void ReadInheritedData(const std::shared_ptr<Completion>& completion);
  void FinishCompletion(Completion& completion);
  // Returns false if the block can be neither completed nor retained.
  // `inherited_block` is empty for zeroes, here and below.
  bool CompleteBlock(uint64_t offset, const Buffer& stored_block, const Buffer& inherited_block);
  // Poisons each of `sectors` that fails its checksum in `stored_block`, and adds the markers and the
  // checksums of the result to `block`. Returns the sectors whose data or checksum is unavailable.
  SectorMask VerifySectors(uint64_t offset, SectorMask sectors, const Buffer& stored_block,
                           SplitBlock& block);
  // Removes the marker from each of `sectors` whose inherited data is unreadable, and returns those.
  SectorMask RejectUnreadableInheritance(SectorMask sectors, const Buffer& inherited_block,
                                         SplitBlock& block) const;
  // Gives the marked ones of `sectors` their contents in `data`, and their checksums in `block`.
  static void ResolveMarker(SectorMask sectors, const Buffer& data, const Buffer& inherited_block,
                            SplitBlock& block);
  void ReportCompletedSectors(uint64_t offset, SectorMask sectors, const Buffer& data);

  RetryingDisk& disk_;
  BadBlockDisk& device_;  // Below `disk_`.
  WriteBackCache& cache_;
  ChecksumTable& table_;
  const ReservedArea& area_;
  const ExtentMap& extents_;
  ResolutionHandler on_resolved_ = [](ByteRange, const uint8_t*) {};
  ParentReader* parent_reader_ = nullptr;
  std::multimap<uint64_t, Completion*> inheriting_completions_;  // Reading from a parent. By block group.
  SparseBlockMap<SplitBlock> blocks_;
  RangeSet poisoned_ranges_;
  absl::flat_hash_map<uint64_t, std::vector<Task>> page_waiters_;  // By the index of a page being loaded.
};

}  // namespace sidewinder
