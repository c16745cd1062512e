#pragma once

#include <list>

#include "absl/container/flat_hash_map.h"
#include "store/block_io.h"
#include "store/checksum_changes.h"
#include "store/checksum_log.h"
#include "store/extent_allocator.h"

namespace sidewinder {

// The checksum of each sector of the extents. They are stored apart from the data, so a lost or misdirected
// write of either gives a mismatch, as does damage to either. Only a cache of the table's pages is in memory.
// A change reads nothing: it stays in memory and in the log until a checkpoint writes all changed pages.
//
// Ranges are disk ranges in the extents. Passing one requires that `area` is allocated.
class ChecksumTable {
 public:
  ChecksumTable(RetryingDisk& disk, const StoreLayout& layout, const ReservedArea& area,
                const ExtentAllocator& allocator, uint64_t checksum_seed)
      : disk_(disk), layout_(layout), area_(area), allocator_(allocator), log_(disk, area, checksum_seed) {}

  // For mounting. Reports whether the log is complete.
  void LoadLog(ChecksumLogPosition position, absl::AnyInvocable<void(bool)> callback);

  // Starts no I/O.
  void SetChecksums(uint64_t offset, std::span<const SectorChecksum> checksums);

  // Keeps the pages of `range` in memory until UnpinRange. Calls `load_page` with the index of each one whose
  // stored contents must first be passed to MergeStoredPage.
  void PinRange(ByteRange range, absl::FunctionRef<void(uint64_t)> load_page);
  void MergeStoredPage(uint64_t page_index, const Buffer& bytes);  // May keep and change `bytes`.
  // Calls `visit` with each sector of `data`, the contents of the pinned `range`, that fails its checksum.
  void ForEachMismatch(ByteRange range, std::span<uint8_t> data,
                       absl::FunctionRef<void(std::span<uint8_t>)> visit) const;
  void UnpinRange(ByteRange range);

  // True if the next checkpoint would write the pages, which lets their changes leave memory.
  bool NeedsPageWrites() const;
  // True if changes must wait for that. The limit rises with `checkpoint_progress`, from 0 to 1.
  bool IsFull(double checkpoint_progress) const;

  // The steps of a checkpoint. The returned position is valid once the volatile writes of WriteChanges, which
  // may be repeated, have been flushed.
  ChecksumLogPosition StartCheckpoint();
  void WriteChanges(ConcurrencyLimit get_max_concurrency, Task on_written);
  size_t GetUnwrittenPageCount() const { return unwritten_page_count_; }
  void FinishCheckpoint();

 private:
  struct Page {
    uint64_t index = 0;
    uint32_t pin_count = 0;
    bool is_merged = false;
    // Empty while no checksum is known, so that the page can adopt the buffer of its read.
    mutable Buffer bytes;

    PageChecksums& GetChecksums() const {
      if (bytes.empty()) bytes = Buffer::AllocateZeroed(sizeof(PageChecksums));
      return *reinterpret_cast<PageChecksums*>(bytes.data());
    }
  };
  using PageIterator = std::list<Page>::iterator;

  uint64_t GetCapacity() const;  // In bytes, for the cached pages and the changes together.
  // Calls `visit` with a page index, the first element in that page, and the number of elements.
  template <typename Visitor>
  void ForEachPagePart(ByteRange range, Visitor visit) const;
  PageIterator PinPage(uint64_t page_index);
  void UnpinPage(PageIterator page);
  void UpdatePages(uint64_t offset, std::span<const SectorChecksum> checksums);
  void EvictPages();
  // Overwrites the elements of `checksums` that are known without reading the page.
  void CopyKnownChecksums(uint64_t page_index, PageChecksums& checksums) const;

  RetryingDisk& disk_;
  const StoreLayout layout_;
  const ReservedArea& area_;
  const ExtentAllocator& allocator_;
  ChecksumLog log_;

  absl::flat_hash_map<uint64_t, PageIterator> pages_;
  std::list<Page> pinned_pages_;
  std::list<Page> unpinned_pages_;  // The least recently used is first.
  // Cached pages include both.
  ChecksumChanges changes_;
  ChecksumChanges writing_changes_;  // The older ones, which a checkpoint is writing to their pages.
  size_t unwritten_page_count_ = 0;
};

}  // namespace sidewinder
