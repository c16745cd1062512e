#pragma once

#include <map>

#include "controller/storage/record_store.h"

namespace sidewinder {

// Publishes, under one etcd lease, that this controller runs and which nodes send it heartbeats. It writes
// when a node appears or times out, not for each heartbeat. The lease outlasts a restart or a failover of the
// nodes, so losing a controller marks no node as down. A write that timed out can commit at any later time,
// so each pass compares the keys in the cache with the intended ones. Thread-safe.
class ControllerSession {
 public:
  ControllerSession(std::string name, EtcdClient& client, const FleetCache& cache, RecordStore& store);

  // The node counts as up until it has missed three heartbeats. `traffic_counters` is empty for a server.
  // Unavailable while another process holds this controller's name.
  absl::Status RecordHeartbeat(const Identity& identity, Duration heartbeat_interval,
                               const pb::TrafficRates& traffic_counters);

  // Returns the nodes that count as up only because of a controller that has stopped, or that has had no
  // heartbeat from them since its start or a pause. Calls etcd.
  std::vector<Identity> ListUnconfirmedNodes();

  bool IsLeader() const;
  // Sets these fields of the ControllerRecord. A leader passes the leadership on if another controller
  // reaches more.
  void SetNodeAccess(bool are_nodes_unreachable, bool has_unreachable_server) {
    are_nodes_unreachable_ = are_nodes_unreachable;
    has_unreachable_server_ = has_unreachable_server;
  }
  // Unavailable if this controller cannot call the nodes, and another can.
  absl::Status CheckNodeAccess() const;
  // Passes the leadership on before a stop, without waiting for the lease to expire.
  void ResignLeadership();

 private:
  struct Node {
    MonotonicTime expiry_time;
    bool is_confirmed = true;  // False from a pause of this process until the next heartbeat.
    MonotonicTime sample_time;
    pb::TrafficRates traffic_counters;  // At `sample_time`.
    pb::TrafficRates traffic_rates;
  };

  Duration RunOnce();
  absl::Status RenewLease();
  absl::Status PublishNewNodes(const std::vector<std::string>& stored_keys);
  absl::Status WithdrawExpiredNodes(const std::vector<std::string>& stored_keys);
  // Publishes the controller's key unless it has this process's id, or a running predecessor's.
  absl::Status ClaimName();
  absl::Status PublishController();
  // Returns the other controllers whose presence keys are current.
  std::vector<std::string> ListCurrentPeers() const;
  bool HasSubstitute(bool must_reach_every_server) const;
  std::optional<uint64_t> GetStoredInstanceId() const;
  // Returns the current time. Time in which this process did not run expires no node. Requires mutex_.
  MonotonicTime DiscountPause();

  const std::string name_;
  const uint64_t instance_id_;
  EtcdClient& client_;
  const FleetCache& cache_;
  RecordStore& store_;
  std::atomic<bool> has_resigned_ = false;
  std::atomic<bool> is_duplicate_ = false;
  std::atomic<bool> are_nodes_unreachable_ = false;
  std::atomic<bool> has_unreachable_server_ = false;
  std::mutex mutex_;
  MonotonicTime last_running_time_;
  std::map<std::string, Node> nodes_;  // By presence key.

  // These belong to the thread.
  int64_t lease_id_ = 0;
  uint64_t lease_regression_count_ = 0;
  MonotonicTime next_renewal_time_;
  std::map<std::string, bool> published_keys_;  // False while the outcome of the last write is unknown.
  std::string published_record_;
  std::optional<uint64_t> displaced_instance_id_;  // Whose key this process has overwritten last.
  absl::Status last_status_;
  PeriodicThread thread_;
};

}  // namespace sidewinder
