#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "mirror/io/replica_link.h"
#include "mirror/membership/attach_decision.h"
#include "mirror/membership/expected_mark.h"
#include "mirror/repair/block_set.h"
#include "mirror/repair/damage_map.h"

namespace sidewinder {

enum class ReplicaRole {
  kStale,    // Receives no writes.
  kTarget,   // Being resynced: receives writes, but they do not wait for it.
  kJoining,  // Writes wait for it. It serves no reads and cannot be a survivor.
  kLeaving,  // As kJoining, between its ejection and etcd's confirmation (EjectionWitness::kEtcd only).
  kInSync,
};

// What a mirror knows about one replica.
struct Replica {
  Replica(MirrorContext& context, pb::ReplicaLocation replica_location, int slot);

  ReplicaId id() const { return location.replica_id(); }
  ReplicaMask mask() const { return 1U << slot_index; }

  ReplicaRole role() const { return role_; }
  bool IsInSync() const { return role_ == ReplicaRole::kInSync; }
  // True if a write is acknowledged only once this replica has stored it.
  bool IsRequired() const { return role_ >= ReplicaRole::kJoining; }
  bool CanRejoin() const { return !is_removed && !is_lost; }
  bool IsRolledBack() const { return expected_mark.is_uncovered() || open_reply.rolled_back(); }
  bool HasLostData() const { return is_lost || is_missing || IsRolledBack(); }
  bool NeedsRolledBackFlag() const { return expected_mark.is_uncovered() && !open_reply.rolled_back(); }
  // True if the stream is open and the replica has everything that it acknowledged.
  bool IsUsable() const { return link.IsOpen() && !IsRolledBack(); }
  bool IsReadable() const { return IsInSync() && IsUsable() && is_difference_known; }
  bool IsWorking() const { return IsReadable() && !link.IsStalled(); }
  // Counts the blocks that are still to be copied or compared.
  uint64_t GetResyncByteCount() const;

  // Returns false, and changes nothing, if `reply` is malformed.
  bool AcceptOpenReply(pb::OpenReply reply);
  // Makes one attempt to store the replica's rolled_back flag, unless one is outstanding. Requires an open
  // stream.
  void StoreRolledBackFlag();
  // Keeps the write trackers of an in-sync `source` for the first resync. `initial_write_sequence` precedes
  // this mirror's first write.
  void AddSourceTrackers(const Replica& source, uint64_t initial_write_sequence);
  // Returns the server's name and why the replica does not answer.
  std::string DescribeUnavailability() const;

  pb::ReplicaLocation location;
  const int slot_index;
  // Writes up to this sequence predate this object, so its block sets do not account for them.
  const uint64_t creation_sequence;
  bool is_removed = false;  // No longer in the layout.
  bool is_lost = false;     // Declared by an operator. It is never opened again.
  bool is_missing = false;
  // From a failed write or record on the open stream until its disk works again.
  bool is_failing_writes = false;
  bool has_failed_rejoin_record = false;  // It is in sync, but could not store the committed record.
  ReplicaHealth health;
  DamageMap damage;
  ReplicaLink link;

  // From the last open.
  pb::OpenReply open_reply;
  std::vector<WriteMark> mount_history;
  BlockSet intent_blocks;
  bool is_rollback_reported = false;
  ExpectedMark expected_mark;

  // Outside these two sets, the replica equals the in-sync replicas once its outstanding writes succeed.
  BlockSet dirty_blocks;       // To be copied.
  BlockSet unverified_blocks;  // To be compared.
  BlockSet disputed_blocks;    // Dirty blocks that are not copied, because the in-sync replicas differ there.
  // A comparison is conclusive only once the writes up to this one have completed on the source.
  uint64_t last_missed_sequence = 0;
  // False until these sets, or MirrorContext::unreconciled_blocks, account for what the replica held before
  // this mirror started.
  bool is_difference_known = false;
  // The point of this replica against which the source's intent bitmap was cleared: WriteMark{} if it never
  // was cleared, and nothing if it is not valid against this replica.
  std::optional<WriteMark> intent_base_mark;
  // What the in-sync replicas reported to the attach. The first resync consumes both.
  BlockSet source_intent_blocks;
  std::vector<pb::WriteTracker> source_trackers;
  bool is_flag_update_outstanding = false;
  uint64_t resync_copied_bytes = 0;  // Since it was last in sync.

  int recent_ejection_count = 0;
  MonotonicTime last_ejection_time;
  MonotonicTime last_rejoin_time;
  // Acknowledged writes that are still outstanding on this replica, because it was not required for them.
  uint64_t trailing_write_count = 0;

 private:
  friend class Membership;  // The only writer of `role_`.
  ReplicaRole role_ = ReplicaRole::kStale;
};

// The replicas of a volume, in fixed slots.
class ReplicaSet {
 public:
  using List = absl::InlinedVector<Replica*, kMaxReplicaCount>;

  // Has no effect if every slot is in use.
  void Add(MirrorContext& context, const pb::ReplicaLocation& location);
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

  ReplicaMask GetInSyncMask() const { return GetMask(&Replica::IsInSync); }
  ReplicaMask GetRequiredMask() const { return GetMask(&Replica::IsRequired); }
  bool AreSourcesFailingWrites() const {
    return (GetInSyncMask() & ~GetMask(&Replica::is_failing_writes)) == 0;
  }
  ReplicaMask GetRecordMask(const pb::MembershipRecord& record) const;
  // Returns the retiring replicas that the volume no longer needs.
  ReplicaMask GetSurplusMask() const;
  // True if at least two replicas are in sync, and every other one is surplus.
  bool IsFullyRedundant() const;

 private:
  std::array<std::unique_ptr<Replica>, kMaxReplicaCount> slots_;
};

}  // namespace sidewinder
