#pragma once

#include <deque>

#include "mirror/io/partial_read.h"
#include "mirror/io/write_path.h"
#include "mirror/repair/copy_window.h"

namespace sidewinder {

// Copies a target's dirty blocks from the in-sync replicas, as background traffic. A block stops being dirty
// when its latest content is sent on the target's ordered stream, and becomes dirty again if that write
// fails.
//
// Each sector comes from any source that can read it. Data without checksums is read from all sources, and
// copied only where they agree. A sector that no source can read is treated by its SectorState on the target:
//
//   kCurrent:     It stays, and repairs the sources after the rejoin.
//   kSuperseded:  It becomes unreadable.
//   kUnknown:     As kSuperseded if the target was never in sync and has no data there, and else as kCurrent
//                 if it has the checksum that a source has stored. Otherwise it may be the only intact copy,
//                 or outdated, so it stays untouched and dirty, which prevents the rejoin.
class BlockCopier {
 public:
  BlockCopier(MirrorContext& context, WritePath& write_path, Replica& target)
      : context_(context), write_path_(write_path), target_(target) {}

  // Fills the copy window, unless it is nearly full. Finished copies refill it.
  void StartCopies();
  // While it is paused, no further copy starts. StartCopies continues after the pause.
  void SetPaused(bool is_paused) { is_paused_ = is_paused; }
  void SetBackgroundFraction(double fraction) { window_.SetBackgroundFraction(fraction); }
  // Returns the readable replica of `mask` that a copy should read first, or null.
  Replica* SelectSource(ReplicaMask mask) const;
  // Continues the copies that wait for writes to the target. Call it at each wake-up.
  void ResumeTargetReads();
  bool IsIdle() const { return window_.IsEmpty(); }
  // True, with a wake-up for the next attempt, while every dirty block waits for a guest or an operator.
  bool IsBlocked() const;

 private:
  struct Copy {
    ByteRange range;
    MonotonicTime start_time;
    std::shared_ptr<WriteCapture> capture;
    std::vector<ReplicaId> source_ids;  // Those that `content` includes.
    PartialData content;
    std::optional<PartialData> target_content;  // Read only if a damaged sector is kUnknown.
    std::optional<RangeSet> allocated_ranges;   // On a source. Fetched only if the content is all zeroes.
    BlockSet different_blocks;
    int outstanding_write_count = 0;
  };

  std::optional<ByteRange> SelectNextRange();
  void ReadNextSource(const std::shared_ptr<Copy>& copy);
  // Returns true if the source has failed for so long that a copy may go on without it.
  bool RecordSourceFailure(ReplicaId source_id, const absl::Status& error);
  void MergeContent(Copy& copy, PartialData content) const;
  // Returns the sectors in `state` that no source has delivered and no captured write has replaced.
  std::vector<ByteRange> FindDamagedSectors(const Copy& copy, ReplicaDifference::SectorState state) const;
  // Reads the target once it has answered the writes that were sent up to `start_time`.
  void ReadTarget(const std::shared_ptr<Copy>& copy, MonotonicTime start_time);
  void FetchSourceAllocation(const std::shared_ptr<Copy>& copy);
  bool HasTargetMissedIntentClear() const;
  void WriteContent(const std::shared_ptr<Copy>& copy);
  // Returns the sequence of the latest write. A higher one would make an attach distrust the source.
  uint64_t GetCopySequence() const;
  // Returns false if the target has no credit.
  bool SendWrite(const std::shared_ptr<Copy>& copy, ByteRange range, const Buffer& data, uint8_t flags);
  bool MustWaitForCredit(ByteRange range) const;
  void FinishWrite(Copy& copy, bool is_successful);
  void AbandonCopy(ByteRange range);
  void FinishCopy(ByteRange range);

  MirrorContext& context_;
  WritePath& write_path_;
  Replica& target_;
  uint64_t next_offset_ = 0;
  bool is_copying_discards_ = false;
  CopyWindow window_;
  int outstanding_write_count_ = 0;
  // Copies that have been read, and wait for the credit that the outstanding writes hold. A write must not be
  // queued on the host, where a guest write could overtake it.
  std::deque<std::shared_ptr<Copy>> unsent_copies_;
  bool is_paused_ = false;
  std::map<ReplicaId, MonotonicTime> last_failure_times_;  // Of the reads from each source.
  MonotonicTime next_pass_time_;
  BlockSet blocked_blocks_;  // Their last copy met a dispute or an unverifiable sector.
  MonotonicTime blocked_retry_time_;
  std::map<ReplicaId, MonotonicTime> failure_start_times_;  // Of the sources whose last read failed.
  std::vector<std::pair<std::shared_ptr<Copy>, MonotonicTime>> deferred_target_reads_;
  CallbackScope scope_;
};

}  // namespace sidewinder
