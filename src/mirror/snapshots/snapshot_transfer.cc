#include "mirror/snapshots/snapshot_transfer.h"

#include "base/coverage.h"
#include "base/status_macros.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxTransferStepCount = 4;

}  // namespace

absl::StatusOr<SnapshotChanges> ParseChanges(const Frame& reply) {
  SW_RETURN_IF_ERROR(GetReplyStatus(reply));
  pb::GetChangesReply message;
  if (!ParseMessage(reply.payload, message)) return absl::InternalError("the reply is not a GetChangesReply");
  SW_ASSIGN_OR_RETURN(const auto changed_ranges, DecodeRanges(message.changed_ranges()));
  SW_ASSIGN_OR_RETURN(const auto allocated_ranges, DecodeRanges(message.allocated_ranges()));
  return SnapshotChanges{RangeSet(changed_ranges), RangeSet(allocated_ranges)};
}

FrameHeader MakeSnapshotHeader(FrameType type, SnapshotId snapshot_id, ByteRange range, uint8_t flags) {
  return {.type = type,
          .flags = static_cast<uint8_t>(flags | kBackgroundFlag | kSnapshotFlag),
          .offset = range.offset,
          .length = range.length,
          .sequence = snapshot_id};
}

SnapshotTransfer::SnapshotTransfer(MirrorContext& context, SnapshotInventory& inventory,
                                   const Replica& source, pb::GetChangesRequest query, uint64_t end_offset,
                                   Writer writer)
    : context_(context),
      inventory_(inventory),
      source_(source),
      query_(std::move(query)),
      end_offset_(end_offset),
      writer_(std::move(writer)) {}

SnapshotTransfer::SnapshotTransfer(MirrorContext& context, SnapshotInventory& inventory,
                                   const Replica& source, SnapshotId snapshot_id,
                                   const std::vector<ByteRange>& ranges, Writer writer)
    : SnapshotTransfer(context, inventory, source, pb::GetChangesRequest(), 0, std::move(writer)) {
  query_.set_snapshot_id(snapshot_id);
  for (const ByteRange range : ranges) runs_.push_back({range, /*is_zero=*/false});
}

uint64_t SnapshotTransfer::GetCompletedOffset() const {
  if (!steps_.empty()) return steps_.begin()->first;
  return runs_.empty() ? std::min(query_.offset(), end_offset_) : runs_.front().range.offset;
}

void SnapshotTransfer::Advance(bool may_read) {
  Replica* source = source_.FindReplica(context_.replicas);
  if (source == nullptr) error_.Update(absl::UnavailableError("the connection to the source has ended"));
  if (!error_.ok() || source == nullptr) return;
  if (runs_.empty() && !is_listing_ && query_.offset() < end_offset_) ListChanges(*source);
  const Duration pause =
      context_.environment.copy_pacer.GetResumeTime() - context_.environment.loop.GetTime();
  if (pause > 0s && !runs_.empty()) context_.clock.WakeAfter(pause);
  if (may_read && pause <= 0s) StartSteps();
  for (auto entry = steps_.begin(); entry != steps_.end();) {
    Step& step = (entry++)->second;
    if (step.state == StepState::kUnread) ReadPart(step, *source);
    if (step.state == StepState::kRead) WritePart(step);
  }
}

void SnapshotTransfer::ListChanges(Replica& source) {
  is_listing_ = true;
  source.link.Send({.type = FrameType::kGetChanges}, SerializeMessage(query_),
                   scope_.Bind([this, &source](const FrameHeader&, const Frame& reply) {
                     is_listing_ = false;
                     error_.Update(IsSuccessful(reply)
                                       ? RecordChanges(reply)
                                       : GetSnapshotReplyStatus(source.location().server(), reply));
                     context_.clock.WakeNow();
                   }));
}

absl::Status SnapshotTransfer::RecordChanges(const Frame& reply) {
  SW_ASSIGN_OR_RETURN(const SnapshotChanges changes, ParseChanges(reply));
  const ByteRange page{query_.offset(), std::min(kChangeListLength, end_offset_ - query_.offset())};
  for (const ByteRange range : changes.changed_ranges.GetRuns(page)) {
    uint64_t offset = range.offset;
    for (const ByteRange run : changes.allocated_ranges.GetRuns(range)) {
      if (run.offset > offset) runs_.push_back({{offset, run.offset - offset}, /*is_zero=*/true});
      runs_.push_back({run, /*is_zero=*/false});
      offset = run.end();
    }
    if (range.end() > offset) runs_.push_back({{offset, range.end() - offset}, /*is_zero=*/true});
  }
  query_.set_offset(page.end());
  return absl::OkStatus();
}

void SnapshotTransfer::StartSteps() {
  while (steps_.size() < kMaxTransferStepCount && !runs_.empty()) {
    auto& [remainder, is_zero] = runs_.front();
    const uint64_t max_length = is_zero ? kMaxZeroLength : kMaxDataLength;
    const ByteRange range{remainder.offset,
                          std::min(remainder.length, max_length - remainder.offset % max_length)};
    steps_[range.offset] = {{range}, is_zero ? StepState::kRead : StepState::kUnread};
    remainder = {range.end(), remainder.length - range.length};
    if (remainder.length == 0) runs_.pop_front();
  }
}

void SnapshotTransfer::ReadPart(Step& step, Replica& source) {
  Replica* replica = &source;
  if (step.damaged_mask != 0) {
    const auto holders =
        context_.replicas.Select(inventory_.GetHolderMask(query_.snapshot_id()) & ~step.damaged_mask);
    if (holders.empty()) {
      CountRareBranch("snapshot.part_unreadable");
      step.part.is_unreadable = true;
      step.state = StepState::kRead;
      return;
    }
    replica = holders.front();
  }
  step.state = StepState::kReading;
  replica->link.Send(MakeSnapshotHeader(FrameType::kRead, query_.snapshot_id(), step.part.range), {},
                     scope_.Bind([this, replica](const FrameHeader& request, Frame reply) {
                       HandleReadReply(request.offset, *replica, std::move(reply));
                       context_.clock.WakeNow();
                     }));
}

void SnapshotTransfer::HandleReadReply(uint64_t offset, const Replica& replica, Frame reply) {
  Step& step = steps_.at(offset);
  const ByteRange range = step.part.range;
  if (IsSuccessful(reply)) {
    context_.environment.copy_pacer.RecordReply(range.length, reply.receive_duration,
                                                context_.environment.loop.GetTime());
    if (std::ranges::any_of(reply.payload.span(), std::identity())) step.part.data = std::move(reply.payload);
    step.state = StepState::kRead;
    return;
  }
  const std::vector<ByteRange> damaged_ranges = ParseDamagedRanges(range, reply);
  if (damaged_ranges.empty())
    return error_.Update(GetSnapshotReplyStatus(replica.location().server(), reply));
  CountRareBranch("snapshot.part_damaged");
  if (end_offset_ > 0) inventory_.RecordDamage(replica, damaged_ranges);
  const Step whole = steps_.extract(offset).mapped();
  RangeSet readable_ranges({&range, 1});
  readable_ranges.Remove(RangeSet(damaged_ranges));
  for (const ByteRange run : readable_ranges.GetRuns()) {
    steps_[run.offset] = {{.range = run, .may_be_temporary = whole.part.may_be_temporary},
                          StepState::kUnread,
                          whole.damaged_mask};
  }
  const bool may_be_temporary = whole.part.may_be_temporary || MayDamageBeTemporary(reply);
  for (const ByteRange run : damaged_ranges) {
    steps_[run.offset] = {{.range = run, .may_be_temporary = may_be_temporary},
                          StepState::kUnread,
                          whole.damaged_mask | replica.mask()};
  }
}

void SnapshotTransfer::WritePart(Step& step) {
  step.state = StepState::kWriting;
  const uint64_t offset = step.part.range.offset;
  writer_(std::move(step.part), scope_.Bind([this, offset](const absl::Status& status) {
    if (status.ok()) steps_.erase(offset);
    error_.Update(status);
    context_.clock.WakeNow();
  }));
}

}  // namespace sidewinder
