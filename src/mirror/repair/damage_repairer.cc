#include "mirror/repair/damage_repairer.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxBatchRepairCount = 16;
constexpr Duration kBatchInterval = 50ms;
constexpr Duration kFailedRepairDelay = 1s;
constexpr Duration kFullDiskRepairDelay = 5s;
constexpr Duration kUnreadableRetryInterval = 5s;
constexpr Duration kMinEventInterval = 10s;

}  // namespace

RangeSet FindUnreadableRanges(const ReplicaSet& replicas) {
  const ReplicaSet::List sources = replicas.Select(replicas.GetInSyncMask());
  if (sources.empty()) return {};
  RangeSet ranges = sources.front()->damage.damaged_ranges();
  for (const Replica* source : sources) ranges.Intersect(source->damage.damaged_ranges());
  return ranges;
}

void DamageRepairer::Advance() {
  RepairPadding();
  RetryUnreadableRanges();
  CountRepairs();
  EmitEvents();
  for (const Replica* replica : context_.replicas.Select()) {
    if (outstanding_count_ == 0 && replica->IsReadable()) StartRepairs(*replica);
  }
}

bool DamageRepairer::IsIdle() const {
  const auto needs_repair = [this](const Replica& replica) {
    const std::optional<MonotonicTime> time = replica.damage.skipped_repair_time();
    const bool lacks_space = time && context_.clock.GetTime() < *time + kFullDiskRepairDelay;
    return !lacks_space && !FindRepairableRanges(replica).IsEmpty();
  };
  return outstanding_count_ == 0 && context_.replicas.GetMask(needs_repair) == 0;
}

RangeSet DamageRepairer::FindRepairableRanges(const Replica& replica) const {
  if (!replica.IsInSync() || replica.damage.damaged_ranges().IsEmpty()) return {};
  RangeSet ranges = replica.damage.damaged_ranges();
  ranges.Remove(FindUnreadableRanges(context_.replicas));
  return ranges;
}

void DamageRepairer::StartRepairs(const Replica& replica) {
  const std::vector<ByteRange> runs = FindRepairableRanges(replica).GetRuns();
  if (runs.empty() || !context_.clock.CheckDeadline(next_repair_time_)) return;
  if (const auto time = replica.damage.skipped_repair_time();
      time && !context_.clock.CheckDeadline(*time + kFullDiskRepairDelay))
    return;
  next_repair_time_ = context_.clock.GetTime() + kBatchInterval;
  std::vector<ByteRange> batch;
  for (const ByteRange run : runs) {
    for (uint64_t offset = AlignDown(run.offset, kMaxWriteBackLength);
         offset < run.end() && batch.size() < kMaxBatchRepairCount; offset += kMaxWriteBackLength)
      batch.push_back(run.Intersect({offset, kMaxWriteBackLength}));
  }
  for (const ByteRange range : batch) {
    ++outstanding_count_;
    read_path_.RewriteRange(range, replica.mask(), [this](const absl::Status& status) {
      --outstanding_count_;
      if (!status.ok() && !absl::IsDataLoss(status))
        next_repair_time_ = context_.clock.GetTime() + kFailedRepairDelay;
    });
  }
}

void DamageRepairer::RetryUnreadableRanges() {
  const ReplicaSet::List replicas =
      context_.replicas.Select(context_.replicas.GetMask([](const Replica& replica) {
        return replica.IsReadable() && !replica.damage.temporary_ranges().IsEmpty();
      }));
  if (replicas.empty() || retry_count_ > 0) return;
  RangeSet ranges;
  for (const Replica* replica : replicas) {
    for (const ByteRange run : replica->damage.temporary_ranges().GetRuns()) ranges.Add(run);
  }
  ranges.Intersect(FindUnreadableRanges(context_.replicas));
  if (ranges.IsEmpty() || !context_.clock.CheckDeadline(next_retry_time_)) return;
  next_retry_time_ = context_.clock.GetTime() + kUnreadableRetryInterval;
  for (size_t index = 0; index < kMaxBatchRepairCount && !ranges.IsEmpty(); ++index) {
    if (!ranges.Overlaps({next_retry_offset_, kMaxVolumeSize})) next_retry_offset_ = 0;
    const ByteRange run = ranges.GetRuns({next_retry_offset_, kMaxVolumeSize}).front();
    const ByteRange range = run.Intersect({run.offset, kMaxDataLength});
    ranges.Remove(range);
    next_retry_offset_ = range.end();
    for (Replica* replica : replicas) {
      ++retry_count_;
      replica->link.Send({.type = FrameType::kRead,
                          .flags = kBackgroundFlag,
                          .offset = range.offset,
                          .length = range.length},
                         {}, [this](const FrameHeader&, const Frame&) {
                           if (--retry_count_ == 0) context_.clock.WakeNow();
                         });
    }
  }
}

void DamageRepairer::RepairPadding() {
  const uint64_t size = context_.layout().size_bytes();
  const ByteRange padding{size, AlignUp(size, kVolumeEndAlignment) - size};
  if (padding.length == 0 || outstanding_count_ > 0) return;
  const std::vector<ByteRange> runs = FindUnreadableRanges(context_.replicas).GetRuns(padding);
  if (runs.empty() || !context_.clock.CheckDeadline(next_repair_time_)) return;
  next_repair_time_ = context_.clock.GetTime() + kFailedRepairDelay;
  ++outstanding_count_;
  write_path_.Submit(runs.front(), {}, context_.clock.GetTime(), [this](const absl::Status&) {
    --outstanding_count_;
    context_.clock.WakeNow();
  });
}

void DamageRepairer::CountRepairs() {
  for (Replica* replica : context_.replicas.Select()) {
    for (const ByteRange range : replica->damage.TakeRepairedRanges().GetRuns()) {
      context_.counters.repaired_bytes += range.length;
      unreported_repairs_[replica->id()].Add(range);
    }
  }
}

void DamageRepairer::EmitEvents() {
  const RangeSet unreadable_ranges = FindUnreadableRanges(context_.replicas);
  reported_unreadable_ranges_.Intersect(unreadable_ranges);
  RangeSet new_ranges = unreadable_ranges;
  new_ranges.Remove(reported_unreadable_ranges_);
  if (new_ranges.IsEmpty() && unreported_repairs_.empty()) return;
  if (!context_.clock.CheckDeadline(next_event_time_)) return;
  next_event_time_ = context_.clock.GetTime() + kMinEventInterval;
  reported_unreadable_ranges_ = unreadable_ranges;
  if (!new_ranges.IsEmpty())
    context_.EmitEvent(MirrorEvent::Kind::kUnreadable, nullptr,
                       DescribeRanges(SummarizeRanges(new_ranges.GetRuns())));
  for (const auto& [replica_id, ranges] : unreported_repairs_)
    context_.EmitEvent(MirrorEvent::Kind::kRepaired, context_.replicas.Find(replica_id),
                       DescribeRanges(SummarizeRanges(ranges.GetRuns())));
  unreported_repairs_.clear();
}

}  // namespace sidewinder
