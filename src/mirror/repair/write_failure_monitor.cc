#include "mirror/repair/write_failure_monitor.h"

#include "protocol/messages.h"

namespace sidewinder {
namespace {

constexpr Duration kFailurePollInterval = 50ms;

}  // namespace

void WriteFailureMonitor::ProbeSurvivors() {
  const ReplicaMask due_mask = ~probed_mask_ & context_.replicas.GetMask([this](const Replica& replica) {
    return replica.last_io_error_time() > context_.clock.GetTime() - context_.config.request_deadline &&
           replica.IsReadable() && !replica.is_failing_writes() && context_.observer.IsAwaited(replica) &&
           context_.replicas.GetInSyncMask() != replica.mask();
  });
  if (due_mask == 0 || !context_.clock.CheckDeadline(next_probe_time_)) return;
  next_probe_time_ = context_.clock.GetTime() + kFailurePollInterval;
  probed_mask_ |= due_mask;
  for (Replica* replica : context_.replicas.Select(due_mask)) {
    // Without a record, the server stores the replica's metadata unchanged.
    replica->link.StoreRecord({}, scope_.Bind([this, replica](const FrameHeader&, const Frame& reply) {
      probed_mask_ &= ~replica->mask();
      if (reply.header.status != FrameStatus::kIoError) return;
      replica->RecordIoError(context_.clock.GetTime());
      replica->RecordWriteFailure();
    }));
  }
}

void WriteFailureMonitor::Advance() {
  ProbeSurvivors();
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
