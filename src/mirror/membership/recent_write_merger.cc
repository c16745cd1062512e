#include "mirror/membership/recent_write_merger.h"

#include <map>
#include <set>

#include "absl/algorithm/container.h"
#include "base/coverage.h"
#include "fmt/format.h"
#include "mirror/detection/timing.h"
#include "mirror/io/write_path.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kMergeRetryInterval = 100ms;
constexpr Duration kDevicePollInterval = 10ms;
constexpr int kMaxOutstandingMergeCount = 64;

std::vector<uint64_t> ListMountIds(const ReplicaSet::List& replicas) {
  std::vector<uint64_t> mount_ids;
  for (const Replica* replica : replicas)
    mount_ids.push_back(replica->open_state.mount_history().back().mount_id);
  return mount_ids;
}

// True if `source` may hold a write that `target` lacks, and a checkpoint has dropped it from a list.
bool MayLackUnlistedWrite(const Replica& target, const Replica& source, uint64_t complete_sequence) {
  const uint64_t intact_sequence = GetIntactSequence(target, complete_sequence);
  const auto is_truncated = [&](const Replica& replica) {
    const pb::ReplayedWrites& writes = replica.open_state.reply().replayed_writes();
    return writes.is_truncated() && writes.base_sequence() > intact_sequence;
  };
  return &source != &target && !IsMountVerified(target) &&
         source.open_state.reply().last_write_sequence() > intact_sequence &&
         (is_truncated(source) || is_truncated(target));
}

}  // namespace

bool IsMountVerified(const Replica& replica) {
  const OpenState& state = replica.open_state;
  return state.reply().is_written_since_mount() || state.NamesCurrentMount(state.reply().record().marks()) ||
         state.NamesCurrentMount(state.reply().intent_base_marks());
}

uint64_t GetIntactSequence(const Replica& replica, uint64_t complete_sequence) {
  const pb::OpenReply& reply = replica.open_state.reply();
  const bool has_gap = reply.has_intact_write_sequence() && !IsMountVerified(replica);
  return std::max(has_gap ? reply.intact_write_sequence() : reply.last_write_sequence(), complete_sequence);
}

uint64_t GetProvenSequence(const Replica& replica) {
  const bool is_verified = IsMountVerified(replica) || replica.open_state.reply().has_server_mark();
  return is_verified ? UINT64_MAX : GetIntactSequence(replica, /*complete_sequence=*/0);
}

RecentWriteMerger::RecentWriteMerger(MirrorContext& context, ReplicaMask candidate_mask,
                                     uint64_t complete_sequence)
    : context_(context),
      candidate_mask_(candidate_mask),
      mount_ids_(ListMountIds(context.replicas.Select(candidate_mask))),
      start_time_(context.clock.GetTime()) {
  const ReplicaSet::List replicas = context_.replicas.Select(candidate_mask);
  uint64_t unlisted_sequence = 0;
  for (const Replica* replica : replicas) {
    const pb::OpenReply& reply = replica->open_state.reply();
    unlisted_sequence =
        std::max(unlisted_sequence,
                 reply.has_replayed_writes() ? reply.replayed_writes().base_sequence() : UINT64_MAX);
  }
  for (const Replica* replica : replicas) {
    Candidate& candidate = candidates_[replica->slot_index];
    candidate.intact_sequence = GetIntactSequence(*replica, complete_sequence);
    if (candidate.intact_sequence >= unlisted_sequence) recent_mask_ |= replica->mask();
    for (const Replica* source : replicas) {
      if (MayLackUnlistedWrite(*replica, *source, complete_sequence)) unmergeable_mask_ |= replica->mask();
    }
    for (const auto& write : replica->open_state.reply().replayed_writes().writes()) {
      if (!write.is_zero()) candidate.probe_range = ByteRange{write.offset(), kSectorSize};
    }
    candidate.needs_probe_range = !candidate.probe_range && !IsMountVerified(*replica);
    candidate.needs_device_read = !candidate.probe_range && IsMountVerified(*replica);
    if (!IsMountVerified(*replica) && replica->open_state.reply().has_replayed_writes())
      PlanCopies(*replica, complete_sequence);
  }
}

bool RecentWriteMerger::IsFor(ReplicaMask candidate_mask) const {
  return candidate_mask == candidate_mask_ &&
         ListMountIds(context_.replicas.Select(candidate_mask)) == mount_ids_;
}

// A resync may have undone an unacknowledged discard, so only a read shows what the source holds there.
void RecentWriteMerger::ReadOverwrittenZeroes(std::vector<Copy>& writes, size_t first_index,
                                              ByteRange range) {
  for (size_t index = first_index, end_index = writes.size(); index < end_index; ++index) {
    const Copy discard = writes[index];
    const uint64_t offset = std::max(discard.range.offset, range.offset);
    const uint64_t end_offset = std::min(discard.range.end(), range.end());
    // The stable sort keeps it after the discard, so it takes precedence.
    if (discard.is_zero && offset < end_offset)
      writes.push_back(
          {discard.source_ids, {offset, end_offset - offset}, discard.sequence, /*is_zero=*/false});
  }
}

void RecentWriteMerger::PlanCopies(const Replica& target, uint64_t complete_sequence) {
  Candidate& candidate = candidates_[target.slot_index];
  const pb::ReplayedWrites& own_writes = target.open_state.reply().replayed_writes();
  // The target has all of these writes. Another range with such a sequence is a resync's copy, or a
  // relocation.
  std::set<uint64_t> stored_sequences;
  for (const auto& write : own_writes.writes()) {
    if (write.sequence() < candidate.intact_sequence) stored_sequences.insert(write.sequence());
  }
  std::vector<Copy> writes;
  std::map<std::tuple<uint64_t, uint64_t, uint64_t>, std::vector<ReplicaId>> holder_ids;
  for (const Replica* source : context_.replicas.Select(candidate_mask_)) {
    const size_t first_index = writes.size();
    for (const auto& write : source->open_state.reply().replayed_writes().writes()) {
      const ByteRange range{write.offset(), write.length()};
      // The target may hold a later write than any other, without listing it.
      if (write.sequence() > std::max(own_writes.base_sequence(), complete_sequence) &&
          (source == &target || !stored_sequences.contains(write.sequence()))) {
        writes.push_back({{source->id()}, range, write.sequence(), write.is_zero()});
        if (source != &target)
          holder_ids[{write.sequence(), range.offset, range.length}].push_back(source->id());
      } else if (source != &target && !write.is_zero()) {
        ReadOverwrittenZeroes(writes, first_index, range);
      }
    }
  }
  std::ranges::stable_sort(writes, {}, [&](const Copy& write) {
    return std::pair(write.sequence, write.source_ids.front() == target.id());
  });
  std::ranges::reverse(writes);
  RangeSet overwritten_ranges;
  for (Copy write : writes) {
    RangeSet latest_ranges({&write.range, 1});
    for (const ByteRange run : overwritten_ranges.GetRuns(write.range)) latest_ranges.Remove(run);
    overwritten_ranges.Add(write.range);
    if (write.source_ids.front() == target.id()) continue;
    for (const ReplicaId holder_id : holder_ids[{write.sequence, write.range.offset, write.range.length}]) {
      if (std::ranges::count(write.source_ids, holder_id) == 0) write.source_ids.push_back(holder_id);
    }
    for (const ByteRange run : latest_ranges.GetRuns()) {
      write.range = run;
      candidate.copies.push_back(write);
      if (write.sequence > candidate.intact_sequence) ++candidate.required_count;
    }
  }
}

ReplicaMask RecentWriteMerger::GetIncompleteMask() const {
  return unmergeable_mask_ | context_.replicas.GetMask([this](const Replica& replica) {
    return candidates_[replica.slot_index].required_count > 0;
  });
}

ReplicaMask RecentWriteMerger::SelectTargets(ReplicaMask preferred_mask) const {
  const ReplicaSet& replicas = context_.replicas;
  const ReplicaMask incomplete_mask = GetIncompleteMask();
  const ReplicaMask readable_mask = replicas.GetMask([this](const Replica& replica) {
    return replica.IsUsable() && candidates_[replica.slot_index].read_error.ok();
  });
  const ReplicaMask unwritable_mask = replicas.GetMask([this](const Replica& replica) {
    return (replica.is_failing_writes() && candidates_[replica.slot_index].required_count > 0) ||
           replica.link.IsStalled();
  });
  const ReplicaMask working_mask = readable_mask & ~unwritable_mask;
  // Reads have a second replica to turn to, so a read error alone excludes none.
  if ((preferred_mask & working_mask) != 0) return preferred_mask & ~unwritable_mask;
  const ReplicaMask substitute_mask =
      recent_mask_ & working_mask &
      ((preferred_mask & readable_mask) != 0 ? kAllReplicasMask : ~incomplete_mask);
  return substitute_mask != 0 ? substitute_mask : preferred_mask;
}

ReplicaMask RecentWriteMerger::Advance(ReplicaMask preferred_mask) {
  const ReplicaSet& replicas = context_.replicas;
  target_mask_ = SelectTargets(preferred_mask) & ~unmergeable_mask_;
  // An excluded replica would be overwritten, so one that cannot be read must not displace it.
  const bool excludes_replica = (candidate_mask_ & ~target_mask_ & replicas.GetMask(&Replica::IsUsable)) != 0;
  bool is_finished = target_mask_ != 0 && (!excludes_replica || ProbeReads(target_mask_));
  for (const Replica* target : replicas.Select(target_mask_)) is_finished &= StartCopies(*target);
  if (!is_finished) return 0;
  const ReplicaMask reopened_mask = written_mask_ & target_mask_;
  written_mask_ &= ~reopened_mask;
  // The next open reports the intent and the write trackers that include the copies.
  for (Replica* target : replicas.Select(reopened_mask))
    target->link.Disconnect(absl::CancelledError("the replica is reopened after a merge of writes"));
  return reopened_mask == 0 ? target_mask_ : 0;
}

std::string RecentWriteMerger::DescribeWait() const {
  std::string text = "waiting for the restarted replicas to exchange their last writes";
  for (const Replica* replica : context_.replicas.Select(candidate_mask_)) {
    const absl::Status& read_error = candidates_[replica->slot_index].read_error;
    if (!replica->IsUsable()) {
      text += "; " + replica->DescribeUnavailability();
    } else if (!read_error.ok()) {
      text += fmt::format("; {} fails reads ({})", replica->location().server(), read_error.ToString());
    } else if (replica->is_failing_writes()) {
      text += fmt::format("; {} fails writes", replica->location().server());
    } else if ((unmergeable_mask_ & replica->mask()) != 0) {
      text += fmt::format("; {} may lack writes that no checkpoint had room to list",
                          replica->location().server());
    }
  }
  return text;
}

bool RecentWriteMerger::ProbeReads(ReplicaMask mask) {
  for (Replica* replica : context_.replicas.Select(mask)) {
    Candidate& candidate = candidates_[replica->slot_index];
    if (!candidate.probe_range && !candidate.needs_probe_range && !candidate.needs_device_read) return true;
    if (candidate.is_probing || !context_.clock.CheckDeadline(retry_time_)) continue;
    candidate.is_probing = true;
    if (!candidate.probe_range) {
      candidate.needs_device_read ? PollDeviceRead(*replica) : FetchProbeRange(*replica);
      continue;
    }
    ReadAroundDamage(*replica, *candidate.probe_range, FailedWrites::kInclude,
                     scope_.Bind([this, slot_index = replica->slot_index](const auto& content) {
                       candidates_[slot_index].is_probing = false;
                       RecordRead(slot_index, content.status());
                     }),
                     /*is_background=*/false);
  }
  return false;
}

void RecentWriteMerger::FetchProbeRange(Replica& replica) {
  FetchAllocation(
      replica, context_.GetVolumeRange(),
      scope_.Bind([this, slot_index = replica.slot_index](const absl::StatusOr<RangeSet>& ranges) {
        Candidate& candidate = candidates_[slot_index];
        candidate.is_probing = false;
        if (!ranges.ok()) return RecordRead(slot_index, ranges.status());
        candidate.needs_probe_range = false;
        if (!ranges->IsEmpty())
          candidate.probe_range = ByteRange{ranges->GetRuns().front().offset, kSectorSize};
        context_.clock.WakeNow();
      }));
}

void RecentWriteMerger::PollDeviceRead(Replica& replica) {
  replica.link.AwaitRecordReceipt(
      scope_.Bind([this, slot_index = replica.slot_index](const FrameHeader&, const Frame& reply) {
        candidates_[slot_index].is_probing = false;
        pb::ProgressReply progress;
        if (!IsSuccessful(reply) || !ParseMessage(reply.payload, progress))
          return RecordRead(slot_index, absl::UnavailableError("the server has reported no progress"));
        const Duration wait_duration = context_.clock.GetTime() - start_time_;
        if (std::cmp_less_equal(progress.read_idle_microseconds(), wait_duration / 1us))
          return RecordRead(slot_index, absl::OkStatus());
        if (wait_duration >= kHealthyLatency)
          return RecordRead(slot_index, absl::InternalError("its disk completes no read"));
        retry_time_ = context_.clock.GetTime() + kDevicePollInterval;
      }));
}

void RecentWriteMerger::RecordRead(int slot_index, const absl::Status& status) {
  context_.clock.WakeNow();
  if (status.ok()) {
    candidates_[slot_index].probe_range.reset();
    candidates_[slot_index].needs_probe_range = candidates_[slot_index].needs_device_read = false;
  } else {
    retry_time_ = context_.clock.GetTime() + kMergeRetryInterval;
  }
  if (status.ok() || absl::IsInternal(status)) candidates_[slot_index].read_error = status;
}

bool RecentWriteMerger::StartCopies(const Replica& target) {
  Candidate& candidate = candidates_[target.slot_index];
  if (candidate.copies.empty() && candidate.outstanding_count == 0) return true;
  const bool can_copy = !target.is_failing_writes() &&
                        (candidate.outstanding_count > 0 || SelectSource(candidate.copies.front()));
  if (candidate.required_count == 0 &&
      (!can_copy || context_.clock.CheckDeadline(start_time_ + kHealthyLatency)))
    return true;
  while (!target.is_failing_writes() && !candidate.copies.empty() &&
         candidate.outstanding_count < kMaxOutstandingMergeCount && SelectSource(candidate.copies.front()) &&
         context_.clock.CheckDeadline(retry_time_)) {
    const Copy copy = candidate.copies.front();
    candidate.copies.pop_front();
    StartCopy(target.slot_index, copy);
  }
  return false;
}

bool RecentWriteMerger::SelectSource(Copy& copy) const {
  const auto get_rank = [this](ReplicaId source_id) {
    const Replica* source = context_.replicas.Find(source_id);
    const bool is_open = source != nullptr && source->IsUsable();
    return std::pair(!is_open, is_open && source->link.IsStalled());
  };
  absl::c_rotate(copy.source_ids, std::ranges::min_element(copy.source_ids, {}, get_rank));
  return !get_rank(copy.source_ids.front()).first;
}

void RecentWriteMerger::StartCopy(int slot_index, const Copy& copy) {
  CountRareBranch("mirror.recent_write_merged");
  ++candidates_[slot_index].outstanding_count;
  const ByteRange range{copy.range.offset,
                        std::min(copy.range.length, copy.is_zero ? kMaxZeroLength : kMaxDataLength)};
  if (copy.is_zero) return WriteRun(slot_index, copy, range, {});
  Replica& source = *context_.replicas.Find(copy.source_ids.front());
  ReadAroundDamage(
      source, range, FailedWrites::kReject,
      scope_.Bind([=, this, source_index = source.slot_index](const absl::StatusOr<PartialData>& content) {
        HandleSourceData(slot_index, source_index, copy, range, content);
      }),
      /*is_background=*/false);
}

void RecentWriteMerger::HandleSourceData(int slot_index, int source_index, const Copy& copy, ByteRange range,
                                         const absl::StatusOr<PartialData>& content) {
  const absl::Status status =
      content.ok() && content->may_damage_be_temporary
          ? absl::InternalError(
                fmt::format("a block is unreadable in offset={} length={}", range.offset, range.length))
          : content.status();
  RecordRead(source_index, status);
  Copy next_copy = copy;
  absl::c_rotate(next_copy.source_ids, next_copy.source_ids.begin() + 1);
  const bool has_other_source = copy.source_ids.size() > 1;
  if (!content.ok() || (!status.ok() && !has_other_source))
    return FinishCopy(slot_index, next_copy, range.end(), status);
  RangeSet readable_ranges({&range, 1});
  readable_ranges.Remove(content->damaged_ranges);
  const ByteRange run =
      readable_ranges.IsEmpty() ? ByteRange{range.end(), 0} : readable_ranges.GetRuns().front();
  if (has_other_source && run.offset > range.offset) {
    next_copy.range = {range.offset, run.offset - range.offset};
    if (status.ok()) next_copy.source_ids.pop_back();  // Its damage is permanent.
    Candidate& candidate = candidates_[slot_index];
    if (copy.sequence > candidate.intact_sequence) ++candidate.required_count;
    candidate.copies.push_back(std::move(next_copy));
  }
  if (run.length == 0) return FinishCopy(slot_index, copy, range.end(), absl::OkStatus());
  WriteRun(slot_index, copy, run, content->data.Slice(run.offset - range.offset, run.length));
}

void RecentWriteMerger::WriteRun(int slot_index, const Copy& copy, ByteRange run, const Buffer& data) {
  const ReplicaSet::List targets = context_.replicas.Select(target_mask_ & (1U << slot_index));
  if (targets.empty() || !targets.front()->IsUsable())
    return FinishCopy(slot_index, copy, run.end(), absl::UnavailableError("the target's stream has ended"));
  Replica* target = targets.front();
  written_mask_ |= target->mask();
  target->link.Send(MakeWriteHeader(run, data, /*sequence=*/0), data,
                    scope_.Bind([this, target, copy](const FrameHeader& request, const Frame& reply) {
                      if (reply.header.status == FrameStatus::kIoError) target->RecordWriteFailure();
                      FinishCopy(target->slot_index, copy, request.range().end(), GetReplyStatus(reply));
                    }));
}

void RecentWriteMerger::FinishCopy(int slot_index, Copy copy, uint64_t end_offset,
                                   const absl::Status& status) {
  Candidate& candidate = candidates_[slot_index];
  --candidate.outstanding_count;
  context_.clock.WakeNow();
  // A full disk has refused the original write too, so no guest saw it acknowledged.
  if (status.ok() || absl::IsResourceExhausted(status)) {
    copy.range = {end_offset, copy.range.end() - end_offset};
  } else {
    retry_time_ = context_.clock.GetTime() + kMergeRetryInterval;
  }
  if (copy.range.length > 0) {
    candidate.copies.push_front(copy);
  } else if (copy.sequence > candidate.intact_sequence) {
    --candidate.required_count;
  }
}

}  // namespace sidewinder
