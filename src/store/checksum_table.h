#pragma once

#include <list>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "store/bad_block_disk.h"
#include "store/block_io.h"
#include "store/block_markers.h"
#include "store/checksum_changes.h"
#include "store/checksum_log.h"
#include "store/extent_map.h"
#include "store/page_version_table.h"
#include "store/poison.h"
#include "store/write_back_cache.h"

namespace sidewinder {

// The checksum of each sector of the extents. They are stored apart from the data, so a lost or misdirected
// write of either gives a mismatch, as does damage to either. Only a cache of the table's pages is in memory.
// A change reads nothing: it stays in memory and in the log until a pass has written its page and read it
// back. Passes run beside checkpoints. A page that is unreadable or loses its write retains its changes.
// If those of the unreadable pages grow too large, further ones move to spare blocks; see PageInheritance.
//
// Ranges are disk ranges in the extents. Passing one requires that `area` is allocated.
class ChecksumTable {
 public:
  ChecksumTable(RetryingDisk& disk, BadBlockDisk& device, WriteBackCache& cache, const StoreLayout& layout,
                const ReservedArea& area, const ExtentMap& extents, uint64_t checksum_seed)
      : disk_(disk),
        device_(device),
        cache_(cache),
        layout_(layout),
        area_(area),
        extents_(extents),
        poison_(checksum_seed),
        codec_(checksum_seed),
        marker_codec_(checksum_seed),
        log_(disk, area, checksum_seed),
        versions_(disk, area, checksum_seed) {}

  const BlockMarkerCodec& marker_codec() const { return marker_codec_; }
  PageVersionTable& versions() { return versions_; }
  const PageVersionTable& versions() const { return versions_; }

  // `handler` runs when the table has changed its log by itself, which calls for a checkpoint.
  void SetChangeHandler(Task handler) { on_changed_ = std::move(handler); }

  // For mounting. Reports whether the log is complete.
  void LoadLog(const ChecksumLogPosition& position, absl::AnyInvocable<void(bool)> callback);

  // None of these four starts I/O.
  void SetChecksums(uint64_t offset, std::span<const SectorChecksum> checksums);
  // Skips the elements that are kUnknownChecksum.
  void SetKnownChecksums(uint64_t offset, std::span<const SectorChecksum> checksums);
  void SetMarker(ByteRange blocks, BlockMarker marker);  // `blocks` lie in one unit.
  // Returns the checksums of the block at `offset` that are in memory, and kUnknownChecksum for the others.
  BlockChecksums GetKnownChecksums(uint64_t offset) const;

  // Keeps the pages of `range` in memory until UnpinRange. Calls `load_page` with the index of each one that
  // needs LoadPage first, or of all if `reloads_pages` is set.
  void PinRange(ByteRange range, bool reloads_pages, absl::FunctionRef<void(uint64_t)> load_page);
  // Requires that the page is pinned. A reload also logs the cached checksums that the stored page lacks.
  void LoadPage(uint64_t page_index, bool is_reload, TrafficClass traffic_class, StatusCallback callback);
  // `data` is what the disk holds in the pinned `range`. Calls `visit_marked` with each run of its sectors
  // that has a marker. Calls `visit_mismatch` with each other sector that fails its checksum, and with that
  // checksum, which may be kUnknownChecksum.
  void VerifySectors(ByteRange range, std::span<uint8_t> data,
                     absl::FunctionRef<void(std::span<uint8_t>, BlockMarker)> visit_marked,
                     absl::FunctionRef<void(std::span<uint8_t>, SectorChecksum)> visit_mismatch) const;
  void UnpinRange(ByteRange range);

  void StartPassIfDue();
  // The bytes that the next pass transfers.
  uint64_t GetNextPassSize() const;
  // True if changes must wait for the running pass. The limit rises as it progresses.
  bool IsFull() const;
  // The sectors whose checksums the last pass of their page could not read, or could not store.
  std::vector<ByteRange> ListSuspectRanges() const;
  void RetryRetainedPages();

  // The steps of a checkpoint. `on_sealed` runs inside the call, unless the log needs a pass first. The
  // position is valid once the volatile writes of WriteLog, which may be repeated, have been flushed.
  void SealLog(Task on_sealed);
  size_t GetAwaitedPageCount() const { return on_sealed_ ? unwritten_page_count_ : 0; }
  void WriteLog(Task on_written) {
    log_.WriteSealedBlocks(cache_.GetMaxConcurrency(), std::move(on_written));
  }
  const ChecksumLogPosition& GetLogPosition() const { return log_.position(); }

 private:
  struct Page {
    uint64_t index = 0;
    uint32_t pin_count = 0;
    // The page has every change that a stored page of this version or a later one may lack.
    PageVersion min_version = 0;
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
  void ApplyAllChanges(uint64_t page_index, PageChecksums& checksums) const;
  // An unreadable page counts as outdated.
  DecodedPage DecodeStoredPage(uint64_t page_index, PageVersion min_version, std::span<uint8_t> bytes) const;
  // May keep and change `bytes`, which are decoded.
  static void MergeStoredPage(Page& page, const Buffer& bytes);
  void LoadInheritedChecksums(Page& page, DecodedPage decoded_page, TrafficClass traffic_class,
                              StatusCallback callback);
  void RepairStoredPage(const Page& page, const Buffer& bytes);
  uint64_t GetSectorOffset(uint64_t page_index, size_t index) const;

  double GetPassProgress() const;       // From 0 to 1.
  double GetNextPassFillRatio() const;  // The next pass is due at 1.
  size_t GetPassConcurrency() const;

  // The steps of a pass.
  bool IsPassRunning() const { return writing_changes_.GetPageCount() > 0 || is_pass_delayed_; }
  void StartPass();
  bool UpdateStoredPage(uint64_t page_index, PageVersion version, std::span<uint8_t> bytes);
  // Returns false if the unreadable page is to retain its changes.
  bool DivertUnreadablePage(uint64_t page_index);
  void FinishPass();
  void SealLogIfAwaited();

  RetryingDisk& disk_;
  BadBlockDisk& device_;  // Below `disk_`.
  WriteBackCache& cache_;
  const StoreLayout layout_;
  const ReservedArea& area_;
  const ExtentMap& extents_;
  const Poison poison_;
  const ChecksumPageCodec codec_;
  const BlockMarkerCodec marker_codec_;
  ChecksumLog log_;
  PageVersionTable versions_;
  Task on_changed_ = [] {};
  Task on_sealed_;

  absl::flat_hash_map<uint64_t, PageIterator> pages_;
  std::list<Page> pinned_pages_;
  std::list<Page> unpinned_pages_;  // The least recently used is first.
  // Cached pages include both.
  ChecksumChanges changes_;
  ChecksumChanges writing_changes_;  // The older ones, which a pass is writing to their pages.
  size_t unwritten_page_count_ = 0;
  absl::btree_map<uint64_t, bool> unconfirmed_pages_;  // Of the running pass. True for an unreadable one.
  // Its unreadable pages that retain their changes, and the bytes that those take in the log.
  size_t retained_page_count_ = 0;
  uint64_t retained_size_ = 0;
  std::vector<ByteRange> suspect_ranges_;  // Of the pages that retain changes.
  // By page index: the valid sectors whose checksums are only in an original block that was unreadable.
  absl::btree_map<uint64_t, std::vector<ByteRange>> inherited_ranges_;
  bool is_pass_delayed_ = false;
};

}  // namespace sidewinder
