#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "mirror/io/replica_link.h"
#include "mirror/membership/attach_decision.h"
#include "mirror/membership/ejection_history.h"
#include "mirror/membership/expected_mark.h"
#include "mirror/membership/open_state.h"
#include "mirror/repair/damage_map.h"
#include "mirror/repair/replica_difference.h"

namespace sidewinder {

enum class ReplicaRole {
  kStale,    // Receives no writes.
  kTarget,   // Being resynced: receives writes, but they do not wait for it.
  kJoining,  // Writes wait for it. It serves no reads and cannot be a survivor.
  kLeaving,  // As kJoining, between its ejection and etcd's confirmation in quorum mode.
  kInSync,
};

// What a mirror knows about one replica. Each public member owns one part of that, and this class combines
// them.
class Replica {
 public:
  Replica(MirrorContext& context, pb::ReplicaLocation location, int slot);

  const pb::ReplicaLocation& location() const { return location_; }
  ReplicaId id() const { return location_.replica_id(); }
  ReplicaMask mask() const { return 1U << slot_index; }

  ReplicaRole role() const { return role_; }
  bool IsInSync() const { return role_ == ReplicaRole::kInSync; }
  // True if a write is acknowledged only once this replica has stored it.
  bool IsRequired() const { return role_ >= ReplicaRole::kJoining; }
  bool is_removed() const { return is_removed_; }  // No longer in the layout.
  bool is_lost() const { return is_lost_; }        // Declared by an operator. It is never opened again.
  bool CanRejoin() const { return !is_removed_ && !is_lost_; }
  bool IsRolledBack() const { return expected_mark.is_uncovered() || open_state.reply().rolled_back(); }
  bool HasLostData() const { return is_lost_ || open_state.is_missing() || IsRolledBack(); }
  bool IsDifferenceKnown() const { return difference.is_known(); }
  // True if the stream is open and the replica has everything that it acknowledged.
  bool IsUsable() const { return link.IsOpen() && !IsRolledBack(); }
  // As IsUsable, but the open may still wait for the disk.
  bool IsFenced() const { return link.IsFenced() && !IsRolledBack(); }
  bool IsReadable() const { return IsInSync() && IsUsable() && IsDifferenceKnown(); }
  bool IsWorking() const { return IsReadable() && !link.IsStalled(); }
  // True if guest requests wait for the server's CPU, scheduler or link, and not merely for its device.
  bool IsBacklogged() const;
  bool MayLackChecksums() const { return open_state.MayLackChecksums(); }
  // True from a failed write or record on the open stream until its disk works again.
  bool is_failing_writes() const { return is_failing_writes_; }
  uint64_t write_failure_count() const { return write_failure_count_; }
  // When its disk last failed a write for a reason other than space.
  std::optional<MonotonicTime> last_io_error_time() const { return last_io_error_time_; }
  // True if it is in sync, but could not store the committed record.
  bool has_failed_rejoin_record() const { return has_failed_rejoin_record_; }
  // See OpenState::FindUnflushedRanges. Empty unless it is in sync.
  RangeSet FindUnflushedRanges() const {
    return IsInSync() && open_state.reply().is_read_only()
               ? open_state.FindUnflushedRanges(expected_mark.mark())
               : RangeSet();
  }
  // Returns the server's name and why the replica does not answer.
  std::string DescribeUnavailability() const;

  // Advances the link. Reports a rollback, and stores it in the replica's rolled_back flag.
  void Advance();

  // Returns false, and changes nothing, if `reply` is malformed.
  bool AcceptOpenReply(pb::OpenReply reply);
  // Notes a mark from a reply. Only a later one replaces the expected mark, also in the state file.
  void RecordMark(WriteMark mark);
  void RecordWriteFailure() {
    is_failing_writes_ = true;
    ++write_failure_count_;
  }
  void RecordIoError(MonotonicTime current_time) { last_io_error_time_ = current_time; }
  void ClearWriteFailure() { is_failing_writes_ = false; }

  const int slot_index;
  OpenState open_state;
  ExpectedMark expected_mark;
  ReplicaDifference difference;
  EjectionHistory ejections;
  ReplicaHealth health;
  DamageMap damage;
  ReplicaLink link;

 private:
  friend class Membership;
  friend class ReplicaSet;

  void StoreRolledBackFlag();

  MirrorContext& context_;
  bool is_failing_writes_ = false;
  uint64_t write_failure_count_ = 0;
  std::optional<MonotonicTime> last_io_error_time_;
  bool is_rollback_reported_ = false;
  bool is_flag_update_outstanding_ = false;

  // Written only by ReplicaSet::ApplyLayout.
  pb::ReplicaLocation location_;
  bool is_removed_ = false;
  bool is_lost_ = false;

  // Written only by Membership.
  ReplicaRole role_ = ReplicaRole::kStale;
  bool has_failed_rejoin_record_ = false;
};

// The replicas of a volume, in fixed slots.
class ReplicaSet {
 public:
  using List = absl::InlinedVector<Replica*, kMaxReplicaCount>;

  // Adds and updates replicas from the layout of `context`, and flags those that it lacks as removed. A new
  // replica is skipped while every slot is in use.
  void ApplyLayout(MirrorContext& context);
  void Erase(const Replica& replica) { slots_[replica.slot_index].reset(); }
  Replica* Find(ReplicaId replica_id) const;

  List Select(ReplicaMask mask = kAllReplicasMask) const {
    List replicas;
    for (const auto& replica : slots_) {
      if (replica && (replica->mask() & mask) != 0) replicas.push_back(replica.get());
    }
    return replicas;
  }

  template <typename Predicate>
  ReplicaMask GetMask(Predicate predicate) const {
    ReplicaMask mask = 0;
    for (const auto& replica : slots_) {
      if (replica && std::invoke(predicate, *replica)) mask |= replica->mask();
    }
    return mask;
  }

  ReplicaMask GetInSyncMask() const {
    return GetMask([](const Replica& replica) { return replica.IsInSync(); });
  }
  ReplicaMask GetRequiredMask() const {
    return GetMask([](const Replica& replica) { return replica.IsRequired(); });
  }
  bool AreSourcesFailingWrites() const {
    return (GetInSyncMask() & ~GetMask(&Replica::is_failing_writes)) == 0;
  }
  ReplicaMask GetRecordMask(const pb::MembershipRecord& record) const;
  google::protobuf::RepeatedPtrField<pb::ReplicaMark> GetMarks(ReplicaMask mask) const;
  // Returns the retiring replicas that the volume no longer needs.
  ReplicaMask GetSurplusMask() const;
  // True if at least two replicas are in sync, and every other one is surplus.
  bool IsFullyRedundant() const;

 private:
  std::array<std::unique_ptr<Replica>, kMaxReplicaCount> slots_;
  int replica_count_ = kDefaultReplicaCount;  // See VolumeLayout.replica_count.
  bool has_mismatch_ = false;                 // See VolumeLayout.has_mismatch.
};

}  // namespace sidewinder
