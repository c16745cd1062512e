#include "mirror/io/intent_cleaner.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kClearInterval = 5s;

}  // namespace

bool IntentCleaner::CanClear() const {
  const ReplicaSet& replicas = context_.replicas;
  return context_.writes.has_intent() && IsIdle() && replicas.IsFullyRedundant() &&
         replicas.GetMask(&Replica::IsReadable) == replicas.GetRequiredMask() &&
         context_.divergence.unreconciled_blocks().IsEmpty() &&
         write_path_.GetCompletedSequence() >= context_.writes.barrier_sequence();
}

void IntentCleaner::Advance() {
  if (!CanClear()) return;
  // Without checksums, only an exact intent tells a damaged sector from a write that was in flight.
  if (context_.writes.has_large_intent() &&
      (context_.replicas.GetInSyncMask() & context_.replicas.GetMask(&Replica::MayLackChecksums)) != 0)
    return ClearIntent();
  if (!clear_time_) clear_time_ = context_.clock.GetTime() + context_.AddJitter(kClearInterval);
  if (context_.clock.CheckDeadline(*clear_time_)) ClearIntent();
}

void IntentCleaner::ClearIntent() {
  if (!CanClear()) return;
  clear_time_.reset();
  context_.writes.RecordIntentClear(!write_path_.pending_writes().empty());
  const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
  for (Replica* replica : context_.replicas.Select())
    replica->difference.RecordIntentClear(replica->IsInSync());
  pb::ClearIntentRequest request;
  request.set_sequence(write_path_.GetCompletedSequence());
  *request.mutable_marks() = context_.replicas.GetMarks(in_sync_mask);
  for (Replica* replica : context_.replicas.Select(in_sync_mask)) {
    ++outstanding_count_;
    replica->link.Send({.type = FrameType::kClearIntent}, SerializeMessage(request),
                       [this](const FrameHeader&, const Frame& reply) {
                         if (!IsSuccessful(reply)) context_.writes.RecordIntent();
                         --outstanding_count_;
                       });
  }
}

}  // namespace sidewinder
