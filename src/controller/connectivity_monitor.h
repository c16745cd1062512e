#pragma once

#include "controller/controller.h"

namespace sidewinder {

// Keeps testing whether this controller reaches etcd and the nodes, so that it can leave its work to another.
class ConnectivityMonitor {
 public:
  // `controller` must outlive the monitor.
  explicit ConnectivityMonitor(Controller& controller);

 private:
  Duration CheckEtcd();
  Duration CheckNodes();
  // Calls a sample of the nodes that are up, and the servers that failed the last check. Returns whether most
  // of the sampled servers, and most of the hosts, answer.
  bool CheckSample();
  // A full etcd refuses new presence keys, so the nodes without one are called instead.
  void UpdateLocalPresence();
  std::vector<Identity> SelectAnsweringNodes(const std::vector<Identity>& nodes);

  Controller& controller_;
  std::atomic<MonotonicTime> local_presence_deadline_;

  // These belong to `node_thread_`.
  int64_t failed_check_count_ = 0;  // In a row.
  std::map<std::string, int64_t> failed_check_counts_by_server_;
  std::vector<Identity> locally_present_nodes_;

  PeriodicThread etcd_thread_;
  PeriodicThread node_thread_;
};

}  // namespace sidewinder
