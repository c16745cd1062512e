#include "controller/storage/restore_detector.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "controller/environment.h"
#include "controller/events.h"
#include "policy/etcd_history.h"

namespace sidewinder {

absl::StatusOr<int64_t> RestoreDetector::CommitTerm(const std::function<uint64_t(Transaction&)>& begin_term) {
  uint64_t term_id = 0;
  const auto add_term = [&](Transaction& transaction) {
    term_id = begin_term(transaction);
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(const Transaction result, CommitMutation(client_, MakeClusterKey(), {}, add_term));
  const auto set_start = [&](Transaction& transaction) {
    SetTermStart(*transaction.value.mutable_cluster(), term_id, result.revision);
    return absl::OkStatus();
  };
  if (term_id != 0) SW_RETURN_IF_ERROR(CommitMutation(client_, MakeClusterKey(), {}, set_start).status());
  return result.revision;
}

absl::Status RestoreDetector::CheckRaftLog(const pb::ClusterRecord& cluster, int64_t revision) {
  SW_ASSIGN_OR_RETURN(const int64_t raft_index, client_.ReadRaftIndex(revision));
  if (cluster.has_min_raft_index_lead() && raft_index - revision < cluster.min_raft_index_lead())
    SW_RETURN_IF_ERROR(RecordRestore("etcd has started a new Raft log", cluster.restore_id()));
  SW_ASSIGN_OR_RETURN(const int64_t later_revision, client_.ReadRevision(EtcdClient::kDefaultTimeout));
  const auto store_lead = [&](Transaction& transaction) {
    transaction.value.mutable_cluster()->set_min_raft_index_lead(raft_index - later_revision);
    return absl::OkStatus();
  };
  return CommitMutation(client_, MakeClusterKey(), {}, store_lead).status();
}

absl::Status RestoreDetector::StartTerm() {
  if (const std::lock_guard lock(mutex_); start_) return absl::OkStatus();
  pb::ClusterRecord cluster;
  const auto begin_term = [&](Transaction& transaction) {
    cluster = transaction.value.cluster();
    return BeginTerm(*transaction.value.mutable_cluster(), /*is_restore=*/false, GetThreadRandom()());
  };
  SW_ASSIGN_OR_RETURN(const int64_t revision, CommitTerm(begin_term));
  SW_RETURN_IF_ERROR(CheckRaftLog(cluster, revision));
  const std::lock_guard lock(mutex_);
  start_ = {revision, GetMonotonicTime()};
  return absl::OkStatus();
}

absl::Status RestoreDetector::RecordRestore(const std::string& reason, uint64_t max_restore_id) {
  bool is_new = false;
  const auto begin_term = [&](Transaction& transaction) -> uint64_t {
    is_new = transaction.value.cluster().restore_id() <= max_restore_id;
    if (!is_new) return 0;
    transaction.events.push_back(MakeEvent({.kind = "etcd_restored", .detail = reason}));
    return BeginTerm(*transaction.value.mutable_cluster(), /*is_restore=*/true, GetThreadRandom()());
  };
  SW_RETURN_IF_ERROR(CommitTerm(begin_term).status());
  if (is_new) spdlog::warn("etcd was restored from a snapshot: {}", reason);
  return absl::OkStatus();
}

absl::StatusOr<pb::EtcdPosition> RestoreDetector::ExchangePosition(const FleetCache& cache,
                                                                   const std::string& node,
                                                                   const pb::EtcdPosition& position) {
  pb::EtcdPosition next_position;
  uint64_t restore_id = 0;
  const auto shows_restore = [&] {
    const int64_t revision = cache.GetRevision();
    return cache.ReadIndex([&](const FleetIndex& index) {
      const pb::ClusterRecord& cluster = index.topology().cluster;
      next_position = MakeEtcdPosition(cluster, revision);
      restore_id = cluster.restore_id();
      return ShowsUnrecordedRestore(position, cluster, revision);
    });
  };
  // The position may come from a controller whose cache is ahead of this one.
  for (bool is_cache_current = false; shows_restore(); is_cache_current = true) {
    if (is_cache_current) {
      SW_RETURN_IF_ERROR(RecordRestore(
          fmt::format("{} has seen revision {}, which etcd has lost", node, position.revision()),
          restore_id));
    }
    if (!cache.SynchronizeWithEtcd()) return absl::UnavailableError("the controller's cache is behind etcd");
  }
  return next_position;
}

absl::Status RestoreDetector::CheckStartupDelay(int64_t create_revision) {
  const std::lock_guard lock(mutex_);
  if (start_ && (create_revision > start_->revision || GetMonotonicTime() >= start_->time + startup_delay_))
    return absl::OkStatus();
  return absl::UnavailableError("the controller has just started, and waits for the nodes' heartbeats");
}

}  // namespace sidewinder
