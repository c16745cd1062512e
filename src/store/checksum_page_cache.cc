#include "store/checksum_page_cache.h"

#include "store/ranges.h"

namespace sidewinder {
namespace {

// A page takes a copy of its changes after this many lookups, which a cold read is far from.
constexpr uint32_t kMaxChangeLookupCount = kBlocksPerBlockPage / 8;

uint8_t GetQuarterMask(const StoredPage& stored_page) {
  return stored_page.is_sector_page ? 1 << stored_page.slot % kSectorPagesPerBlockPage
                                    : (1 << kSectorPagesPerBlockPage) - 1;
}

}  // namespace

ChecksumPageCache::ChecksumPageCache(const ChecksumContext& context, ChecksumChanges& changes,
                                     const PageVersionTable& versions)
    : context_(context), changes_(changes), versions_(versions) {
  changes.SetEntryHandler([this](ByteRange blocks) {
    ForEachPart(blocks, kBlocksPerBlockPage, [this](ByteRange page_blocks) {
      const auto page = pages_.find(page_blocks.offset / kBlocksPerBlockPage);
      if (page != pages_.end() && page->second->includes_changes) CopyChanges(*page->second, page_blocks);
    });
  });
}

void ChecksumPageCache::CopyChanges(Page& page, ByteRange blocks) const {
  const std::span<BlockEntry> entries = page.GetEntries();
  for (uint64_t block = blocks.offset; block < blocks.end(); ++block) {
    if (const BlockEntry entry = changes_.FindEntry(block); entry.IsKnown())
      entries[block % kBlocksPerBlockPage] = entry;
  }
}

bool ChecksumPageCache::PrepareLookups(uint64_t page_index, size_t block_count) {
  Page& page = *pages_.at(page_index);
  if (page.includes_changes || !changes_.MayHaveChanges(page_index)) return true;
  page.lookup_count += block_count;
  if (page.lookup_count <= kMaxChangeLookupCount) return false;
  CopyChanges(page, {page_index * kBlocksPerBlockPage, kBlocksPerBlockPage});
  page.includes_changes = true;
  return true;
}

std::optional<StoredPage> ChecksumPageCache::FindStoredPage(uint64_t block) const {
  if (block / kBlocksPerBlockPage >= converted_page_count_)
    return StoredPage{block / kBlocksPerSectorPage, AlignDown(block, kBlocksPerSectorPage), true};
  const std::optional<uint64_t> slot = context_.area.FindBlockPageSlot(block / kBlocksPerBlockPage);
  if (!slot) return std::nullopt;
  return StoredPage{*slot, AlignDown(block, kBlocksPerBlockPage), false};
}

DecodedPage ChecksumPageCache::DecodeStoredPage(const StoredPage& stored_page, PageVersion min_version,
                                                std::span<uint8_t> bytes) const {
  if (!context_.device.poison().IsUnreadable(bytes))
    return context_.codec.DecodePage(stored_page, min_version, ViewPageChecksums(bytes));
  ViewPageChecksums(bytes) = {};
  return {.is_outdated = true};
}

void ChecksumPageCache::PinPage(uint64_t page_index) {
  const auto [position, is_new] = pages_.try_emplace(page_index);
  PageIterator& page = position->second;
  if (is_new) {
    page = pinned_pages_.emplace(pinned_pages_.end());
    page->index = page_index;
  } else if (page->pin_count == 0) {
    pinned_pages_.splice(pinned_pages_.end(), unpinned_pages_, page);
  }
  ++page->pin_count;
}

void ChecksumPageCache::UnpinPage(uint64_t page_index) {
  const PageIterator page = pages_.at(page_index);
  if (--page->pin_count == 0) unpinned_pages_.splice(unpinned_pages_.end(), pinned_pages_, page);
}

bool ChecksumPageCache::IsPagePinned(uint64_t page_index) const {
  const auto page = pages_.find(page_index);
  return page != pages_.end() && page->second->pin_count > 0;
}

void ChecksumPageCache::EvictPage(uint64_t page_index) {
  const auto page = pages_.find(page_index);
  if (page == pages_.end() || page->second->pin_count > 0) return;
  unpinned_pages_.erase(page->second);
  pages_.erase(page);
}

void ChecksumPageCache::EvictPages() {
  if (unpinned_pages_.empty()) return;
  const uint64_t capacity = context_.GetMemoryCapacity();
  const uint64_t change_size = std::min(changes_.GetMemorySize(), capacity * 7 / 8);
  while (pages_.size() * kBlockSize + change_size > capacity && !unpinned_pages_.empty())
    EvictPage(unpinned_pages_.front().index);
}

bool ChecksumPageCache::IsQuarterLoaded(uint64_t quarter_index) const {
  const Page& page = *pages_.at(quarter_index / kSectorPagesPerBlockPage);
  return (page.loaded_quarters >> quarter_index % kSectorPagesPerBlockPage & 1) != 0;
}

void ChecksumPageCache::LoadQuarter(uint64_t quarter_index, bool is_reload, TrafficClass traffic_class,
                                    StatusCallback callback) {
  const StoredPage stored_page = FindStoredPage(quarter_index * kBlocksPerSectorPage).value();
  auto merge_page = [=, this, min_version = versions_.GetVersion(stored_page.slot),
                     callback = std::move(callback)](const absl::StatusOr<Buffer>& bytes) mutable {
    if (!bytes.ok()) return callback(bytes.status());
    // A block page may have overwritten the slot during the read.
    if (stored_page.is_sector_page && FindStoredPage(stored_page.first_block) != stored_page)
      return LoadQuarter(quarter_index, is_reload, traffic_class, std::move(callback));
    if (is_reload) RepairStoredPage(stored_page, min_version, *bytes);
    if (IsQuarterLoaded(quarter_index)) return callback(absl::OkStatus());
    MergeStoredPage(stored_page, min_version, *bytes, traffic_class,
                    [callback = std::move(callback)](bool) mutable { callback(absl::OkStatus()); });
  };
  context_.device.Read({context_.area.GetSlotOffset(stored_page.slot), kBlockSize}, traffic_class,
                       std::move(merge_page));
}

void ChecksumPageCache::MergeStoredPage(const StoredPage& stored_page, PageVersion min_version,
                                        const Buffer& bytes, TrafficClass traffic_class,
                                        absl::AnyInvocable<void(bool)> callback) {
  const bool is_readable = !context_.device.poison().IsUnreadable(bytes.span());
  const DecodedPage decoded_page = DecodeStoredPage(stored_page, min_version, bytes.span());
  if (decoded_page.inheritance.sectors.none()) {
    MergeEntries(stored_page, bytes, !decoded_page.is_outdated);
    return callback(is_readable);
  }
  auto merge_original = [=, this,
                         callback = std::move(callback)](const absl::StatusOr<Buffer>& original) mutable {
    const PageInheritance& inheritance = decoded_page.inheritance;
    const bool is_complete =
        original.ok() &&
        !DecodeStoredPage(stored_page, inheritance.min_version, original->span()).is_outdated &&
        !decoded_page.is_outdated;
    for (size_t sector = 0; original.ok() && sector < inheritance.sectors.size(); ++sector) {
      const auto select_words = [&](const Buffer& page) {
        return std::span(ViewPageChecksums(page.span()))
            .subspan(sector * kChecksumsPerSector, kChecksumsPerSector);
      };
      if (inheritance.sectors[sector]) FillUnknownChecksums(select_words(bytes), select_words(*original));
    }
    MergeEntries(stored_page, bytes, is_complete);
    if (is_complete) on_inherited_(stored_page);
    callback(original.ok());
  };
  context_.device.ReadOriginalBlock(context_.area.GetSlotOffset(stored_page.slot), traffic_class,
                                    std::move(merge_original));
}

void ChecksumPageCache::MergeEntries(const StoredPage& stored_page, const Buffer& bytes, bool is_complete) {
  Page& page = *pages_.at(stored_page.first_block / kBlocksPerBlockPage);
  if (is_complete) page.loaded_quarters |= GetQuarterMask(stored_page);
  if (page.bytes.empty() && !stored_page.is_sector_page) {
    page.bytes = bytes;
    return;
  }
  PageChecksums& words = ViewPageChecksums(bytes.span());
  const std::span<BlockEntry> entries = page.GetEntries();
  const ByteRange data_range{context_.GetBlockRange(stored_page.first_block).offset, kDataSizePerSectorPage};
  const bool may_need_overrides =
      stored_page.is_sector_page &&
      (!context_.cache.IsRangeIdle(data_range) || context_.device.remap_table().GetRemappedCount() > 0 ||
       !changes_.SelectOverrides(stored_page.first_block, stored_page.GetEndBlock()).empty());
  for (uint64_t block = stored_page.first_block; block < stored_page.GetEndBlock(); ++block) {
    const BlockEntry stored_entry = context_.codec.LoadEntry(stored_page, words, block);
    if (may_need_overrides || (stored_page.is_sector_page && !stored_entry.IsKnown()))
      AdoptSectorChecksums(block, stored_page.SelectWords(words, block));
    BlockEntry& entry = entries[block % kBlocksPerBlockPage];
    if (!entry.IsKnown()) entry = stored_entry;
  }
}

void ChecksumPageCache::AdoptSectorChecksums(uint64_t block, std::span<const SectorChecksum> checksums) {
  const BlockMarkerCodec& codec = context_.codec.marker_codec();
  if (std::ranges::equal(checksums, BlockChecksums{})) return;
  SectorOverride* sector_override = changes_.FindOverride(block);
  const BlockEntry stored_entry = codec.NarrowChecksums(checksums);
  if (sector_override == nullptr &&
      (!context_.IsBlockVerified(block) || (stored_entry.IsKnown() && !context_.MayBlockBeMixed(block))))
    return;
  const BlockEntry cached_entry = FindEntry(block);
  if (codec.HasEntryTags(checksums) || changes_.FindEntry(block).IsKnown() ||
      (cached_entry.IsKnown() && cached_entry != stored_entry))
    return;
  SectorOverride& new_override = changes_.GetOrCreateOverride(block);
  new_override.needs_sector_page |= new_override.is_logged && HasUnknownChecksum(new_override.checksums);
  FillUnknownChecksums(new_override.checksums, checksums);
}

// `bytes` may predate a visit, which only logs some entries again.
void ChecksumPageCache::RepairStoredPage(const StoredPage& stored_page, PageVersion min_version,
                                         const Buffer& bytes) {
  const std::span<const BlockEntry> entries = FindEntries(stored_page.first_block / kBlocksPerBlockPage);
  if (entries.empty()) return;
  const Buffer stored_bytes = Buffer::CopyFrom(bytes.span());
  DecodeStoredPage(stored_page, min_version, stored_bytes.span());
  std::vector<BlockChange> repairs;
  for (uint64_t block = stored_page.first_block; block < stored_page.GetEndBlock(); ++block) {
    const BlockEntry entry = entries[block % kBlocksPerBlockPage];
    if (entry.IsKnown() &&
        entry != context_.codec.LoadEntry(stored_page, ViewPageChecksums(stored_bytes.span()), block) &&
        !changes_.FindEntry(block).IsKnown() && changes_.FindOverride(block) == nullptr)
      repairs.push_back({block, entry});
  }
  if (repairs.empty()) return;
  changes_.SetChanges(repairs);
  on_repaired_();
}

std::span<const BlockEntry> ChecksumPageCache::FindEntries(uint64_t page_index) const {
  const auto page = pages_.find(page_index);
  if (page == pages_.end() || page->second->bytes.empty()) return {};
  return page->second->GetEntries();
}

BlockEntry ChecksumPageCache::FindEntry(uint64_t block) const {
  const std::span<const BlockEntry> entries = FindEntries(block / kBlocksPerBlockPage);
  return entries.empty() ? BlockEntry{} : entries[block % kBlocksPerBlockPage];
}

bool ChecksumPageCache::HasChecksums(uint64_t block) const {
  if (FindEntry(block).IsKnown() || changes_.FindEntry(block).IsKnown()) return true;
  const SectorOverride* sector_override = changes_.FindOverride(block);
  return sector_override != nullptr && !HasUnknownChecksum(sector_override->checksums);
}

// A read in flight, which pins its page, may have fetched a mix of two versions.
void ChecksumPageCache::CombineOverrides(uint64_t first_block, uint64_t end_block) {
  std::vector<BlockChange> changes;
  std::vector<uint64_t> unused_blocks;
  for (const auto& [block, sector_override] : changes_.SelectOverrides(first_block, end_block)) {
    if (IsPagePinned(block / kBlocksPerBlockPage)) continue;
    const BlockEntry entry = context_.codec.marker_codec().NarrowChecksums(sector_override.checksums);
    if (!context_.IsBlockVerified(block)) {
      unused_blocks.push_back(block);
    } else if (entry.IsKnown() && !context_.MayBlockBeMixed(block) &&
               (!sector_override.needs_sector_page || block / kBlocksPerBlockPage < converted_page_count_)) {
      changes.push_back({block, entry});
    }
  }
  for (const uint64_t block : unused_blocks) changes_.EraseOverride(block);
  changes_.SetChanges(changes);
}

void ChecksumPageCache::ApplyChanges(std::span<const BlockChange> changes) {
  for (const BlockChange& change : changes) {
    const auto page = pages_.find(change.block / kBlocksPerBlockPage);
    if (page != pages_.end() && !page->second->includes_changes)
      page->second->GetEntries()[change.block % kBlocksPerBlockPage] = change.entry;
  }
}

}  // namespace sidewinder
