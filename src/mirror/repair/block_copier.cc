#include "mirror/repair/block_copier.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

using SectorState = ReplicaDifference::SectorState;

// A thread that has been behind its sockets for this long lacks CPU time, and runs one copy at a time.
constexpr Duration kMinHostBacklog = 100ms;
constexpr Duration kFailedPassDelay = 250ms;
constexpr Duration kBlockedPassDelay = 10s;
// A source that has been unavailable or failed every read for this long no longer holds up what another
// source has delivered.
constexpr Duration kFailedSourceTimeout = 20s;

bool IsUnprotectedSource(const Replica& replica) {
  return replica.IsInSync() && replica.open_state.MayLackChecksums();
}

}  // namespace

bool BlockCopier::IsBlocked() const {
  return IsIdle() && !blocked_blocks_.IsEmpty() &&
         blocked_blocks_.GetUnionByteCount(target_.difference.dirty_blocks()) ==
             blocked_blocks_.GetByteCount() &&
         !context_.clock.CheckDeadline(blocked_retry_time_);
}

void BlockCopier::ResumeTargetReads() {
  for (const auto& [copy, start_time] : std::exchange(deferred_target_reads_, {}))
    ReadTarget(copy, start_time);
}

void BlockCopier::StartCopies() {
  if (is_paused_ || !window_.NeedsRefill()) return;
  target_.difference.PruneDisputedBlocks();
  if (context_.replicas.GetMask(&Replica::IsReadable) == 0 || target_.role() != ReplicaRole::kTarget ||
      !target_.link.IsOpen())
    return;
  if (const Duration delay =
          context_.environment.copy_pacer.GetResumeTime() - context_.environment.loop.GetTime();
      delay > 0s)
    return context_.clock.WakeAfter(delay);
  const bool yields_cpu =
      window_.priority() == 0 && context_.environment.loop.GetBacklogDuration() >= kMinHostBacklog;
  while (yields_cpu ? window_.IsEmpty() : !window_.IsFull()) {
    const std::optional<ByteRange> range = SelectNextRange();
    if (!range) return;
    window_.AddCopy(range->length);
    ReadNextSource(
        std::make_shared<Copy>(Copy{*range, context_.clock.GetTime(),
                                    write_path_.StartCapture(*range, context_.replicas.GetRequiredMask())}));
  }
}

// Blocks stay dirty while their copy runs, so the order changes only while no copy does.
std::optional<ByteRange> BlockCopier::SelectNextRange() {
  // The other blocks may need the space that the discards free.
  if (IsIdle()) is_copying_discards_ = true;
  if (is_copying_discards_) {
    const std::optional<ByteRange> range = target_.difference.TakeDiscardedRun(kMaxDataLength);
    if (range || !IsIdle()) return range;
    is_copying_discards_ = false;
  }
  std::optional<ByteRange> range = target_.difference.dirty_blocks().FindRun(next_offset_, kMaxDataLength);
  if (!range && IsIdle() && context_.clock.CheckDeadline(next_pass_time_))
    range = target_.difference.dirty_blocks().FindRun(0, kMaxDataLength);
  if (range) next_offset_ = range->end();
  return range;
}

// A retiring replica goes last, since its disk is worn, full or busy, or its server is the source of a whole
// drain.
Replica* BlockCopier::SelectSource(ReplicaMask mask) const {
  const auto get_rank = [this](const Replica* replica) {
    const auto failure = last_failure_times_.find(replica->id());
    const bool has_failed = failure != last_failure_times_.end() &&
                            context_.clock.GetTime() - failure->second < kFailedSourceTimeout;
    return std::tuple(has_failed ? failure->second : MonotonicTime::min(), replica->link.IsStalled(),
                      replica->location().retiring());
  };
  const ReplicaSet::List sources =
      context_.replicas.Select(mask & context_.replicas.GetMask(&Replica::IsReadable));
  return sources.empty() ? nullptr : std::ranges::min(sources, {}, get_rank);
}

void BlockCopier::ReadNextSource(const std::shared_ptr<Copy>& copy) {
  const ReplicaSet& replicas = context_.replicas;
  const ReplicaMask unread_mask = replicas.GetMask([&](const Replica& replica) {
    return replica.IsInSync() && std::ranges::count(copy->source_ids, replica.id()) == 0;
  });
  const bool is_verified = !copy->source_ids.empty() && copy->content.damaged_ranges.IsEmpty() &&
                           replicas.GetMask(IsUnprotectedSource) == 0;
  if (is_verified || unread_mask == 0) return WriteContent(copy);
  Replica* source = SelectSource(unread_mask);
  if (source == nullptr) {
    target_.difference.RecordSourceFailure();
    const ReplicaMask awaited_mask = replicas.GetMask([this](const Replica& replica) {
      return context_.clock.GetTime() - replica.link.transition_time() <= kFailedSourceTimeout;
    });
    if ((unread_mask & awaited_mask) == 0 && !copy->content.data.empty() &&
        replicas.GetMask(IsUnprotectedSource) == 0)
      return WriteContent(copy);
    return AbandonCopy(copy->range);
  }
  copy->source_ids.push_back(source->id());
  ReadAroundDamage(
      *source, copy->range,
      std::has_single_bit(replicas.GetInSyncMask()) ? FailedWrites::kInclude : FailedWrites::kReject,
      scope_.Bind([this, copy](absl::StatusOr<PartialData> content) {
        if (!content.ok()) {
          last_failure_times_[copy->source_ids.back()] = context_.clock.GetTime();
          if (RecordSourceFailure(copy->source_ids.back(), content.status()) && !copy->content.data.empty())
            return ReadNextSource(copy);
          return AbandonCopy(copy->range);
        }
        failure_start_times_.erase(copy->source_ids.back());
        context_.environment.copy_pacer.RecordReply(copy->range.length, content->receive_duration,
                                                    context_.environment.loop.GetTime(), window_.priority());
        if (content->has_failed_writes) {
          CountRareBranch("mirror.failed_write_copied");
          context_.divergence.AddUnsettledRange(copy->range);
        }
        MergeContent(*copy, *std::move(content));
        ReadNextSource(copy);
      }));
}

bool BlockCopier::RecordSourceFailure(ReplicaId source_id, const absl::Status& error) {
  // A source whose server restarts may soon deliver.
  const Replica* source = context_.replicas.Find(source_id);
  if (!absl::IsInternal(error) && !absl::IsDeadlineExceeded(source->link.last_error())) return false;
  target_.difference.RecordSourceFailure();
  const MonotonicTime current_time = context_.clock.GetTime();
  return current_time - failure_start_times_.emplace(source_id, current_time).first->second >
         kFailedSourceTimeout;
}

void BlockCopier::MergeContent(Copy& copy, PartialData content) const {
  if (copy.content.data.empty()) {
    copy.content = std::move(content);
    return;
  }
  copy.content.lost_checksums.merge(content.lost_checksums);
  copy.content.data = Buffer::CopyFrom(copy.content.data.span());
  for (uint64_t position = 0; position < copy.range.length; position += kSectorSize) {
    const ByteRange sector{copy.range.offset + position, kSectorSize};
    if (!content.damaged_ranges.GetRuns(sector).empty()) continue;
    const std::span<uint8_t> bytes = content.data.span().subspan(position, kSectorSize);
    const std::span<uint8_t> merged_bytes = copy.content.data.span().subspan(position, kSectorSize);
    if (copy.content.damaged_ranges.Remove(sector) > 0) {
      std::ranges::copy(bytes, merged_bytes.begin());
    } else if (!std::ranges::equal(bytes, merged_bytes) && !copy.capture->HasWriteIn(sector) &&
               context_.divergence.GetUnreconciledRuns(sector).empty()) {
      copy.different_blocks.Add(sector);
    }
  }
}

std::vector<ByteRange> BlockCopier::FindDamagedSectors(const Copy& copy, SectorState state) const {
  // Without checksums, any sector may be damaged, so none may replace a current one.
  const bool is_unverified =
      state == SectorState::kCurrent && context_.replicas.GetMask(IsUnprotectedSource) != 0;
  std::vector<ByteRange> sectors;
  for (const ByteRange run :
       is_unverified ? std::vector{copy.range} : copy.content.damaged_ranges.GetRuns()) {
    for (ByteRange sector{run.offset, kSectorSize}; sector.offset < run.end(); sector.offset += kSectorSize) {
      if (!copy.capture->HasWriteIn(sector) && target_.difference.GetSectorState(sector.offset) == state)
        sectors.push_back(sector);
    }
  }
  return sectors;
}

void BlockCopier::ReadTarget(const std::shared_ptr<Copy>& copy, MonotonicTime start_time) {
  if (!target_.link.IsOpen()) return AbandonCopy(copy->range);
  // A read can overtake a write, and the capture lacks the writes that have completed without the target.
  if (target_.link.CountRequests(CreditClass::kWrite) > 0 &&
      target_.link.GetOldestRequestAge(CreditClass::kWrite) >= context_.clock.GetTime() - start_time) {
    deferred_target_reads_.emplace_back(copy, start_time);
    return context_.clock.WakeAfter(ReplicaLink::kOverdueAge);
  }
  ReadAroundDamage(target_, copy->range, FailedWrites::kReject,
                   scope_.Bind([this, copy](absl::StatusOr<PartialData> content) {
                     if (!content.ok()) return AbandonCopy(copy->range);
                     copy->target_content = *std::move(content);
                     WriteContent(copy);
                   }));
}

void BlockCopier::FetchSourceAllocation(const std::shared_ptr<Copy>& copy) {
  const ReplicaSet::List sources =
      context_.replicas.Select(context_.replicas.GetMask([&](const Replica& replica) {
        return replica.IsReadable() && std::ranges::count(copy->source_ids, replica.id()) > 0;
      }));
  if (sources.empty()) return AbandonCopy(copy->range);
  FetchAllocation(*sources.front(), copy->range, scope_.Bind([this, copy](absl::StatusOr<RangeSet> ranges) {
    if (!ranges.ok()) return AbandonCopy(copy->range);
    copy->allocated_ranges = *std::move(ranges);
    WriteContent(copy);
  }));
}

// A source lists lost checksums once its intent has no write of a format without page versions. That says
// nothing about the writes that the target had missed before the intent was cleared.
bool BlockCopier::HasTargetMissedIntentClear() const {
  if (const std::optional<bool> was_in_sync = target_.difference.was_in_last_clear()) return !*was_in_sync;
  return context_.replicas.GetMask([this](const Replica& source) {
    const auto& base_marks = source.open_state.reply().intent_base_marks();
    return source.IsInSync() && !base_marks.empty() && !FindMark(base_marks, target_.id());
  }) != 0;
}

void BlockCopier::WriteContent(const std::shared_ptr<Copy>& copy) {
  const ByteRange range = copy->range;
  if (copy->capture->has_failed_write() || !target_.link.IsOpen()) return AbandonCopy(range);
  if (MustWaitForCredit(range)) {
    CountRareBranch("mirror.copy_waits_for_credit");
    return unsent_copies_.push_back(copy);
  }
  if (!copy->allocated_ranges && ElideZeroes(copy->content.data).empty()) return FetchSourceAllocation(copy);
  const std::vector<ByteRange> unknown_sectors = FindDamagedSectors(*copy, SectorState::kUnknown);
  const pb::OpenReply& open_reply = target_.open_state.reply();
  const bool is_new_replica = !open_reply.was_in_sync() && open_reply.intent_base_marks().empty();
  if (!unknown_sectors.empty() && !copy->target_content) return ReadTarget(copy, context_.clock.GetTime());
  blocked_blocks_.Remove(range);
  blocked_blocks_.Add(copy->different_blocks);
  RangeSet unreadable_ranges(FindDamagedSectors(*copy, SectorState::kSuperseded));
  RangeSet sent_ranges(FindDamagedSectors(*copy, SectorState::kCurrent));  // These need no write.
  for (const ByteRange sector : unknown_sectors) {
    const Buffer target_data = copy->target_content->data.Slice(sector.offset - range.offset, kSectorSize);
    if (is_new_replica && ElideZeroes(target_data).empty()) {
      unreadable_ranges.Add(sector);
    } else if (!copy->target_content->damaged_ranges.Overlaps(sector) &&
               (is_new_replica || !HasTargetMissedIntentClear()) &&
               copy->content.MatchesLostSector(sector.offset, range, copy->target_content->data)) {
      CountRareBranch("mirror.sector_verified_by_checksum");
      sent_ranges.Add(sector);
    } else {
      CountRareBranch("mirror.unverifiable_sector_kept");
      blocked_blocks_.Add(sector);
    }
  }
  if (blocked_blocks_.Overlaps(range)) blocked_retry_time_ = context_.clock.GetTime() + kBlockedPassDelay;
  if (!sent_ranges.IsEmpty()) CountRareBranch("mirror.intact_sector_kept");
  const std::shared_ptr<WriteCapture> capture = std::move(copy->capture);
  const Buffer data = capture->GetLatestContent(std::move(copy->content.data));
  RangeSet readable_ranges({&range, 1});
  readable_ranges.Remove(unreadable_ranges);
  readable_ranges.Remove(sent_ranges);
  readable_ranges.Remove(RangeSet(unknown_sectors));
  readable_ranges.Remove(RangeSet(copy->different_blocks.GetRuns(range)));
  target_.difference.SetDisputedBlocks(range, copy->different_blocks);

  const RangeSet allocated_ranges = copy->allocated_ranges.value_or(RangeSet({&range, 1}));
  for (const ByteRange run : readable_ranges.GetRuns()) {
    if (SendWrite(copy, run, capture->SliceContent(data, run, allocated_ranges), kBackgroundFlag))
      sent_ranges.Add(run);
  }
  for (const ByteRange run : unreadable_ranges.GetRuns()) {
    CountRareBranch("mirror.unreadable_range_copied");
    if (SendWrite(copy, run, {}, kBackgroundFlag | kChecksumFlag)) sent_ranges.Add(run);
  }
  const std::vector<ByteRange> sent_runs = sent_ranges.GetRuns();
  if (sent_runs.empty()) return AbandonCopy(range);
  for (const ByteRange run : sent_runs) target_.difference.RecordSentRange(run);
  if (sent_runs.front() != range) next_pass_time_ = context_.clock.GetTime() + kFailedPassDelay;
  if (copy->outstanding_write_count == 0) FinishCopy(range);
}

void BlockCopier::AbandonCopy(ByteRange range) {
  CountRareBranch("mirror.copy_abandoned");
  next_pass_time_ = context_.clock.GetTime() + kFailedPassDelay;
  FinishCopy(range);
}

uint64_t BlockCopier::GetCopySequence() const {
  if (context_.writes.has_written()) return context_.writes.last_sequence();
  uint64_t sequence = 0;
  for (const Replica* replica : context_.replicas.Select(context_.replicas.GetInSyncMask() | target_.mask()))
    sequence = std::max(sequence, replica->open_state.reply().last_write_sequence());
  return sequence;
}

bool BlockCopier::SendWrite(const std::shared_ptr<Copy>& copy, ByteRange range, const Buffer& data,
                            uint8_t flags) {
  FrameHeader header = MakeWriteHeader(range, data, GetCopySequence());
  header.flags = flags;
  if (!target_.link.HasCredit(header)) return false;
  ++copy->outstanding_write_count;
  ++outstanding_write_count_;
  // The callback outlives the copier, because a failure must still make the blocks dirty.
  target_.link.Send(
      header, data,
      [&context = context_, &target = target_, finish_write = scope_.Bind([this, copy](bool is_successful) {
        FinishWrite(*copy, is_successful);
      })](const FrameHeader& request, const Frame& write_reply) mutable {
        if (IsSuccessful(write_reply)) {
          target.difference.AddCopiedBytes(request.length);
          context.counters.resync_copied_bytes += request.length;
        } else {
          target.difference.AddDirtyRange(request.range());
          target.link.Disconnect(GetReplyStatus(write_reply));
        }
        finish_write(IsSuccessful(write_reply));
      });
  return true;
}

bool BlockCopier::MustWaitForCredit(ByteRange range) const {
  return outstanding_write_count_ > 0 && target_.link.IsOpen() &&
         !target_.link.HasCredit(
             {.type = FrameType::kWrite, .flags = kBackgroundFlag, .length = range.length});
}

void BlockCopier::FinishWrite(Copy& copy, bool is_successful) {
  --outstanding_write_count_;
  while (!unsent_copies_.empty() && !MustWaitForCredit(unsent_copies_.front()->range)) {
    const std::shared_ptr<Copy> next_copy = std::move(unsent_copies_.front());
    unsent_copies_.pop_front();
    WriteContent(next_copy);
  }
  if (--copy.outstanding_write_count > 0) return;
  if (is_successful) window_.RecordLatency(copy.range.length, context_.clock.GetTime() - copy.start_time);
  FinishCopy(copy.range);
}

void BlockCopier::FinishCopy(ByteRange range) {
  window_.RemoveCopy(range.length);
  StartCopies();
  if (IsIdle()) context_.clock.WakeNow();
}

}  // namespace sidewinder
