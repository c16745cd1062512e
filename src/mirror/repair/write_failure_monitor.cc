#include "mirror/repair/write_failure_monitor.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kFailurePollInterval = 50ms;

}  // namespace

void WriteFailureMonitor::Advance() {
  const ReplicaMask due_mask = context_.replicas.GetMask(&Replica::is_failing_writes) & ~polled_mask_;
  if (due_mask == 0 || !context_.clock.CheckDeadline(next_poll_time_)) return;
  next_poll_time_ = context_.clock.GetTime() + kFailurePollInterval;
  polled_mask_ |= due_mask;
  for (Replica* replica : context_.replicas.Select(due_mask)) {
    replica->link.AwaitRecordReceipt(scope_.Bind([this, replica](const FrameHeader&, const Frame& reply) {
      polled_mask_ &= ~replica->mask();
      pb::ProgressReply progress;
      if (!IsSuccessful(reply) || !ParseMessage(reply.payload, progress) || !progress.is_failing_writes())
        replica->ClearWriteFailure();
    }));
  }
}

}  // namespace sidewinder
