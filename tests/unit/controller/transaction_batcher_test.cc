#include "controller/storage/transaction_batcher.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <future>
#include <set>

namespace sidewinder {
namespace {

using etcdserverpb::TxnRequest;
using etcdserverpb::TxnResponse;

constexpr int64_t kResponseRevision = 7;

// Stands for etcd: a comparison succeeds if its revision is even, and the response names its key. The first
// request hangs until ReleaseFirstRequest.
class TransactionBatcherTest : public testing::Test {
 protected:
  void StartHungTransaction(Duration max_delay) {
    batcher_.emplace(std::bind_front(&TransactionBatcherTest::HandleRequest, this), max_delay);
    hung_result_ = StartTransaction("hung");
    first_received_.get_future().wait();
  }

  // The sleep lets the started transactions reach their batch.
  void ReleaseFirstRequest() {
    std::this_thread::sleep_for(300ms);
    first_released_.set_value();
    EXPECT_TRUE(hung_result_.get().ok());
  }

  std::future<TransactionBatcher::Result> StartTransaction(const std::string& key, int64_t revision = 0,
                                                           size_t value_size = 0) {
    TxnRequest request;
    request.add_compare()->set_key(key);
    request.mutable_compare(0)->set_mod_revision(revision);
    request.add_success()->mutable_request_put()->set_value(std::string(value_size, 'x'));
    return std::async(std::launch::async, [this, request] { return batcher_->RunTransaction(request); });
  }

  static TxnResponse Evaluate(const TxnRequest& request) {
    TxnResponse response;
    response.set_succeeded(request.compare(0).mod_revision() % 2 == 0);
    response.add_responses()->mutable_response_range()->add_kvs()->set_key(request.compare(0).key());
    return response;
  }

  TransactionBatcher::Result HandleRequest(const TxnRequest& request) {
    if (request_count_++ == 0) {
      first_received_.set_value();
      first_released_.get_future().wait();
    } else if (is_unavailable_) {
      return absl::UnavailableError("no quorum");
    }
    EXPECT_LE(request.success_size(), TransactionBatcher::kMaxBatchSize);
    EXPECT_LT(request.ByteSizeLong(), 1'500'000);
    TxnResponse response = request.compare().empty() ? TxnResponse() : Evaluate(request);
    std::set<std::string> keys;
    for (const auto& operation : request.success()) {
      if (!operation.has_request_txn()) continue;
      EXPECT_TRUE(keys.insert(operation.request_txn().compare(0).key()).second);
      *response.add_responses()->mutable_response_txn() = Evaluate(operation.request_txn());
    }
    response.mutable_header()->set_revision(kResponseRevision);
    return response;
  }

  std::atomic<int> request_count_ = 0;
  bool is_unavailable_ = false;
  std::vector<std::future<TransactionBatcher::Result>> results_;

 private:
  std::promise<void> first_received_;
  std::promise<void> first_released_;
  std::optional<TransactionBatcher> batcher_;
  std::future<TransactionBatcher::Result> hung_result_;
};

TEST_F(TransactionBatcherTest, ConcurrentTransactionsShareRequestsAndKeepTheirOutcomes) {
  StartHungTransaction(1h);
  for (int index = 0; index < 70; ++index) results_.push_back(StartTransaction(std::to_string(index), index));
  ReleaseFirstRequest();
  for (int index = 0; index < 70; ++index) {
    const TxnResponse response = results_[index].get().value();
    EXPECT_EQ(response.succeeded(), index % 2 == 0);
    EXPECT_EQ(response.responses(0).response_range().kvs(0).key(), std::to_string(index));
    EXPECT_EQ(response.header().revision(), kResponseRevision);
  }
  EXPECT_LT(request_count_, 35);
}

TEST_F(TransactionBatcherTest, OneKeyNeverAppearsTwiceInARequest) {
  StartHungTransaction(1h);
  for (int index = 0; index < 3; ++index) results_.push_back(StartTransaction("same"));
  ReleaseFirstRequest();
  for (auto& result : results_) EXPECT_TRUE(result.get().ok());
  EXPECT_EQ(request_count_, 4);
}

TEST_F(TransactionBatcherTest, LargeValuesStayWithinTheRequestSizeLimit) {
  StartHungTransaction(1h);
  for (int index = 0; index < 10; ++index)
    results_.push_back(StartTransaction(std::to_string(index), 0, 200'000));
  ReleaseFirstRequest();
  for (auto& result : results_) EXPECT_TRUE(result.get().ok());
}

TEST_F(TransactionBatcherTest, AnErrorReachesEveryTransactionOfTheBatch) {
  is_unavailable_ = true;
  StartHungTransaction(1h);
  for (const char* key : {"a", "b", "c"}) results_.push_back(StartTransaction(key));
  ReleaseFirstRequest();
  for (auto& result : results_) EXPECT_EQ(result.get().status(), absl::UnavailableError("no quorum"));
}

TEST_F(TransactionBatcherTest, AHungRequestDelaysOthersOnlyByMaxDelay) {
  StartHungTransaction(1ms);
  auto result = StartTransaction("later");
  EXPECT_EQ(result.wait_for(10s), std::future_status::ready);
  ReleaseFirstRequest();
}

}  // namespace
}  // namespace sidewinder
