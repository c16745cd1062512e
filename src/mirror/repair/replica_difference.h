#pragma once

#include <optional>
#include <vector>

#include "mirror/membership/open_state.h"
#include "mirror/repair/sector_set.h"

namespace sidewinder {

// Where one replica may differ from the in-sync replicas.
//
// Invariant: if is_known(), then outside dirty_blocks(), unverified_blocks() and deferred_sectors() the
// replica equals the in-sync replicas once its outstanding writes succeed.
class ReplicaDifference {
 public:
  enum class SectorState {
    kCurrent,     // The replica has missed no write to the sector.
    kSuperseded,  // It was never sent the guest's latest write.
    kUnknown,     // It may hold the latest data.
  };

  // Writes up to `creation_sequence` predate this object, so it does not account for them.
  explicit ReplicaDifference(uint64_t creation_sequence) : creation_sequence_(creation_sequence) {}

  // False until this object, or VolumeDivergence, accounts for what the replica held before the attach.
  bool is_known() const { return is_known_; }
  // True if the replica's own intent bitmap is not empty. False once is_known().
  bool HasIntent() const { return !intent_.GetBlocks().IsEmpty(); }
  const BlockSet& dirty_blocks() const { return dirty_blocks_; }            // To be copied.
  const BlockSet& unverified_blocks() const { return unverified_blocks_; }  // To be compared.
  // Dirty blocks that are not copied, because the in-sync replicas differ there.
  const BlockSet& disputed_blocks() const { return disputed_blocks_; }
  // Ambiguous sectors, as in VolumeDivergence, in which the replica lacks no acknowledged write and the guest
  // has read nothing without it. A copy could spread damage, so they are compared after the rejoin instead.
  const std::optional<SectorSet>& deferred_sectors() const { return deferred_sectors_; }
  // A comparison is conclusive only once the writes up to this one have completed on the source.
  uint64_t last_missed_sequence() const { return last_missed_sequence_; }
  // Acknowledged writes that are still outstanding on the replica, because it was not required for them.
  uint64_t trailing_write_count() const { return trailing_write_count_; }
  // Since the replica was last in sync.
  uint64_t copied_bytes() const { return copied_bytes_; }
  // Counts the copies whose source was unavailable or had a failing disk.
  uint64_t source_failure_count() const { return source_failure_count_; }
  // True once the resync has been stuck for so long that no replacement is to be expected.
  bool is_resync_overdue() const { return is_resync_overdue_; }
  // True while a target gets no guest writes, since they would keep its server from admitting the resync.
  bool is_awaiting_admission() const { return is_awaiting_admission_; }
  // Whether the replica was in sync when this mirror last cleared the intent. Nothing before the first clear.
  std::optional<bool> was_in_last_clear() const { return was_in_last_clear_; }
  // Counts the blocks that are still to be copied or compared.
  uint64_t GetRemainingByteCount() const;
  // Requires is_known(), and that no write to the sector at `offset` is pending.
  SectorState GetSectorState(uint64_t offset) const;

  // The attach.

  // Has no effect if is_known().
  void SetIntentRanges(std::span<const ByteRange> ranges);
  // `mark` is the point of this replica against which the source's intent bitmap was cleared: WriteMark{} if
  // it never was cleared, and nothing if the bitmap is not valid against this replica.
  void SetIntentBaseMark(std::optional<WriteMark> mark) { intent_base_mark_ = mark; }
  // The attach keeps the replica. Returns its intent bitmap, which the caller must reconcile. Requires
  // !is_known().
  SectorSet AdoptAsSource();
  // The attach commits without the replica. `source_intent` covers every replica that it has kept.
  void ExcludeAtAttach(const SectorSet& source_intent);
  // Keeps the write trackers of an in-sync `source` for the first resync. `initial_write_sequence` precedes
  // this mirror's first write.
  void AddSourceTrackers(const OpenState& source, uint64_t initial_write_sequence);

  // Deferred sectors.

  // They are copied after all if the `proven_sequence` of the next resync is below `required_sequence`, since
  // the replica may then be an old copy that lacks a write to them.
  void DeferSectors(const SectorSet& sectors, uint64_t required_sequence);
  // Ends the deferral in `range`, and returns the runs that it had.
  std::vector<ByteRange> TakeDeferredRuns(ByteRange range);
  std::optional<SectorSet> TakeDeferredSectors() { return std::exchange(deferred_sectors_, std::nullopt); }
  // The resync must copy `sectors`, and no other sector of their blocks.
  void AddMissedSectors(const SectorSet& sectors);

  // Writes and the resync.

  // Makes the difference known. The replica must receive every write after `last_write_sequence`.
  void StartResync(const OpenState& target, ByteRange volume_range, uint64_t last_write_sequence,
                   uint64_t proven_sequence = 0);
  void AddTrailingWrite() { ++trailing_write_count_; }
  void RemoveTrailingWrite();
  void AddDirtyRange(ByteRange range);
  // A guest's write to `range` is not sent to the replica. If that write fails, remove the range.
  void AddSupersededRange(ByteRange range) { superseded_sectors_.Add(range); }
  void RemoveSupersededRange(ByteRange range) { superseded_sectors_.Remove(range); }
  void AddDiscardedRange(ByteRange range) { discarded_blocks_.Add(range); }
  void AddDiscardedBlocks(const BlockSet& blocks) { discarded_blocks_.Add(blocks); }
  // Returns each run of dirty, discarded blocks once. Copying them frees space on the replica.
  std::optional<ByteRange> TakeDiscardedRun(uint64_t max_length);
  void AddUnverifiedRange(ByteRange range, uint64_t last_write_sequence);
  void AddUnverifiedBlocks(const BlockSet& blocks) { unverified_blocks_.Add(blocks); }
  // The current content of `range` has been sent to the replica. If that write fails, add the range again.
  void RecordSentRange(ByteRange range);
  void RecordComparison(ByteRange range, bool is_equal);
  void RecordEqualBlocks(const BlockSet& blocks) { unverified_blocks_.Remove(blocks); }
  // Makes the unverified `blocks` dirty.
  void SkipComparison(const BlockSet& blocks);
  // Replaces the disputed blocks within `range`.
  void SetDisputedBlocks(ByteRange range, const BlockSet& blocks);
  // Ends the dispute of the blocks that a guest has overwritten.
  void PruneDisputedBlocks() { disputed_blocks_.Intersect(dirty_blocks_); }
  void AddCopiedBytes(uint64_t byte_count) { copied_bytes_ += byte_count; }
  void RecordSourceFailure() { ++source_failure_count_; }
  void SetResyncOverdue(bool is_overdue) { is_resync_overdue_ = is_overdue; }
  void SetAwaitingAdmission(bool is_awaiting) { is_awaiting_admission_ = is_awaiting; }
  void RecordIntentClear(bool is_in_sync) { was_in_last_clear_ = is_in_sync; }
  void ResetCopiedBytes() { copied_bytes_ = 0; }

 private:
  bool AreIntentBitmapsValid(const OpenState& target) const;
  // Returns what the evidence from the attach requires the resync to compare or copy.
  SectorSet TakeResyncIntent(const OpenState& target, ByteRange volume_range, uint64_t proven_sequence);

  const uint64_t creation_sequence_;
  bool is_known_ = false;
  bool is_resync_overdue_ = false;
  bool is_awaiting_admission_ = false;
  std::optional<bool> was_in_last_clear_;
  BlockSet dirty_blocks_;
  SectorSet dirty_sectors_;  // The sectors of `dirty_blocks_` that may differ.
  SectorSet superseded_sectors_;
  BlockSet unverified_blocks_;
  BlockSet disputed_blocks_;
  BlockSet discarded_blocks_;
  std::optional<SectorSet> deferred_sectors_;
  uint64_t required_sequence_ = 0;  // See DeferSectors.
  uint64_t last_missed_sequence_ = 0;
  uint64_t trailing_write_count_ = 0;
  uint64_t copied_bytes_ = 0;
  uint64_t source_failure_count_ = 0;

  // Evidence from the attach. The first resync consumes it.
  std::optional<WriteMark> intent_base_mark_;
  SectorSet intent_;
  SectorSet source_intent_;
  std::vector<pb::WriteTracker> source_trackers_;
};

}  // namespace sidewinder
