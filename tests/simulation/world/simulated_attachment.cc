#include "tests/simulation/world/simulated_attachment.h"

#include <spdlog/spdlog.h>

#include "tests/simulation/world/world.h"

namespace sidewinder {

SimulatedAttachment::SimulatedAttachment(World& world, SimulatedHost& host, SimulatedStateFile& state_file)
    : world_(world),
      host_(host),
      state_file_(state_file),
      volume_id_(state_file.content().assignment().layout().volume_id()),
      start_time_(world.scheduler().GetTime()),
      client_(world, host, state_file),
      attachment_(world.config().mirror, {host.loop(), host.network(), host.lagging_servers(),
                                          host.copy_pacer(), state_file, client_, client_, *this}) {}

SimulatedAttachment::~SimulatedAttachment() {
  world_.guest(volume_id_).Disconnect(*this);
  world_.guest(volume_id_).AbandonRequests(*this);
}

std::string SimulatedAttachment::GetLabel() const {
  return host_.name() + "/" + state_file_.content().assignment().layout().name();
}

absl::Status SimulatedAttachment::StartRemoval(uint64_t sequence) {
  RecordRemoval(sequence);
  return attachment_.StartRemoval(sequence);
}

absl::Status SimulatedAttachment::OpenGuestSockets() {
  world_.guest(volume_id_).Connect(*this);
  return absl::OkStatus();
}

void SimulatedAttachment::CloseGuestSockets() {
  world_.guest(volume_id_).Disconnect(*this);
  // A serving mirror finishes what it has started.
  if (state_file_.join_times().empty()) world_.guest(volume_id_).AbandonRequests(*this);
}

void SimulatedAttachment::HandleStatusChange() {
  ++status_change_count_;
  host_.RequestHeartbeat();
}

void SimulatedAttachment::HandleRemoved() { host_.EraseAttachment(volume_id_); }

void SimulatedAttachment::HandleMirrorEvent(const MirrorEvent& event) {
  if (event.kind == MirrorEvent::Kind::kEjected && world_.config().checks_timing) CheckEjection(event);
  const pb::MirrorState& state = state_file_.content().mirror_state();
  if (event.kind == MirrorEvent::Kind::kRolledBack && (!state.has_record() || state.may_be_copy()))
    world_.RecordFlagWithoutMarks(event.replica_id);
  world_.RecordMirrorEvent(event);
}

MonotonicTime SimulatedAttachment::GetRecoveryTime(ReplicaId replica_id) const {
  // A declaration of loss is final, even for an intact replica.
  if (ContainsId(state_file_.content().assignment().layout().lost_replica_ids(), replica_id))
    return MonotonicTime::max();
  for (const pb::ReplicaLocation& replica : state_file_.content().mirror_state().layout().replicas()) {
    if (replica.replica_id() != replica_id || world_.IsDamaged(replica_id)) continue;
    return world_.impairments().GetRecoveryTime({replica.server(), MakeReplicaSubject(replica_id),
                                                 MakeDiskSubject(replica.server(), replica.disk_index()),
                                                 MakePathSubject(host_.name(), replica.server())});
  }
  return MonotonicTime::max();
}

bool SimulatedAttachment::IsEtcdReachableSince(MonotonicTime time) const {
  const std::string& controller = world_.controller().name();
  return world_.impairments().GetRecoveryTime({controller, MakePathSubject(host_.name(), controller)}) <=
         time - SimulatedController::kRecoveryDuration;
}

int SimulatedAttachment::CountHealthyMembersSince(MonotonicTime time) const {
  return std::ranges::count_if(state_file_.join_times(), [&](const auto& entry) {
    const auto& [replica_id, join_time] = entry;
    return std::max(join_time, GetRecoveryTime(replica_id)) <= time;
  });
}

bool SimulatedAttachment::IsServiceOwed(MonotonicTime arrival_time) const {
  const Impairments& impairments = world_.impairments();
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(volume_id_);
  const bool is_owner = volume.owner_host() == host_.name() && !volume.is_repair() &&
                        volume.transition() == pb::VolumeRecord::NONE &&
                        volume.generation() == state_file_.content().mirror_state().generation() &&
                        volume.assignment_sequence() == attachment_.assignment().sequence() &&
                        volume.assignment_sequence() >= removal_sequence_;
  if (!is_owner || impairments.GetRecoveryTime({host_.name(), volume.layout().name()}) > arrival_time)
    return false;
  const bool needs_peer = state_file_.WasQuorumModeSince(arrival_time) && !IsEtcdReachableSince(arrival_time);
  return CountHealthyMembersSince(arrival_time) >= (needs_peer ? 2 : 1);
}

void SimulatedAttachment::RecordAcknowledgedWrite(MonotonicTime arrival_time) {
  last_write_arrival_time_ = std::max(last_write_arrival_time_, arrival_time);
  last_write_generation_ = state_file_.content().mirror_state().generation();
  for (const auto& [replica_id, join_time] : state_file_.join_times()) {
    if (join_time <= arrival_time) world_.RecordReplicaInUse(replica_id, arrival_time);
  }
}

// An ejection is false if the replica has been healthy since before every outstanding request, and before a
// write that this mirror acknowledged or, without one, before this attachment started.
void SimulatedAttachment::CheckEjection(const MirrorEvent& event) {
  // A repair of the scratch volume can outlast its deletion.
  if (volume_id_ > world_.guests().size() && !world_.controller().etcd().volumes.contains(volume_id_)) return;
  const bool has_written = last_write_generation_ == state_file_.content().mirror_state().generation();
  // docs/guarantees.md lists these two among the cases in which an attach resyncs a healthy replica.
  if (!has_written && (event.detail.starts_with("its ejection was prepared before") ||
                       event.detail.starts_with("it restarted together with")))
    return;
  const MonotonicTime proof_time = has_written ? last_write_arrival_time_ : start_time_;
  if (GetRecoveryTime(event.replica_id) <
      std::min(proof_time, world_.guest(volume_id_).GetOldestArrivalTime()) - kHealthyLatency) {
    world_.ReportViolation(
        fmt::format("false ejection: {} ejected {}: {}", GetLabel(), event.server, event.detail));
  }
}

}  // namespace sidewinder
