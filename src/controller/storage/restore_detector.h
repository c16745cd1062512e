#pragma once

#include <optional>
#include <set>

#include "controller/storage/fleet_cache.h"
#include "controller/storage/transaction.h"

namespace sidewinder {

pb::EtcdPosition GetCachedPosition(const FleetCache& cache);
// True if etcd's history does not include `position`. Reads etcd only if the cache lacks it.
absl::StatusOr<bool> IsPositionLost(const FleetCache& cache, const pb::EtcdPosition& position);

// Notices that etcd has lost history, and records that by raising ClusterRecord.restore_id. See
// policy/etcd_history.h. Thread-safe.
class RestoreDetector {
 public:
  RestoreDetector(EtcdClient& client, Duration startup_delay)
      : client_(client), startup_delay_(startup_delay) {}

  // Begins this controller's term, unless it has. Must succeed before the controller writes anything else.
  absl::Status StartTerm();

  // Has no effect if the restore id exceeds `max_restore_id`, the one in which the evidence was found.
  absl::Status RecordRestore(const std::string& reason, uint64_t max_restore_id = UINT64_MAX,
                             bool is_detected = true);

  // Records a restore if `node` holds a position that etcd's history does not include.
  absl::Status CheckPosition(const FleetCache& cache, const std::string& node,
                             const pb::EtcdPosition& position);
  // The same for the position of a label, which is that of a write to a volume's record.
  absl::Status CheckLabelPosition(const FleetCache& cache, const std::string& server,
                                  const pb::EtcdPosition& position);

  // Stores etcd's Raft term, so that an election which this controller has outlived is no restart to the
  // next.
  absl::Status RefreshRaftTerm(const FleetCache& cache);
  // `position` must not be lost. See policy/etcd_restart.h.
  void CountRestartWitness(const FleetCache& cache, const std::string& node,
                           const pb::EtcdPosition& position);

  // A controller that starts on a restored etcd learns of it only from the nodes' positions. So until they
  // have had time to report, this refuses to act on a key that was created before the controller started.
  absl::Status CheckStartupDelay(int64_t create_revision);

 private:
  absl::Status RecordLostPosition(const FleetCache& cache, const std::string& node,
                                  const pb::EtcdPosition& position, uint64_t restore_id);
  // Reads every key. See SetLastWriteRevision.
  absl::Status StoreLastWriteRevision(uint64_t term_id);
  // Appends entries without a revision, and returns the Raft index. The next restore then lowers the index's
  // lead even if its snapshot is only a few revisions later, and failed starts add such entries to its log.
  absl::StatusOr<int64_t> PadRaftLog(int64_t min_revision);
  // Records a restart that the Raft term shows, and a restore that the Raft index shows. `cluster` must have
  // been read at or before `revision`, which began `term_id`.
  absl::Status CheckRaftLog(const pb::ClusterRecord& cluster, uint64_t term_id, int64_t revision);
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
  uint64_t witnessed_term_id_ = 0;  // The restart of the next two members.
  std::set<std::string> witnesses_;
  size_t unstored_witness_count_ = 0;
};

}  // namespace sidewinder
