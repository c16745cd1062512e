#include "mirror/io/write_path.h"

#include "base/coverage.h"
#include "base/refusal.h"
#include "mirror/detection/timing.h"

namespace sidewinder {

FrameHeader MakeWriteHeader(ByteRange range, const Buffer& data, uint64_t sequence, bool is_unreadable) {
  return {.type = data.empty() ? FrameType::kWriteZeroes : FrameType::kWrite,
          .flags = is_unreadable ? kChecksumFlag : uint8_t{0},
          .offset = range.offset,
          .length = range.length,
          .sequence = sequence};
}

void WritePath::Submit(ByteRange range, Buffer data, MonotonicTime arrival_time, StatusCallback callback,
                       WriteOrigin origin, bool is_unreadable) {
  if (!context_.writes.has_intent())
    context_.clock.WakeAfter(ReplicaLink::kOverdueAge);  // For IntentCleaner.
  const bool had_large_intent = context_.writes.has_large_intent();
  const uint64_t sequence = context_.writes.AllocateSequence(range.length);
  if (context_.writes.has_large_intent() != had_large_intent) context_.clock.WakeNow();
  const bool reconciles_blocks = context_.divergence.unreconciled_blocks().Overlaps(range);
  if (reconciles_blocks) {
    context_.divergence.RecordReconciledRange(range);
    context_.writes.RaiseBarrier();
  }
  if (!context_.divergence.disputed_blocks().IsEmpty()) context_.divergence.EndDispute(range);
  std::erase_if(captures_, [](const auto& capture) { return capture.expired(); });
  for (const auto& capture : captures_)
    is_unreadable ? capture.lock()->RecordFailedWrite(range) : capture.lock()->AddWrite(range, data);

  const FrameHeader header = MakeWriteHeader(range, data, sequence, is_unreadable);
  ReplicaMask recipient_mask = 0;
  for (Replica* replica : context_.replicas.Select()) {
    if (replica->IsRequired()) {
      if (replica->IsUsable()) {
        SendWrite(*replica, header, data);
      } else if (origin == WriteOrigin::kGuest) {
        replica->difference.AddSupersededRange(range);
      }
    } else if (replica->role() == ReplicaRole::kTarget && !replica->difference.is_awaiting_admission() &&
               replica->link.HasCredit(header)) {
      replica->difference.RecordSentRange(range);
      SendWrite(*replica, header, data);
    } else {
      context_.divergence.RecordMissedWrite(*replica, range);
      if (origin == WriteOrigin::kGuest) replica->difference.AddSupersededRange(range);
      if (data.empty()) replica->difference.AddDiscardedRange(range);
      continue;
    }
    recipient_mask |= replica->mask();
  }
  // A write that takes the place of a reconciliation or a copy leaves a difference even if it is refused.
  const bool replaces_repair =
      reconciles_blocks || (recipient_mask & ~context_.replicas.GetRequiredMask()) != 0;
  pending_writes_.Append(sequence, std::make_unique<PendingWrite>(PendingWrite{
                                       .sequence = sequence,
                                       .range = range,
                                       .data = std::move(data),
                                       .origin = origin,
                                       .is_unreadable = is_unreadable,
                                       .submit_time = context_.clock.GetTime(),
                                       .arrival_time = arrival_time,
                                       .unanswered_mask = recipient_mask,
                                       .unrefused_mask = replaces_repair ? kAllReplicasMask : recipient_mask,
                                       .callback = std::move(callback)}));
  context_.clock.WakeUnlessAnswered(context_.clock.GetTime() + ReplicaLink::kOverdueAge);
}

void WritePath::SubmitRewrite(ByteRange range, Buffer data, MonotonicTime arrival_time, WriteOrigin origin,
                              ReplicaMask optional_mask) {
  // The data may stem from a pending write, which can still fail.
  for (const PendingWrite* earlier : FindOverlappingWrites(range)) optional_mask &= earlier->optional_mask;
  Submit(
      range, std::move(data), arrival_time, [](const absl::Status&) {}, origin);
  pending_writes_.Find(context_.writes.last_sequence())->optional_mask = optional_mask;
}

void WritePath::SubmitPaced(ByteRange range, Buffer data, MonotonicTime arrival_time,
                            StatusCallback callback) {
  if (held_writes_.empty() && !pacer_.MustHold(MakeWriteHeader(range, data, 0), arrival_time, held_bytes_,
                                               {.in_flight = pending_writes_.size()}))
    return Submit(range, std::move(data), arrival_time, std::move(callback));
  held_bytes_ += data.size();
  held_writes_.push_back({range, std::move(data), arrival_time, std::move(callback)});
}

void WritePath::ReleaseHeldWrites() {
  while (!held_writes_.empty()) ReleaseOldestHeldWrite();
}

void WritePath::ReleaseDueWrites() {
  while (!held_writes_.empty()) {
    const HeldWrite& write = held_writes_.front();
    if (pacer_.MustHold(MakeWriteHeader(write.range, write.data, 0), write.arrival_time, held_bytes_,
                        {.held = held_writes_.size(), .in_flight = pending_writes_.size()}))
      return;
    ReleaseOldestHeldWrite();
  }
}

void WritePath::ReleaseOldestHeldWrite() {
  HeldWrite write = std::move(held_writes_.front());
  held_writes_.pop_front();
  held_bytes_ -= write.data.size();
  Submit(write.range, std::move(write.data), write.arrival_time, std::move(write.callback));
}

void WritePath::SendWrite(Replica& replica, const FrameHeader& header, const Buffer& data) {
  replica.link.Send(header, data, [this, &replica](const FrameHeader& request, const Frame& reply) {
    HandleReply(replica, request, reply);
  });
}

void WritePath::ResendWrites(Replica& replica) {
  for (auto& [sequence, write] : pending_writes_) {
    if ((write->unanswered_mask & replica.mask()) == 0) continue;
    write->unrefused_mask = kAllReplicasMask;
    CountRareBranch("mirror.write_resent");
    replica.difference.RemoveSupersededRange(write->range);
    const auto is_stored = [&](const PendingWrite* later) {
      return ((later->unanswered_mask | later->failed_mask) & replica.mask()) == 0;
    };
    if (write->is_reordered) {
      SendMergedWrite(*write, replica, is_stored);
    } else {
      SendWrite(replica, MakeWriteHeader(write->range, write->data, sequence, write->is_unreadable),
                write->data);
    }
  }
}

void WritePath::RetryFailedWrites() {
  if (!std::exchange(may_have_failed_writes_, false)) return;
  const ReplicaSet& replicas = context_.replicas;
  const ReplicaMask recovered_mask =
      replicas.GetMask(&Replica::IsReadable) & ~replicas.GetMask(&Replica::is_failing_writes);
  for (auto& [sequence, write] : pending_writes_) {
    if (write->failed_mask == 0) continue;
    may_have_failed_writes_ = true;
    // A peer that is full too refuses the write soon, and only a retry would leave its range unreconciled.
    if (absl::IsResourceExhausted(write->error) &&
        !context_.clock.CheckDeadline(write->submit_time + kHealthyLatency))
      continue;
    // Once a replica has stored the write, an ejection completes it.
    const ReplicaMask peer_mask = replicas.GetInSyncMask() & ~write->failed_mask;
    if ((peer_mask & write->unanswered_mask) == 0 || (peer_mask & ~write->unanswered_mask) != 0) continue;
    for (Replica* replica : replicas.Select(write->failed_mask & recovered_mask))
      RetryWrite(*write, *replica);
  }
}

void WritePath::RetryWrite(PendingWrite& write, Replica& replica) {
  auto later_writes = FindOverlappingWrites(write.range);
  later_writes.erase(later_writes.begin(), std::ranges::find(later_writes, &write) + 1);
  const auto is_overwritten = [&](const PendingWrite* later) {
    return (later->failed_mask & replica.mask()) == 0;
  };
  const bool overwrites_later_write = std::ranges::any_of(later_writes, is_overwritten);
  if (overwrites_later_write) {
    CountRareBranch("mirror.retry_includes_later_write");
    write.is_reordered = true;
    for (PendingWrite* later : later_writes) {
      later->is_reordered = true;
      later->unrefused_mask = kAllReplicasMask;
    }
  }
  CountRareBranch("mirror.failed_write_retried");
  write.failed_mask &= ~replica.mask();
  write.unanswered_mask |= replica.mask();
  write.unrefused_mask = kAllReplicasMask;
  if (overwrites_later_write) return SendMergedWrite(write, replica, is_overwritten);
  SendWrite(replica, MakeWriteHeader(write.range, write.data, write.sequence, write.is_unreadable),
            write.data);
}

std::vector<WritePath::WritePart> WritePath::ListLaterParts(const PendingWrite& write,
                                                            WriteFilter is_included) {
  const auto overlapping_writes = FindOverlappingWrites(write.range);
  RangeSet remaining_ranges({&write.range, 1});
  std::vector<WritePart> parts;
  for (auto entry = overlapping_writes.rbegin(); *entry != &write && !remaining_ranges.IsEmpty(); ++entry) {
    const PendingWrite& later = **entry;
    if (!is_included(&later)) continue;
    for (const ByteRange run : remaining_ranges.GetRuns(later.range))
      parts.push_back({run, later.data.empty()
                                ? Buffer()
                                : later.data.Slice(run.offset - later.range.offset, run.length)});
    remaining_ranges.Remove(later.range);
  }
  return parts;
}

void WritePath::SendMergedWrite(const PendingWrite& write, Replica& replica, WriteFilter is_included) {
  std::vector<WritePart> parts = ListLaterParts(write, is_included);
  Buffer data = write.data;
  if (!parts.empty()) {
    if (write.range.length > kMaxDataLength) return SendSplitDiscard(write, replica, std::move(parts));
    WriteCapture capture(write.range);
    for (const WritePart& part : parts) capture.AddWrite(part.range, part.data);
    data = capture.GetLatestContent(data.empty() ? Buffer::AllocateZeroed(write.range.length) : data);
  }
  SendWrite(replica, MakeWriteHeader(write.range, data, write.sequence), data);
}

void WritePath::SendSplitDiscard(const PendingWrite& discard, Replica& replica,
                                 std::vector<WritePart> parts) {
  CountRareBranch("mirror.discard_retry_split");
  last_split_sequence_ = std::max(last_split_sequence_, discard.sequence);
  std::erase_if(parts, [](const WritePart& part) { return part.data.empty(); });
  RangeSet zero_ranges({&discard.range, 1});
  for (const WritePart& part : parts) zero_ranges.Remove(part.range);
  for (const ByteRange run : zero_ranges.GetRuns()) parts.push_back({run, {}});
  struct Replies {
    FrameHeader request;
    size_t missing_count;
    Frame reply;  // A disconnection takes precedence over an error, and an error over a success.
  };
  const auto replies = std::make_shared<Replies>(
      Replies{MakeWriteHeader(discard.range, discard.data, discard.sequence), parts.size()});
  for (const WritePart& part : parts) {
    replica.link.Send(MakeWriteHeader(part.range, part.data, discard.sequence), part.data,
                      [this, &replica, replies](const FrameHeader&, Frame reply) {
                        if (IsSuccessful(replies->reply) || IsDisconnected(reply))
                          replies->reply = std::move(reply);
                        --replies->missing_count;
                        if (replies->missing_count == 0)
                          HandleReply(replica, replies->request, replies->reply);
                      });
  }
}

void WritePath::HandleReply(Replica& replica, const FrameHeader& request, const Frame& reply) {
  PendingWrite* const match = pending_writes_.Find(request.sequence);
  const bool is_trailing = match == nullptr;
  if (is_trailing) {
    replica.difference.RemoveTrailingWrite();
    if (replica.difference.trailing_write_count() == 0 && replica.IsRequired()) context_.clock.WakeNow();
  }
  if (!IsSuccessful(reply) && (is_trailing || !replica.IsRequired())) {
    CountRareBranch("mirror.target_write_failed");
    context_.divergence.RecordMissedWrite(replica, request.range());
    return replica.link.Disconnect(GetReplyStatus(reply));
  }
  if (replica.role() == ReplicaRole::kTarget) pacer_.RecordTargetReply(replica);
  if (!held_writes_.empty()) context_.clock.WakeNow();
  if (is_trailing || IsDisconnected(reply)) return;

  PendingWrite& write = *match;
  write.unanswered_mask &= ~replica.mask();
  if (reply.header.status == FrameStatus::kNoSpace && IsRefusal(GetReplyStatus(reply)) &&
      (write.optional_mask & replica.mask()) != 0 && !write.is_reordered) {
    CountRareBranch("mirror.rewrite_skipped");
    replica.damage.RecordSkippedRepair(write.range, context_.clock.GetTime());
  } else if (!IsSuccessful(reply)) {
    replica.RecordWriteFailure();
    write.failed_mask |= replica.mask();
    write.error = GetReplyStatus(reply);
    may_have_failed_writes_ |=
        reply.header.status == FrameStatus::kIoError || reply.header.status == FrameStatus::kNoSpace;
    if (reply.header.status == FrameStatus::kIoError) replica.RecordIoError(context_.clock.GetTime());
    if (IsRefusal(write.error)) write.unrefused_mask &= ~replica.mask();
  } else if (replica.IsRequired()) {
    const MonotonicTime current_time = context_.clock.GetTime();
    if (const auto account = GetTimeAccount(reply.header))
      replica.health.RecordQueueDelay(current_time - write.submit_time - account->device_time, current_time);
    const Duration queue_time =
        replica.health.RecordWriteLatency(current_time - write.submit_time, current_time);
    if (queue_time > write.queue_time) {
      context_.counters.queue_time += queue_time - write.queue_time;
      write.queue_time = queue_time;
    }
  }
  if (write.failed_mask != 0) context_.clock.WakeNow();
  CompleteIfAnswered(write);
}

void WritePath::CompleteIfAnswered(PendingWrite& write) {
  const ReplicaMask required_mask = context_.replicas.GetRequiredMask();
  if ((write.unanswered_mask & required_mask) != 0) return;
  const bool is_stored = (write.failed_mask & required_mask) == 0;
  if (!is_stored && (context_.replicas.GetInSyncMask() & ~write.failed_mask) != 0) return;
  // A failure can overtake an earlier write, and a success an earlier write's retry or the other parts of a
  // split discard. Captures and retries rely on overlapping writes leaving in order.
  const uint64_t oldest_sequence = pending_writes_.front().first;
  if ((!is_stored || write.is_reordered || oldest_sequence <= last_split_sequence_) &&
      oldest_sequence != write.sequence && FindOverlappingWrites(write.range).front() != &write) {
    needs_completion_pass_ = true;
    return context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
  }
  if (is_stored) return Complete(write, absl::OkStatus());
  CountRareBranch("mirror.write_failed_everywhere");
  // A replica that was not a recipient may have got the data through a resync copy.
  const bool is_refused = write.unrefused_mask == 0 && context_.replicas.Select(~write.failed_mask).empty();
  for (Replica* replica : context_.replicas.Select()) replica->difference.RemoveSupersededRange(write.range);
  if (!is_refused) {
    context_.divergence.RecordFailedWrite(write.range);
    pacer_.RecordDivergence();
  }
  for (const auto& capture : captures_) {
    if (!capture.expired()) capture.lock()->RecordFailedWrite(write.range);
  }
  // Such a range is compared, and a hash could overtake the write on a target. Its next open waits for it.
  const ReplicaMask unordered_mask = write.range.length > kMaxDataLength ? write.unanswered_mask : 0;
  const absl::Status error = SetRefusal(write.error, is_refused);
  Complete(write, error);
  for (Replica* target : context_.replicas.Select(unordered_mask)) target->link.Disconnect(error);
}

void WritePath::Complete(PendingWrite& write, const absl::Status& status) {
  if (write.is_reordered) context_.clock.WakeNow();  // Later writes may wait for it.
  pacer_.RecordSourceReply(write.submit_time, pending_writes_.front().second->submit_time);
  const std::unique_ptr<PendingWrite> owner = pending_writes_.Extract(write.sequence);
  if (write.sequence <= indexed_sequence_) pending_ranges_.RemoveRange(write.range, write.sequence);
  for (Replica* replica : context_.replicas.Select(write.unanswered_mask))
    replica->difference.AddTrailingWrite();
  if (context_.layout().has_mismatched() && status.ok() && write.origin == WriteOrigin::kGuest)
    context_.divergence.RecordOverwrite(write.range);
  write.callback(status);
  for (StatusCallback& waiter : write.waiters) waiter(status);
}

void WritePath::ExcludeReplica(Replica& replica, bool was_required) {
  context_.divergence.HandleExclusion(replica, was_required);
  for (auto& [sequence, write] : pending_writes_) {
    if (((write->unanswered_mask | write->failed_mask) & replica.mask()) != 0)
      context_.divergence.RecordMissedWrite(replica, write->range);
    if (write->data.empty()) replica.difference.AddDiscardedRange(write->range);
    write->unanswered_mask &= ~replica.mask();
    write->failed_mask &= ~replica.mask();
  }
  // The next open waits for the writes that the disk still holds, so none can land on top of resynced data.
  replica.link.Disconnect(absl::CancelledError("the replica is stale"));
  needs_completion_pass_ = true;
  context_.clock.WakeNow();
}

void WritePath::Advance() {
  ReleaseDueWrites();
  RetryFailedWrites();
  if (!std::exchange(needs_completion_pass_, false)) return;
  // A completion invalidates the iterators.
  for (auto entry = pending_writes_.begin(); entry != pending_writes_.end();) {
    const uint64_t sequence = (*entry).first;
    CompleteIfAnswered(*(*entry).second);
    entry = pending_writes_.FindAfter(sequence);
  }
}

void WritePath::FailWrites(const absl::Status& error) {
  while (!pending_writes_.empty()) Complete(*pending_writes_.front().second, error);
  for (HeldWrite& write : std::exchange(held_writes_, {})) write.callback(error);
}

void WritePath::FailWritesWithoutSpace() {
  const ReplicaMask in_sync_mask = context_.replicas.GetInSyncMask();
  for (auto& [sequence, write] : pending_writes_) {
    if ((write->failed_mask & in_sync_mask) == 0 || !absl::IsResourceExhausted(write->error) ||
        (write->unanswered_mask & in_sync_mask) != 0)
      continue;
    CountRareBranch("mirror.ejection_without_space");
    write->failed_mask |= in_sync_mask;
    needs_completion_pass_ = true;
  }
}

std::shared_ptr<WriteCapture> WritePath::StartCapture(ByteRange range, ReplicaMask source_mask) {
  auto capture = std::make_shared<WriteCapture>(range);
  for (const PendingWrite* write : FindOverlappingWrites(range)) {
    if ((write->unanswered_mask & source_mask) != 0) capture->AddWrite(write->range, write->data);
    // An unanswered retry may precede a write that the source has answered, and that is not captured.
    const ReplicaMask unknown_mask = write->failed_mask | (write->is_reordered ? write->unanswered_mask : 0);
    if ((unknown_mask & source_mask) != 0 || write->is_unreadable) capture->RecordFailedWrite(write->range);
  }
  std::erase_if(captures_, [](const auto& other) { return other.expired(); });
  captures_.push_back(capture);
  return capture;
}

absl::InlinedVector<PendingWrite*, 4> WritePath::FindOverlappingWrites(ByteRange range) {
  absl::InlinedVector<PendingWrite*, 4> writes;
  if (pending_writes_.empty()) return writes;
  for (auto entry = pending_writes_.FindAfter(indexed_sequence_); entry != pending_writes_.end(); ++entry) {
    const auto& [sequence, write] = *entry;
    pending_ranges_.AddRange(write->range, sequence);
    indexed_sequence_ = sequence;
  }
  for (const uint64_t sequence : pending_ranges_.FindOverlaps(range))
    writes.push_back(pending_writes_.Find(sequence));
  return writes;
}

uint64_t WritePath::GetCompletedSequence() const {
  return pending_writes_.empty() ? context_.writes.last_sequence() : pending_writes_.front().first - 1;
}

}  // namespace sidewinder
