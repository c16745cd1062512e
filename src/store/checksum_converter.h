#pragma once

#include "store/checksum_sweep.h"

namespace sidewinder {

// Replaces the sector pages of formats 2 to 4 with block pages, in ascending order and in the background. It
// reads no data. Nothing waits for it, since reads and the sweep work on both kinds of page.
//
// A block page overwrites the slot of an earlier sector page, which checkpoints must have released. The first
// one has no such slot, so its entries go to the log. The conversion pauses at an unreadable sector page that
// valid data depends on, until that page is readable or the data has been rewritten.
class ChecksumConverter {
 public:
  ChecksumConverter(EventLoop& loop, const ChecksumContext& context, ChecksumChanges& changes,
                    PageVersionTable& versions, ChecksumPageCache& pages, ChecksumSweep& sweep)
      : loop_(loop),
        context_(context),
        changes_(changes),
        versions_(versions),
        pages_(pages),
        sweep_(sweep),
        timer_(loop) {}

  // Requires a finished, writable mount. Call it again when more slots are released.
  void ScheduleStep(Duration delay = {});
  // The data whose unreadable sector page pauses the conversion.
  const std::vector<ByteRange>& suspect_ranges() const { return suspect_ranges_; }

 private:
  // The parts of a step, in order.
  void ChoosePages();
  void LoadSectorPages();
  void ExcludeUnreadablePages();
  void LogFirstPage();
  void WriteBlockPages();
  void FinishStep();

  EventLoop& loop_;
  const ChecksumContext& context_;
  ChecksumChanges& changes_;
  PageVersionTable& versions_;
  ChecksumPageCache& pages_;
  ChecksumSweep& sweep_;
  Timer timer_;
  std::vector<ByteRange> suspect_ranges_;

  // The running step converts the pages up to `end_page_`.
  bool is_running_ = false;
  Task on_step_finished_;
  MonotonicTime start_time_;
  uint64_t end_page_ = 0;
  bool has_failed_ = false;
  std::vector<uint64_t> page_indexes_;     // Those with valid data. They are pinned.
  std::vector<uint64_t> quarter_indexes_;  // Their sector pages that were not cached.
  absl::btree_set<uint64_t> unreadable_quarters_;
};

}  // namespace sidewinder
