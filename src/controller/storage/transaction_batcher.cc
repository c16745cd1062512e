#include "controller/storage/transaction_batcher.h"

#include <fmt/format.h>

#include <future>

#include "base/types.h"

namespace sidewinder {

struct TransactionBatcher::Batch {
  static constexpr size_t kMaxByteCount = 512 * kKiB;  // A third of etcd's default limit for one request.

  // etcd evaluates every comparison before any operation, so a key may appear only once.
  bool CanAdd(const etcdserverpb::TxnRequest& candidate) const {
    const auto has_same_key = [&](const etcdserverpb::RequestOp& operation) {
      return operation.request_txn().compare(0).key() == candidate.compare(0).key();
    };
    return request.success_size() < kMaxBatchSize && byte_count + candidate.ByteSizeLong() <= kMaxByteCount &&
           std::ranges::none_of(request.success(), has_same_key);
  }

  etcdserverpb::TxnRequest request;
  size_t byte_count = 0;
  std::promise<Result> promise;
  std::shared_future<Result> result = promise.get_future();
};

TransactionBatcher::Result TransactionBatcher::RunTransaction(const etcdserverpb::TxnRequest& request) {
  std::unique_lock lock(mutex_);
  if (!open_batch_ || !open_batch_->CanAdd(request)) open_batch_ = std::make_shared<Batch>();
  const std::shared_ptr<Batch> batch = open_batch_;
  const int index = batch->request.success_size();
  *batch->request.add_success()->mutable_request_txn() = request;
  batch->byte_count += request.ByteSizeLong();
  if (index == 0) {
    became_idle_.wait_for(lock, max_delay_, [this] { return in_flight_count_ == 0; });
    if (open_batch_ == batch) open_batch_.reset();
    ++in_flight_count_;
    lock.unlock();
    batch->promise.set_value(SendBatch(*batch));
    lock.lock();
    if (--in_flight_count_ == 0) became_idle_.notify_all();
  }
  lock.unlock();

  const Result& result = batch->result.get();
  if (!result.ok() || batch->request.success_size() == 1) return result;
  etcdserverpb::TxnResponse response = result->responses(index).response_txn();
  *response.mutable_header() = result->header();
  return response;
}

TransactionBatcher::Result TransactionBatcher::SendBatch(const Batch& batch) const {
  // etcd answers a read without a consensus round only if it is not nested.
  if (batch.request.success_size() == 1) return send_(batch.request.success(0).request_txn());
  Result result = send_(batch.request);
  if (!result.ok() || result->responses_size() == batch.request.success_size()) return result;
  return absl::UnavailableError(fmt::format("etcd answered {} of {} nested transactions",
                                            result->responses_size(), batch.request.success_size()));
}

}  // namespace sidewinder
