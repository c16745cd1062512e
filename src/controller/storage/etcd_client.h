#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "controller/storage/transaction_batcher.h"
#include "proto/etcd.pb.h"

namespace grpc {
class ClientContext;
}  // namespace grpc

namespace sidewinder {

namespace etcd = ::etcdserverpb;
class FailoverClient;
class RpcTransport;

// A blocking client for any member of an etcd cluster. Every error is Unavailable, and leaves the outcome of
// a write unknown. Thread-safe.
class EtcdClient {
 public:
  static constexpr Duration kDefaultTimeout = 2s;  // Per member.

  EtcdClient(const RpcTransport& transport, const std::vector<std::string>& endpoints);
  ~EtcdClient();

  absl::StatusOr<int64_t> ReadRevision(Duration timeout = kDefaultTimeout);
  absl::StatusOr<etcd::TxnResponse> RunTransaction(const etcd::TxnRequest& request);
  // May share an etcd request with concurrent calls. TransactionBatcher states the requirements.
  absl::StatusOr<etcd::TxnResponse> RunCompareAndSwap(const etcd::TxnRequest& request) {
    return batcher_.RunTransaction(request);
  }
  // Visits every key at one revision, and returns that revision.
  absl::StatusOr<int64_t> ScanKeys(const std::function<void(const etcd::KeyValue&)>& visit_entry);

  // Delivers every change after `revision`, in order, until the stream ends. Returns OutOfRange if those
  // changes were compacted. Only one thread may call it.
  absl::Status WatchKeys(int64_t revision,
                         const std::function<void(const etcd::WatchResponse&)>& apply_changes);
  // Ends the current stream, so that the watch continues on another member.
  void InterruptWatch();

  // Discards the history before `revision`.
  absl::Status CompactHistory(int64_t revision);
  // Returns whether a member has exceeded its quota. etcd then serves reads and deletes, but no put.
  absl::StatusOr<bool> HasSpaceAlarm(Duration timeout);
  // Returns the committed Raft index of a member that has applied `min_revision`.
  absl::StatusOr<int64_t> ReadRaftIndex(int64_t min_revision);

  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live);
  // Returns false if the lease has expired.
  absl::StatusOr<bool> RenewLease(int64_t lease_id);

  // How often etcd's revision has gone backwards, which proves a restore. The call that notices it fails.
  uint64_t GetRegressionCount() const { return regression_count_; }
  uint64_t GetErrorCount() const { return error_count_; }

  // Makes current and future calls fail.
  void CancelCalls();

 private:
  template <typename Method, typename Request>
  auto CallLinearizable(Method method, const Request& request, Duration timeout);
  void RecordRevision(int64_t revision, uint64_t regression_count);
  absl::Status ConvertError(const absl::Status& status);

  const std::unique_ptr<FailoverClient> members_;
  const std::unique_ptr<FailoverClient> watch_members_;
  TransactionBatcher batcher_;
  std::atomic<uint64_t> error_count_ = 0;
  std::mutex mutex_;  // Guards changes to the members below.
  std::atomic<uint64_t> regression_count_ = 0;
  std::atomic<int64_t> highest_revision_ = 0;
  grpc::ClientContext* watch_context_ = nullptr;
};

}  // namespace sidewinder
