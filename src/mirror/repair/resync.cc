#include "mirror/repair/resync.h"

#include "base/coverage.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kWriteCheckInterval = 10ms;

}  // namespace

bool Resync::CanStart(const MirrorContext& context, const Replica& replica) {
  return replica.role() == ReplicaRole::kStale && replica.IsUsable() && replica.CanRejoin() &&
         (context.replicas.GetSurplusMask() & replica.mask()) == 0;
}

Resync::Resync(MirrorContext& context, WritePath& write_path, Membership& membership, Replica& target)
    : context_(context),
      write_path_(write_path),
      membership_(membership),
      target_(target),
      copier_(context, write_path, target),
      progress_recorder_(context, write_path, target) {
  DetermineDifference();
  target_.last_missed_sequence = context_.last_write_sequence;
  context_.RecordMark(target_, target_.mount_history.back());
  membership_.StartResync(target_);
}

void Resync::DetermineDifference() {
  BlockSet blocks = std::exchange(target_.source_intent_blocks, {});
  if (!std::exchange(target_.is_difference_known, true)) {
    const std::optional<WriteMark>& base_mark = target_.intent_base_mark;
    const bool are_bitmaps_valid =
        base_mark && (base_mark->mount_id == 0 ? target_.open_reply.intent_base_marks().empty()
                                               : IsMarkCovered(*base_mark, target_.mount_history));
    if (!are_bitmaps_valid) {
      CountRareBranch("mirror.full_comparison");
      blocks.Add(context_.GetVolumeRange());
    }
    blocks.Add(std::exchange(target_.intent_blocks, {}));
  }
  const BlockSet resynced_blocks = FindResyncedBlocks(target_, std::exchange(target_.source_trackers, {}));
  if (!resynced_blocks.IsEmpty()) {
    CountRareBranch("mirror.resync_progress_used");
    // Not from the target's own sets, which hold what it has missed since the attach.
    blocks.Remove(resynced_blocks);
  }
  target_.unverified_blocks.Add(blocks);
}

void Resync::Advance() {
  if (target_.role() == ReplicaRole::kTarget) {
    if (!target_.CanRejoin() || (context_.replicas.GetSurplusMask() & target_.mask()) != 0)
      return membership_.CancelResync(target_);
    if (!PrepareComparison()) return;
    if (comparison_ || !target_.dirty_blocks.IsEmpty() || !copier_.IsIdle()) return TransferBlocks();
    StartJoining();
  }
  // A single source may be unable to write or read those blocks, but as a target the replica gets copies of
  // them.
  if (std::has_single_bit(context_.replicas.GetInSyncMask()) && !context_.unreconciled_blocks.IsEmpty())
    membership_.CancelResync(target_);
  // A guest write makes its blocks clean when it is sent, so the target is current only once those writes are
  // stored, or, if they failed, reconciled.
  if (target_.role() == ReplicaRole::kJoining && CheckWritesCompleted(join_sequence_) &&
      target_.trailing_write_count == 0 && context_.unreconciled_blocks.IsEmpty()) {
    membership_.ProposeRejoin(target_);
  }
}

bool Resync::CheckWritesCompleted(uint64_t sequence) {
  if (write_path_.GetCompletedSequence() >= sequence) return true;
  context_.clock.WakeAfter(kWriteCheckInterval);
  return false;
}

bool Resync::PrepareComparison() {
  if (comparison_ && (comparison_->IsInterrupted() || comparison_->IsFinished())) comparison_.reset();
  if (!comparison_) {
    if (target_.unverified_blocks.IsEmpty()) return true;
    // A comparison could overtake an outdated copy on the target.
    if (!copier_.IsIdle()) return false;
    const ReplicaMask source_mask = std::bit_floor(context_.replicas.GetMask(&Replica::IsReadable));
    if (source_mask == 0 || !CheckWritesCompleted(target_.last_missed_sequence)) return false;
    is_comparison_prepared_ = false;
    comparison_.emplace(context_, write_path_, source_mask | target_.mask(),
                        target_.unverified_blocks.Clone(),
                        [this](ByteRange range, Comparison::Outcome outcome) {
                          target_.unverified_blocks.Remove(range);
                          if (Comparison::IsEqual(outcome)) return;
                          target_.dirty_blocks.Add(range);
                          copier_.StartCopies();
                        });
  }
  if (!comparison_->HasAllocation()) return false;
  if (!std::exchange(is_comparison_prepared_, true)) {
    // Copying these at once reads them once, where hashing first would read them twice.
    const BlockSet blocks = comparison_->ExtractPartlyAllocatedBlocks();
    target_.dirty_blocks.Add(blocks);
    target_.unverified_blocks.Remove(blocks);
    context_.clock.WakeNow();
  }
  return true;
}

void Resync::TransferBlocks() {
  if (admission_ == Admission::kGranted) {
    if (comparison_) comparison_->StartHashing();
    copier_.StartCopies();
    progress_recorder_.Advance();
  } else if (admission_ == Admission::kNone) {
    admission_ = Admission::kRequested;
    pb::AcquireResyncRequest request;
    request.set_remaining_bytes(target_.GetResyncByteCount());
    target_.link.Send({.type = FrameType::kAcquireResync}, SerializeMessage(request),
                      admission_scope_.Bind([this](const FrameHeader&, const Frame& reply) {
                        admission_ = IsSuccessful(reply) ? Admission::kGranted : Admission::kNone;
                        context_.clock.WakeNow();
                      }));
  }
}

void Resync::StartJoining() {
  if (std::exchange(admission_, Admission::kNone) != Admission::kNone) {
    admission_scope_.Reset();
    target_.link.Send({.type = FrameType::kReleaseResync}, {}, [](const FrameHeader&, const Frame&) {});
  }
  if (target_.recent_ejection_count > 1) {
    const Duration delay = GetBackoffDelay(2s, target_.recent_ejection_count - 2, 60s);
    if (!context_.clock.CheckDeadline(target_.last_ejection_time + delay)) return;
  }
  if (target_.link.IsStalled() || target_.link.GetWriteServiceTime() > kHealthyLatency) {
    return context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
  }
  Membership::StartJoining(target_);
  join_sequence_ = context_.last_write_sequence;
}

}  // namespace sidewinder
