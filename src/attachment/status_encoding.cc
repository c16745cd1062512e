#include "attachment/status_encoding.h"

#include <fmt/core.h>

#include "protocol/messages.h"

namespace sidewinder {
namespace {

pb::AttachmentStatus::State EncodeState(VolumeState state) {
  switch (state) {
    case VolumeState::kOpening:
      return pb::AttachmentStatus::OPENING;
    case VolumeState::kHealthy:
      return pb::AttachmentStatus::HEALTHY;
    case VolumeState::kDegraded:
      return pb::AttachmentStatus::DEGRADED;
    case VolumeState::kResyncing:
      return pb::AttachmentStatus::RESYNCING;
    case VolumeState::kStalled:
      return pb::AttachmentStatus::STALLED;
    case VolumeState::kStopped:
      break;
  }
  return pb::AttachmentStatus::STOPPED;
}

void EncodeReplica(const ReplicaStatus& replica, pb::AttachmentStatus::Replica& message) {
  message.set_replica_id(replica.replica_id);
  if (replica.state == ReplicaState::kInSync) message.set_state(pb::AttachmentStatus::Replica::IN_SYNC);
  if (replica.state == ReplicaState::kResyncing) message.set_state(pb::AttachmentStatus::Replica::RESYNCING);
  message.set_is_connected(replica.is_connected);
  message.set_is_resync_stuck(replica.is_resync_stuck);
  message.set_has_repairable_damage(replica.has_repairable_damage);
  message.set_missing_snapshot_count(replica.missing_snapshot_count);
  message.set_is_required(replica.is_required);
  message.set_is_missing(replica.is_missing);
  message.set_is_rolled_back(replica.is_rolled_back);
  message.set_is_excluded(replica.is_excluded);
  message.set_resync_remaining_bytes(replica.resync_remaining_bytes);
  message.set_resync_copied_bytes(replica.resync_copied_bytes);
}

void EncodeRequestCounters(const RequestCounters& counters, pb::RequestCounters& message) {
  message.set_request_count(counters.request_count);
  message.set_byte_count(counters.byte_count);
  message.set_error_count(counters.error_count);
  message.set_latency_sum_microseconds(counters.latency_sum / 1us);
  message.set_max_latency_microseconds(counters.max_latency / 1us);
  message.mutable_latency_bucket_counts()->Assign(counters.latency_bucket_counts.begin(),
                                                  counters.latency_bucket_counts.end());
}

}  // namespace

void EncodeMirrorStatus(const MirrorStatus& mirror_status, pb::AttachmentStatus& status) {
  status.set_state(EncodeState(mirror_status.state));
  status.set_wait_reason(mirror_status.wait_reason);
  status.set_generation(mirror_status.generation);
  status.set_ejection_count(mirror_status.ejection_count);
  status.set_unreconciled_bytes(mirror_status.unreconciled_bytes);
  status.set_scrub_remaining_bytes(mirror_status.scrub_remaining_bytes);
  status.set_has_snapshot_work(mirror_status.has_snapshot_work);
  status.set_snapshot_error(mirror_status.snapshot_error);
  status.set_revert_offset(mirror_status.revert_offset);
  if (!mirror_status.unreadable_ranges.empty())
    *status.mutable_unreadable() = SummarizeRanges(mirror_status.unreadable_ranges);
  if (!mirror_status.disputed_ranges.empty())
    *status.mutable_disputed() = SummarizeRanges(mirror_status.disputed_ranges);
  for (const ReplicaStatus& replica : mirror_status.replicas) EncodeReplica(replica, *status.add_replicas());
}

void EncodeCounters(const VolumeCounters& counters, pb::AttachmentStatus& status) {
  EncodeRequestCounters(counters.reads, *status.mutable_reads());
  EncodeRequestCounters(counters.writes, *status.mutable_writes());
  pb::AttachmentStatus::MirrorCounters& message = *status.mutable_mirror_counters();
  message.set_read_count(counters.mirror.read_count);
  message.set_hedged_read_count(counters.mirror.hedged_read_count);
  message.set_repaired_read_count(counters.mirror.repaired_read_count);
  message.set_prepared_ejection_count(counters.mirror.prepared_ejection_count);
  message.set_resync_copied_bytes(counters.mirror.resync_copied_bytes);
  message.set_repaired_bytes(counters.mirror.repaired_bytes);
  message.set_compared_bytes(counters.mirror.compared_bytes);
}

std::string SummarizeStatus(const pb::AttachmentStatus& status) {
  std::string summary =
      fmt::format("state={} generation={} sequence={}", pb::AttachmentStatus::State_Name(status.state()),
                  status.generation(), status.assignment().sequence());
  for (const pb::AttachmentStatus::Replica& replica : status.replicas()) {
    summary +=
        fmt::format(" replica={:016x}:{}{}{}{}", replica.replica_id(),
                    pb::AttachmentStatus::Replica::State_Name(replica.state()),
                    replica.is_connected() ? "" : ",disconnected", replica.is_missing() ? ",missing" : "",
                    replica.is_rolled_back() ? ",rolled_back" : "");
  }
  if (status.unreconciled_bytes() > 0) summary += " reconciling";
  if (!status.wait_reason().empty()) summary += fmt::format(" ({})", status.wait_reason());
  return summary;
}

const char* GetEventKindName(MirrorEvent::Kind kind) {
  switch (kind) {
    case MirrorEvent::Kind::kServing:
      return "volume_serving";
    case MirrorEvent::Kind::kEjected:
      return "replica_ejected";
    case MirrorEvent::Kind::kRetired:
      return "replica_retired";
    case MirrorEvent::Kind::kRejoined:
      return "replica_rejoined";
    case MirrorEvent::Kind::kRolledBack:
      return "replica_rolled_back";
    case MirrorEvent::Kind::kUnverified:
      return "replica_unverified";
    case MirrorEvent::Kind::kUnverifiedCopy:
      return "unverified_data_copied";
    case MirrorEvent::Kind::kRepaired:
      return "damage_repaired";
    case MirrorEvent::Kind::kUnreadable:
      return "data_unreadable";
    case MirrorEvent::Kind::kFenced:
      break;
  }
  return "volume_fenced";
}

}  // namespace sidewinder
