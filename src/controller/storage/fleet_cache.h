#pragma once

#include "controller/periodic_thread.h"
#include "controller/storage/etcd_client.h"
#include "controller/storage/fleet_index.h"
#include "controller/storage/history_compactor.h"
#include "service/identity.h"

namespace sidewinder {

// Keeps a FleetIndex current through one watch, so that no request scans etcd. Thread-safe. Cancel
// the calls of `client` before destroying it.
class FleetCache {
 public:
  // `prepare_load` must succeed before each load. Its argument is whether etcd lacks history that the cache
  // has.
  FleetCache(std::string controller_name, EtcdClient& client, std::function<absl::Status(bool)> prepare_load);

  // Fails until the first load, from a restore until the reload, and while FleetIndex::CheckFormat does.
  absl::Status CheckReady(bool needs_fleet = true) const;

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
  ClusterId GetClusterId() const {
    return ReadIndex([](const FleetIndex& index) { return index.topology().cluster.cluster_id(); });
  }
  uint64_t GetRestoreId() const {
    return ReadIndex([](const FleetIndex& index) { return index.topology().cluster.restore_id(); });
  }
  // Returns 0 for an absent key.
  int64_t GetCreateRevision(const std::string& key) const {
    return ReadIndex([&](const FleetIndex& index) { return index.GetEntry(key).create_revision(); });
  }
  int64_t GetRevision() const;
  std::vector<std::string> ListRefusedEtcdMembers() const { return client_.ListRefusedMembers(); }

  // Returns false if the cache has not reached `revision` within a second.
  bool WaitForRevision(int64_t revision) const;
  // Waits briefly until the cache has every write that finished before the call. Returns false if it has not.
  bool SynchronizeWithEtcd() const;
  // Returns for how long SynchronizeWithEtcd has been called without success.
  Duration GetUnsynchronizedDuration() const;
  // Synchronizes too. Returns Unavailable if that fails, and ResourceExhausted if etcd is over its quota.
  absl::Status CheckEtcdWritable() const;

  // After a time without any controller, a node that is up has no presence key until its next heartbeat, and
  // one that is down may still have a key from this controller's previous process. Returns for how much
  // longer either proves nothing, or zero if there is no such node.
  Duration GetRemainingPresenceDelay() const;
  // Returns this controller's keys, sorted. Omits those of its previous process during the presence delay.
  std::vector<std::string> ListOwnPresenceKeys() const;
  // Makes exactly `nodes` count as up without a presence key, in this cache only.
  void SetLocalPresence(const std::vector<Identity>& nodes);

 private:
  void FollowEtcd();
  // A restored etcd can have a higher revision than the cache, in another history.
  absl::StatusOr<bool> HasEtcdDiverged() const;
  absl::Status LoadIndex();
  bool IsLoaded() const;      // Requires progress_mutex_.
  void StartPresenceDelay();  // Requires mutex_.

  const std::string controller_name_;
  EtcdClient& client_;
  const std::function<absl::Status(bool)> prepare_load_;
  bool needs_load_ = true;                  // Belongs to the thread.
  std::atomic<bool> has_diverged_ = false;  // Until the next load.
  mutable std::mutex mutex_;
  FleetIndex index_;
  MonotonicTime presence_deadline_;
  int64_t inherited_revision_ = 0;  // Presence keys up to this revision are of the previous process.
  mutable std::mutex progress_mutex_;
  mutable ConditionVariable progress_changed_;
  int64_t revision_ = 0;
  uint64_t loaded_regression_count_ = 0;
  mutable std::optional<MonotonicTime> unsynchronized_time_;
  mutable MonotonicTime next_interrupt_time_;
  std::atomic<bool> is_load_over_quota_ = false;  // `prepare_load_` writes, which a full etcd refuses.
  HistoryCompactor compactor_{client_};
  PeriodicThread thread_;
};

}  // namespace sidewinder
