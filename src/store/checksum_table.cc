#include "store/checksum_table.h"

#include "base/coverage.h"
#include "store/ranges.h"

namespace sidewinder {

ChecksumTable::ChecksumTable(EventLoop& loop, RetryingDisk& disk, BadBlockDisk& device, WriteBackCache& cache,
                             const StoreLayout& layout, const ReservedArea& area, const ExtentMap& extents,
                             uint64_t checksum_seed)
    : context_{disk, device, cache, layout, area, extents, ChecksumPageCodec(checksum_seed)},
      log_(disk, area, checksum_seed),
      versions_(disk, area, checksum_seed),
      sweep_(loop, context_, log_, changes_, versions_, pages_, [this] { on_changed_(); }),
      converter_(loop, context_, changes_, versions_, pages_, sweep_) {
  pages_.SetRepairHandler([this] { on_changed_(); });
}

void ChecksumTable::SetConversionProgress(ConversionProgress progress) {
  pages_.SetConvertedPageCount(progress.converted_page_count);
  pages_.SetReleasedPageCount(progress.released_page_count);
}

// Visits to all groups drop the blocks that have only one copy, and the many overrides of an earlier format.
void ChecksumTable::LoadLog(const ChecksumLogPosition& position, absl::AnyInvocable<void(bool)> callback) {
  log_.LoadRuns(
      position, [this](const LogRun& run, uint64_t cursor) { changes_.LoadRun(run, cursor); },
      [this, callback = std::move(callback)](bool is_complete) mutable {
        changes_.FinishLoading();
        log_.TruncateBlocks(changes_.GetFirstCursor());
        if (log_.has_damaged_copy() || log_.position().first_block < log_.position().small_log_end_block)
          changes_.ExpediteAllGroups();
        callback(is_complete);
      });
}

void ChecksumTable::StartBackgroundWork() {
  is_conversion_started_ = true;
  converter_.ScheduleStep();
  sweep_.StartStepIfDue();
}

void ChecksumTable::FinishCheckpoint(uint64_t converted_page_count) {
  pages_.SetReleasedPageCount(std::max(converted_page_count, pages_.released_page_count()));
  sweep_.RenewVersion();
  if (is_conversion_started_) converter_.ScheduleStep();
}

void ChecksumTable::SetChecksums(uint64_t offset, std::span<const SectorChecksum> checksums) {
  SW_CHECK(offset % kBlockSize == 0 && checksums.size() % kSectorsPerBlock == 0);
  uint64_t first_block = context_.GetBlockIndex(offset);
  absl::InlinedVector<BlockEntry, kBlockGroupSize / kBlockSize> entries;
  for (; !checksums.empty(); checksums = checksums.subspan(kSectorsPerBlock)) {
    const auto block_checksums = checksums.first(kSectorsPerBlock);
    if (!HasUnknownChecksum(block_checksums)) {
      entries.push_back(CombineChecksums(block_checksums));
      continue;
    }
    changes_.SetEntries(first_block, entries);
    first_block += entries.size();
    entries.clear();
    OverrideChecksums(context_.GetBlockRange(first_block++).offset, block_checksums);
  }
  changes_.SetEntries(first_block, entries);
  pages_.EvictPages();
}

void ChecksumTable::SetMarker(ByteRange blocks, BlockMarker marker) {
  changes_.FillEntries(context_.GetBlockIndex(blocks.offset), blocks.length / kBlockSize,
                       marker_codec().GetMarkerEntry(marker));
  pages_.EvictPages();
}

void ChecksumTable::OverrideChecksums(uint64_t offset, std::span<const SectorChecksum> checksums) {
  const uint64_t block = context_.GetBlockIndex(offset);
  BlockChecksums& known_checksums = changes_.GetOrCreateOverride(block).checksums;
  const BlockChecksums old_checksums = known_checksums;
  std::ranges::copy(checksums, known_checksums.begin());
  FillUnknownChecksums(known_checksums, old_checksums);
  changes_.LogOverride(block);
}

void ChecksumTable::ExpandEntry(uint64_t offset, std::span<const SectorChecksum> checksums) {
  const uint64_t block = context_.GetBlockIndex(offset);
  if (changes_.FindEntry(block) != CombineChecksums(checksums)) return;
  CountRareBranch("store.direct_write_split_in_replay");
  FillUnknownChecksums(changes_.GetOrCreateOverride(block).checksums, checksums);
}

void ChecksumTable::LogOverride(uint64_t offset) {
  const uint64_t block = context_.GetBlockIndex(offset);
  const SectorOverride* sector_override = changes_.FindOverride(block);
  if (sector_override != nullptr && !sector_override->is_logged) changes_.LogOverride(block);
}

void ChecksumTable::KeepBaseChecksums(uint64_t offset, std::span<const uint8_t> data) {
  if (context_.device.poison().HasUnreadableSector(data)) return;  // The original block stays.
  const uint64_t block = context_.GetBlockIndex(offset);
  BlockChecksums checksums;
  ComputeSectorChecksums(data, checksums);
  SectorOverride& sector_override = changes_.GetOrCreateOverride(block);
  sector_override.base_checksums = GetBaseChecksums(block, sector_override, checksums);
  changes_.LogOverride(block);
}

// Most blocks have no marker, which needs no lookup among the changes.
std::optional<BlockMarker> ChecksumTable::FindMarker(uint64_t block) const {
  const std::optional<BlockMarker> page_marker = marker_codec().DecodeMarkerEntry(pages_.FindEntry(block));
  if (!page_marker && !changes_.MayHaveMarkers(block / kBlocksPerBlockPage)) return std::nullopt;
  const BlockEntry entry = changes_.FindEntry(block);
  return entry.IsKnown() ? marker_codec().DecodeMarkerEntry(entry) : page_marker;
}

BlockChecksums ChecksumTable::GetKnownChecksums(uint64_t offset) const {
  const uint64_t block = context_.GetBlockIndex(offset);
  const SectorOverride* sector_override = changes_.FindOverride(block);
  BlockChecksums checksums = sector_override == nullptr ? BlockChecksums{} : sector_override->checksums;
  if (const std::optional<BlockMarker> marker = FindMarker(block))
    FillUnknownChecksums(checksums, marker_codec().EncodeMarker(*marker));
  return checksums;
}

ByteRange ChecksumTable::GetBlockIndexes(ByteRange range) const {
  const ByteRange blocks = AlignOutward(range, kBlockSize);
  return {context_.GetBlockIndex(blocks.offset), blocks.length / kBlockSize};
}

void ChecksumTable::PinRange(ByteRange range, bool reloads_pages,
                             absl::FunctionRef<void(uint64_t)> load_page) {
  ForEachPart(GetBlockIndexes(range), kBlocksPerBlockPage, [&](ByteRange page_blocks) {
    const uint64_t page_index = page_blocks.offset / kBlocksPerBlockPage;
    pages_.PinPage(page_index);
    const bool is_converted = page_index < pages_.converted_page_count();
    ForEachPart(page_blocks, is_converted ? kBlocksPerBlockPage : kBlocksPerSectorPage,
                [&](ByteRange blocks) {
                  const auto is_loaded = [&](uint64_t block) {
                    return pages_.IsQuarterLoaded(block / kBlocksPerSectorPage);
                  };
                  for (uint64_t block = blocks.offset; block < blocks.end();) {
                    if (!reloads_pages && is_loaded(block)) {
                      block = AlignUp(block + 1, kBlocksPerSectorPage);
                    } else if (!reloads_pages && pages_.HasChecksums(block)) {
                      ++block;
                    } else {
                      return load_page(block / kBlocksPerSectorPage);
                    }
                  }
                });
  });
}

void ChecksumTable::UnpinRange(ByteRange range) {
  ForEachPart(GetBlockIndexes(range), kBlocksPerBlockPage,
              [&](ByteRange blocks) { pages_.UnpinPage(blocks.offset / kBlocksPerBlockPage); });
  pages_.EvictPages();
}

BlockChecksums ChecksumTable::GetBaseChecksums(uint64_t block, const SectorOverride& sector_override,
                                               const BlockChecksums& checksums) const {
  if (!HasUnknownChecksum(sector_override.base_checksums)) return sector_override.base_checksums;
  const BlockChecksums* original =
      context_.device.FindOriginalChecksums(context_.GetBlockRange(block).offset);
  return original != nullptr && sector_override.checksums != BlockChecksums{} ? *original : checksums;
}

BlockChecksums ChecksumTable::FindExpectedChecksums(uint64_t block, BlockEntry entry,
                                                    std::span<const uint8_t> data,
                                                    std::span<const SectorChecksum> data_checksums) {
  BlockChecksums checksums;
  std::ranges::copy(data_checksums, checksums.begin());
  SectorOverride* sector_override = changes_.FindOverride(block);
  BlockChecksums expected = sector_override == nullptr ? BlockChecksums{} : sector_override->checksums;
  if (!HasUnknownChecksum(expected) || !entry.IsKnown()) return expected;
  const std::optional<BlockMarker> marker = marker_codec().DecodeMarkerEntry(entry);
  std::optional<BlockChecksums> recovered =
      marker ? marker_codec().EncodeMarker(*marker) : RecoverChecksums(entry, checksums);
  // The page may be ahead of the log and describe the present data, so the base comes second.
  if (!recovered && sector_override != nullptr)
    recovered = RecoverChecksums(entry, GetBaseChecksums(block, *sector_override, checksums));
  if (recovered) {
    FillUnknownChecksums(expected, *recovered);
    if (sector_override != nullptr) sector_override->checksums = expected;
    return expected;
  }
  // Next to a sector that cannot be read, the others may well be intact.
  const Poison& poison = context_.device.poison();
  const bool has_unreadable_sector = poison.HasUnreadableSector(data);
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (expected[index] == kUnknownChecksum &&
        (!has_unreadable_sector || poison.IsUnreadable(data.subspan(index * kSectorSize))))
      expected[index] = entry.weighted_sum;
  }
  return expected;
}

void ChecksumTable::VerifySectors(ByteRange range, std::span<uint8_t> data, MarkerVisitor visit_marked,
                                  MismatchVisitor visit_mismatch, std::span<SectorChecksum> output) {
  SW_CHECK(range.IsAligned(kBlockSize) && data.size() == range.length);
  SectorChecksums all_checksums(output.empty() ? data.size() / kSectorSize : 0);
  if (output.empty()) output = all_checksums;
  ComputeSectorChecksums(data, output);
  const ByteRange blocks = GetBlockIndexes(range);
  const bool has_overrides = !changes_.SelectOverrides(blocks.offset, blocks.end()).empty();
  ForEachPart(blocks, kBlocksPerBlockPage, [&](ByteRange page_blocks) {
    const uint64_t page_index = page_blocks.offset / kBlocksPerBlockPage;
    const bool may_have_changes = !pages_.PrepareLookups(page_index, page_blocks.length);
    const std::span<const BlockEntry> cached_entries = pages_.FindEntries(page_index);
    for (uint64_t block = page_blocks.offset; block < page_blocks.end(); ++block) {
      BlockEntry entry = may_have_changes ? changes_.FindEntry(block) : BlockEntry{};
      if (!entry.IsKnown() && !cached_entries.empty()) entry = cached_entries[block % kBlocksPerBlockPage];
      const auto checksums = output.subspan((block - blocks.offset) * kSectorsPerBlock, kSectorsPerBlock);
      if (!has_overrides && entry == CombineChecksums(checksums)) continue;
      const std::span<uint8_t> block_data = data.subspan((block - blocks.offset) * kBlockSize, kBlockSize);
      VisitUnverifiedSectors(block_data, checksums,
                             FindExpectedChecksums(block, entry, block_data, checksums), visit_marked,
                             visit_mismatch);
    }
  });
}

void ChecksumTable::VisitUnverifiedSectors(std::span<uint8_t> data, std::span<const SectorChecksum> checksums,
                                           const BlockChecksums& expected, MarkerVisitor visit_marked,
                                           MismatchVisitor visit_mismatch) const {
  if (const std::optional<BlockMarker> marker = marker_codec().DecodeMarker(expected))
    return visit_marked(data, *marker);
  for (size_t index = 0; index < kSectorsPerBlock; ++index) {
    if (AreChecksumsEqual(checksums[index], expected[index])) continue;
    const std::span<uint8_t> sector = data.subspan(index * kSectorSize, kSectorSize);
    const std::optional<BlockMarker> marker = marker_codec().DecodeSectorMarker(index, expected[index]);
    marker ? visit_marked(sector, *marker) : visit_mismatch(sector, expected[index]);
  }
}

// The sweep reads, writes and verifies each changed page, and writes both copies of its version.
uint64_t ChecksumTable::GetNextPassSize() const {
  return (3 * changes_.changed_page_count() + 2 * changes_.queue().size()) * kBlockSize;
}

std::vector<ByteRange> ChecksumTable::ListSuspectRanges() const {
  std::vector<ByteRange> ranges = sweep_.ListSuspectRanges();
  std::ranges::copy(converter_.suspect_ranges(), std::back_inserter(ranges));
  return ranges;
}

}  // namespace sidewinder
