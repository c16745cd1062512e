#pragma once

#include "controller/periodic_thread.h"
#include "controller/storage/etcd_client.h"
#include "controller/storage/fleet_index.h"
#include "controller/storage/history_compactor.h"

namespace sidewinder {

// Keeps a FleetIndex current through one watch, so that no request scans etcd. Thread-safe. Cancel
// the calls of `client` before destroying it.
class FleetCache {
 public:
  // `prepare_load` must succeed before each load. Its argument is whether etcd's revision has gone backwards.
  FleetCache(EtcdClient& client, std::function<absl::Status(bool)> prepare_load);

  // Fails until the first load, from a restore until the reload, and while a value has an unknown format.
  absl::Status CheckReady() const;

  // Calls `read(const FleetIndex&)` under the lock, so it must be brief.
  template <typename Function>
  auto ReadIndex(Function read) const {
    const std::lock_guard lock(mutex_);
    return read(index_);
  }
  FleetSnapshot TakeSnapshot() const { return ReadIndex(std::mem_fn(&FleetIndex::TakeSnapshot)); }
  Topology CopyTopology() const { return ReadIndex(std::mem_fn(&FleetIndex::topology)); }
  SharedVolume FindVolumeById(VolumeId volume_id) const {
    return ReadIndex([&](const FleetIndex& index) { return index.FindVolumeById(volume_id); });
  }
  uint64_t GetRestoreId() const {
    return ReadIndex([](const FleetIndex& index) { return index.topology().cluster.restore_id(); });
  }
  // Returns 0 for an absent key.
  int64_t GetCreateRevision(const std::string& key) const {
    return ReadIndex([&](const FleetIndex& index) { return index.GetEntry(key).create_revision(); });
  }
  int64_t GetRevision() const;

  // Returns false if the cache has not reached `revision` within a second.
  bool WaitForRevision(int64_t revision) const;
  // Waits briefly until the cache has every write that finished before the call. Returns false if it has not.
  bool SynchronizeWithEtcd() const;
  // Synchronizes too. Returns Unavailable if that fails, and ResourceExhausted if etcd is over its quota.
  absl::Status CheckEtcdWritable() const;

  // After a time without any controller, a node that is up has no presence key until its next heartbeat.
  // Returns for how much longer a missing key proves nothing, or zero if no key is missing.
  Duration GetRemainingPresenceDelay() const;

 private:
  void FollowEtcd();
  absl::Status LoadIndex();
  bool IsLoaded() const;      // Requires progress_mutex_.
  void StartPresenceDelay();  // Requires mutex_.

  EtcdClient& client_;
  const std::function<absl::Status(bool)> prepare_load_;
  bool needs_load_ = true;  // Belongs to the thread.
  mutable std::mutex mutex_;
  FleetIndex index_;
  MonotonicTime presence_deadline_;
  mutable std::mutex progress_mutex_;
  mutable ConditionVariable progress_changed_;
  int64_t revision_ = 0;
  uint64_t loaded_regression_count_ = 0;
  HistoryCompactor compactor_{client_};
  PeriodicThread thread_;
};

}  // namespace sidewinder
