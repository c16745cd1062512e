#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>

#include "base/event_loop.h"
#include "proto/server.pb.h"
#include "replica/local_replica.h"
#include "replica/snapshot_table.h"

namespace sidewinder {

// The replicas of one store, and the controller's commands about them. See DiskService for the contracts.
// A callback may run inside the call, and must not use the table.
class ReplicaTable {
 public:
  ReplicaTable(EventLoop& loop, Store& store, GenerationStore& generations)
      : loop_(loop), store_(store), generations_(generations) {}

  absl::Status LoadReplicas();

  // Excludes replicas that are being created or deleted.
  const std::map<ReplicaId, std::unique_ptr<LocalReplica>>& replicas() const { return replicas_; }
  absl::StatusOr<LocalReplica*> FindReplica(ReplicaId replica_id) const;
  SnapshotTable& snapshots() { return snapshots_; }
  const SnapshotTable& snapshots() const { return snapshots_; }

  void CreateReplica(const pb::ReplicaRequest& request, StatusCallback callback);
  void DeleteReplica(const pb::ReplicaRequest& request, StatusCallback callback);
  void SetReplicaLabel(const pb::ReplicaRequest& request, StatusCallback callback);
  void DeleteSnapshot(const pb::DeleteSnapshotRequest& request, StatusCallback callback);
  void CheckMark(const pb::DiskMark& disk_mark, StatusCallback callback);

 private:
  struct Command {
    Task start;  // Leads to FinishCommand.
    StatusCallback callback;
    std::unique_ptr<LocalReplica> deleted_replica;  // Kept until its operations have finished.
  };

  // The commands for one replica run one at a time.
  void QueueCommand(ReplicaId replica_id, Task start, StatusCallback callback);
  void FinishCommand(ReplicaId replica_id, absl::Status status);
  void StartCreate(const pb::ReplicaRequest& request);
  absl::Status CheckParent(const pb::ReplicaRequest& request) const;
  void StartDelete(ReplicaId replica_id);
  absl::Status LoadReplica(ReplicaId replica_id, bool is_new);

  EventLoop& loop_;
  Store& store_;
  GenerationStore& generations_;
  SnapshotTable snapshots_{store_};
  IntentListBudget intent_list_budget_{loop_};
  std::map<ReplicaId, std::unique_ptr<LocalReplica>> replicas_;
  std::map<ReplicaId, std::deque<Command>> commands_;
  size_t command_count_ = 0;
  size_t pending_flag_count_ = 0;
  absl::Status check_status_;
  StatusCallback check_callback_;
  CallbackScope scope_;
};

}  // namespace sidewinder
