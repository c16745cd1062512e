#pragma once

#include <vector>

#include "base/write_mark.h"

namespace sidewinder {

// The write mark that a replica's disk must cover, and whether it does. A mark that the disk lacks is
// evidence of a rollback, so no acknowledgement replaces it.
class ExpectedMark {
 public:
  // WriteMark{} until one is known.
  WriteMark mark() const { return mark_; }
  bool is_uncovered() const { return is_uncovered_ || (may_lack_last_writes_ && !is_latest_); }

  // Has no effect if a mark is known. The next open checks it.
  void Initialize(WriteMark mark) {
    if (mark_.mount_id == 0) mark_ = mark;
  }

  // Whether the mark covers every acknowledged write, as that of the last owner's state file or clean detach.
  void SetLatest(bool is_latest) { is_latest_ = is_latest; }

  // Judges the disk anew, since the current one may have returned.
  void HandleOpen(const std::vector<WriteMark>& mount_history, bool may_lack_last_writes = false) {
    is_uncovered_ = !IsMarkCovered(mark_, mount_history);
    may_lack_last_writes_ = may_lack_last_writes;
  }

  // Adopts another holder's `mark` if `mount_history` lacks it, so that later opens and records carry it.
  void Require(WriteMark mark, const std::vector<WriteMark>& mount_history) {
    if (IsMarkCovered(mark, mount_history)) return;
    is_uncovered_ = true;
    mark_ = mark;
  }

  // Returns whether the acknowledged `mark` has become the expected one.
  bool Advance(WriteMark mark) {
    if (is_uncovered() || !mark.IsLaterThan(mark_)) return false;
    mark_ = mark;
    is_latest_ = true;
    return true;
  }

 private:
  WriteMark mark_;
  bool is_uncovered_ = false;
  bool may_lack_last_writes_ = false;
  bool is_latest_ = false;
};

}  // namespace sidewinder
