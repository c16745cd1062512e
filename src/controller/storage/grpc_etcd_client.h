#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "controller/storage/etcd_client.h"
#include "controller/storage/transaction_batcher.h"

namespace grpc {
class ClientContext;
}  // namespace grpc

namespace sidewinder {

class EtcdMemberFilter;
class FailoverClient;
class RpcTransport;

// Calls any member that answers, if EtcdMemberFilter accepts it.
class GrpcEtcdClient final : public EtcdClient {
 public:
  GrpcEtcdClient(const RpcTransport& transport, const std::vector<std::string>& endpoints);
  ~GrpcEtcdClient() override;

  absl::StatusOr<int64_t> ReadRevision(Duration timeout) override;
  absl::StatusOr<etcd::TxnResponse> RunTransaction(const etcd::TxnRequest& request) override;
  absl::StatusOr<etcd::TxnResponse> RunCompareAndSwap(const etcd::TxnRequest& request) override {
    return batcher_.RunTransaction(request);
  }
  absl::StatusOr<int64_t> ScanKeys(const EntryVisitor& visit_entry) override;
  absl::Status WatchKeys(int64_t revision, const ChangeHandler& apply_changes) override;
  void InterruptWatch() override;
  absl::Status CompactHistory(int64_t revision) override;
  absl::StatusOr<bool> HasSpaceAlarm(Duration timeout) override;
  absl::StatusOr<etcd::StatusResponse> ReadRaftStatus(int64_t min_revision) override;
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live) override;
  absl::StatusOr<bool> RenewLease(int64_t lease_id) override;
  absl::StatusOr<std::chrono::seconds> ReadLeaseTimeToLive(int64_t lease_id) override;
  uint64_t GetRegressionCount() const override { return regression_count_; }
  std::vector<std::string> ListRefusedMembers() const override;

  uint64_t GetErrorCount() const { return error_count_; }
  // Makes current and future calls fail.
  void CancelCalls();

 private:
  template <typename Method, typename Request>
  auto CallLinearizable(Method method, const Request& request, Duration timeout);
  void RecordRevision(int64_t revision, uint64_t regression_count);
  absl::Status ConvertError(const absl::Status& status);

  std::atomic<uint64_t> probed_raft_term_ = 0;  // Of the last probe, or else of the first response.
  const std::unique_ptr<EtcdMemberFilter> filter_;
  const std::unique_ptr<FailoverClient> watch_members_;
  const std::unique_ptr<FailoverClient> members_;  // Its probe thread uses the members above.
  TransactionBatcher batcher_;
  std::atomic<uint64_t> error_count_ = 0;
  std::mutex mutex_;  // Guards changes to the members below.
  std::atomic<uint64_t> regression_count_ = 0;
  std::atomic<int64_t> highest_revision_ = 0;
  grpc::ClientContext* watch_context_ = nullptr;
};

}  // namespace sidewinder
