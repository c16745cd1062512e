#pragma once

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "store/checksum_context.h"
#include "store/checksum_log.h"

namespace sidewinder {

// The sweep visits the table in groups of pages.
inline constexpr uint64_t kPagesPerSweepGroup = 64;
inline constexpr uint64_t kBlocksPerSweepGroup = kPagesPerSweepGroup * kBlocksPerBlockPage;

struct BlockChange {
  uint64_t block = 0;
  BlockEntry entry;
};

// Sector checksums that take precedence over the entry of their block. They exist for the few blocks that no
// entry describes, such as one whose write in place may be torn.
struct SectorOverride {
  BlockChecksums checksums{};  // The entry verifies the sectors that have kUnknownChecksum.
  // If set, what the block held before it was partly overwritten. The entry verifies these in place of the
  // data.
  BlockChecksums base_checksums{};
  bool is_logged = false;  // Otherwise a mount derives it again, from the journal or from a sector page.
  // A sector page has supplied checksums that the log lacks. An entry must not replace them in that page,
  // since a mount could then never complete the logged part.
  bool needs_sector_page = false;
};

// What the stored pages of the checksum table lack, in memory and in the log, and when the sweep is to write
// it. A scattered change takes 16 bytes of log and about 20 of memory.
//
// Each group has a fixed phase in a period that is measured in blocks of the log, and is due when the log
// next reaches that phase. So visits are evenly spread, and no change is older than a period.
class ChecksumChanges {
 public:
  using Overrides = absl::btree_map<uint64_t, SectorOverride>;  // By block.
  // Clang 14 cannot compile std::ranges::subrange.
  struct OverrideRange {
    Overrides::iterator begin() const { return first; }
    Overrides::iterator end() const { return last; }
    bool empty() const { return first == last; }

    Overrides::iterator first;
    Overrides::iterator last;
  };

  ChecksumChanges(const ChecksumContext& context, ChecksumLog& log) : context_(context), log_(log) {}

  // `handler` gets each range of block indexes whose entries have just changed, except during a mount's load.
  void SetEntryHandler(absl::AnyInvocable<void(ByteRange)> handler) { on_entries_set_ = std::move(handler); }

  // Applies a run that a mount has read from the log. The last call must be followed by FinishLoading.
  void LoadRun(const LogRun& run, uint64_t cursor);
  void FinishLoading();

  // These end the overrides of their blocks. `changes` are sorted.
  void SetChanges(std::span<const BlockChange> changes);
  void SetEntries(uint64_t first_block, std::span<const BlockEntry> entries);
  void FillEntries(uint64_t first_block, size_t block_count, BlockEntry entry);
  // As SetChanges, but keeps the overrides. `changes` lie from `first_block` to `end_block`.
  void SetChangesBelowOverrides(std::span<const BlockChange> changes, uint64_t first_block,
                                uint64_t end_block);
  BlockEntry FindEntry(uint64_t block) const;  // Unknown if the block has no change.

  // The caller may add to an override what a mount can derive again. LogOverride makes all of it durable.
  SectorOverride& GetOrCreateOverride(uint64_t block) { return overrides_[block]; }
  SectorOverride* FindOverride(uint64_t block);
  const SectorOverride* FindOverride(uint64_t block) const;
  OverrideRange SelectOverrides(uint64_t first_block, uint64_t end_block) {
    return {overrides_.lower_bound(first_block), overrides_.lower_bound(end_block)};
  }
  void EraseOverride(uint64_t block) { overrides_.erase(block); }
  void LogOverride(uint64_t block);

  uint64_t GetMemorySize() const;
  uint64_t GetEntryMemorySize() const;  // Without the overrides.
  size_t changed_page_count() const {
    return changed_page_count_;
  }  // Block pages, except those being visited.
  bool MayHaveChanges(uint64_t page_index) const;
  bool MayHaveMarkers(uint64_t page_index) const;  // Among the changes.
  uint64_t GetFirstCursor() const;                 // The log has no needed run before it.
  bool HasGroup(uint64_t group_index) const { return groups_.contains(group_index); }

  // The groups that are not being visited, as pairs of a deadline and a group index.
  const absl::btree_set<std::pair<uint64_t, uint64_t>>& queue() const { return queue_; }
  // The time of the deadlines: the blocks of the log that visits have not appended.
  uint64_t GetClock() const;
  uint64_t GetPeriod() const;
  void ExpediteGroup(uint64_t group_index);  // Makes it due, if it is in the queue.
  void ExpediteAllGroups();

  // Returns the changes of a group of the queue, sorted by block.
  std::vector<BlockChange> StartVisit(uint64_t group_index);
  // Drops those changes except `retained_changes`, and truncates the log. Returns the bytes that it has
  // logged.
  uint64_t FinishVisit(uint64_t group_index, std::span<const BlockChange> retained_changes);
  uint64_t GetGroupMemorySize(uint64_t group_index) const;

 private:
  using Entries = absl::flat_hash_map<uint16_t, BlockEntry>;  // By the block's index in its group.
  struct Group {
    Entries entries;
    Entries visited_entries;  // The older ones, which the sweep is writing to their pages.
    // Replaces `entries` during a mount, since hash tables fill several times faster one after another.
    std::vector<std::pair<uint16_t, BlockEntry>> loaded_entries;
    uint64_t page_mask = 0;         // Of `entries`.
    uint64_t marker_page_mask = 0;  // Covers the markers in `entries` and `visited_entries`.
    uint64_t first_cursor = 0;      // The log has no needed run of the group before it.
    uint64_t deadline = 0;
  };

  Group& GetOrCreateGroup(uint64_t group_index, uint64_t cursor);
  void EraseGroup(uint64_t group_index);
  // `entries` has one element per block, or one for all.
  void StoreEntries(uint64_t first_block, size_t block_count, std::span<const BlockEntry> entries,
                    uint64_t cursor);
  void LoadSectorChecksums(const LogRun& run, uint64_t cursor);
  static std::vector<BlockChange> ListChanges(uint64_t group_index, const Entries& entries);

  const ChecksumContext& context_;
  ChecksumLog& log_;
  absl::AnyInvocable<void(ByteRange)> on_entries_set_;
  absl::flat_hash_map<uint64_t, Group> groups_;  // By index.
  Overrides overrides_;
  absl::btree_set<std::pair<uint64_t, uint64_t>> queue_;
  absl::btree_multiset<uint64_t> first_cursors_;  // Of all groups.
  uint64_t entry_capacity_ = 0;                   // Of all hash tables in `groups_`.
  size_t changed_page_count_ = 0;
  bool is_loading_ = false;
  uint64_t visit_log_size_ = 0;  // The bytes that FinishVisit has appended.
};

}  // namespace sidewinder
