#pragma once

#include <map>

#include "controller/storage/etcd_client.h"
#include "controller/storage/stored_format.h"

namespace sidewinder {

// Everything that etcd stores. A copy is a snapshot.
struct EtcdContent {
  struct Entry {
    etcd::KeyValue key_value;
    int64_t lease_id = 0;
  };

  static constexpr int64_t kInitialRaftIndex = 4;

  int64_t revision = 1;
  int64_t raft_index = kInitialRaftIndex;
  uint64_t raft_term = 2;
  std::map<std::string, Entry> entries;
  std::map<int64_t, Duration> lease_lifetimes;  // By lease id.

  // Decoded from `entries`, for the checks.
  pb::ClusterRecord cluster;
  std::map<VolumeId, pb::VolumeRecord> volumes;
  std::map<std::string, pb::ServerRecord> servers;
  std::map<ReplicaId, pb::Tombstone> tombstones;
};

// The state machine of an etcd cluster: transactions, revisions and leases. Every call takes effect at once.
class SimulatedEtcd {
 public:
  // `handle_changes` gets the events of each new revision.
  explicit SimulatedEtcd(EtcdClient::ChangeHandler handle_changes)
      : handle_changes_(std::move(handle_changes)) {}

  // A reference to a record, or to a volume's layout, stays valid until its key is deleted, or Restart.
  const EtcdContent& content() const { return content_; }
  // Gives each lease of `content` its full lifetime again.
  void Restart(EtcdContent content);

  etcd::TxnResponse ApplyTransaction(const etcd::TxnRequest& request);
  void ApplyOperation(const etcd::RequestOp& operation);

  int64_t GrantLease(Duration lifetime);
  // Returns false if the lease has expired.
  bool RenewLease(int64_t lease_id);
  std::chrono::seconds GetLeaseTimeToLive(int64_t lease_id);
  // Ages the leases, and deletes the keys of those that expire.
  void AdvanceTime(Duration elapsed_time);

 private:
  void PutKey(const etcd::PutRequest& request, etcd::WatchResponse& changes);
  void DeleteKeysIf(absl::FunctionRef<bool(const EtcdContent::Entry&)> predicate,
                    etcd::WatchResponse& changes);
  void UpdateDecodedRecord(const etcd::KeyValue& key_value, bool is_present);
  void CommitChanges(const etcd::WatchResponse& changes);

  const EtcdClient::ChangeHandler handle_changes_;
  EtcdContent content_;
  std::map<int64_t, Duration> lease_ages_;
  int64_t last_lease_id_ = 0;
};

}  // namespace sidewinder
