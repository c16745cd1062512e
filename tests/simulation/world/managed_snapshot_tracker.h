#pragma once

#include "proto/snapshot_admin.pb.h"
#include "tests/simulation/world/snapshot_tracker.h"

namespace sidewinder {

// Makes an operator's calls to the shipped controller instead. Requires
// WorldConfig::controller_manages_snapshots.
class ManagedSnapshotTracker final : public SnapshotTracker {
 public:
  using SnapshotTracker::SnapshotTracker;

  // Deletes each recorded snapshot whose creation has failed, or that a restore of etcd has brought back.
  void RepeatDeletions() override;
  // A snapshot may disappear only if a replica with one of its last copies was destroyed or given up.
  void CheckDurability() override;

 private:
  void SendRequest(uint64_t request_id, ResultCallback<pb::CreateSnapshotReply> callback) override;
  absl::Status RunRevert(SnapshotId snapshot_id, absl::FunctionRef<void()> inject_fault) override;
  pb::admin::SnapshotRequest MakeRequest(const std::string& snapshot_name);

  void RecordHolders();
  bool IsForfeited(ReplicaId replica_id) const;

  std::weak_ptr<const void> last_call_;
  std::set<ReplicaId> lost_replica_ids_;
  // The replicas that have held each snapshot, without those that were forfeited while another one held it.
  std::map<SnapshotId, std::set<ReplicaId>> holder_ids_;
  CallbackScope scope_;
};

}  // namespace sidewinder
