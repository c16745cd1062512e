#pragma once

#include <vector>

#include "mirror/membership/attach_decision.h"
#include "protocol/messages.h"

namespace sidewinder {

// The write mark that a replica's disk must cover, and whether it does. A mark that the disk lacks is
// evidence of a rollback, so no acknowledgement replaces it.
class ExpectedMark {
 public:
  // WriteMark{} until one is known.
  WriteMark mark() const { return mark_; }
  bool is_uncovered() const { return is_uncovered_; }

  // Takes `mark` from the holder of `record`. Has no effect if a mark is known. The next open checks it.
  void Initialize(WriteMark mark, const pb::MembershipRecord& record) {
    if (mark_.mount_id != 0) return;
    mark_ = mark;
    source_version_ = GetVersion(record);
  }

  // Judges the disk anew, since the current one may have returned. `record` is that of `replica_id` itself.
  void HandleOpen(const std::vector<WriteMark>& mount_history, const pb::MembershipRecord& record,
                  ReplicaId replica_id) {
    // The mark of an old state file can predate a resync that a later record shows.
    const WriteMark member_mark = FindMark(record.marks(), replica_id).value_or(WriteMark{});
    if (source_version_ && GetVersion(record) > *source_version_ && IsInSync(record, replica_id) &&
        GetMountCount(member_mark.mount_id) > GetMountCount(mark_.mount_id))
      mark_ = member_mark;
    source_version_.reset();
    is_uncovered_ = !IsMarkCovered(mark_, mount_history);
  }

  // Adopts another holder's `mark` if `mount_history` lacks it, so that later opens and records carry it.
  void Require(WriteMark mark, const std::vector<WriteMark>& mount_history) {
    if (IsMarkCovered(mark, mount_history)) return;
    is_uncovered_ = true;
    source_version_.reset();
    mark_ = mark;
  }

  // Returns whether the acknowledged `mark` has become the expected one.
  bool Advance(WriteMark mark) {
    if (is_uncovered_ || !mark.IsLaterThan(mark_)) return false;
    source_version_.reset();
    mark_ = mark;
    return true;
  }

 private:
  WriteMark mark_;
  // Of the record that came with `mark_`, until the disk is first judged.
  std::optional<decltype(RecordSummary::version)> source_version_;
  bool is_uncovered_ = false;
};

}  // namespace sidewinder
