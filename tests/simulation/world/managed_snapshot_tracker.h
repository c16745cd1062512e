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
  // Also, no snapshot may disappear in a run that destroys or gives up no disk.
  void CheckDurability() override;

 private:
  void SendRequest(uint64_t request_id, ResultCallback<pb::CreateSnapshotReply> callback) override;
  absl::Status RunRevert(SnapshotId snapshot_id, absl::FunctionRef<void()> inject_fault) override;
  pb::admin::SnapshotRequest MakeRequest(const std::string& snapshot_name);

  std::weak_ptr<const void> last_call_;
  bool has_lost_replica_ = false;
};

}  // namespace sidewinder
