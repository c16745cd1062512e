#pragma once

#include "controller/controller_session.h"
#include "controller/leader/leader_loop.h"

namespace sidewinder {

// One controller without its network endpoints. It starts its threads at once. The destructor waits for them,
// so first cancel the calls of `etcd_client` and `transport`.
class Controller {
 public:
  // The references must outlive the controller. `grant_keys` is null in plaintext.
  Controller(const std::string& name, const ControlPolicy& policy, EtcdClient& etcd_client,
             NodeTransport& transport, std::unique_ptr<GrantKeys> grant_keys);

  const ControllerContext& context() const { return context_; }
  FleetCache& cache() { return cache_; }
  ControllerSession& session() { return session_; }
  WorkQueue& reconciliation_queue() { return reconciliation_queue_; }

  bool IsLeader() const { return session_.IsLeader(); }
  // Counts the background jobs that wait or run.
  size_t GetJobCount() const { return reconciliation_queue_.GetJobCount() + leader_loop_.GetJobCount(); }

 private:
  absl::Status PrepareLoad(bool is_history_lost);

  RestoreDetector restore_detector_;
  FleetCache cache_;
  RecordStore store_;
  NodeClient nodes_;
  ReplicaReserver reserver_;
  AccessAuthority access_;
  ForeignNodeLog foreign_nodes_;
  const ControllerContext context_;
  ControllerSession session_;
  WorkQueue reconciliation_queue_{NodeClient::kFanOut};
  LeaderLoop leader_loop_;
};

}  // namespace sidewinder
