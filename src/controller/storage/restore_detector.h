#pragma once

#include <optional>

#include "controller/storage/fleet_cache.h"
#include "controller/storage/transaction.h"

namespace sidewinder {

// Notices that etcd has lost history, and records that by raising ClusterRecord.restore_id. See
// policy/etcd_history.h. Thread-safe.
class RestoreDetector {
 public:
  RestoreDetector(EtcdClient& client, Duration startup_delay)
      : client_(client), startup_delay_(startup_delay) {}

  // Begins this controller's term, unless it has. Must succeed before the controller writes anything else.
  absl::Status StartTerm();

  // Has no effect if the restore id exceeds `max_restore_id`, the one in which the evidence was found.
  absl::Status RecordRestore(const std::string& reason, uint64_t max_restore_id = UINT64_MAX);

  // Records a restore if `node` holds a position that etcd's history does not include. Returns the node's
  // next position.
  absl::StatusOr<pb::EtcdPosition> ExchangePosition(const FleetCache& cache, const std::string& node,
                                                    const pb::EtcdPosition& position);

  // A controller that starts on a restored etcd learns of it only from the nodes' positions. So until they
  // have had time to report, this refuses to act on a key that was created before the controller started.
  absl::Status CheckStartupDelay(int64_t create_revision);

 private:
  // Records a restore that the Raft index shows. `cluster` must have been read at or before `revision`.
  absl::Status CheckRaftLog(const pb::ClusterRecord& cluster, int64_t revision);
  struct Start {
    int64_t revision = 0;
    MonotonicTime time;
  };

  // `begin_term` returns the id of the term that it began, or 0. Returns the transaction's revision.
  absl::StatusOr<int64_t> CommitTerm(const std::function<uint64_t(Transaction&)>& begin_term);

  EtcdClient& client_;
  const Duration startup_delay_;
  std::mutex mutex_;
  std::optional<Start> start_;
};

}  // namespace sidewinder
