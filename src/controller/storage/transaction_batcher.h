#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "proto/etcd.pb.h"

namespace sidewinder {

// Nests concurrent transactions in one etcd request, which shares the cost of the call, the consensus round
// and the watch notification. Each keeps its own comparison and outcome. Thread-safe.
class TransactionBatcher {
 public:
  using Result = absl::StatusOr<etcdserverpb::TxnResponse>;
  using SendFunction = std::function<Result(const etcdserverpb::TxnRequest&)>;

  // etcd's default limit of 128 operations applies to this count plus those of one nested transaction.
  static constexpr int kMaxBatchSize = 32;

  // A batch is sent once no other is in flight, or after `max_delay`, so a hung call holds up no later one.
  TransactionBatcher(SendFunction send, Duration max_delay) : send_(std::move(send)), max_delay_(max_delay) {}

  // Requires that `request` compares exactly one key, and that no request for another key touches its keys.
  Result RunTransaction(const etcdserverpb::TxnRequest& request);

 private:
  struct Batch;

  Result SendBatch(const Batch& batch) const;

  const SendFunction send_;
  const Duration max_delay_;
  std::mutex mutex_;
  std::condition_variable became_idle_;
  std::shared_ptr<Batch> open_batch_;  // The caller that opened it sends it.
  int in_flight_count_ = 0;
};

}  // namespace sidewinder
