#include "store/split_blocks.h"

#include "base/coverage.h"
#include "store/spare_exhaustion.h"

namespace sidewinder {
namespace {

constexpr uint64_t kZeroBufferSize = 32 * kKiB;

const Buffer& GetZeroBuffer() {
  static thread_local const Buffer zero_buffer = Buffer::AllocateZeroed(kZeroBufferSize);
  return zero_buffer;
}

SectorChecksum GetZeroSectorChecksum() {
  static const SectorChecksum checksum = ComputeSectorChecksums(GetZeroBuffer().span()).front();
  return checksum;
}

size_t GetIndexInBlock(uint64_t offset) { return offset % kBlockSize / kSectorSize; }

// Calls `visit` with the index of each of `sectors`.
template <typename Visitor>
void ForEachSector(SectorMask sectors, Visitor visit) {
  for (; sectors != 0; sectors &= sectors - 1) visit(std::countr_zero(sectors));
}

}  // namespace

// The reads for one call of CompleteBlocks.
struct SplitBlocks::Completion {
  std::vector<uint64_t> offsets;
  ByteRange range;  // From the first of those blocks to the last.
  Task on_finished;
  bool has_pinned_checksums = false;
  Buffer stored_blocks;
  Buffer inherited_blocks;  // Empty unless a marker needs them.
  int pending_read_count = 1;
};

SplitBlocks::SplitBlocks(RetryingDisk& disk, BadBlockDisk& device, WriteBackCache& cache,
                         ChecksumTable& table, const ReservedArea& area, const ExtentMap& extents)
    : disk_(disk), device_(device), cache_(cache), table_(table), area_(area), extents_(extents) {
  cache.SetCompleter(*this);
}

void SplitBlocks::WriteSectors(ByteRange range, const Buffer& blocks,
                               std::span<const SectorChecksum> checksums) {
  const auto select_checksums = [&](ByteRange part) {
    return checksums.subspan((part.offset - range.offset) / kSectorSize, part.length / kSectorSize);
  };
  poisoned_ranges_.Remove(range);
  const ByteRange whole_blocks = AlignInward(range, kBlockSize);
  uint64_t split_mask = 0;
  ForEachRemainder(range, whole_blocks, [&](ByteRange part) {
    if (!extents_.IsOffsetChecksummed(part.offset)) return blocks_.EraseRange(AlignOutward(part, kBlockSize));
    if (SplitBlockForWrite(part, select_checksums(part))) split_mask |= GetRangeMask(part, kBlockSize);
  });
  if (whole_blocks.length > 0 && area_.IsAllocated()) {
    blocks_.EraseRange(whole_blocks);
    table_.SetChecksums(whole_blocks.offset, select_checksums(whole_blocks));
  }
  cache_.InsertData(range, blocks, split_mask);
}

// A marker needs no matching data, so without a stored version a reverted page would zero later writes.
bool SplitBlocks::CanMarkBlocks(ByteRange range) const {
  return extents_.IsOffsetProtected(range.offset) && area_.HasPageVersion(range.end() - 1);
}

void SplitBlocks::WriteZeroes(ByteRange range) {
  if (!CanMarkBlocks(range)) return WriteZeroData(range);
  const ByteRange whole_blocks = AlignInward(range, kBlockSize);
  if (whole_blocks.length > 0) MarkBlocks(whole_blocks, BlockMarker::kZero);
  ForEachRemainder(range, whole_blocks, [this](ByteRange part) { WriteZeroData(part); });
}

void SplitBlocks::PadUnit(ByteRange range) {
  if (!CanMarkBlocks(range)) return WriteZeroData(range);
  MarkBlocks(AlignOutward(range, kBlockSize), BlockMarker::kInherit);
}

void SplitBlocks::MarkBlocks(ByteRange range, BlockMarker marker) {
  DiscardRange(range);
  table_.SetMarker(range, marker);
}

void SplitBlocks::WriteZeroData(ByteRange range) {
  ForEachPart(range, kZeroBufferSize, [&](ByteRange part) {
    WriteSectors(part, GetZeroBuffer(), SectorChecksums(part.length / kSectorSize, GetZeroSectorChecksum()));
  });
}

// The disk may still lack a part of a cached block, and gets it without a list.
void SplitBlocks::AddChecksums(ByteRange range, std::span<const SectorChecksum> checksums) {
  table_.SetChecksums(range.offset, checksums);
  ForEachPart(range, kBlockSize, [&](ByteRange block) {
    if (cache_.IsRangeIdle(block)) return;
    table_.OverrideChecksums(
        block.offset, checksums.subspan((block.offset - range.offset) / kSectorSize, kSectorsPerBlock));
  });
}

void SplitBlocks::DiscardRange(ByteRange range) {
  blocks_.EraseRange(range);
  cache_.DiscardRange(range);
  poisoned_ranges_.Remove(range);
  // A later write may split these blocks again, and inherit other data.
  for (auto position = inheriting_completions_.lower_bound(AlignDown(range.offset, kBlockGroupSize));
       position != inheriting_completions_.end() && position->first < range.end(); ++position)
    std::erase_if(position->second->offsets, [&](uint64_t offset) { return range.Overlaps({offset, 1}); });
}

BlockChecksums SplitBlocks::ComputeCachedChecksums(uint64_t offset) const {
  BlockChecksums checksums{};
  cache_.ForEachCachedRange({offset, kBlockSize}, [&](ByteRange range, const uint8_t* data) {
    std::ranges::copy(ComputeSectorChecksums({data, range.length}),
                      checksums.begin() + GetIndexInBlock(range.offset));
  });
  return checksums;
}

bool SplitBlocks::SplitBlockForWrite(ByteRange range, std::span<const SectorChecksum> checksums) {
  const uint64_t offset = AlignDown(range.offset, kBlockSize);
  const auto [value, is_new] = blocks_.FindOrCreateValue(offset);
  SplitBlock& block = *value;
  if (is_new) block.checksums = ComputeCachedChecksums(offset);
  std::ranges::copy(checksums, block.checksums.begin() + GetIndexInBlock(range.offset));
  block.written_sectors |= GetRangeMask({range.offset - offset, range.length}, kSectorSize);
  if (block.written_sectors != kAllSectors) return true;
  // No checkpoint has retired any of these writes, so replay restores the block as it does a whole write.
  CountRareBranch("store.split_block_overwritten");
  table_.SetChecksums(offset, block.checksums);
  blocks_.EraseRange({offset, kBlockSize});
  return false;
}

ListedBlock SplitBlocks::GetListEntry(uint64_t offset) const {
  const SplitBlock* split_block = blocks_.FindValue(offset);
  const SplitBlock block = split_block == nullptr ? SplitBlock{ComputeCachedChecksums(offset)} : *split_block;
  ListedBlock entry{offset, block.checksums, block.checksums};
  ForEachSector(block.marked_sectors, [&](size_t index) {
    entry.initial_checksums[index] = table_.marker_codec().EncodeMarker(block.marker)[index];
  });
  return entry;
}

// The other held blocks take the entries that the undrained split ones leave. They then share those blocks'
// writes, even if a guest splits them before the release.
SplitBlockList SplitBlocks::ListHeldBlocks(size_t max_block_count) const {
  size_t unlisted_count = cache_.GetBlockCounts().undrained_split;
  SplitBlockList list;
  const auto add_block = [&](uint64_t offset, bool is_required) {
    if (list.blocks.size() + (is_required ? 0 : unlisted_count) >= max_block_count) return;
    unlisted_count -= is_required;
    list.blocks.push_back(GetListEntry(offset));
  };
  for (const uint64_t group_offset : blocks_.ListGroupOffsets()) {
    if (list.blocks.size() >= max_block_count) break;
    cache_.ForEachHeldBlock(group_offset, add_block);
  }
  list.is_complete = unlisted_count == 0;
  return list;
}

// The sweep may store these checksums before the data is durable. Until then the list overrides them.
void SplitBlocks::HandleSplitWrite(ByteRange range) {
  SectorChecksums checksums;
  blocks_.ForEachValue(range, [&](uint64_t, const SplitBlock& block) {
    checksums.insert(checksums.end(), block.checksums.begin(), block.checksums.end());
  });
  SW_CHECK(checksums.size() * kSectorSize == range.length);
  blocks_.EraseRange(range);
  table_.SetChecksums(range.offset, checksums);
}

bool SplitBlocks::CompleteMarkedBlock(uint64_t offset) {
  const std::optional<BlockMarker> marker = FindKnownMarker(offset);
  SplitBlock* split_block = marker ? blocks_.FindValue(offset) : nullptr;
  if (split_block == nullptr ||
      (marker == BlockMarker::kInherit && parent_reader_->HasInheritedData({offset, kBlockSize})))
    return false;
  SplitBlock& block = *split_block;
  block.marked_sectors = kAllSectors;
  block.marker = *marker;
  const Buffer data = Buffer::Allocate(kBlockSize);
  const SectorMask missing_sectors = cache_.GetMissingSectors(offset);
  ResolveMarker(missing_sectors, data, /*inherited_block=*/{}, block);
  ReportCompletedSectors(offset, missing_sectors, data);
  cache_.CompleteBlock(offset, data, /*unverified_sectors=*/0);
  return true;
}

void SplitBlocks::ResolveMarker(SectorMask sectors, const Buffer& data, const Buffer& inherited_block,
                                SplitBlock& block) {
  ForEachBitRun(sectors & block.marked_sectors, kSectorSize, [&](ByteRange run) {
    CountRareBranch("store.marker_resolved");
    const auto checksums = block.checksums.begin() + GetIndexInBlock(run.offset);
    if (block.marker == BlockMarker::kInherit && !inherited_block.empty()) {
      CountRareBranch("store.block_completed_from_parent");
      std::copy_n(inherited_block.data() + run.offset, run.length, data.data() + run.offset);
      std::ranges::copy(ComputeSectorChecksums(data.span().subspan(run.offset, run.length)), checksums);
    } else {
      std::fill_n(data.data() + run.offset, run.length, 0);
      std::fill_n(checksums, run.length / kSectorSize, GetZeroSectorChecksum());
    }
  });
}

void SplitBlocks::ReportCompletedSectors(uint64_t offset, SectorMask sectors, const Buffer& data) {
  ForEachBitRun(sectors, kSectorSize, [&](ByteRange run) {
    on_resolved_({offset + run.offset, run.length}, data.data() + run.offset);
  });
}

void SplitBlocks::KeepReplayedChecksums(ByteRange range, std::span<const SectorChecksum> checksums) {
  blocks_.ForEachValue(range, [&](uint64_t offset, const SplitBlock&) {
    table_.ExpandEntry(offset, checksums.subspan((offset - range.offset) / kSectorSize, kSectorsPerBlock));
  });
}

void SplitBlocks::CompleteBlocks(std::vector<uint64_t> offsets, Task on_finished) {
  std::erase_if(offsets, [this](uint64_t offset) { return CompleteMarkedBlock(offset); });
  if (offsets.empty()) return on_finished();
  const ByteRange range{offsets.front(), offsets.back() + kBlockSize - offsets.front()};
  const auto completion =
      std::make_shared<Completion>(Completion{std::move(offsets), range, std::move(on_finished)});
  const auto finish_read = [this, completion] {
    if (--completion->pending_read_count > 0) return;
    NeedsInheritedData(*completion) ? ReadInheritedData(completion) : FinishCompletion(*completion);
  };
  const auto is_marked = [this](uint64_t offset) {
    return blocks_.FindValue(offset) != nullptr && FindKnownMarker(offset);
  };
  if (std::ranges::all_of(completion->offsets, is_marked)) {
    completion->stored_blocks = Buffer::AllocateZeroed(range.length);
  } else {
    ++completion->pending_read_count;
    disk_.Read(range, [&completion = *completion, finish_read](Buffer stored_blocks) {
      completion.stored_blocks = std::move(stored_blocks);
      finish_read();
    });
  }
  blocks_.ForEachValue(range, [&](uint64_t, const SplitBlock&) { completion->has_pinned_checksums = true; });
  if (completion->has_pinned_checksums) {
    table_.PinRange(range, /*reloads_pages=*/false, [&](uint64_t page_index) {
      ++completion->pending_read_count;
      AwaitChecksumPage(page_index, finish_read);
    });
  }
  finish_read();
}

bool SplitBlocks::NeedsInheritedData(const Completion& completion) const {
  const auto has_inherit_marker = [this](uint64_t offset) {
    const BlockChecksums checksums = table_.GetKnownChecksums(offset);
    const BlockChecksums& marker = table_.marker_codec().EncodeMarker(BlockMarker::kInherit);
    return !std::ranges::equal(checksums, marker, std::not_fn(AreChecksumsEqual));
  };
  return completion.has_pinned_checksums && std::ranges::any_of(completion.offsets, has_inherit_marker) &&
         parent_reader_->HasInheritedData(completion.range);
}

void SplitBlocks::ReadInheritedData(const std::shared_ptr<Completion>& completion) {
  const auto position =
      inheriting_completions_.emplace(AlignDown(completion->range.offset, kBlockGroupSize), completion.get());
  auto read_parent = [this, completion](Disk&, StatusCallback done) {
    parent_reader_->ReadInheritedData(
        completion->range, [completion, done = std::move(done)](absl::StatusOr<Buffer> blocks) mutable {
          if (blocks.ok()) completion->inherited_blocks = *blocks;
          done(blocks.status());
        });
  };
  disk_.Run(read_parent, RunOnSuccess([this, completion, position] {
              inheriting_completions_.erase(position);
              FinishCompletion(*completion);
            }));
}

void SplitBlocks::AwaitChecksumPage(uint64_t page_index, Task on_loaded) {
  std::vector<Task>& waiters = page_waiters_[page_index];
  waiters.push_back(std::move(on_loaded));
  if (waiters.size() > 1) return;
  auto load_page = [this, page_index](Disk&, StatusCallback done) {
    table_.LoadPage(page_index, /*is_reload=*/false, TrafficClass::kMetadata, std::move(done));
  };
  disk_.Run(load_page, RunOnSuccess([this, page_index] {
              auto node = page_waiters_.extract(page_index);
              for (Task& waiter : node.mapped()) waiter();
            }));
}

void SplitBlocks::FinishCompletion(Completion& completion) {
  // A slice would keep the blocks between the ends in memory.
  const bool has_gaps = completion.range.length > completion.offsets.size() * kBlockSize;
  bool has_succeeded = true;
  for (const uint64_t offset : completion.offsets) {
    // If the block was split only during the read, write-back starts another completion.
    if (!completion.has_pinned_checksums && blocks_.FindValue(offset) != nullptr) continue;
    const Buffer stored_block = completion.stored_blocks.Slice(offset - completion.range.offset, kBlockSize);
    const Buffer& inherited = completion.inherited_blocks;
    has_succeeded &= CompleteBlock(
        offset, has_gaps ? Buffer::CopyFrom(stored_block.span()) : stored_block,
        inherited.empty() ? Buffer() : inherited.Slice(offset - completion.range.offset, kBlockSize));
  }
  if (completion.has_pinned_checksums) table_.UnpinRange(completion.range);
  if (has_succeeded) return completion.on_finished();
  disk_.ReportError(MarkSpareExhaustion(absl::InternalError(
                        "more partly written blocks are unreadable than a checkpoint retains, and no spare "
                        "block is left")),
                    std::move(completion.on_finished));
}

// A block that cannot be retained is written with its unverified sectors as they were read. The block's old
// entry still verifies those; see SectorOverride.
bool SplitBlocks::CompleteBlock(uint64_t offset, const Buffer& stored_block, const Buffer& inherited_block) {
  const SectorMask missing_sectors = cache_.GetMissingSectors(offset);
  if (missing_sectors == 0) return true;  // A later write or discard has covered the block.
  const bool is_unreadable = device_.poison().CountUnreadableSectors(stored_block.span()) == kSectorsPerBlock;
  SplitBlock* split_block = blocks_.FindValue(offset);
  const bool is_split = split_block != nullptr;
  SplitBlock block = is_split ? *split_block : SplitBlock{};
  SectorMask unverified_sectors =
      is_split ? VerifySectors(offset, missing_sectors, stored_block, block) : missing_sectors;
  unverified_sectors |= RejectUnreadableInheritance(missing_sectors, inherited_block, block);
  if (unverified_sectors != 0 && (is_split || is_unreadable)) {
    // A checkpoint may now retire the records that the override is derived from.
    if (is_split) table_.LogOverride(offset);
    if (cache_.RetainBlock(offset)) return true;
    if (is_unreadable && !device_.PreserveBlock(offset)) return false;
    CountRareBranch("store.block_completed_unverified");
    if (is_split) table_.KeepBaseChecksums(offset, stored_block.span());
  }
  ResolveMarker(missing_sectors, stored_block, inherited_block, block);
  ForEachSector(missing_sectors & block.marked_sectors, [&](size_t index) {
    if (device_.poison().HasLostChecksum(stored_block.span().subspan(index * kSectorSize)))
      poisoned_ranges_.Add({offset + index * kSectorSize, kSectorSize});
  });
  ReportCompletedSectors(offset, missing_sectors & ~unverified_sectors, stored_block);
  if (is_split) *split_block = block;
  cache_.CompleteBlock(offset, stored_block, unverified_sectors);
  return true;
}

SectorMask SplitBlocks::RejectUnreadableInheritance(SectorMask sectors, const Buffer& inherited_block,
                                                    SplitBlock& block) const {
  if (inherited_block.empty() || block.marker != BlockMarker::kInherit) return 0;
  SectorMask unreadable_sectors = 0;
  ForEachSector(sectors & block.marked_sectors, [&](size_t index) {
    if (!device_.poison().IsUnreadable(inherited_block.span().subspan(index * kSectorSize))) return;
    unreadable_sectors |= 1 << index;
    block.checksums[index] = kUnknownChecksum;
  });
  block.marked_sectors &= ~unreadable_sectors;
  return unreadable_sectors;
}

SectorMask SplitBlocks::VerifySectors(uint64_t offset, SectorMask sectors, const Buffer& stored_block,
                                      SplitBlock& block) {
  BlockChecksums checksums;
  const auto get_position = [&](std::span<uint8_t> part) -> uint64_t {
    return part.data() - stored_block.data();
  };
  const auto record_marker = [&](std::span<uint8_t> part, BlockMarker marker) {
    block.marked_sectors |= GetRangeMask({get_position(part), part.size()}, kSectorSize);
    block.marker = marker;
  };
  SectorMask unverified_sectors = 0;
  const auto handle_mismatch = [&](std::span<uint8_t> sector, SectorChecksum checksum) {
    const size_t index = GetIndexInBlock(get_position(sector));
    if ((sectors >> index & 1) == 0) return;
    const Poison& poison = device_.poison();
    if (checksum == kUnknownChecksum || poison.IsUnreadable(sector)) {
      unverified_sectors |= 1 << index;
      checksums[index] = kUnknownChecksum;
      return;
    }
    CountRareBranch("store.split_block_poisoned");
    poisoned_ranges_.Add({offset + index * kSectorSize, kSectorSize});
    poison.FillSectors(sector);
    if (area_.HasPageVersion(offset)) poison.StoreLostChecksum(sector, checksum);
    checksums[index] = ComputeSectorChecksum(sector);
  };
  table_.VerifySectors({offset, kBlockSize}, stored_block.span(), record_marker, handle_mismatch, checksums);
  ForEachSector(sectors, [&](size_t index) { block.checksums[index] = checksums[index]; });
  return unverified_sectors;
}

}  // namespace sidewinder
