#include "store/checkpoint_scheduler.h"

namespace sidewinder {
namespace {

constexpr Duration kCheckpointDelay = 5s;
constexpr Duration kAwaitedCheckpointDelay = 200ms;  // Lets the merges of a disk share their checkpoints.
constexpr Duration kUnreadableRetryInterval = 5s;
constexpr uint64_t kMinEpochSize = 16 * kMiB;
constexpr uint64_t kMaxReplacedSize = 128 * kMiB;
// Scattered first writes change many table pages. A longer epoch keeps their share of the writes small.
constexpr uint64_t kJournalBytesPerTableByte = 16;

}  // namespace

CheckpointScheduler::CheckpointScheduler(EventLoop& loop, StoreState& state, Journal& journal,
                                         const SequenceTracker& sequences, RelocationPlanner& relocations,
                                         Task on_finished)
    : state_(state),
      journal_(journal),
      sequences_(sequences),
      relocations_(relocations),
      on_finished_(std::move(on_finished)),
      timer_(loop),
      retry_timer_(loop) {
  state_.checksums.SetChangeHandler([this] {
    HandleChange();
    ScheduleRetry();
  });
  ScheduleRetry();
}

void CheckpointScheduler::HandleChange() {
  if (!state_.read_only_error.ok()) return;
  has_changed_ = true;
  state_.checksums.StartPassIfDue();
  if (phase_ != Phase::kIdle) return WriteIfRecordsCompleted();
  if (IsEpochFull()) return StartCheckpoint();
  if (!timer_.IsPending()) timer_.Start(kCheckpointDelay, [this] { StartCheckpoint(); });
}

bool CheckpointScheduler::HasSpaceForData() const {
  const double progress = get_progress_ ? get_progress_() : 0;
  return journal_.GetFreeDataSize() > pacer_.GetWithheldSize(progress) && !state_.checksums.IsFull();
}

void CheckpointScheduler::ReclaimSpace() {
  if (phase_ != Phase::kIdle) return;
  if (journal_.GetEpochSize() > 0 || state_.extents.allocator().NeedsCheckpoint() ||
      relocations_.GetReplacementCount() > 0)
    StartCheckpoint();
}

void CheckpointScheduler::AwaitCheckpoint(Task task) {
  next_waiters_.push_back(std::move(task));
  if (phase_ == Phase::kIdle && next_waiters_.size() == 1)
    timer_.Start(kAwaitedCheckpointDelay, [this] { StartCheckpoint(); });
}

bool CheckpointScheduler::IsEpochFull() const {
  const uint64_t size_limit =
      std::max(kMinEpochSize, kJournalBytesPerTableByte * state_.extents.table().GetDirtySize());
  // Replaced extents wait for a checkpoint as segments do, but cost no write-back.
  const uint64_t replaced_size =
      (relocations_.GetReleasedCount() - earlier_released_count_) * state_.layout.extent_size;
  const uint64_t journal_size = state_.layout.GetJournalSize();
  return journal_.GetEpochSize() > std::min(size_limit, journal_size / 8) ||
         replaced_size > std::min(kMaxReplacedSize, journal_size / 4);
}

void CheckpointScheduler::StartCheckpoint() {
  timer_.Cancel();
  phase_ = Phase::kWaitingForRecords;
  waiters_ = std::exchange(next_waiters_, {});
  options_ = {.journal_epoch = journal_.StartEpoch(), .applied_sequence = sequences_.GetLastSequence()};
  pacer_ = JournalPacer(journal_.GetFreeDataSize(), journal_.GetUsedSize());
  relocations_.CancelIdleRelocations();
  has_changed_ = relocations_.GetReplacementCount() > 0;  // The next checkpoint may have to cancel them.
  earlier_released_count_ = relocations_.GetReleasedCount();
  state_.extents.allocator().StartCheckpoint();
  WriteIfRecordsCompleted();
}

void CheckpointScheduler::WriteIfRecordsCompleted() {
  if (phase_ != Phase::kWaitingForRecords || sequences_.GetCompletedSequence() < options_.applied_sequence)
    return;
  phase_ = Phase::kWriting;
  journal_.SendConfirmations();  // Unlocks the cached blocks that the checkpoint must write.
  get_progress_ = WriteCheckpoint(state_, options_, [this] { FinishCheckpoint(); });
}

void CheckpointScheduler::FinishCheckpoint() {
  get_progress_ = nullptr;
  pacer_ = {};
  state_.extents.allocator().FinishCheckpoint();
  journal_.ReleaseOldEpochs();
  phase_ = Phase::kIdle;
  has_changed_ |= AllocateReservedArea(state_);
  std::vector<Task> waiters = std::exchange(waiters_, {});
  if (!next_waiters_.empty()) timer_.Start(kAwaitedCheckpointDelay, [this] { StartCheckpoint(); });
  if (has_changed_) HandleChange();
  ScheduleRetry();
  for (Task& waiter : waiters) waiter();
  on_finished_();
}

void CheckpointScheduler::ScheduleRetry() {
  if (retry_timer_.IsPending() || ListSuspectRanges(state_).empty()) return;
  on_damage_();
  retry_timer_.Start(kUnreadableRetryInterval, [this] {
    state_.cache.RetryUnreadableBlocks();
    state_.checksums.RetryRetainedPages();
    ScheduleRetry();
  });
}

}  // namespace sidewinder
