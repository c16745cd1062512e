#pragma once

#include <functional>
#include <span>

#include "controller/storage/etcd_client.h"
#include "controller/storage/stored_format.h"

namespace sidewinder {

// One atomic change of one key.
struct Transaction {
  pb::StoredValue value;  // Has no record if the key is absent, or is to be deleted.
  // These are stored only if `value` changes, so a repeated request leaves no duplicates.
  std::vector<pb::Tombstone> tombstones;
  std::vector<pb::Event> events;
  // The previous volume of `value`, under a new name. The transaction commits only if that name is unused.
  std::optional<pb::VolumeRecord> renamed_volume;
  // The transaction commits only if this other key still has its `mod_revision`.
  std::optional<etcd::KeyValue> required_entry;
  int64_t revision = 0;  // Set by the commit.
};

// May run several times, first on an outdated value. An error cancels the transaction.
using Mutation = std::function<absl::Status(Transaction&)>;

// Applies `mutate` to `key` by compare-and-swap. `expected_entry` is a guess that saves a read. The result is
// linearizable, also if `mutate` fails or changes nothing.
absl::StatusOr<Transaction> CommitMutation(EtcdClient& client, const std::string& key,
                                           etcd::KeyValue expected_entry, const Mutation& mutate);

// Applies `mutate` to `entry`, and adds the change to `request`, on the condition that `key` still has that
// entry.
absl::StatusOr<Transaction> AppendMutation(const std::string& key, const etcd::KeyValue& entry,
                                           const Mutation& mutate, etcd::TxnRequest& request);

// Applies unconditional operations on distinct keys, in several transactions if there are many. Returns the
// last revision.
absl::StatusOr<int64_t> CommitOperations(EtcdClient& client, std::span<const etcd::RequestOp> operations);

etcd::RequestOp MakePutOperation(const std::string& key, pb::StoredValue value, int64_t lease_id = 0);
etcd::RequestOp MakePutOperation(const pb::Event& event);
etcd::RequestOp MakePutOperation(const pb::Tombstone& tombstone);
etcd::RequestOp MakeDeleteOperation(const std::string& key, const std::string& range_end = "");

}  // namespace sidewinder
