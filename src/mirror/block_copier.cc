#include "mirror/block_copier.h"

#include "base/coverage.h"

namespace sidewinder {
namespace {

// Within the background credits, so that a copy is never queued on the host, where a guest write could
// overtake it.
constexpr int kMaxOutstandingCopies = 64;
constexpr uint64_t kMaxOutstandingBytes = kMiB;
// The window is refilled once a quarter of it is free, so that small copies share messages and wake-ups.
constexpr int kRefillCopyCount = kMaxOutstandingCopies * 3 / 4;
constexpr uint64_t kRefillByteCount = kMaxOutstandingBytes * 3 / 4;
constexpr Duration kFailedPassDelay = 250ms;

}  // namespace

void BlockCopier::StartCopies() {
  if (outstanding_count_ > kRefillCopyCount || outstanding_bytes_ > kRefillByteCount) return;
  const ReplicaSet::List sources = context_.replicas.Select(context_.replicas.GetMask(&Replica::IsReadable));
  if (sources.empty() || target_.role() != ReplicaRole::kTarget || !target_.link.IsOpen()) return;
  while (outstanding_count_ < kMaxOutstandingCopies && outstanding_bytes_ < kMaxOutstandingBytes) {
    std::optional<ByteRange> range = target_.dirty_blocks.FindRun(next_offset_, kMaxDataLength);
    if (!range && IsIdle() && context_.clock.CheckDeadline(next_pass_time_))
      range = target_.dirty_blocks.FindRun(0, kMaxDataLength);
    if (!range) return;
    next_offset_ = range->end();
    ++outstanding_count_;
    outstanding_bytes_ += range->length;
    Replica& source = *sources[source_failure_count_ % sources.size()];
    source.link.Send({.type = FrameType::kRead,
                      .flags = kBackgroundFlag,
                      .offset = range->offset,
                      .length = range->length},
                     {},
                     scope_.Bind([this, capture = write_path_.StartCapture(*range, source.mask())](
                                     const FrameHeader& request, Frame reply) {
                       HandleSourceReply(request.range(), *capture, std::move(reply));
                     }));
  }
}

void BlockCopier::HandleSourceReply(ByteRange range, const WriteCapture& capture, Frame reply) {
  const bool has_data = IsSuccessful(reply) && !capture.has_failed_write();
  const Buffer data = has_data ? ElideZeroes(capture.GetLatestContent(std::move(reply.payload))) : Buffer();
  FrameHeader header = MakeWriteHeader(range, data, context_.last_write_sequence);
  header.flags = kBackgroundFlag;
  if (!has_data || !target_.link.IsOpen() || !target_.link.HasCredit(header)) {
    CountRareBranch("mirror.copy_abandoned");
    ++source_failure_count_;
    next_pass_time_ = context_.clock.GetTime() + kFailedPassDelay;
    return FinishCopy(range);
  }
  target_.dirty_blocks.Remove(range);
  // The callback outlives the copier, because a failure must still mark the blocks dirty.
  target_.link.Send(header, data,
                    [&context = context_, &target = target_, finish_copy = scope_.Bind([this, range] {
                      FinishCopy(range);
                    })](const FrameHeader& request, const Frame& write_reply) mutable {
                      if (IsSuccessful(write_reply)) {
                        target.resync_copied_bytes += request.length;
                        context.counters.resync_copied_bytes += request.length;
                      } else {
                        target.dirty_blocks.Add(request.range());
                        target.link.Disconnect(GetReplyStatus(write_reply));
                      }
                      finish_copy();
                    });
}

void BlockCopier::FinishCopy(ByteRange range) {
  --outstanding_count_;
  outstanding_bytes_ -= range.length;
  StartCopies();
  if (IsIdle()) context_.clock.WakeNow();
}

}  // namespace sidewinder
