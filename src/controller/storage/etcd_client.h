#pragma once

#include <functional>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "proto/etcd.pb.h"

namespace sidewinder {

namespace etcd = ::etcdserverpb;

// A blocking client of etcd. Every error is Unavailable, and leaves the outcome of
// a write unknown. Thread-safe.
class EtcdClient {
 public:
  static constexpr Duration kDefaultTimeout = 2s;  // Per member.

  using EntryVisitor = std::function<void(const etcd::KeyValue&)>;
  using ChangeHandler = std::function<void(const etcd::WatchResponse&)>;

  virtual ~EtcdClient() = default;

  virtual absl::StatusOr<int64_t> ReadRevision(Duration timeout) = 0;
  virtual absl::StatusOr<etcd::TxnResponse> RunTransaction(const etcd::TxnRequest& request) = 0;
  // May share an etcd request with concurrent calls. TransactionBatcher states the requirements.
  virtual absl::StatusOr<etcd::TxnResponse> RunCompareAndSwap(const etcd::TxnRequest& request) = 0;
  // Visits every key at one revision, and returns that revision.
  virtual absl::StatusOr<int64_t> ScanKeys(const EntryVisitor& visit_entry) = 0;

  // Delivers every change after `revision`, in order, until the stream ends. Returns OutOfRange if those
  // changes were compacted. Only one thread may call it.
  virtual absl::Status WatchKeys(int64_t revision, const ChangeHandler& apply_changes) = 0;
  // Ends the current stream, so that the watch continues on another member.
  virtual void InterruptWatch() = 0;

  // Discards the history before `revision`.
  virtual absl::Status CompactHistory(int64_t revision) = 0;
  // Returns whether a member has exceeded its quota. etcd then serves reads and deletes, but no put.
  virtual absl::StatusOr<bool> HasSpaceAlarm(Duration timeout) = 0;
  // Returns the committed Raft index of a member that has applied `min_revision`.
  virtual absl::StatusOr<etcd::StatusResponse> ReadRaftStatus(int64_t min_revision) = 0;

  virtual absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live) = 0;
  // Returns false if the lease has expired.
  virtual absl::StatusOr<bool> RenewLease(int64_t lease_id) = 0;
  // Rounds down. Not positive if the lease has expired.
  virtual absl::StatusOr<std::chrono::seconds> ReadLeaseTimeToLive(int64_t lease_id) = 0;

  // How often etcd's revision has gone backwards, which proves a restore. The call that notices it fails.
  virtual uint64_t GetRegressionCount() const = 0;
  // Describes each configured member that answers, but is not known to belong to this cluster's etcd.
  virtual std::vector<std::string> ListRefusedMembers() const { return {}; }
};

}  // namespace sidewinder
