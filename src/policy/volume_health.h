#pragma once

#include "absl/container/inlined_vector.h"
#include "absl/functional/function_ref.h"
#include "policy/topology.h"
#include "proto/admin.pb.h"

namespace sidewinder {

struct ReplicaAssessment {
  bool IsInSync() const { return state == pb::admin::Replica::IN_SYNC; }
  // It can serve reads and be the source of a resync now.
  bool IsSource() const { return IsInSync() && condition == ReplicaCondition::kAvailable; }
  // The same, but its disk may fail every write.
  bool IsReadable() const { return IsSource() || (IsInSync() && is_read_only); }
  bool IsReachable() const { return condition == ReplicaCondition::kAvailable; }
  // Its server reports no fault, and yet its owner cannot resync it.
  bool IsStuck() const { return IsReachable() && !location->retiring() && report->is_resync_stuck(); }

  const pb::ReplicaLocation* location = nullptr;
  const pb::AttachmentStatus::Replica* report = nullptr;  // Never null; empty if the owner has sent none.
  ReplicaCondition condition = ReplicaCondition::kAvailable;
  bool is_read_only = false;
  bool is_path_lost = false;     // It works only until its server exits.
  bool awaits_repair = false;    // Its server reports damage that is not known to be beyond repair.
  bool is_disconnected = false;  // From its owner. Known only from a live status.
  pb::admin::Replica::State state = pb::admin::Replica::STALE;
};

// Points into the arguments of AssessVolume.
struct VolumeHealth {
  bool HasSource() const { return std::ranges::any_of(replicas, &ReplicaAssessment::IsSource); }
  bool HasReadableReplica() const { return std::ranges::any_of(replicas, &ReplicaAssessment::IsReadable); }
  // Returns the number of servers with a replica that `matches`.
  int CountServers(absl::FunctionRef<bool(const ReplicaAssessment&)> matches) const;

  pb::admin::Volume::State state = pb::admin::Volume::STALLED;
  // False if an owner may have ejected a replica that counts as in sync here.
  bool is_in_sync_set_known = false;
  int available_copy_count = 0;  // Servers with an in-sync replica that works and survives a restart.
  bool is_settled = false;       // Healthy but for `has_damage`, which no resync repairs.
  bool has_damage = false;  // Some sector is unreadable on every in-sync replica, or differs between them.
  absl::InlinedVector<ReplicaAssessment, kMaxReplicaCount> replicas;
};

// Combines what etcd, the servers and the owner say. A replica is in sync only if none of them denies it.
// `live_status` is the owner's answer just now, or null to use its last stored report.
VolumeHealth AssessVolume(const pb::VolumeRecord& volume, const Topology& topology,
                          const pb::AttachmentStatus* live_status = nullptr);

// The same for a decision that can cost data. A null `live_status` means that the owner was asked and has not
// answered, so its stored report proves nothing.
VolumeHealth AssessQueriedVolume(const pb::VolumeRecord& volume, const Topology& topology,
                                 const pb::AttachmentStatus* live_status);

// An unclean attach has to fence every replica of the stored set that is not lost, or in quorum mode all but
// one. Returns one that cannot be fenced now, or null.
const ReplicaAssessment* FindAttachBlocker(const pb::VolumeRecord& volume, const VolumeHealth& health);

// Returns `volume` with the replicas that its owner has added or rejoined since it was read. `live_status`
// must have been read after it. A whole move can lie in between, and would show as the loss of the old
// replica.
SharedVolume AddOwnerProgress(SharedVolume volume, const pb::AttachmentStatus& live_status);

// Leaves `refreshed` unset.
pb::admin::Volume DescribeVolume(const pb::VolumeRecord& volume, const Topology& topology,
                                 const pb::AttachmentStatus* live_status = nullptr);

}  // namespace sidewinder
