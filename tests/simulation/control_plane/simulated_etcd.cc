#include "tests/simulation/control_plane/simulated_etcd.h"

#include "base/check.h"

namespace sidewinder {
namespace {

void AssignRecord(google::protobuf::Message& target, const google::protobuf::Message& source) {
  target.CopyFrom(source);
}

// Keeps the address of the layout, which a plain copy would free.
void AssignRecord(pb::VolumeRecord& target, const pb::VolumeRecord& source) {
  *target.mutable_layout() = source.layout();
  pb::VolumeLayout* const layout = target.release_layout();
  target = source;
  target.set_allocated_layout(layout);
}

}  // namespace

void SimulatedEtcd::Restart(EtcdContent content) {
  content_ = std::move(content);
  lease_ages_.clear();
}

etcd::TxnResponse SimulatedEtcd::ApplyTransaction(const etcd::TxnRequest& request) {
  const auto find_key = [this](const std::string& key) -> const etcd::KeyValue& {
    const auto entry = content_.entries.find(key);
    return entry == content_.entries.end() ? etcd::KeyValue::default_instance() : entry->second.key_value;
  };
  etcd::TxnResponse response;
  response.set_succeeded(std::ranges::all_of(request.compare(), [&](const etcd::Compare& compare) {
    return find_key(compare.key()).mod_revision() == compare.mod_revision();
  }));
  // A transaction that could write enters the Raft log, even if its comparison fails.
  if (!request.success().empty()) ++content_.raft_index;
  etcd::WatchResponse changes;
  for (const etcd::RequestOp& operation : response.succeeded() ? request.success() : request.failure()) {
    etcd::ResponseOp& result = *response.add_responses();
    if (operation.has_request_put()) {
      PutKey(operation.request_put(), changes);
    } else if (operation.has_request_delete_range()) {
      const auto is_in_range = [&range = operation.request_delete_range()](const EtcdContent::Entry& entry) {
        const std::string& key = entry.key_value.key();
        return key == range.key() || (key > range.key() && key < range.range_end());
      };
      DeleteKeysIf(is_in_range, changes);
    } else {
      SW_CHECK(operation.has_request_range() && operation.request_range().range_end().empty());
      const etcd::KeyValue& key_value = find_key(operation.request_range().key());
      if (key_value.mod_revision() != 0) *result.mutable_response_range()->add_kvs() = key_value;
    }
  }
  CommitChanges(changes);
  response.mutable_header()->set_revision(content_.revision);
  return response;
}

void SimulatedEtcd::ApplyOperation(const etcd::RequestOp& operation) {
  etcd::TxnRequest request;
  *request.add_success() = operation;
  ApplyTransaction(request);
}

void SimulatedEtcd::PutKey(const etcd::PutRequest& request, etcd::WatchResponse& changes) {
  if (request.lease() != 0 && !content_.lease_lifetimes.contains(request.lease())) return;
  auto& [key_value, lease_id] = content_.entries[request.key()];
  lease_id = request.lease();
  key_value.set_key(request.key());
  key_value.set_value(request.value());
  key_value.set_mod_revision(content_.revision + 1);
  if (key_value.create_revision() == 0) key_value.set_create_revision(key_value.mod_revision());
  UpdateDecodedRecord(key_value, /*is_present=*/true);
  *changes.add_events()->mutable_kv() = key_value;
}

void SimulatedEtcd::DeleteKeysIf(absl::FunctionRef<bool(const EtcdContent::Entry&)> predicate,
                                 etcd::WatchResponse& changes) {
  std::erase_if(content_.entries, [&](const auto& item) {
    const auto& [key, entry] = item;
    if (!predicate(entry)) return false;
    UpdateDecodedRecord(entry.key_value, /*is_present=*/false);
    etcd::WatchResponse::Event& event = *changes.add_events();
    event.set_type(etcd::WatchResponse::Event::DELETE);
    event.mutable_kv()->set_key(key);
    event.mutable_kv()->set_mod_revision(content_.revision + 1);
    return true;
  });
}

void SimulatedEtcd::UpdateDecodedRecord(const etcd::KeyValue& key_value, bool is_present) {
  const auto update_map = [&](auto& records, const auto& key, const auto& record) {
    if (is_present) {
      AssignRecord(records[key], record);
    } else {
      records.erase(key);
    }
  };
  const pb::StoredValue value = DecodeValue(key_value.key(), key_value.value()).value();
  if (value.has_cluster()) content_.cluster = value.cluster();
  if (value.has_volume()) update_map(content_.volumes, value.volume().layout().volume_id(), value.volume());
  if (value.has_server()) update_map(content_.servers, value.server().registration().name(), value.server());
  if (value.has_tombstone())
    update_map(content_.tombstones, value.tombstone().replica().replica_id(), value.tombstone());
}

void SimulatedEtcd::CommitChanges(const etcd::WatchResponse& changes) {
  if (changes.events().empty()) return;
  ++content_.revision;
  handle_changes_(changes);
}

int64_t SimulatedEtcd::GrantLease(Duration lifetime) {
  ++content_.raft_index;
  content_.lease_lifetimes[++last_lease_id_] = lifetime;
  return last_lease_id_;
}

bool SimulatedEtcd::RenewLease(int64_t lease_id) {
  lease_ages_.erase(lease_id);
  return content_.lease_lifetimes.contains(lease_id);
}

std::chrono::seconds SimulatedEtcd::GetLeaseTimeToLive(int64_t lease_id) {
  const auto lease = content_.lease_lifetimes.find(lease_id);
  if (lease == content_.lease_lifetimes.end()) return -1s;
  return std::chrono::floor<std::chrono::seconds>(lease->second - lease_ages_[lease_id]);
}

void SimulatedEtcd::AdvanceTime(Duration elapsed_time) {
  for (const auto& [lease_id, lifetime] : std::map(content_.lease_lifetimes)) {
    lease_ages_[lease_id] += elapsed_time;
    if (lease_ages_[lease_id] <= lifetime) continue;
    content_.lease_lifetimes.erase(lease_id);
    ++content_.raft_index;
    etcd::WatchResponse changes;
    DeleteKeysIf(
        [expired_id = lease_id](const EtcdContent::Entry& entry) { return entry.lease_id == expired_id; },
        changes);
    CommitChanges(changes);
  }
}

}  // namespace sidewinder
