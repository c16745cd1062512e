#pragma once

#include <algorithm>
#include <span>
#include <string>

#include "base/types.h"
#include "proto/records.pb.h"

// src/policy holds the controller's decisions as pure functions on the records of proto/records.proto. The
// caller reads a record, applies one transition and stores the result by compare-and-swap. A transition that
// fails leaves the record unchanged. `unix_milliseconds` is always the caller's wall clock.
namespace sidewinder {

using IdList = google::protobuf::RepeatedField<uint64_t>;

inline bool ContainsId(const IdList& ids, uint64_t id) { return std::ranges::count(ids, id) > 0; }
// Adds or removes `id`.
void SetIdPresent(IdList& ids, uint64_t id, bool is_present);

// The next generation, layout revision or assignment sequence. Following the clock keeps these from repeating
// after etcd is restored from a snapshot.
constexpr uint64_t AdvanceCounter(uint64_t previous, uint64_t unix_milliseconds) {
  return std::max(previous + 1, unix_milliseconds);
}
// The highest counter that is adopted from a node, so that none ever overflows.
inline constexpr uint64_t kMaxCounter = uint64_t{1} << 47;

absl::Status ValidateVolumeSize(uint64_t size_bytes);

// Returns a detached, clean volume. Requires that the replicas of `layout` exist and have equal content.
pb::VolumeRecord MakeVolumeRecord(const pb::VolumeLayout& layout, uint64_t unix_milliseconds);

// True if no guest can have written since a clean detach, so every replica of the stored set has all data.
bool IsUnwrittenSinceDetach(const pb::VolumeRecord& volume);
// True if the volume has never been attached for a guest.
bool IsVolumeUnused(const pb::VolumeRecord& volume);

// True if the highest record that the verification after a restore of etcd found omits the replica. The
// rebuilt set names it only in case of a later rejoin, so it is no survivor of the others' loss.
bool IsStaleBeforeRestore(const pb::VolumeRecord& volume, ReplicaId replica_id);

// Returns null if the layout does not name `replica_id`.
const pb::ReplicaLocation* FindReplica(const pb::VolumeRecord& volume, ReplicaId replica_id);

// Returns a replica of the stored set, if possible neither a retiring one nor `old_replica_id`.
const pb::ReplicaLocation& GetCopySource(const pb::VolumeRecord& volume, ReplicaId old_replica_id = 0);

// The replicas of the layout that are not retiring.
std::vector<const pb::ReplicaLocation*> ListKeptReplicas(const pb::VolumeRecord& volume);
// The replicas of the layout, and those that have left it and whose data is kept.
std::vector<const pb::ReplicaLocation*> ListStoredReplicas(const pb::VolumeRecord& volume);
// True if fewer replicas are kept than the volume should have, whatever their condition.
bool LacksReplica(const pb::VolumeRecord& volume);

bool HasRetiringReplica(const pb::VolumeRecord& volume);
bool HasReplicaOn(const pb::VolumeRecord& volume, const std::string& server);
bool HasStoredReplicaOn(const pb::VolumeRecord& volume, const std::string& server);

// Records whether the replica is missing (`stored` is null), or lacks writes of a volume that is detached.
// Also adopts a record of the replica that refutes IsStaleBeforeRestore.
// Returns whether the record has changed. `stored` must have been listed after `volume` got its membership.
bool ApplyReplicaAudit(pb::VolumeRecord& volume, ReplicaId replica_id, const pb::StoredReplica* stored);

// False from a restore of etcd until the record has been compared with the nodes; see restore.h.
inline bool IsVolumeVerified(const pb::VolumeRecord& volume, uint64_t restore_id) {
  return volume.restore_id() >= restore_id && !volume.has_recovery();
}

// A record remembers its last admin requests, so that a repeated or delayed attempt undoes no later request.
// A `request_id` of 0 is never remembered.
bool WasRequestApplied(const auto& record, uint64_t request_id) {
  return ContainsId(record.recent_request_ids(), request_id);
}

void RememberRequest(auto& record, uint64_t request_id) {
  constexpr int kMaxRecentRequestCount = 32;
  IdList& request_ids = *record.mutable_recent_request_ids();
  SetIdPresent(request_ids, request_id, request_id != 0);
  if (request_ids.size() > kMaxRecentRequestCount) request_ids.erase(request_ids.begin());
}

}  // namespace sidewinder
