#pragma once

#include "base/event_loop.h"
#include "store/bad_block_disk.h"
#include "store/extent_allocator.h"

namespace sidewinder {

// Returns the space of freed extents to the medium, one small operation at a time. Nothing depends on their
// contents, so an error or a restart merely leaves the space in use until the extents are reused. An
// operation blocks the disk for several times its latency, so trimming waits while the disk is slow.
class ExtentTrimmer {
 public:
  // `on_extents_returned` runs when extents can be allocated again.
  ExtentTrimmer(EventLoop& loop, BadBlockDisk& disk, const StoreLayout& layout, ExtentAllocator& allocator,
                Task on_extents_returned);

  // Has no effect while trimming is under way.
  void StartTrimming();
  // Leaves one more free extent untrimmed while relocations go on, since they would soon fill it again.
  void KeepReplacedExtent();

 private:
  void TrimRun();

  EventLoop& loop_;
  BadBlockDisk& disk_;
  const StoreLayout layout_;
  ExtentAllocator& allocator_;
  Task on_extents_returned_;
  Timer pause_timer_;
  bool is_in_flight_ = false;
  Timer keep_timer_{loop_};
  uint32_t kept_count_ = 0;
  uint32_t max_extent_count_ = 1;  // Of the next operation. Doubles while they are fast.
};

}  // namespace sidewinder
