#include "store/mutation_pipeline.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

// Discarding 1 GiB of data takes about 2 ms. A whole volume at once would block the event loop for longer
// than the stall timeout.
constexpr uint64_t kDiscardBytesPerIteration = kGiB;
constexpr uint64_t kMaxImmediateDiscardSize = kMiB;

bool IsLargeDiscard(const Mutation& mutation) {
  return mutation.entries.front().record.IsDiscard() && mutation.range.length > kMaxImmediateDiscardSize;
}

// The device work that the applied mutations have left to write-back, checksum passes and checkpoints.
uint64_t GetDeferredSize(StoreState& state) {
  return state.cache.GetUnwrittenSize() + state.checksums.GetNextPassSize() +
         state.extents.table().GetDirtySize();
}

}  // namespace

MutationPipeline::MutationPipeline(EventLoop& loop, StoreState& state, Journal& journal,
                                   SequenceTracker& sequences,
                                   absl::AnyInvocable<void(const Mutation&)> on_applied)
    : state_(state),
      journal_(journal),
      sequences_(sequences),
      on_applied_(std::move(on_applied)),
      discard_timer_(loop) {}

void MutationPipeline::SubmitMutation(Mutation new_mutation) {
  Mutation& mutation = mutations_.emplace_back(std::move(new_mutation));
  mutation.position = std::prev(mutations_.end());
  mutation.earlier_attempt_count = state_.disk.GetAttemptCount();
  if (mutation.range.Overlaps(kMetadataRange)) ++mutation.handle->metadata_mutation_count;
  mutation.handle->order.AddWrite(mutation.range, &mutation, [&](Mutation& predecessor) {
    predecessor.successors.push_back(&mutation);
    ++mutation.predecessor_count;
    mutation.failure_number = std::max(mutation.failure_number, predecessor.failure_number);
  });
  for (JournalEntry& entry : mutation.entries) {
    entry.record.sequence = sequences_.AllocateSequence();
    if (entry.record.NamesExtent()) state_.extents.PinExtent(entry.record.extent);
    if (entry.record.type == RecordType::kStagedWrite) state_.extents.PinExtent(entry.record.operand);
    if (entry.record.IsDirect()) LockDirectData(entry.record);
    journal_.AppendEntry(entry, mutation.traffic_class, AddPendingWrite(mutation));
  }
  if (!mutation.writes_records_first) StartDirectWrites(mutation);
}

void MutationPipeline::StartDirectWrites(Mutation& mutation) {
  for (const JournalEntry& entry : mutation.entries) {
    if (!entry.record.IsDirect()) continue;
    state_.disk.Write(entry.record.GetDirectRange(state_.layout).end() - entry.payload.size(),
                      {entry.payload}, Durability::kDurable, mutation.traffic_class,
                      AddPendingWrite(mutation));
  }
}

// Until it is confirmed, replay accepts a direct record only if its data is intact.
void MutationPipeline::LockDirectData(const JournalRecord& record) {
  ++unconfirmed_count_;
  if (!record.HasReplacement()) return state_.cache.LockRange(record.GetDiskRange(state_.layout));
  if (replacement_lock_counts_[record.GetDirectExtent()]++ == 0)
    state_.cache.LockRange(state_.layout.GetExtentRange(record.GetDirectExtent()));
}

void MutationPipeline::UnlockDirectData(const JournalRecord& record) {
  --unconfirmed_count_;
  if (!record.HasReplacement()) return state_.cache.UnlockRange(record.GetDiskRange(state_.layout));
  if (--replacement_lock_counts_[record.GetDirectExtent()] > 0) return;
  replacement_lock_counts_.erase(record.GetDirectExtent());
  state_.cache.UnlockRange(state_.layout.GetExtentRange(record.GetDirectExtent()));
}

AttemptCallback MutationPipeline::AddPendingWrite(Mutation& mutation) {
  ++mutation.pending_write_count;
  return [this, &mutation](const absl::Status& status) {
    if (!status.ok()) return FailMutation(mutation, status);
    if (--mutation.pending_write_count > 0) return;
    if (std::exchange(mutation.writes_records_first, false)) return StartDirectWrites(mutation);
    HandleDurable(mutation);
  };
}

void MutationPipeline::ConfirmRecord(const JournalRecord& record) {
  durable_records_.AddRecord(record.sequence);
  if (!record.IsDirect()) return;
  journal_.AppendConfirmation(record.sequence, RunOnSuccess([this, record] { UnlockDirectData(record); }));
}

// A relocation includes the data of the staged writes before it, so it is durable only once it is applied.
void MutationPipeline::HandleDurable(Mutation& mutation) {
  for (const JournalEntry& entry : mutation.entries) {
    if (entry.record.type != RecordType::kRelocation) ConfirmRecord(entry.record);
  }
  if (mutation.predecessor_count > 0) return;
  ready_mutations_.push_back(&mutation);
  ApplyReadyMutations();
}

void MutationPipeline::ApplyReadyMutations() {
  // ApplyMutation appends successors, which would invalidate an iterator.
  for (size_t index = 0; index < ready_mutations_.size();) {
    Mutation* mutation = ready_mutations_[index++];
    IsLargeDiscard(*mutation) ? deferred_discards_.push_back(mutation) : ApplyMutation(*mutation);
  }
  ready_mutations_.clear();
  if (!deferred_discards_.empty() && !discard_timer_.IsPending())
    discard_timer_.Start(0s, [this] { ApplyDeferredDiscards(); });
  state_.cache.StartWriteBack();
}

void MutationPipeline::ApplyDeferredDiscards() {
  for (uint64_t byte_count = 0; !deferred_discards_.empty() && byte_count < kDiscardBytesPerIteration;
       deferred_discards_.pop_front()) {
    Mutation& discard = *deferred_discards_.front();
    byte_count += kMaxImmediateDiscardSize;
    state_.extents.ForEachExtent(discard.entries.front().record.layer_number, discard.range,
                                 [&](ByteRange part, ExtentIndex) { byte_count += part.length; });
    ApplyMutation(discard);
  }
  ApplyReadyMutations();
}

void MutationPipeline::ApplyEntries(const Mutation& mutation) {
  const uint64_t old_unwritten_size = state_.cache.GetUnwrittenSize();
  const uint64_t old_deferred_size = GetDeferredSize(state_);
  for (const JournalEntry& entry : mutation.entries) {
    if (entry.record.type == RecordType::kRelocation) ConfirmRecord(entry.record);
    ApplyEntry(state_, entry);
    if (entry.record.type == RecordType::kStagedWrite) state_.extents.UnpinExtent(entry.record.operand);
    if (entry.record.NamesExtent()) state_.extents.UnpinExtent(entry.record.extent);
    sequences_.RecordCompletion(entry.record.sequence);
  }
  if (mutation.traffic_class != TrafficClass::kBackground) return;
  // A batch of several seconds' write-back would exceed the limit of one.
  if (state_.cache.GetUnwrittenSize() > old_unwritten_size) state_.cache.ExpediteWriteBack();
  if (const uint64_t size = GetDeferredSize(state_); size > old_deferred_size)
    on_deferred_work_(size - old_deferred_size);
}

void MutationPipeline::ApplyMutation(Mutation& mutation) {
  ApplyEntries(mutation);
  mutation.handle->order.RemoveWrite(mutation.range, &mutation);
  for (Mutation* successor : mutation.successors) {
    if (--successor->predecessor_count == 0 && successor->pending_write_count == 0) {
      ready_mutations_.push_back(successor);
    }
  }
  if (!mutation.callback) --mutation.handle->failed_mutation_count;
  if (mutation.range.Overlaps(kMetadataRange)) --mutation.handle->metadata_mutation_count;
  on_applied_(mutation);
  StatusCallback callback = std::move(mutation.callback);
  mutations_.erase(mutation.position);
  if (callback) callback(absl::OkStatus());
}

// Reports the error for `mutation` and everything that waits for it. All of them stay in the pipeline.
void MutationPipeline::FailMutation(Mutation& mutation, const absl::Status& status) {
  mutation.failure_number = ++failure_count_;
  std::vector<Mutation*> failed_mutations{&mutation};
  for (size_t index = 0; index < failed_mutations.size(); ++index) {
    for (Mutation* successor : failed_mutations[index]->successors) {
      if (std::exchange(successor->failure_number, failure_count_) == failure_count_) continue;
      CountRareBranch("store.predecessor_failed");
      failed_mutations.push_back(successor);
    }
  }
  for (Mutation* failed_mutation : failed_mutations) {
    if (!failed_mutation->callback || !state_.disk.IsErrorNewerThan(failed_mutation->earlier_attempt_count))
      continue;
    ++failed_mutation->handle->failed_mutation_count;
    std::exchange(failed_mutation->callback, nullptr)(status);
  }
}

}  // namespace sidewinder
