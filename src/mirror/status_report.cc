#include "mirror/status_report.h"

#include "absl/strings/str_join.h"
#include "mirror/repair/damage_repairer.h"

namespace sidewinder {
namespace {

ReplicaState GetReplicaState(const Replica& replica) {
  if (replica.IsInSync()) return ReplicaState::kInSync;
  const bool is_resyncing = replica.role() == ReplicaRole::kTarget || replica.role() == ReplicaRole::kJoining;
  return is_resyncing ? ReplicaState::kResyncing : ReplicaState::kStale;
}

}  // namespace

Duration GetSilenceDuration(const MirrorContext& context) {
  MonotonicTime last_reply_time;
  for (const Replica* replica : context.replicas.Select(context.replicas.GetInSyncMask()))
    last_reply_time = std::max(last_reply_time, replica->health.last_reply_time());
  return context.clock.GetTime() - last_reply_time;
}

MirrorStatus BuildStatusReport(const MirrorContext& context) {
  MirrorStatus status{.generation = context.attach.fence().generation(),
                      .unreconciled_bytes = context.divergence.unreconciled_blocks().GetByteCount(),
                      .counters = context.counters};
  status.unreadable_ranges = FindUnreadableRanges(context.replicas).GetRuns();
  BlockSet disputed_blocks = context.divergence.disputed_blocks().Clone();
  bool has_resync = false;
  std::vector<std::string> wait_reasons;
  for (const Replica* replica : context.replicas.Select()) {
    // The last block or intent region can extend beyond the volume.
    const uint64_t remaining_bytes =
        std::min(replica->difference.GetRemainingByteCount(), context.layout().size_bytes());
    status.replicas.push_back({.replica_id = replica->id(),
                               .state = GetReplicaState(*replica),
                               .is_connected = replica->link.IsOpen(),
                               .is_missing = replica->open_state.is_missing(),
                               .is_rolled_back = replica->IsRolledBack(),
                               .resync_remaining_bytes = remaining_bytes,
                               .resync_copied_bytes = replica->difference.copied_bytes()});
    status.replicas.back().has_repairable_damage =
        replica->IsInSync() && replica->damage.damaged_ranges().GetRuns() != status.unreadable_ranges;
    status.replicas.back().is_required = context.attach.is_quorum_mode() && replica->IsRequired();
    if (!replica->IsInSync()) disputed_blocks.Add(replica->difference.disputed_blocks());
    has_resync |= status.replicas.back().state == ReplicaState::kResyncing;
    if (replica->IsInSync() && !replica->IsWorking())
      wait_reasons.push_back(replica->DescribeUnavailability());
  }
  status.disputed_ranges = disputed_blocks.GetRuns(context.GetVolumeRange());
  status.silence_duration = GetSilenceDuration(context);
  if (!context.attach.is_serving()) return status;
  if (context.replicas.GetMask(&Replica::IsWorking) == 0) {
    status.state = VolumeState::kStalled;
    status.wait_reason = "waiting for an in-sync replica: " + absl::StrJoin(wait_reasons, "; ");
  } else if (!context.attach.is_serving_guests()) {
    status.state = VolumeState::kStalled;
    status.wait_reason =
        std::has_single_bit(context.replicas.GetInSyncMask())
            ? "the only in-sync replica is on a read-only disk; writes wait until another one is in sync"
            : "every in-sync replica is on a read-only disk; writes wait until a disk accepts them";
  } else if (context.replicas.IsFullyRedundant()) {
    status.state = VolumeState::kHealthy;
  } else {
    status.state = has_resync ? VolumeState::kResyncing : VolumeState::kDegraded;
  }
  return status;
}

}  // namespace sidewinder
