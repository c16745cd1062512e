#include "tests/simulation/world/simulated_state_file.h"

#include "proto/access.pb.h"
#include "protocol/messages.h"
#include "tests/simulation/world/world.h"

namespace sidewinder {

void SimulatedStateFile::AdoptGrant(const std::string& grant) {
  const auto get_version = [](const std::string& bytes) {
    pb::AccessGrant message;
    message.ParseFromString(bytes);
    return GetGrantVersion(message);
  };
  if (get_version(grant) >= get_version(content_.signed_grant())) content_.set_signed_grant(grant);
}

std::optional<pb::MirrorState> SimulatedStateFile::LoadState() {
  return content_.has_mirror_state() ? std::optional(content_.mirror_state()) : std::nullopt;
}

void SimulatedStateFile::StoreState(const pb::MirrorState& state) {
  if (content_.mirror_state().record().quorum_generation() != 0)
    quorum_end_time_ = world_->scheduler().GetTime();
  *content_.mutable_mirror_state() = state;
  content_.clear_detach_record();
  const pb::MembershipRecord& record = state.record();
  if (record.generation() != state.generation() || state.may_be_copy()) return join_times_.clear();
  world_->RecordCommit(state.layout().volume_id(), record);
  std::erase_if(join_times_, [&](const auto& entry) { return !IsInSync(record, entry.first); });
  for (const ReplicaId replica_id : record.in_sync_replica_ids())
    join_times_.emplace(replica_id, world_->scheduler().GetTime());
}

void SimulatedStateFile::EraseState() {
  content_.clear_mirror_state();
  content_.clear_detach_record();
  marks_ = {};
  join_times_.clear();
}

WriteMark SimulatedStateFile::LoadMark(ReplicaId replica_id) {
  for (const auto& [slot_replica_id, mark] : marks_) {
    if (slot_replica_id == replica_id) return mark;
  }
  return {};
}

}  // namespace sidewinder
