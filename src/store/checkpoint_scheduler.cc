#include "store/checkpoint_scheduler.h"

namespace sidewinder {
namespace {

constexpr Duration kCheckpointDelay = 5s;
constexpr uint64_t kMinEpochSize = 16 * kMiB;
// Scattered first writes change many table pages. A longer epoch keeps their share of the writes small.
constexpr uint64_t kJournalBytesPerTableByte = 16;

}  // namespace

CheckpointScheduler::CheckpointScheduler(EventLoop& loop, StoreState& state, Journal& journal,
                                         const SequenceTracker& sequences, Task on_finished)
    : state_(state),
      journal_(journal),
      sequences_(sequences),
      on_finished_(std::move(on_finished)),
      timer_(loop) {}

void CheckpointScheduler::HandleChange() {
  has_changed_ = true;
  if (phase_ != Phase::kIdle) return WriteIfRecordsCompleted();
  if (IsEpochFull()) return StartCheckpoint();
  if (!timer_.IsPending()) timer_.Start(kCheckpointDelay, [this] { StartCheckpoint(); });
}

void CheckpointScheduler::ReclaimSpace() {
  if (phase_ != Phase::kIdle) return;
  if (journal_.GetEpochSize() > 0 || state_.checksums.NeedsPageWrites() ||
      state_.extents.allocator().NeedsCheckpoint())
    StartCheckpoint();
}

bool CheckpointScheduler::IsEpochFull() const {
  if (state_.checksums.NeedsPageWrites()) return true;
  const uint64_t size_limit =
      std::max(kMinEpochSize, kJournalBytesPerTableByte * state_.extents.table().GetDirtySize());
  return journal_.GetEpochSize() > std::min(size_limit, state_.layout.GetJournalSize() / 8);
}

void CheckpointScheduler::StartCheckpoint() {
  timer_.Cancel();
  has_changed_ = false;
  phase_ = Phase::kWaitingForRecords;
  options_ = {.journal_epoch = journal_.StartEpoch(), .applied_sequence = sequences_.GetLastSequence()};
  state_.extents.allocator().StartCheckpoint();
  WriteIfRecordsCompleted();
}

void CheckpointScheduler::WriteIfRecordsCompleted() {
  if (phase_ != Phase::kWaitingForRecords || sequences_.GetCompletedSequence() < options_.applied_sequence)
    return;
  phase_ = Phase::kWriting;
  journal_.SendConfirmations();  // Unlocks the cached blocks that the checkpoint must write.
  WriteCheckpoint(state_, options_, [this] { FinishCheckpoint(); });
}

void CheckpointScheduler::FinishCheckpoint() {
  state_.extents.allocator().FinishCheckpoint();
  journal_.ReleaseOldEpochs();
  phase_ = Phase::kIdle;
  has_changed_ |= AllocateReservedArea(state_);
  if (has_changed_) HandleChange();
  on_finished_();
}

}  // namespace sidewinder
