#include "controller/storage/restore_detector.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "controller/environment.h"
#include "controller/events.h"
#include "policy/etcd_history.h"
#include "policy/etcd_restart.h"

namespace sidewinder {

pb::EtcdPosition GetCachedPosition(const FleetCache& cache) {
  const int64_t revision = cache.GetRevision();
  pb::EtcdPosition position = cache.ReadIndex(
      [&](const FleetIndex& index) { return MakeEtcdPosition(index.topology().cluster, revision); });
  return position;
}

absl::StatusOr<bool> IsPositionLost(const FleetCache& cache, const pb::EtcdPosition& position) {
  const auto is_lost = [&] {
    const int64_t revision = cache.GetRevision();
    return cache.ReadIndex([&](const FleetIndex& index) {
      return IsPositionLost(position, index.topology().cluster, revision);
    });
  };
  if (!is_lost()) return false;
  // The position may come from a controller whose cache is ahead of this one.
  if (!cache.SynchronizeWithEtcd()) return absl::UnavailableError("the controller's cache is behind etcd");
  return is_lost();
}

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

absl::Status RestoreDetector::StoreLastWriteRevision(uint64_t term_id) {
  int64_t revision = 1;  // That of an empty etcd.
  // The deletion of a volume's key leaves an event with its revision.
  const auto add_entry = [&, cluster_key = MakeClusterKey()](const etcd::KeyValue& entry) {
    if (entry.key().starts_with(kKeyPrefix) && entry.key() != cluster_key)
      revision = std::max(revision, entry.mod_revision());
  };
  SW_RETURN_IF_ERROR(client_.ScanKeys(add_entry).status());
  const auto store_revision = [&](Transaction& transaction) {
    SetLastWriteRevision(*transaction.value.mutable_cluster(), term_id, revision);
    return absl::OkStatus();
  };
  return CommitMutation(client_, MakeClusterKey(), {}, store_revision).status();
}

absl::StatusOr<int64_t> RestoreDetector::PadRaftLog(int64_t min_revision) {
  constexpr int kPaddingEntryCount = 32;
  etcd::TxnRequest request;
  request.add_success()->mutable_request_delete_range()->set_key(MakeClusterKey() + "/absent");
  for (int index = 0; index < kPaddingEntryCount; ++index)
    SW_RETURN_IF_ERROR(client_.RunTransaction(request).status());
  SW_ASSIGN_OR_RETURN(const etcd::StatusResponse raft, client_.ReadRaftStatus(min_revision));
  return static_cast<int64_t>(raft.raft_index());
}

absl::Status RestoreDetector::CheckRaftLog(const pb::ClusterRecord& cluster, uint64_t term_id,
                                           int64_t revision) {
  SW_ASSIGN_OR_RETURN(const etcd::StatusResponse raft, client_.ReadRaftStatus(revision));
  auto raft_index = static_cast<int64_t>(raft.raft_index());
  const bool is_restored =
      cluster.has_min_raft_index_lead() && raft_index - revision < cluster.min_raft_index_lead();
  // Without an earlier term, there is none to bound.
  if (!cluster.terms().empty() && (is_restored || raft.raft_term() != cluster.raft_term()))
    SW_RETURN_IF_ERROR(StoreLastWriteRevision(term_id));
  if (is_restored) {
    SW_RETURN_IF_ERROR(RecordRestore("etcd has started a new Raft log", cluster.restore_id()));
    SW_ASSIGN_OR_RETURN(raft_index, PadRaftLog(revision));
  }
  SW_ASSIGN_OR_RETURN(const int64_t later_revision, client_.ReadRevision(EtcdClient::kDefaultTimeout));
  const auto store_lead = [&](Transaction& transaction) {
    pb::ClusterRecord& record = *transaction.value.mutable_cluster();
    record.set_min_raft_index_lead(raft_index - later_revision);
    RecordRaftTerm(record, term_id, raft.raft_term());
    if (!is_restored) return absl::OkStatus();
    record.clear_unconfirmed_restart();
    record.set_restart_term_id(std::max(term_id, record.restart_term_id()));
    return absl::OkStatus();
  };
  return CommitMutation(client_, MakeClusterKey(), {}, store_lead).status();
}

absl::Status RestoreDetector::StartTerm() {
  if (const std::lock_guard lock(mutex_); start_) return absl::OkStatus();
  pb::ClusterRecord cluster;
  uint64_t term_id = 0;
  const auto begin_term = [&](Transaction& transaction) {
    cluster = transaction.value.cluster();
    return term_id = BeginTerm(*transaction.value.mutable_cluster(), /*is_restore=*/false,
                               GetThreadRandom()(), GetUnixMilliseconds());
  };
  SW_ASSIGN_OR_RETURN(const int64_t revision, CommitTerm(begin_term));
  SW_RETURN_IF_ERROR(CheckRaftLog(cluster, term_id, revision));
  const std::lock_guard lock(mutex_);
  start_ = {revision, GetMonotonicTime()};
  return absl::OkStatus();
}

absl::Status RestoreDetector::RecordRestore(const std::string& reason, uint64_t max_restore_id,
                                            bool is_detected) {
  bool is_new = false;
  const auto begin_term = [&](Transaction& transaction) -> uint64_t {
    is_new = transaction.value.cluster().restore_id() <= max_restore_id;
    if (is_detected) transaction.value.mutable_cluster()->set_has_lost_history(true);
    if (!is_new) return 0;
    transaction.value.mutable_cluster()->clear_unconfirmed_restart();  // No clean flag is trusted any more.
    transaction.events.push_back(MakeEvent({.kind = "etcd_restored", .detail = reason}));
    return BeginTerm(*transaction.value.mutable_cluster(), /*is_restore=*/true, GetThreadRandom()(),
                     GetUnixMilliseconds());
  };
  SW_RETURN_IF_ERROR(CommitTerm(begin_term).status());
  if (is_new) spdlog::warn("etcd was restored from a snapshot: {}", reason);
  return absl::OkStatus();
}

absl::Status RestoreDetector::CheckPosition(const FleetCache& cache, const std::string& node,
                                            const pb::EtcdPosition& position) {
  uint64_t restore_id = 0;
  const auto shows_restore = [&] {
    const int64_t revision = cache.GetRevision();
    return cache.ReadIndex([&](const FleetIndex& index) {
      const pb::ClusterRecord& cluster = index.topology().cluster;
      restore_id = cluster.restore_id();
      return ShowsUnrecordedRestore(position, cluster, revision);
    });
  };
  SW_ASSIGN_OR_RETURN(const bool is_lost, IsPositionLost(cache, position));
  return is_lost && shows_restore() ? RecordLostPosition(cache, node, position, restore_id)
                                    : absl::OkStatus();
}

absl::Status RestoreDetector::CheckLabelPosition(const FleetCache& cache, const std::string& server,
                                                 const pb::EtcdPosition& position) {
  uint64_t restore_id = 0;
  const bool shows_restore = cache.ReadIndex([&](const FleetIndex& index) {
    restore_id = index.topology().cluster.restore_id();
    return position.term_id() >= restore_id && FollowsLastWrite(position, index.topology().cluster);
  });
  return shows_restore ? RecordLostPosition(cache, server, position, restore_id)
                       : CheckPosition(cache, server, position);
}

absl::Status RestoreDetector::RecordLostPosition(const FleetCache& cache, const std::string& node,
                                                 const pb::EtcdPosition& position, uint64_t restore_id) {
  SW_RETURN_IF_ERROR(RecordRestore(
      fmt::format("{} has seen revision {}, which etcd has lost", node, position.revision()), restore_id));
  return cache.SynchronizeWithEtcd() ? absl::OkStatus()
                                     : absl::UnavailableError("the controller's cache is behind etcd");
}

absl::Status RestoreDetector::RefreshRaftTerm(const FleetCache& cache) {
  SW_ASSIGN_OR_RETURN(const etcd::StatusResponse raft, client_.ReadRaftStatus(/*min_revision=*/0));
  if (raft.raft_term() <=
      cache.ReadIndex([](const FleetIndex& index) { return index.topology().cluster.raft_term(); }))
    return absl::OkStatus();
  const auto store_term = [&](Transaction& transaction) {
    transaction.value.mutable_cluster()->set_raft_term(raft.raft_term());
    return cache.CheckReady();
  };
  return CommitMutation(client_, MakeClusterKey(), {}, store_term).status();
}

void RestoreDetector::CountRestartWitness(const FleetCache& cache, const std::string& node,
                                          const pb::EtcdPosition& position) {
  constexpr size_t kMaxStoreCount = 32;  // Thousands of nodes must not write the same key.
  size_t node_count = 0;
  const uint64_t term_id = cache.ReadIndex([&](const FleetIndex& index) {
    const Topology& topology = index.topology();
    node_count = topology.servers.size() + topology.hosts.size();
    return IsRestartWitness(position, topology.cluster) ? topology.cluster.unconfirmed_restart().term_id()
                                                        : 0;
  });
  if (term_id == 0) return;
  std::unique_lock lock(mutex_);
  if (std::exchange(witnessed_term_id_, term_id) != term_id) {
    witnesses_.clear();
    unstored_witness_count_ = 0;
  }
  if (!witnesses_.insert(node).second || ++unstored_witness_count_ < node_count / kMaxStoreCount) return;
  const size_t witness_count = std::exchange(unstored_witness_count_, 0);
  lock.unlock();
  const auto add_witnesses = [&](Transaction& transaction) {
    AddRestartWitnesses(*transaction.value.mutable_cluster(), term_id, witness_count, node_count);
    return absl::OkStatus();
  };
  CommitMutation(client_, MakeClusterKey(), {}, add_witnesses).IgnoreError();  // Too low a count is safe.
}

absl::Status RestoreDetector::CheckStartupDelay(int64_t create_revision) {
  const std::lock_guard lock(mutex_);
  if (start_ && (create_revision > start_->revision || GetMonotonicTime() >= start_->time + startup_delay_))
    return absl::OkStatus();
  return absl::UnavailableError("the controller has just started, and waits for the nodes' heartbeats");
}

}  // namespace sidewinder
