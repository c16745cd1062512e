#include "controller/storage/transaction.h"

#include <fmt/format.h>

#include "base/status_macros.h"

namespace sidewinder {
namespace {

constexpr int kMaxConflictCount = 100;
constexpr size_t kMaxOperationCount = 128;  // etcd's default limit for one transaction.

// Returns the current entry instead if `key` no longer has `mod_revision`.
etcd::TxnRequest MakeConditionalRequest(const std::string& key, int64_t mod_revision) {
  etcd::TxnRequest request;
  etcd::Compare& compare = *request.add_compare();
  compare.set_key(key);
  compare.set_target(etcd::Compare::MOD);
  compare.set_mod_revision(mod_revision);
  request.add_failure()->mutable_request_range()->set_key(key);
  return request;
}

void AddChanges(const std::string& key, const std::string& old_bytes, const Transaction& transaction,
                etcd::TxnRequest& request) {
  const bool is_absent = transaction.value.record_case() == pb::StoredValue::RECORD_NOT_SET;
  etcd::RequestOp operation = is_absent ? MakeDeleteOperation(key) : MakePutOperation(key, transaction.value);
  if (operation.request_put().value() == old_bytes) return;
  *request.add_success() = std::move(operation);
  for (const auto& tombstone : transaction.tombstones) *request.add_success() = MakePutOperation(tombstone);
  for (const auto& event : transaction.events) *request.add_success() = MakePutOperation(event);
  if (const auto& entry = transaction.required_entry)
    *request.add_compare() = MakeConditionalRequest(entry->key(), entry->mod_revision()).compare(0);
  if (!transaction.renamed_volume) return;
  // Follows the put of `key`, which removes the volume's id from a FleetIndex.
  const std::string renamed_key = MakeVolumeKey(transaction.renamed_volume->layout().name());
  pb::StoredValue renamed_value;
  *renamed_value.mutable_volume() = *transaction.renamed_volume;
  *request.add_compare() = MakeConditionalRequest(renamed_key, 0).compare(0);
  *request.add_success() = MakePutOperation(renamed_key, std::move(renamed_value));
}

}  // namespace

absl::StatusOr<Transaction> CommitMutation(EtcdClient& client, const std::string& key,
                                           etcd::KeyValue expected_entry, const Mutation& mutate) {
  for (int conflict_count = 0; conflict_count < kMaxConflictCount; ++conflict_count) {
    Transaction transaction;
    if (expected_entry.mod_revision() != 0) {
      SW_ASSIGN_OR_RETURN(transaction.value, DecodeValue(key, expected_entry.value()));
    }
    const absl::Status status = mutate(transaction);
    etcd::TxnRequest request = MakeConditionalRequest(key, expected_entry.mod_revision());
    if (status.ok()) AddChanges(key, expected_entry.value(), transaction, request);
    SW_ASSIGN_OR_RETURN(const etcd::TxnResponse response, client.RunCompareAndSwap(request));
    if (response.succeeded()) {
      SW_RETURN_IF_ERROR(status);
      transaction.revision = response.header().revision();
      return transaction;
    }
    expected_entry.Clear();
    for (const auto& result : response.responses()) {
      if (!result.response_range().kvs().empty()) expected_entry = result.response_range().kvs(0);
    }
  }
  return absl::UnavailableError(
      fmt::format("etcd key {} changed {} times during one update", key, kMaxConflictCount));
}

absl::StatusOr<Transaction> AppendMutation(const std::string& key, const etcd::KeyValue& entry,
                                           const Mutation& mutate, etcd::TxnRequest& request) {
  Transaction transaction;
  if (entry.mod_revision() != 0) {
    SW_ASSIGN_OR_RETURN(transaction.value, DecodeValue(key, entry.value()));
  }
  SW_RETURN_IF_ERROR(mutate(transaction));
  *request.add_compare() = MakeConditionalRequest(key, entry.mod_revision()).compare(0);
  AddChanges(key, entry.value(), transaction, request);
  return transaction;
}

absl::StatusOr<int64_t> CommitOperations(EtcdClient& client, std::span<const etcd::RequestOp> operations) {
  int64_t revision = 0;
  while (!operations.empty()) {
    const auto batch = operations.first(std::min(operations.size(), kMaxOperationCount));
    etcd::TxnRequest request;
    request.mutable_success()->Add(batch.begin(), batch.end());
    SW_ASSIGN_OR_RETURN(const etcd::TxnResponse response, client.RunTransaction(request));
    revision = response.header().revision();
    operations = operations.subspan(batch.size());
  }
  return revision;
}

etcd::RequestOp MakePutOperation(const std::string& key, pb::StoredValue value, int64_t lease_id) {
  etcd::RequestOp operation;
  operation.mutable_request_put()->set_key(key);
  operation.mutable_request_put()->set_value(EncodeValue(std::move(value)));
  operation.mutable_request_put()->set_lease(lease_id);
  return operation;
}

etcd::RequestOp MakePutOperation(const pb::Event& event) {
  pb::StoredValue value;
  *value.mutable_event() = event;
  return MakePutOperation(MakeEventKey(event), std::move(value));
}

etcd::RequestOp MakePutOperation(const pb::Tombstone& tombstone) {
  pb::StoredValue value;
  *value.mutable_tombstone() = tombstone;
  return MakePutOperation(MakeTombstoneKey(tombstone), std::move(value));
}

etcd::RequestOp MakeDeleteOperation(const std::string& key, const std::string& range_end) {
  etcd::RequestOp operation;
  operation.mutable_request_delete_range()->set_key(key);
  operation.mutable_request_delete_range()->set_range_end(range_end);
  return operation;
}

}  // namespace sidewinder
