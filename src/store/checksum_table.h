#pragma once

#include "store/checksum_converter.h"

namespace sidewinder {

// How far the checksum table consists of block pages, as a checkpoint stores it.
struct ConversionProgress {
  uint64_t converted_page_count = 0;
  uint64_t released_page_count = 0;  // Both checkpoint slots call these converted.
};

// The checksum of each block of the extents. They are stored apart from the data, so a lost or misdirected
// write of either gives a mismatch, as does damage to either. Only a cache of the table's pages is in memory.
// A change reads nothing: it stays in memory and in the log until the sweep has written its page and read it
// back.
//
// Ranges are disk ranges in the extents. Passing one requires that `area` is allocated.
class ChecksumTable {
 public:
  using MarkerVisitor = absl::FunctionRef<void(std::span<uint8_t>, BlockMarker)>;
  using MismatchVisitor = absl::FunctionRef<void(std::span<uint8_t>, SectorChecksum)>;

  ChecksumTable(EventLoop& loop, RetryingDisk& disk, BadBlockDisk& device, WriteBackCache& cache,
                const StoreLayout& layout, const ReservedArea& area, const ExtentMap& extents,
                uint64_t checksum_seed);

  const BlockMarkerCodec& marker_codec() const { return context_.codec.marker_codec(); }
  PageVersionTable& versions() { return versions_; }
  const PageVersionTable& versions() const { return versions_; }

  // `handler` runs when the table has changed its log by itself, which calls for a checkpoint.
  void SetChangeHandler(Task handler) { on_changed_ = std::move(handler); }

  // For mounting. LoadLog reports whether the log is complete.
  void SetConversionProgress(ConversionProgress progress);
  void LoadLog(const ChecksumLogPosition& position, absl::AnyInvocable<void(bool)> callback);
  void StartBackgroundWork();  // Once a writable mount has finished.

  // The methods from here to GetKnownChecksums start no I/O. `offset` is that of a block.
  // Takes the sector checksums of whole blocks. A block with a kUnknownChecksum gets an override instead.
  void SetChecksums(uint64_t offset, std::span<const SectorChecksum> checksums);
  void SetMarker(ByteRange blocks, BlockMarker marker);  // `blocks` lie in one unit.
  // Adds the known ones of one block's `checksums` to its SectorOverride.
  void OverrideChecksums(uint64_t offset, std::span<const SectorChecksum> checksums);
  // Makes one block's `checksums` an override that is not logged, if its entry is their combination.
  void ExpandEntry(uint64_t offset, std::span<const SectorChecksum> checksums);
  void LogOverride(uint64_t offset);  // If the block has one that is not logged.
  // Call before a part of a block is overwritten while its entry is unreadable. `data` is what the disk
  // holds.
  void KeepBaseChecksums(uint64_t offset, std::span<const uint8_t> data);
  // Returns the block's marker and override as far as they are in memory, and kUnknownChecksum elsewhere.
  BlockChecksums GetKnownChecksums(uint64_t offset) const;

  // Keeps the pages of `range` in memory until UnpinRange. Calls `load_page` with the index of each one that
  // needs LoadPage first, or of all if `reloads_pages` is set.
  void PinRange(ByteRange range, bool reloads_pages, absl::FunctionRef<void(uint64_t)> load_page);
  // Requires that the page is pinned. A reload also logs the cached checksums that the stored page lacks.
  void LoadPage(uint64_t page_index, bool is_reload, TrafficClass traffic_class, StatusCallback callback) {
    pages_.LoadQuarter(page_index, is_reload, traffic_class, std::move(callback));
  }
  // `data` is what the disk holds in `range`, which is pinned and consists of whole blocks. Calls
  // `visit_marked` with runs of sectors that have a marker. Calls `visit_mismatch` with each other sector
  // that cannot be verified, and with its lost checksum (see MatchesLostChecksum), or kUnknownChecksum if the
  // data may be intact. Stores the checksum of each sector of `data`, before those calls, in `checksums`
  // unless it is empty.
  void VerifySectors(ByteRange range, std::span<uint8_t> data, MarkerVisitor visit_marked,
                     MismatchVisitor visit_mismatch, std::span<SectorChecksum> checksums = {});
  void UnpinRange(ByteRange range);

  void StartPassIfDue() { sweep_.StartStepIfDue(); }
  // The bytes that the sweep will transfer for the present changes.
  uint64_t GetNextPassSize() const;
  // See ChecksumSweep.
  bool IsFull() const { return sweep_.IsFull(); }
  std::vector<ByteRange> ListSuspectRanges() const;
  void RetryRetainedPages() { sweep_.RetryRetainedPages(); }

  // The steps of a checkpoint. `on_sealed` runs inside the call, unless the log needs the sweep first. The
  // position is valid once the volatile writes of WriteLog, which may be repeated, have been flushed.
  void SealLog(Task on_sealed) { sweep_.SealLog(std::move(on_sealed)); }
  size_t GetAwaitedPageCount() const { return sweep_.GetAwaitedPageCount(); }
  void WriteLog(Task on_written) {
    log_.WriteSealedBlocks(context_.cache.GetMaxConcurrency(), std::move(on_written));
  }
  const ChecksumLogPosition& GetLogPosition() const { return log_.position(); }
  ConversionProgress GetConversionProgress() const {
    return {pages_.converted_page_count(), pages_.released_page_count()};
  }
  // Both slots now have a checkpoint with `converted_page_count`.
  void FinishCheckpoint(uint64_t converted_page_count);

 private:
  ByteRange GetBlockIndexes(ByteRange range) const;
  std::optional<BlockMarker> FindMarker(uint64_t block) const;  // Whatever the block's override is.
  BlockChecksums GetBaseChecksums(uint64_t block, const SectorOverride& sector_override,
                                  const BlockChecksums& checksums) const;
  // Returns what each sector of `block` must have, given that its `data` has `data_checksums`.
  BlockChecksums FindExpectedChecksums(uint64_t block, BlockEntry entry, std::span<const uint8_t> data,
                                       std::span<const SectorChecksum> data_checksums);
  void VisitUnverifiedSectors(std::span<uint8_t> data, std::span<const SectorChecksum> checksums,
                              const BlockChecksums& expected, MarkerVisitor visit_marked,
                              MismatchVisitor visit_mismatch) const;

  const ChecksumContext context_;
  ChecksumLog log_;
  PageVersionTable versions_;
  ChecksumChanges changes_{context_, log_};
  ChecksumPageCache pages_{context_, changes_, versions_};
  ChecksumSweep sweep_;
  ChecksumConverter converter_;
  Task on_changed_ = [] {};
  bool is_conversion_started_ = false;
};

}  // namespace sidewinder
