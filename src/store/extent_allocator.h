#pragma once

#include <roaring/roaring.hh>

#include "store/layout.h"

namespace sidewinder {

struct ExtentRun {
  ExtentIndex first_extent = 0;
  uint32_t extent_count = 0;
};

// Hands out the lowest free extent, which keeps the extent table and a sparse file small.
//
// A released extent stays in quarantine until a checkpoint that started after the release has finished. By
// then the journal has no record that names it, so replay cannot write to it on behalf of its previous owner.
// A full disk reuses it earlier if the journal needs none of its contents; see ExtentMap::ClaimExtent.
class ExtentAllocator {
 public:
  explicit ExtentAllocator(uint32_t extent_count) : extent_count_(extent_count), free_count_(extent_count) {}

  uint32_t GetFreeCount() const { return free_count_; }
  uint32_t GetAllocatedCount() const { return allocated_count_; }
  // The extents that will become free without any further release.
  uint32_t GetReclaimingCount() const { return extent_count_ - free_count_ - allocated_count_; }
  bool IsReclaiming() const { return GetReclaimingCount() > 0; }

  // The extents in quarantine that AllocateExtent takes if none is free.
  uint32_t GetReusableCount() const { return reusable_.cardinality(); }

  // Requires a free or a reusable extent.
  ExtentIndex AllocateExtent();
  // These two require GetFreeCount() > 0.
  ExtentIndex AllocateHighestExtent();
  // The extent to claim for a relocation: if possible one that still occupies space on the medium.
  ExtentIndex GetNextReplacement() const;
  // For mounting. Whether `extent` is free or was released since the last StartCheckpoint.
  bool IsClaimable(ExtentIndex extent) const;
  void ClaimExtent(ExtentIndex extent);
  void ReleaseExtent(ExtentIndex extent, bool is_reusable = false);

  bool NeedsCheckpoint() const { return !released_.isEmpty(); }
  void StartCheckpoint();
  void FinishCheckpoint();

  uint64_t GetUntrimmedCount() const { return untrimmed_.cardinality(); }
  // Withholds a run of free extents that still occupy space on the medium, until FinishTrim. The run is empty
  // unless there are more than `kept_count` such extents.
  ExtentRun StartTrim(uint32_t max_extent_count, uint32_t kept_count = 0);
  void FinishTrim(ExtentRun run);
  // Contains every free or released extent that has not been trimmed.
  ExtentRun GetUntrimmedBounds() const;
  // For mounting. The free extents in `bounds` will be trimmed.
  void SetUntrimmedBounds(ExtentRun bounds);

 private:
  ExtentIndex GetLowestFreeExtent() const { return free_.isEmpty() ? first_unused_ : free_.minimum(); }

  const uint32_t extent_count_;
  uint32_t free_count_;
  uint32_t allocated_count_ = 0;
  ExtentIndex first_unused_ = 0;  // This extent and all later ones are free, and are not in `free_`.
  Roaring free_;
  Roaring untrimmed_;  // A subset of `free_`.
  Roaring trimming_;
  Roaring released_;
  Roaring checkpointing_;
  Roaring reusable_;  // A subset of `released_` and `checkpointing_`.
};

}  // namespace sidewinder
