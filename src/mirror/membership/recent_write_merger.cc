#include "mirror/membership/recent_write_merger.h"

#include "base/coverage.h"
#include "mirror/io/write_path.h"

namespace sidewinder {
namespace {

constexpr Duration kMergeRetryInterval = 100ms;

std::vector<uint64_t> ListMountIds(const ReplicaSet::List& replicas) {
  std::vector<uint64_t> mount_ids;
  for (const Replica* replica : replicas)
    mount_ids.push_back(replica->open_state.mount_history().back().mount_id);
  return mount_ids;
}

}  // namespace

RecentWriteMerger::RecentWriteMerger(MirrorContext& context, ReplicaMask target_mask,
                                     ReplicaMask candidate_mask)
    : context_(context),
      target_mask_(target_mask),
      candidate_mask_(candidate_mask),
      mount_ids_(ListMountIds(context.replicas.Select(candidate_mask))) {
  for (const Replica* target : context_.replicas.Select(target_mask)) {
    if (target->open_state.reply().has_replayed_writes()) PlanCopies(*target);
  }
}

bool RecentWriteMerger::IsFor(ReplicaMask target_mask, ReplicaMask candidate_mask) const {
  // The first copy makes its target look verified.
  return (target_mask == target_mask_ || written_mask_ != 0) && candidate_mask == candidate_mask_ &&
         ListMountIds(context_.replicas.Select(candidate_mask)) == mount_ids_;
}

void RecentWriteMerger::PlanCopies(const Replica& target) {
  std::vector<Copy> writes;
  for (const Replica* source : context_.replicas.Select(candidate_mask_)) {
    for (const auto& write : source->open_state.reply().replayed_writes().writes()) {
      // The target may hold a later write than any other, without listing it.
      if (write.sequence() <= target.open_state.reply().replayed_writes().base_sequence()) continue;
      writes.push_back(
          {source->id(), target.id(), {write.offset(), write.length()}, write.sequence(), write.is_zero()});
    }
  }
  std::ranges::stable_sort(writes, {}, [&](const Copy& write) {
    return std::pair(write.sequence, write.source_id == target.id());
  });
  std::ranges::reverse(writes);
  RangeSet overwritten_ranges;
  for (Copy write : writes) {
    RangeSet latest_ranges({&write.range, 1});
    for (const ByteRange run : overwritten_ranges.GetRuns(write.range)) latest_ranges.Remove(run);
    overwritten_ranges.Add(write.range);
    if (write.source_id == target.id()) continue;
    for (const ByteRange run : latest_ranges.GetRuns()) {
      write.range = run;
      copies_.push_back(write);
    }
  }
}

bool RecentWriteMerger::Advance() {
  if (copies_.empty()) {
    // The next open reports the intent and the write trackers that include the copies.
    for (Replica* target : context_.replicas.Select(written_mask_))
      target->link.Disconnect(absl::CancelledError("the replica is reopened after a merge of writes"));
    return std::exchange(written_mask_, 0) == 0;
  }
  if (is_copying_ || !context_.clock.CheckDeadline(retry_time_)) return false;
  const Copy& copy = copies_.back();
  Replica* source = context_.replicas.Find(copy.source_id);
  if (source == nullptr || !source->IsUsable()) return false;
  CountRareBranch("mirror.recent_write_merged");
  is_copying_ = true;
  const ByteRange range{copy.range.offset,
                        std::min(copy.range.length, copy.is_zero ? kMaxZeroLength : kMaxDataLength)};
  if (copy.is_zero) {
    WriteNextRange(range, {});
    return false;
  }
  ReadAroundDamage(*source, range, FailedWrites::kReject,
                   scope_.Bind([this, range](const absl::StatusOr<PartialData>& content) {
                     if (!content.ok()) return FinishRange(range.end(), content.status());
                     RangeSet readable_ranges({&range, 1});
                     readable_ranges.Remove(content->damaged_ranges);
                     if (readable_ranges.IsEmpty()) return FinishRange(range.end(), absl::OkStatus());
                     const ByteRange run = readable_ranges.GetRuns().front();
                     WriteNextRange(run, content->data.Slice(run.offset - range.offset, run.length));
                   }));
  return false;
}

void RecentWriteMerger::WriteNextRange(ByteRange range, const Buffer& data) {
  Replica* target = context_.replicas.Find(copies_.back().target_id);
  if (target == nullptr || !target->IsUsable())
    return FinishRange(range.end(), absl::UnavailableError("the target's stream has ended"));
  written_mask_ |= target->mask();
  target->link.Send(MakeWriteHeader(range, data, copies_.back().sequence), data,
                    scope_.Bind([this](const FrameHeader& request, const Frame& reply) {
                      FinishRange(request.range().end(), GetReplyStatus(reply));
                    }));
}

void RecentWriteMerger::FinishRange(uint64_t end_offset, const absl::Status& status) {
  is_copying_ = false;
  context_.clock.WakeNow();
  // A full disk has refused the original write too, so no guest saw it acknowledged.
  if (!status.ok() && !absl::IsResourceExhausted(status)) {
    retry_time_ = context_.clock.GetTime() + kMergeRetryInterval;
    return;
  }
  ByteRange& range = copies_.back().range;
  range = {end_offset, range.end() - end_offset};
  if (range.length == 0) copies_.pop_back();
}

}  // namespace sidewinder
