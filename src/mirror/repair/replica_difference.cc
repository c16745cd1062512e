#include "mirror/repair/replica_difference.h"

#include "base/check.h"
#include "base/coverage.h"
#include "mirror/repair/progress_recorder.h"
#include "protocol/messages.h"

namespace sidewinder {

uint64_t ReplicaDifference::GetRemainingByteCount() const {
  BlockSet compared_blocks = unverified_blocks_.Clone();
  compared_blocks.Add(source_intent_.GetBlocks());
  return dirty_blocks_.GetUnionByteCount(compared_blocks);
}

ReplicaDifference::SectorState ReplicaDifference::GetSectorState(uint64_t offset) const {
  if (!dirty_sectors_.Contains(offset) && !unverified_blocks_.Overlaps({offset, kSectorSize}))
    return SectorState::kCurrent;
  return superseded_sectors_.Contains(offset) ? SectorState::kSuperseded : SectorState::kUnknown;
}

void ReplicaDifference::SetIntentRanges(std::span<const ByteRange> ranges) {
  if (is_known_) return;
  intent_ = {};
  for (const ByteRange range : ranges) intent_.Add(range);
}

SectorSet ReplicaDifference::AdoptAsSource() {
  SW_CHECK(!is_known_);
  is_known_ = true;
  deferred_sectors_.reset();
  source_intent_ = {};
  return std::exchange(intent_, {});
}

void ReplicaDifference::ExcludeAtAttach(const SectorSet& source_intent) {
  source_intent_.Add(source_intent);
  is_known_ = false;
}

void ReplicaDifference::AddSourceTrackers(const OpenState& source, uint64_t initial_write_sequence) {
  if (creation_sequence_ > initial_write_sequence) return;
  std::ranges::copy(source.reply().write_trackers(), std::back_inserter(source_trackers_));
}

bool ReplicaDifference::AreIntentBitmapsValid(const OpenState& target) const {
  if (!intent_base_mark_) return false;
  return intent_base_mark_->mount_id == 0 ? target.reply().intent_base_marks().empty()
                                          : IsMarkCovered(*intent_base_mark_, target.mount_history());
}

void ReplicaDifference::DeferSectors(const SectorSet& sectors, uint64_t required_sequence) {
  if (!deferred_sectors_) deferred_sectors_.emplace();
  deferred_sectors_->Add(sectors);
  required_sequence_ = std::max(required_sequence_, required_sequence);
}

std::vector<ByteRange> ReplicaDifference::TakeDeferredRuns(ByteRange range) {
  if (!deferred_sectors_) return {};
  std::vector<ByteRange> runs = deferred_sectors_->GetRuns(range);
  if (!runs.empty()) deferred_sectors_->Remove(range);
  return runs;
}

void ReplicaDifference::AddMissedSectors(const SectorSet& sectors) {
  if (!is_known_) return source_intent_.Add(sectors);
  dirty_sectors_.Add(sectors);
  dirty_blocks_.Add(sectors.GetBlocks());
}

SectorSet ReplicaDifference::TakeResyncIntent(const OpenState& target, ByteRange volume_range,
                                              uint64_t proven_sequence) {
  SectorSet intent = std::exchange(source_intent_, {});
  if (!is_known_ && !AreIntentBitmapsValid(target)) {
    CountRareBranch("mirror.full_comparison");
    intent.Add(volume_range);
    deferred_sectors_.reset();
  }
  if (proven_sequence < std::exchange(required_sequence_, 0) && deferred_sectors_)
    intent.Add(*TakeDeferredSectors());
  const auto last_writes = DecodeRanges(target.reply().last_write_ranges());
  if (!is_known_ && deferred_sectors_ && target.reply().has_last_write_ranges() && last_writes.ok()) {
    deferred_sectors_->Add(std::exchange(intent_, {}));
    for (const ByteRange range : *last_writes) intent.Add(range);
  }
  intent.Add(std::exchange(intent_, {}));
  if (deferred_sectors_ && deferred_sectors_->IsEmpty()) deferred_sectors_.reset();
  return intent;
}

void ReplicaDifference::StartResync(const OpenState& target, ByteRange volume_range,
                                    uint64_t last_write_sequence, uint64_t proven_sequence) {
  SectorSet intent = TakeResyncIntent(target, volume_range, proven_sequence);
  BlockSet blocks = intent.GetBlocks();
  const BlockSet resynced_blocks = FindResyncedBlocks(target, std::exchange(source_trackers_, {}));
  if (!resynced_blocks.IsEmpty()) {
    CountRareBranch("mirror.resync_progress_used");
    // Not from the member sets, which hold what the replica has missed since the attach.
    blocks.Remove(resynced_blocks);
  }
  BlockSet partial_blocks = blocks.Clone();
  partial_blocks.Remove(intent.whole_blocks());
  // The other sectors of those blocks stay kCurrent.
  intent.Intersect(partial_blocks);
  dirty_sectors_.Add(intent);
  dirty_blocks_.Add(partial_blocks);
  blocks.Remove(partial_blocks);
  unverified_blocks_.Add(blocks);
  last_missed_sequence_ = last_write_sequence;
  is_awaiting_admission_ = false;
  is_known_ = true;
}

void ReplicaDifference::RemoveTrailingWrite() {
  SW_CHECK(trailing_write_count_ > 0);
  --trailing_write_count_;
}

void ReplicaDifference::AddDirtyRange(ByteRange range) {
  dirty_blocks_.Add(range);
  dirty_sectors_.Add(range);
  if (deferred_sectors_) deferred_sectors_->Remove(range);
}

std::optional<ByteRange> ReplicaDifference::TakeDiscardedRun(uint64_t max_length) {
  while (const std::optional<ByteRange> run = discarded_blocks_.FindRun(0, max_length)) {
    const std::optional<ByteRange> dirty_run = dirty_blocks_.FindRun(run->offset, max_length);
    if (dirty_run && dirty_run->Overlaps(*run)) {
      const ByteRange range = dirty_run->Intersect(*run);
      discarded_blocks_.Remove(ByteRange{0, range.end()});
      return range;
    }
    discarded_blocks_.Remove(ByteRange{0, dirty_run ? dirty_run->offset : kMaxVolumeSize});
  }
  return std::nullopt;
}

void ReplicaDifference::RecordSentRange(ByteRange range) {
  dirty_blocks_.Remove(range);
  dirty_sectors_.Remove(range);
  superseded_sectors_.Remove(range);
}

void ReplicaDifference::AddUnverifiedRange(ByteRange range, uint64_t last_write_sequence) {
  unverified_blocks_.Add(range);
  last_missed_sequence_ = last_write_sequence;
}

void ReplicaDifference::RecordComparison(ByteRange range, bool is_equal) {
  SW_CHECK(is_known_);
  unverified_blocks_.Remove(range);
  is_equal ? superseded_sectors_.Remove(range) : AddDirtyRange(range);
}

void ReplicaDifference::SkipComparison(const BlockSet& blocks) {
  dirty_blocks_.Add(blocks);
  dirty_sectors_.Add(blocks);
  unverified_blocks_.Remove(blocks);
}

void ReplicaDifference::SetDisputedBlocks(ByteRange range, const BlockSet& blocks) {
  disputed_blocks_.Remove(range);
  disputed_blocks_.Add(blocks);
}

}  // namespace sidewinder
