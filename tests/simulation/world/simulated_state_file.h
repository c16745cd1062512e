#pragma once

#include <array>
#include <map>

#include "attachment/attachment_environment.h"

namespace sidewinder {

class World;

// A state file in memory. Storing a record is the commit, so it also tracks the true in-sync set. Copyable.
class SimulatedStateFile final : public AttachmentStateFile {
 public:
  SimulatedStateFile(World& world, const pb::Assignment& assignment) : world_(&world) {
    StoreAssignment(assignment);
  }

  const pb::StoredAttachment& content() const override { return content_; }
  void StoreAssignment(const pb::Assignment& assignment) override {
    *content_.mutable_assignment() = assignment;
  }
  void StoreGuests(const pb::StoredGuests& guests) override { *content_.mutable_guests() = guests; }
  void StoreWriters(const pb::StoredWriters& writers) override { *content_.mutable_writers() = writers; }
  void StoreWritingVm(const pb::WritingVm& vm) override { *content_.mutable_writing_vm() = vm; }
  // Keeps the later of `grant` and the stored one.
  void AdoptGrant(const std::string& grant);
  std::optional<pb::MirrorState> LoadState() override;
  void StoreState(const pb::MirrorState& state) override;
  void EraseState() override;
  void StoreDetachRecord(const pb::MembershipRecord& record) override {
    *content_.mutable_detach_record() = record;
  }
  WriteMark LoadMark(ReplicaId replica_id) override;
  void StoreMark(int slot_index, ReplicaId replica_id, WriteMark mark) override {
    marks_.at(slot_index) = {replica_id, mark};
  }

  // Makes it a file of an earlier release, in which a host cannot recognize a copy.
  void RemoveCopyDetection() {
    if (content_.has_mirror_state()) content_.mutable_mirror_state()->set_may_be_copy(true);
    join_times_.clear();
  }

  // When each replica of the committed set entered it. Empty until the attach has committed its record.
  const std::map<ReplicaId, MonotonicTime>& join_times() const { return join_times_; }
  // True if the stored record has had quorum mode at any time since `time`.
  bool WasQuorumModeSince(MonotonicTime time) const {
    return content_.mirror_state().record().quorum_generation() != 0 || quorum_end_time_ >= time;
  }

 private:
  World* world_;
  pb::StoredAttachment content_;
  std::array<std::pair<ReplicaId, WriteMark>, kMaxReplicaCount> marks_{};
  std::map<ReplicaId, MonotonicTime> join_times_;
  MonotonicTime quorum_end_time_ = MonotonicTime::min();
};

}  // namespace sidewinder
