#pragma once

#include <deque>

#include "absl/container/btree_set.h"
#include "store/checksum_page_codec.h"
#include "store/reserved_area.h"
#include "store/retrying_disk.h"

namespace sidewinder {

// What a checkpoint stores about the version table.
struct VersionTableSummary {
  uint32_t block_count = 0;            // Later blocks are uninitialized.
  std::vector<uint64_t> version_sums;  // See ComputeVersionSums. A block's version is the sum of its entries.
  PageVersion version_limit = 0;       // No stored page has a higher version.
  std::vector<PageVersion> excess_versions{};  // See ListExcessVersions. GetSummary omits them.
};

// A lower bound of the version of each stored page of the checksum table, which exposes a page that the disk
// has reverted. The bounds only rise, so any mix of old and new sectors is valid. It is stored twice.
class PageVersionTable {
 public:
  PageVersionTable(RetryingDisk& disk, const ReservedArea& area, uint64_t checksum_seed)
      : disk_(disk), area_(area), checksum_seed_(checksum_seed) {}

  // For mounting. Reports whether the table is complete. A block whose copies differ becomes dirty.
  void LoadTable(const VersionTableSummary& summary, absl::AnyInvocable<void(bool)> callback);

  PageVersion GetVersion(uint64_t page_index) const {
    return page_index < versions_.size() ? versions_[page_index] : 0;
  }
  // Requires that the page is durable with `version`, and that no WriteDirtyBlocks is running.
  void SetVersion(uint64_t page_index, PageVersion version);
  // The writes are durable. `on_written` runs inside the call if no block is dirty.
  void WriteDirtyBlocks(size_t max_concurrency, Task on_written);

  // Returns the version for a pass. It exceeds all earlier ones, also across a crash, except at the limit of
  // the last checkpoint: during a mount, which changes no data, and if checkpoints have long been stuck.
  PageVersion AllocateVersion();
  VersionTableSummary GetSummary() const;
  // The versions that follow those for which the reserved area has room. Checkpoints store them.
  std::vector<PageVersion> ListExcessVersions() const;
  // Requires that a durable checkpoint has this limit.
  void SetVersionLimit(PageVersion version_limit) { version_limit_ = version_limit; }

 private:
  std::vector<uint64_t> ListBlockOffsets(const std::vector<uint32_t>& blocks) const;
  uint64_t GetSectorSeed(uint32_t block, size_t sector) const;
  void LoadBlock(uint32_t block, const Buffer& bytes, bool is_first_copy);
  Buffer EncodeBlock(uint32_t block) const;

  RetryingDisk& disk_;
  const ReservedArea& area_;
  const uint64_t checksum_seed_;
  std::deque<PageVersion> versions_;  // By page index, in whole blocks.
  absl::btree_set<uint32_t> dirty_blocks_;
  std::vector<uint64_t> block_versions_;         // Includes the dirty blocks.
  std::vector<uint64_t> stored_block_versions_;  // Excludes them.
  PageVersion last_version_ = 0;
  PageVersion version_limit_ = 0;
};

}  // namespace sidewinder
