#pragma once

#include "store/checkpoint.h"
#include "store/journal.h"
#include "store/journal_pacer.h"
#include "store/relocation_planner.h"

namespace sidewinder {

// Decides when a mounted store writes a checkpoint. No request waits for one unless space is short.
class CheckpointScheduler {
 public:
  // `on_finished` runs after each checkpoint.
  CheckpointScheduler(EventLoop& loop, StoreState& state, Journal& journal, const SequenceTracker& sequences,
                      RelocationPlanner& relocations, Task on_finished);

  // See Store::SetDamageHandler.
  void SetDamageHandler(Task handler) { on_damage_ = std::move(handler); }
  // Call after each change of the state.
  void HandleChange();
  // False while the space that checkpoints free is short. It returns in small steps as they progress.
  bool HasSpaceForData() const;
  // Starts a checkpoint now, if none is running and it would free journal space or extents.
  void ReclaimSpace();
  // Runs `task` after a checkpoint that starts after the call.
  void AwaitCheckpoint(Task task);
  // Repeats the write-back of retained blocks and checksum pages for as long as there are any.
  void ScheduleRetry();

 private:
  enum class Phase : uint8_t { kIdle, kWaitingForRecords, kWriting };

  bool IsEpochFull() const;
  void StartCheckpoint();
  void WriteIfRecordsCompleted();
  void FinishCheckpoint();

  StoreState& state_;
  Journal& journal_;
  const SequenceTracker& sequences_;
  RelocationPlanner& relocations_;
  Task on_finished_;
  Task on_damage_ = [] {};
  std::vector<Task> next_waiters_;  // See AwaitCheckpoint.
  std::vector<Task> waiters_;       // Of the running checkpoint.
  Timer timer_;
  Timer retry_timer_;
  Phase phase_ = Phase::kIdle;
  CheckpointOptions options_;
  CheckpointProgress get_progress_;  // Null unless the phase is kWriting.
  JournalPacer pacer_;
  bool has_changed_ = false;             // Since the last checkpoint started.
  uint64_t earlier_released_count_ = 0;  // At that time.
};

}  // namespace sidewinder
