#include "store/extent_allocator.h"

#include "base/check.h"
#include "base/coverage.h"

namespace sidewinder {

ExtentIndex ExtentAllocator::AllocateExtent() {
  if (free_count_ == 0) CountRareBranch("store.extent_reused_early");
  const ExtentIndex extent = free_count_ > 0 ? GetLowestFreeExtent() : reusable_.minimum();
  ClaimExtent(extent);
  return extent;
}

ExtentIndex ExtentAllocator::AllocateHighestExtent() {
  const ExtentIndex extent = first_unused_ < extent_count_ ? extent_count_ - 1 : free_.maximum();
  ClaimExtent(extent);
  return extent;
}

ExtentIndex ExtentAllocator::GetNextReplacement() const {
  return untrimmed_.isEmpty() ? GetLowestFreeExtent() : untrimmed_.minimum();
}

bool ExtentAllocator::IsClaimable(ExtentIndex extent) const {
  return extent < extent_count_ &&
         (extent >= first_unused_ || free_.contains(extent) || released_.contains(extent));
}

void ExtentAllocator::ClaimExtent(ExtentIndex extent) {
  SW_CHECK(extent < extent_count_);
  ++allocated_count_;
  if (extent >= first_unused_) {
    if (extent > first_unused_) free_.addRange(first_unused_, extent);
    first_unused_ = extent + 1;
    --free_count_;
  } else if (free_.contains(extent)) {
    free_.remove(extent);
    untrimmed_.remove(extent);
    --free_count_;
  } else {
    SW_CHECK(released_.contains(extent) || reusable_.contains(extent));
    for (Roaring* extents : {&released_, &checkpointing_, &reusable_}) extents->remove(extent);
  }
}

void ExtentAllocator::ReleaseExtent(ExtentIndex extent, bool is_reusable) {
  --allocated_count_;
  released_.add(extent);
  if (is_reusable) reusable_.add(extent);
}

void ExtentAllocator::StartCheckpoint() {
  SW_CHECK(checkpointing_.isEmpty());
  checkpointing_.swap(released_);
}

void ExtentAllocator::FinishCheckpoint() {
  free_count_ += checkpointing_.cardinality();
  free_ |= checkpointing_;
  reusable_ -= checkpointing_;
  untrimmed_ |= checkpointing_;
  checkpointing_ = Roaring();
}

// Trims from the top, since the lowest extents are the next to be reused.
ExtentRun ExtentAllocator::StartTrim(uint32_t max_extent_count, uint32_t kept_count) {
  if (untrimmed_.cardinality() <= kept_count) return {};
  ExtentRun run{untrimmed_.maximum() + 1, 0};
  while (run.extent_count < max_extent_count && run.first_extent > 0 &&
         untrimmed_.contains(run.first_extent - 1)) {
    --run.first_extent;
    ++run.extent_count;
    untrimmed_.remove(run.first_extent);
    free_.remove(run.first_extent);
    trimming_.add(run.first_extent);
  }
  free_count_ -= run.extent_count;
  return run;
}

void ExtentAllocator::FinishTrim(ExtentRun run) {
  free_.addRange(run.first_extent, uint64_t{run.first_extent} + run.extent_count);
  free_count_ += run.extent_count;
  trimming_ = Roaring();
}

ExtentRun ExtentAllocator::GetUntrimmedBounds() const {
  const Roaring extents = untrimmed_ | trimming_ | released_ | checkpointing_;
  if (extents.isEmpty()) return {};
  return {extents.minimum(), extents.maximum() - extents.minimum() + 1};
}

void ExtentAllocator::SetUntrimmedBounds(ExtentRun bounds) {
  if (bounds.extent_count == 0 || uint64_t{bounds.first_extent} + bounds.extent_count > extent_count_) return;
  untrimmed_.addRange(bounds.first_extent, bounds.first_extent + bounds.extent_count);
  untrimmed_ &= free_;
}

}  // namespace sidewinder
