#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "replica/host_connection.h"
#include "runtime/shared_thread_pool.h"
#include "runtime/socket_connection.h"
#include "server/disk_worker.h"

namespace sidewinder {

// The disks of a server, each on its own event loop. Thread-safe. See journal/server-threads.md.
class DiskPool {
 public:
  // Starts the threads and touches no disk. `config` must outlive the pool. `state_change_handler` runs on a
  // disk's thread when its mount ends or its state changes, and must not block.
  static absl::StatusOr<std::unique_ptr<DiskPool>> Create(const ServerConfig& config,
                                                          const std::function<void()>& state_change_handler);
  ~DiskPool();

  void StartMounts();
  // OK once a disk is mounted or in a long blank check, an error once every mount has failed, and empty
  // before.
  std::optional<absl::Status> GetMountResult() const;

  // None of these blocks. See DiskService.
  void AcceptConnection(DiskId disk_id, EstablishedSocket socket, std::unique_ptr<HostPeer> peer);
  absl::Status ApplyGrants(const pb::AccessGrantList& list);
  void ConfirmGenerations(const GenerationMap& generations);
  void StoreClusterId(ClusterId cluster_id);

  // Returns promptly, with older data for a disk whose thread is blocked.
  pb::ServerReport GetReport();

  DiskPathMonitor& paths() { return *paths_; }
  const DiskClusterGate& cluster_gate() const { return cluster_gate_; }
  DiskGroup& group() { return group_; }
  DiskWorker& GetWorker(uint32_t disk_index) { return *workers_.at(disk_index); }

 private:
  DiskPool(const ServerConfig& config, std::unique_ptr<LoopThread> missing_disk_thread);

  // Posts `task` to each disk that has a service. Fails if a thread drops it.
  absl::Status PostToServices(const std::function<void(DiskService&)>& task);
  void BroadcastLatencyChange(bool is_slow);

  const ServerConfig& config_;
  DiskGroup group_;
  std::shared_ptr<DiskPathMonitor> paths_;
  DiskClusterGate cluster_gate_;
  std::unique_ptr<SharedThreadPool> shared_threads_;
  std::vector<std::unique_ptr<DiskWorker>> workers_;
  ConnectionTable missing_disk_connections_;  // Used only on `missing_disk_thread_`.
  const std::unique_ptr<LoopThread> missing_disk_thread_;
};

}  // namespace sidewinder
