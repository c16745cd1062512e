#pragma once

#include <map>

#include "controller/storage/record_store.h"

namespace sidewinder {

// Publishes, under one etcd lease, that this controller runs and which nodes send it heartbeats. It writes
// when a node appears or times out, not for each heartbeat. The lease outlasts a restart or a failover of the
// nodes, so losing a controller marks no node as down. Thread-safe.
class ControllerSession {
 public:
  ControllerSession(std::string name, EtcdClient& client, RecordStore& store);

  // The node counts as up until it has missed three heartbeats. `traffic_counters` is empty for a server.
  void RecordHeartbeat(const Identity& identity, Duration heartbeat_interval,
                       const pb::TrafficRates& traffic_counters);

  // Passes the leadership on before a stop, without waiting for the lease to expire.
  void ResignLeadership();

 private:
  struct Node {
    MonotonicTime expiry_time;
    MonotonicTime sample_time;
    pb::TrafficRates traffic_counters;  // At `sample_time`.
    pb::TrafficRates traffic_rates;
  };

  Duration RunOnce();
  absl::Status RenewLease();
  absl::Status PublishNewNodes();
  absl::Status WithdrawExpiredNodes();
  absl::Status PublishController();

  const std::string name_;
  EtcdClient& client_;
  RecordStore& store_;
  std::atomic<bool> has_resigned_ = false;
  std::mutex mutex_;
  std::map<std::string, Node> nodes_;  // By presence key.

  // These belong to the thread.
  int64_t lease_id_ = 0;
  uint64_t lease_regression_count_ = 0;
  MonotonicTime next_renewal_time_;
  std::map<std::string, bool> published_keys_;  // False while the outcome of the last write is unknown.
  std::string published_record_;
  absl::Status last_status_;
  PeriodicThread thread_;
};

}  // namespace sidewinder
