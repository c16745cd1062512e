#pragma once

#include <deque>
#include <functional>

#include "store/journal.h"
#include "store/mutation.h"

namespace sidewinder {

// Makes mutations durable and applies them. All disk writes start at once; only applying and acknowledging
// wait for the overlapping earlier mutations, so a hot block costs one disk round.
class MutationPipeline {
 public:
  // `on_applied` runs before the mutation's own callback.
  MutationPipeline(EventLoop& loop, StoreState& state, Journal& journal, SequenceTracker& sequences,
                   absl::AnyInvocable<void(const Mutation&)> on_applied);

  // Assigns the records their sequences, and pins their extents until they are applied.
  void SubmitMutation(Mutation mutation);

  // See Store::SetDeferredWorkHandler.
  void SetDeferredWorkHandler(std::function<void(uint64_t)> handler) {
    on_deferred_work_ = std::move(handler);
  }

  bool AcceptsDirectWrites() const { return unconfirmed_count_ < journal_.GetMaxUnconfirmedCount(); }
  const std::list<Mutation>& mutations() const { return mutations_; }
  const DurableRecordSet& durable_records() const { return durable_records_; }

 private:
  void StartDirectWrites(Mutation& mutation);
  void LockDirectData(const JournalRecord& record);
  void UnlockDirectData(const JournalRecord& record);
  void ConfirmRecord(const JournalRecord& record);
  AttemptCallback AddPendingWrite(Mutation& mutation);
  void HandleDurable(Mutation& mutation);
  void ApplyReadyMutations();
  void ApplyDeferredDiscards();
  void ApplyEntries(const Mutation& mutation);
  void ApplyMutation(Mutation& mutation);
  void FailMutation(Mutation& mutation, const absl::Status& status);

  StoreState& state_;
  Journal& journal_;
  SequenceTracker& sequences_;
  absl::AnyInvocable<void(const Mutation&)> on_applied_;
  std::function<void(uint64_t)> on_deferred_work_ = [](uint64_t) {};
  std::list<Mutation> mutations_;
  // Both hold durable mutations that have no predecessor.
  std::vector<Mutation*> ready_mutations_;
  std::deque<Mutation*> deferred_discards_;
  Timer discard_timer_;
  DurableRecordSet durable_records_;
  size_t unconfirmed_count_ = 0;
  absl::flat_hash_map<ExtentIndex, int> replacement_lock_counts_;  // Its unconfirmed records.
  uint64_t failure_count_ = 0;
};

}  // namespace sidewinder
