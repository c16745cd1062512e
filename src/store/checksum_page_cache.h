#pragma once

#include <list>

#include "store/checksum_changes.h"
#include "store/page_version_table.h"

namespace sidewinder {

// The stored pages of the checksum table, and a cache of their entries. It holds block pages, and fills a
// quarter of one from each sector page. An entry is current unless its block has a change or an override.
//
// A quarter index is that of a sector page, whether or not it has been converted.
class ChecksumPageCache {
 public:
  ChecksumPageCache(const ChecksumContext& context, ChecksumChanges& changes,
                    const PageVersionTable& versions);

  // `handler` runs when a reload has added changes.
  void SetRepairHandler(Task handler) { on_repaired_ = std::move(handler); }
  // `handler` runs when a load has obtained all that a page inherits.
  void SetInheritanceHandler(absl::AnyInvocable<void(const StoredPage&)> handler) {
    on_inherited_ = std::move(handler);
  }

  // The block pages below it are stored. The other data has sector pages.
  uint64_t converted_page_count() const { return converted_page_count_; }
  void SetConvertedPageCount(uint64_t page_count) { converted_page_count_ = page_count; }
  // No checkpoint refers to the sector pages of the block pages below it.
  uint64_t released_page_count() const { return released_page_count_; }
  void SetReleasedPageCount(uint64_t page_count) { released_page_count_ = page_count; }
  bool IsSlotReleased(uint64_t slot) const { return slot < released_page_count_ * kSectorPagesPerBlockPage; }
  // Returns nothing for a block page without a slot.
  std::optional<StoredPage> FindStoredPage(uint64_t block) const;
  // Decodes `bytes` in place. An unreadable page counts as outdated.
  DecodedPage DecodeStoredPage(const StoredPage& stored_page, PageVersion min_version,
                               std::span<uint8_t> bytes) const;

  // A pinned page stays in memory.
  void PinPage(uint64_t page_index);
  void UnpinPage(uint64_t page_index);
  bool IsPagePinned(uint64_t page_index) const;
  void EvictPage(uint64_t page_index);  // Unless it is pinned.
  void EvictPages();                    // As far as the memory capacity requires.

  // These require that the page is pinned. A reload also logs the cached entries that the stored page lacks.
  bool IsQuarterLoaded(uint64_t quarter_index) const;
  void LoadQuarter(uint64_t quarter_index, bool is_reload, TrafficClass traffic_class,
                   StatusCallback callback);
  // The second half of LoadQuarter. `bytes` were read after `stored_page` got `min_version`. Reports whether
  // the page, and the original block if it inherits from one, were readable.
  void MergeStoredPage(const StoredPage& stored_page, PageVersion min_version, const Buffer& bytes,
                       TrafficClass traffic_class, absl::AnyInvocable<void(bool)> callback);

  // The cached entries of a page, or none.
  std::span<const BlockEntry> FindEntries(uint64_t page_index) const;
  BlockEntry FindEntry(uint64_t block) const;
  // Call before `block_count` lookups in a pinned page. Returns true if its cached entries include the
  // changes.
  bool PrepareLookups(uint64_t page_index, size_t block_count);
  bool HasChecksums(uint64_t block) const;  // True if its verification needs no load.
  // Must precede the drop of `changes`, which are sorted.
  void ApplyChanges(std::span<const BlockChange> changes);
  // Adds the stored `checksums` of a block in a sector page to its override, or creates one if the block
  // needs them. Does nothing if they are outdated.
  void AdoptSectorChecksums(uint64_t block, std::span<const SectorChecksum> checksums);
  // Replaces each override that is no longer needed with a change, or with nothing if its data is gone.
  void CombineOverrides(uint64_t first_block, uint64_t end_block);

 private:
  struct Page {
    uint64_t index = 0;
    uint32_t pin_count = 0;
    uint8_t loaded_quarters = 0;  // One bit for each.
    bool includes_changes = false;
    uint32_t lookup_count = 0;  // Of changes, while it does not.
    Buffer bytes;  // Empty while no entry is known, so that the page can adopt the buffer of its read.

    std::span<BlockEntry> GetEntries() {
      if (bytes.empty()) bytes = Buffer::AllocateZeroed(kBlockSize);
      return {reinterpret_cast<BlockEntry*>(bytes.data()), kBlocksPerBlockPage};
    }
  };
  using PageIterator = std::list<Page>::iterator;

  void CopyChanges(Page& page, ByteRange blocks) const;
  // `bytes` are decoded, and may be kept.
  void MergeEntries(const StoredPage& stored_page, const Buffer& bytes, bool is_complete);
  void RepairStoredPage(const StoredPage& stored_page, PageVersion min_version, const Buffer& bytes);

  const ChecksumContext& context_;
  ChecksumChanges& changes_;
  const PageVersionTable& versions_;
  Task on_repaired_;
  absl::AnyInvocable<void(const StoredPage&)> on_inherited_;
  uint64_t converted_page_count_ = 0;
  uint64_t released_page_count_ = 0;

  absl::flat_hash_map<uint64_t, PageIterator> pages_;
  std::list<Page> pinned_pages_;
  std::list<Page> unpinned_pages_;  // The least recently used is first.
};

}  // namespace sidewinder
