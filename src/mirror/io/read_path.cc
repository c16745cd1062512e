#include "mirror/io/read_path.h"

#include <bitset>
#include <cstring>

#include "base/coverage.h"
#include "base/damage.h"
#include "base/refusal.h"
#include "fmt/format.h"
#include "mirror/detection/timing.h"
#include "mirror/io/partial_read.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr int kMaxPassesPerHedgeDelay = 8;
constexpr Duration kMinHedgeRetryInterval = 5ms;
// An urgent read has no time for the hedge delay of a slow disk, and needs no hedge budget.
constexpr Duration kUrgentHedgeDelay = 25ms;
constexpr Duration kBlockedReadDelay = 25ms;
// An error can be transient, while the other replicas never answer.
constexpr Duration kFailedReadRetryInterval = 250ms;
constexpr uint64_t kMaxComparedWriteCount = 16;  // Of writes that cover the whole read.

// Returns true if `sector`, which was read at `offset`, has the content that `write` gives it.
bool HasSectorOfWrite(const uint8_t* sector, uint64_t offset, const PendingWrite& write) {
  static constexpr std::array<uint8_t, kSectorSize> kZeroSector{};
  const uint8_t* written =
      write.data.empty() ? kZeroSector.data() : write.data.data() + (offset - write.range.offset);
  return std::memcmp(written, sector, kSectorSize) == 0;
}

bool BecomesVisibleAtOnce(const PendingWrite& write) { return !write.data.empty() && write.failed_mask == 0; }

// Keeps those of the overlapping `writes` that `data`, which was read from `range`, may contain. A server
// makes a write's data visible at once, so one other sector disproves that, unless it stems from a later
// write. The cost is bounded by examining only the latest writes. Keeping another one merely delays the read.
void RemoveAbsentWrites(ByteRange range, const Buffer& data, absl::InlinedVector<PendingWrite*, 4>& writes) {
  std::bitset<kMaxDataLength / kSectorSize> replaced_sectors;  // By a later write.
  uint64_t compared_bytes = 0;
  for (auto entry = writes.rbegin();
       entry != writes.rend() && compared_bytes < kMaxComparedWriteCount * range.length; ++entry) {
    const PendingWrite& write = **entry;
    const ByteRange overlap = range.Intersect(write.range);
    compared_bytes += overlap.length;
    bool has_equal_sector = false;
    bool is_disproved = false;
    for (uint64_t offset = overlap.offset; offset < overlap.end(); offset += kSectorSize) {
      const bool is_equal = HasSectorOfWrite(data.data() + (offset - range.offset), offset, write);
      const size_t index = (offset - range.offset) / kSectorSize;
      has_equal_sector |= is_equal;
      if (is_equal || !BecomesVisibleAtOnce(write)) {
        replaced_sectors.set(index);
      } else {
        is_disproved |= !replaced_sectors.test(index);
      }
    }
    if (is_disproved || !has_equal_sector) *entry = nullptr;
  }
  writes.erase(std::remove(writes.begin(), writes.end(), nullptr), writes.end());
}

}  // namespace

void ReadPath::Read(ByteRange range, MonotonicTime arrival_time, ResultCallback<BufferList> callback) {
  router_.CountRead();
  Start({.header = {.type = FrameType::kRead, .offset = range.offset, .length = range.length},
         .arrival_time = arrival_time,
         .callback = std::move(callback),
         .awaits_failed_writes = true});
}

void ReadPath::RewriteRange(ByteRange range, ReplicaMask excluded_mask, StatusCallback callback) {
  AnnouncedRewrite& rewrite = announced_rewrites_.emplace_back();
  rewrite.read = {.header = {.type = FrameType::kRead, .offset = range.offset, .length = range.length},
                  .callback =
                      [this, callback = std::move(callback)](const absl::StatusOr<BufferList>& data) mutable {
                        callback(data.status());
                        context_.clock.WakeNow();
                      },
                  .excluded_mask = excluded_mask};
  const FrameHeader announcement{.type = FrameType::kRead,
                                 .flags = kBackgroundFlag,
                                 .offset = range.offset,
                                 .length = kSectorSize,
                                 .sequence = range.length};
  for (Replica* replica : context_.replicas.Select(context_.replicas.GetRequiredMask())) {
    if (!replica->IsUsable()) continue;
    ++rewrite.unanswered_count;
    replica->link.Send(announcement, {}, [this, &rewrite](const FrameHeader&, const Frame&) {
      --rewrite.unanswered_count;
      context_.clock.WakeNow();
    });
  }
  if (rewrite.unanswered_count == 0) context_.clock.WakeNow();
}

void ReadPath::GetAllocatedRanges(ByteRange range, ResultCallback<std::vector<ByteRange>> callback) {
  auto handle_payload = [this, range,
                         callback = std::move(callback)](absl::StatusOr<BufferList> payload) mutable {
    const auto ranges = payload.ok() ? ParseRanges(payload->front()) : payload.status();
    if (!ranges.ok()) return callback(ranges.status());
    // Reporting a hole is a read of zeroes, so blocks on which the replicas may disagree count as allocated.
    BlockSet blocks(*ranges);
    for (const ByteRange& run : context_.divergence.unreconciled_blocks().GetRuns(range)) blocks.Add(run);
    for (const PendingWrite* write : write_path_.FindOverlappingWrites(range)) blocks.Add(write->range);
    for (const Replica* replica : context_.replicas.Select()) {
      for (const ByteRange run : replica->FindUnflushedRanges().GetRuns(range)) blocks.Add(run);
      if (const auto& sectors = replica->difference.deferred_sectors()) blocks.Add(sectors->GetBlocks());
    }
    callback(blocks.GetRuns(range));
  };
  Start({.header = {.type = FrameType::kGetAllocation, .offset = range.offset, .length = range.length},
         .callback = std::move(handle_payload)});
}

void ReadPath::Start(PendingRead read) {
  read.failed_mask |= read.excluded_mask;
  if (read.excluded_mask != 0 && read.error.ok())
    read.error = absl::AbortedError("the source of the repair is not in sync");
  const uint64_t read_id = next_read_id_++;
  reads_.Append(read_id, std::make_unique<PendingRead>(std::move(read)));
  if (unsent_read_ids_.empty() && Dispatch(read_id)) return;
  if (unsent_read_ids_.empty() || !AcceptsAnyReplica(*unsent_read_ids_.rbegin())) context_.clock.WakeNow();
  unsent_read_ids_.insert(read_id);
}

bool ReadPath::Dispatch(uint64_t read_id) {
  PendingRead& read = *reads_.Find(read_id);
  if (read.is_retry && !context_.clock.CheckDeadline(read.start_time)) return false;
  if (Replica* replica = router_.SelectReplica(read.header, GetAvoidedMask(read))) {
    if (!StartComparison(read_id, read, *replica)) SendAttempt(read_id, read, *replica);
    return true;
  }
  if ((context_.replicas.GetInSyncMask() & ~read.failed_mask) != 0) return false;
  if (SplitRead(read_id)) return true;
  CountRareBranch("mirror.read_failed_everywhere");
  read.is_blocked&& read.awaits_failed_writes ? Restart(read_id, kBlockedReadDelay)
                                              : Complete(read_id, read.error);
  return true;
}

void ReadPath::DispatchUnsentReads() {
  // Dispatch can run a callback that changes the set.
  for (auto position = unsent_read_ids_.begin(); position != unsent_read_ids_.end();) {
    const uint64_t read_id = unsent_read_ids_.extract(position).value();
    if (!Dispatch(read_id)) {
      unsent_read_ids_.insert(read_id);
      if (AcceptsAnyReplica(read_id)) return;
    }
    position = unsent_read_ids_.upper_bound(read_id);
  }
}

bool ReadPath::IsUnreconciled(const PendingRead& read) const {
  return read.header.type == FrameType::kRead &&
         !context_.divergence.GetUnreconciledRuns(read.header.range()).empty();
}

std::vector<ByteRange> ReadPath::FindWriteBackRanges(const PendingRead& read) const {
  std::vector<ByteRange> ranges;
  if (IsUnreconciled(read)) ranges = context_.divergence.GetUnreconciledRuns(read.header.range());
  if (read.excluded_mask != 0) ranges.push_back(read.header.range());
  for (const auto& [mask, failed_ranges] : read.failed_ranges)
    std::ranges::copy(failed_ranges.GetRuns(), std::back_inserter(ranges));
  return ranges;
}

ReplicaMask ReadPath::GetAvoidedMask(const PendingRead& read) {
  const bool may_retry = read.failed_mask != read.excluded_mask &&
                         (context_.replicas.GetInSyncMask() & ~read.failed_mask) != 0 &&
                         context_.clock.CheckDeadline(read.retry_time);
  return may_retry ? read.excluded_mask : read.failed_mask;
}

bool ReadPath::StartComparison(uint64_t read_id, PendingRead& read, Replica& first_replica) {
  const auto lacks_checksums = [](const Replica& replica) {
    return replica.open_state.MayLackChecksums() && replica.IsReadable();
  };
  const ByteRange range = read.header.range();
  if (!read.awaits_failed_writes || read.comparison ||
      (context_.replicas.GetMask(lacks_checksums) == 0 && !context_.divergence.HasMismatchIn(range) &&
       !context_.divergence.HasAmbiguousSectorIn(range) && !context_.divergence.HasDeferredSectorIn(range)))
    return false;
  read.comparison = std::make_shared<ReadComparison>(
      range, write_path_.StartCapture(range, kAllReplicasMask),
      context_.divergence.HasAmbiguousSectorIn(range) || context_.divergence.HasDeferredSectorIn(range));
  for (const ByteRange run : context_.divergence.GetUnreconciledRuns(range))
    read.comparison->IgnoreRange(run);
  SendAttempt(read_id, read, first_replica);
  for (Replica* replica : context_.replicas.Select(~read.outstanding_mask & ~read.failed_mask)) {
    // A read that has ended cannot be withdrawn, so only a short queue may grow beyond the credits.
    if (replica->IsReadable() && (replica->link.HasCredit(read.header) ||
                                  replica->link.GetOldestRequestAge(CreditClass::kRead) < kHealthyLatency))
      SendAttempt(read_id, read, *replica);
  }
  return true;
}

MonotonicTime ReadPath::GetReadStallTime(const Replica& replica) const {
  const MonotonicTime wait_start =
      context_.clock.GetTime() - replica.link.GetOldestRequestAge(CreditClass::kRead);
  return std::max(wait_start, replica.health.last_read_progress_time()) + kHealthyLatency;
}

MonotonicTime ReadPath::GetComparisonDeadline(const ComparedRead& read) const {
  if (read.comparison->IsComplete()) return read.reply_time;
  MonotonicTime stall_time;
  for (const Replica* replica : context_.replicas.Select(read.comparison->outstanding_mask()))
    stall_time = std::max(stall_time, GetReadStallTime(*replica));
  const Duration latency = read.reply_time - read.arrival_time;
  if (latency < kHealthyLatency)
    return std::min(stall_time, read.arrival_time + context_.config.request_deadline);
  // An attach or an outage has delayed every replica, so the others get time from the first reply on.
  return std::min(
      std::max(stall_time, read.reply_time + kMinSecondTimeout),
      latency < kMaxGuestWait ? read.arrival_time + kMaxPlannedWait : read.reply_time + kHealthyLatency);
}

void ReadPath::FinishComparison(uint64_t read_id) {
  auto entry = compared_reads_.extract(read_id);
  if (!entry) return;
  ComparedRead& read = entry.mapped();
  const ByteRange range = read.comparison->range();
  RangeSet different_ranges = read.comparison->GetDifferentRanges();
  for (const ByteRange run : context_.divergence.GetUnreconciledRuns(range)) different_ranges.Remove(run);
  const bool lacks_reply = (context_.replicas.GetInSyncMask() & ~read.comparison->GetComparedMask()) != 0;
  const bool is_unverified = (lacks_reply && context_.divergence.disputed_blocks().Overlaps(range)) ||
                             (context_.divergence.MayHoldOneVersion(read.comparison->GetComparedMask()) &&
                              context_.divergence.HasUnresolvedMismatchIn(range));
  if (different_ranges.IsEmpty() && !is_unverified) {
    if (!lacks_reply) context_.divergence.RecordOverwrite(range);
    // The silent replica may hold an unacknowledged write, so this data needs a write-back.
    const bool is_compared = (context_.replicas.GetRequiredMask() & ~read.comparison->GetComparedMask()) == 0;
    const bool has_deferred_write_back = context_.divergence.EndDeferral(range);
    // If a concurrent read has requested that write-back, the repeated read waits for it.
    if ((!is_compared && (context_.divergence.AllowWriteBack(range) || read.comparison->was_ambiguous())) ||
        has_deferred_write_back)
      return Read(range, read.arrival_time, std::move(read.callback));
    return read.callback(std::move(read.data));
  }
  read.callback(absl::DataLossError(
      fmt::format("the replicas differ at offset={} length={}", range.offset, range.length)));
}

void ReadPath::SendAttempt(uint64_t read_id, PendingRead& read, Replica& replica) {
  read.outstanding_mask |= replica.mask();
  read.send_time = context_.clock.GetTime();
  Attempt attempt{read_id, &replica, read.send_time, confirmer_.RecordRequest(replica)};
  attempt.comparison = read.comparison;
  if (attempt.comparison) attempt.comparison->ExpectReply(replica.mask());
  if (read.header.type == FrameType::kRead) {
    attempt.is_unreconciled = IsUnreconciled(read);
    attempt.write_back_ranges = FindWriteBackRanges(read);
    const bool needs_write_back = !attempt.write_back_ranges.empty();
    read.is_urgent |= needs_write_back || context_.attach.HasDelayed(read.arrival_time);
    // Blocks leave the unreconciled set when a write to them is submitted, but differ until it completes.
    if (needs_write_back || write_path_.GetCompletedSequence() < context_.writes.barrier_sequence())
      attempt.capture = write_path_.StartCapture(read.header.range(), replica.mask());
  }
  context_.clock.WakeUnlessAnswered(read.send_time +
                                    (read.is_urgent ? kUrgentHedgeDelay : router_.GetHedgeDelay()));
  if (!attempt.write_back_ranges.empty()) return SendWithAllocationQuery(read.header, std::move(attempt));
  replica.link.Send(read.header, {}, [this, attempt = std::move(attempt)](const FrameHeader&, Frame reply) {
    FinishAttempt(attempt, std::move(reply));
  });
}

void ReadPath::SendWithAllocationQuery(const FrameHeader& header, Attempt attempt) {
  struct Replies {
    Attempt attempt;
    Frame read_reply;
    int missing_count = 2;
  };
  const auto replies = std::make_shared<Replies>(Replies{std::move(attempt)});
  Replica& replica = *replies->attempt.replica;
  const auto count_reply = [this, replies, &replica] {
    if (--replies->missing_count > 0) return;
    if (!replica.link.IsOpen()) replies->read_reply.header.status = FrameStatus::kUnavailable;
    FinishAttempt(replies->attempt, std::move(replies->read_reply));
  };
  FetchAllocation(replica, header.range(), [replies, count_reply](absl::StatusOr<RangeSet> ranges) {
    replies->attempt.allocated_ranges = std::move(ranges).value_or(RangeSet());
    count_reply();
  });
  replica.link.Send(header, {}, [replies, count_reply](const FrameHeader&, Frame reply) {
    replies->read_reply = std::move(reply);
    count_reply();
  });
}

void ReadPath::FinishAttempt(const Attempt& attempt, Frame reply) {
  const bool is_disconnected = IsDisconnected(reply);
  if (IsSuccessful(reply)) confirmer_.RecordReply(*attempt.replica, attempt.read_number);
  if (attempt.comparison) {
    attempt.comparison->AddReply(attempt.replica->mask(), IsSuccessful(reply) && attempt.replica->IsInSync()
                                                              ? reply.payload
                                                              : Buffer());
  }
  HandleReply(attempt, std::move(reply));
  if (!is_disconnected && attempt.comparison && attempt.comparison->IsComplete())
    FinishComparison(attempt.read_id);
  // A disconnection can occur inside another component, so its retries wait for Advance.
  if (!is_disconnected && !unsent_read_ids_.empty()) DispatchUnsentReads();
}

void ReadPath::Advance() {
  for (auto entry = compared_reads_.begin(); entry != compared_reads_.end();) {
    const uint64_t read_id = entry->first;
    if (context_.clock.CheckDeadline(GetComparisonDeadline(entry->second))) FinishComparison(read_id);
    entry = compared_reads_.upper_bound(read_id);
  }
  while (!announced_rewrites_.empty() && announced_rewrites_.front().unanswered_count == 0) {
    PendingRead read = std::move(announced_rewrites_.front().read);
    announced_rewrites_.pop_front();
    read.arrival_time = context_.clock.GetTime();
    Start(std::move(read));
  }
  DispatchUnsentReads();
  const Duration hedge_delay = router_.GetHedgeDelay();
  const MonotonicTime current_time = context_.clock.GetTime();
  // Slow disks hold thousands of reads. One pass for the deadline of each would cost quadratic time.
  const Duration pass_interval = hedge_delay / kMaxPassesPerHedgeDelay;
  for (auto& [read_id, pointer] : reads_) {
    PendingRead& read = *pointer;
    if (read.outstanding_mask == 0 || read.awaited_write_count > 0) continue;
    const MonotonicTime hedge_time = read.send_time + (read.is_urgent ? kUrgentHedgeDelay : hedge_delay);
    if (hedge_time > current_time) {
      context_.clock.WakeAt(
          std::max(hedge_time, current_time + (read.is_urgent ? kMinHedgeRetryInterval : pass_interval)));
      continue;
    }
    Replica* replica =
        router_.SelectReplica(read.header, read.outstanding_mask | GetAvoidedMask(read), /*is_hedge=*/true);
    if (replica == nullptr) continue;
    if (read.is_urgent || router_.AcquireHedge(read.send_time, read.outstanding_mask, *replica)) {
      ++context_.counters.hedged_read_count;
      SendAttempt(read_id, read, *replica);
    } else {
      context_.clock.WakeAfter(std::max(kMinHedgeRetryInterval, pass_interval));
    }
  }
}

void ReadPath::HandleReply(const Attempt& attempt, Frame reply) {
  Replica& replica = *attempt.replica;
  PendingRead* const match = reads_.Find(attempt.read_id);
  const bool is_awaited = match != nullptr && match->awaited_write_count == 0;
  if (!IsDisconnected(reply)) {
    // An error counts as a slow read, which steers later reads to the other replica.
    const MonotonicTime current_time = context_.clock.GetTime();
    if (const auto account = GetTimeAccount(reply.header))
      replica.health.RecordQueueDelay(current_time - attempt.send_time - account->device_time, current_time);
    replica.health.RecordReadLatency(IsSuccessful(reply) ? current_time - attempt.send_time : kHealthyLatency,
                                     is_awaited && IsSuccessful(reply), current_time);
  }
  if (!is_awaited) return;
  PendingRead& read = *match;
  read.outstanding_mask &= ~replica.mask();
  if (IsSuccessful(reply) && replica.IsInSync()) {
    if (read.header.type == FrameType::kRead) return HoldReply(attempt, read, std::move(reply.payload));
    return Complete(attempt.read_id, BufferList{std::move(reply.payload)});
  }
  if (!IsSuccessful(reply) && !IsDisconnected(reply)) {
    RangeSet& failed_ranges = read.failed_ranges[replica.mask()];
    failed_ranges = RangeSet(ParseDamagedRanges(read.header.range(), reply));
    if (failed_ranges.IsEmpty()) failed_ranges.Add(read.header.range());
    read.retry_time = context_.clock.GetTime() + kFailedReadRetryInterval;
    read.failed_mask |= replica.mask();
    read.error = GetReplyStatus(reply);
    read.is_blocked |= IsRefusal(read.error);
  }
  if (read.outstanding_mask == 0) unsent_read_ids_.insert(attempt.read_id);
}

ReplicaMask ReadPath::GetOptionalMask(const PendingRead& read, ByteRange range) const {
  if (!context_.attach.is_serving_guests() || context_.divergence.HasMismatchIn(range) ||
      context_.divergence.HasUnsettledRanges())
    return 0;
  return context_.replicas.GetMask([&](const Replica& replica) {
    const bool is_unreadable = replica.damage.damaged_ranges().GetRuns(range) == std::vector{range};
    const bool may_differ = ((read.failed_mask | read.excluded_mask) & replica.mask()) != 0;
    return replica.IsInSync() && !replica.MayLackChecksums() && (is_unreadable || !may_differ);
  });
}

void ReadPath::AcceptData(const Attempt& attempt, PendingRead& read, Buffer data) {
  const ByteRange range = read.header.range();
  const WriteCapture* capture = attempt.capture.get();
  if (read.is_invalidated || (capture && capture->has_failed_write()) ||
      (!attempt.is_unreconciled && IsUnreconciled(read)))
    return;
  read.data = capture ? capture->GetLatestContent(std::move(data)) : std::move(data);
  read.source_mask = capture && capture->HasWriteIn(range) ? 0 : attempt.replica->mask();
  if (attempt.write_back_ranges.empty()) return;
  CountRareBranch(read.failed_mask != 0 ? "mirror.read_repaired" : "mirror.read_reconciled");
  if (read.failed_mask != 0) ++context_.counters.repaired_read_count;
  const bool is_repair = !attempt.is_unreconciled && context_.attach.is_serving_guests() &&
                         !capture->HasWriteIn(range) && write_path_.FindOverlappingWrites(range).empty();
  RangeSet write_back_ranges(attempt.write_back_ranges);
  for (const ByteRange run : FindWriteBackRanges(read)) write_back_ranges.Add(run);
  // Stores allocate at least kMaxDataLength at once. A hole is thus written as zeroes, which need no space.
  for (uint64_t offset = AlignDown(range.offset, kMaxDataLength); offset < range.end();
       offset += kMaxDataLength) {
    for (const ByteRange run : write_back_ranges.GetRuns({offset, kMaxDataLength})) {
      write_path_.SubmitRewrite(run, capture->SliceContent(read.data, run, attempt.allocated_ranges),
                                is_repair ? context_.clock.GetTime() : read.arrival_time,
                                is_repair ? WriteOrigin::kRepair : WriteOrigin::kWriteBack,
                                attempt.is_unreconciled ? 0 : GetOptionalMask(read, run));
    }
  }
  // Later reads must capture even a repair. It may replace the version of a replica that an attach has not
  // yet kept, and the blocks stop being unreconciled if that replica becomes the only one.
  context_.writes.RaiseBarrier();
}

void ReadPath::HoldReply(const Attempt& attempt, PendingRead& read, Buffer data) {
  AcceptData(attempt, read, std::move(data));
  auto writes = write_path_.FindOverlappingWrites(read.header.range());
  if (!read.data.empty()) {
    RemoveAbsentWrites(read.header.range(), read.data, writes);
    // Every replica that can read a repair's range already returns its data.
    const auto is_harmless_repair = [&](const PendingWrite* write) {
      return write->origin == WriteOrigin::kRepair && read.awaits_failed_writes;
    };
    writes.erase(std::remove_if(writes.begin(), writes.end(), is_harmless_repair), writes.end());
  }
  read.error = absl::OkStatus();
  if (writes.empty()) return ReleaseReply(attempt.read_id, read);
  read.awaited_write_count = writes.size();
  for (PendingWrite* write : writes) {
    write->arrival_time = std::min(write->arrival_time, read.arrival_time);
    write->waiters.emplace_back([this, read_id = attempt.read_id](const absl::Status& status) {
      HandleAwaitedWrite(read_id, status);
    });
  }
}

void ReadPath::HandleAwaitedWrite(uint64_t read_id, const absl::Status& status) {
  PendingRead* const match = reads_.Find(read_id);
  if (match == nullptr) return;
  PendingRead& read = *match;
  // Data that came from a replica cannot contain a refused write.
  if (!IsRefusal(status) || read.source_mask == 0) read.error.Update(status);
  if (--read.awaited_write_count == 0) ReleaseReply(read_id, read);
}

void ReadPath::ReleaseReply(uint64_t read_id, PendingRead& read) {
  if (read.data.empty()) return Restart(read_id);
  if (read.error.ok() || read.source_mask == context_.replicas.GetRequiredMask())
    return Complete(read_id, BufferList{std::move(read.data)});
  // A failed write may be on one replica only. The data can be returned only after a successful write-back.
  if (!read.is_retry) return Restart(read_id);
  read.awaits_failed_writes ? Restart(read_id, kBlockedReadDelay) : Complete(read_id, read.error);
}

bool ReadPath::SplitRead(uint64_t read_id) {
  const PendingRead& whole = *reads_.Find(read_id);
  std::set<uint64_t> end_offsets{whole.header.range().end()};
  for (const auto& [mask, ranges] : whole.failed_ranges) {
    for (const ByteRange run : ranges.GetRuns()) end_offsets.insert({run.offset, run.end()});
  }
  end_offsets.erase(whole.header.offset);
  if (end_offsets.size() <= 1) return false;
  CountRareBranch("mirror.read_split");
  struct Parts {
    std::unique_ptr<PendingRead> whole;
    Buffer data;
    size_t remaining_count;
    absl::Status status;
  };
  const auto parts = std::make_shared<Parts>(
      Parts{reads_.Extract(read_id), Buffer::Allocate(whole.header.length), end_offsets.size()});
  FrameHeader header = whole.header;
  for (const uint64_t end_offset : end_offsets) {
    header.length = end_offset - header.offset;
    const auto finish_part = [parts, position = header.offset -
                                                whole.header.offset](const absl::StatusOr<BufferList>& data) {
      parts->status.Update(data.status());
      if (data.ok()) std::ranges::copy(data->front().span(), parts->data.data() + position);
      --parts->remaining_count;
      if (parts->remaining_count > 0) return;
      if (!parts->status.ok()) return parts->whole->callback(parts->status);
      parts->whole->callback(BufferList{std::move(parts->data)});
    };
    PendingRead part{.header = header,
                     .arrival_time = whole.arrival_time,
                     .callback = finish_part,
                     .excluded_mask = whole.excluded_mask,
                     .retry_time = whole.retry_time,
                     .awaits_failed_writes = whole.awaits_failed_writes,
                     .is_urgent = true};
    for (const auto& [mask, ranges] : whole.failed_ranges) {
      // An error of the whole read may not apply to this part.
      if (!ranges.Overlaps(header.range()) || ranges.GetRuns().front() == whole.header.range()) continue;
      part.failed_mask |= mask;
      part.failed_ranges[mask].Add(header.range());
      part.error = MakeDamageError(ranges.GetRuns(header.range()));
    }
    Start(std::move(part));
    header.offset = end_offset;
  }
  return true;
}

void ReadPath::Restart(uint64_t read_id, Duration delay) {
  CountRareBranch("mirror.read_restarted");
  PendingRead read = std::move(*reads_.Extract(read_id));
  Start({.header = read.header,
         .arrival_time = read.arrival_time,
         .callback = std::move(read.callback),
         .excluded_mask = read.excluded_mask,
         .awaits_failed_writes = read.awaits_failed_writes,
         .start_time = context_.clock.GetTime() + delay,
         .is_retry = true});
}

void ReadPath::Complete(uint64_t read_id, absl::StatusOr<BufferList> result) {
  const std::unique_ptr<PendingRead> read = reads_.Extract(read_id);
  if (!result.ok() || !read->comparison) return read->callback(std::move(result));
  compared_reads_[read_id] = {read->comparison, read->arrival_time, context_.clock.GetTime(),
                              *std::move(result), std::move(read->callback)};
  if (context_.clock.CheckDeadline(GetComparisonDeadline(compared_reads_[read_id])))
    FinishComparison(read_id);
}

void ReadPath::InvalidateReads(ByteRange range) {
  for (auto& [read_id, read] : reads_)
    read->is_invalidated |= read->outstanding_mask != 0 && read->header.range().Overlaps(range);
}

void ReadPath::FailReads(const absl::Status& error) {
  unsent_read_ids_.clear();
  while (!reads_.empty()) Complete(reads_.front().first, error);
  while (!compared_reads_.empty()) compared_reads_.extract(compared_reads_.begin()).mapped().callback(error);
}

}  // namespace sidewinder
