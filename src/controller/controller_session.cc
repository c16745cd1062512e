#include "controller/controller_session.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "controller/environment.h"
#include "controller/events.h"
#include "policy/traffic.h"
#include "version/version.h"

namespace sidewinder {
namespace {

constexpr std::chrono::seconds kLeaseTimeToLive = 10s;
constexpr Duration kRenewalInterval = 1s;
// A controller that has not renewed its lease for this long has probably stopped.
constexpr Duration kMaxLeaseAge = 3s;
constexpr Duration kPublishInterval = 250ms;
constexpr Duration kMinSampleInterval = 500ms;
constexpr Duration kMinPauseDuration = 1500ms;

absl::Status MakeDuplicateControllerError(const std::string& name) {
  return absl::UnavailableError(fmt::format(
      "another daemon is running as controller {}; stop it, or give this one its own name and certificate",
      name));
}

}  // namespace

ControllerSession::ControllerSession(std::string name, EtcdClient& client, const FleetCache& cache,
                                     RecordStore& store)
    : name_(std::move(name)),
      instance_id_(GetThreadRandom()()),
      client_(client),
      cache_(cache),
      store_(store),
      thread_([this] { return RunOnce(); }) {}

absl::Status ControllerSession::RecordHeartbeat(const Identity& identity, Duration heartbeat_interval,
                                                const pb::TrafficRates& traffic_counters) {
  if (is_duplicate_) return MakeDuplicateControllerError(name_);
  const std::string key = MakePresenceKey(identity, name_);
  const std::lock_guard lock(mutex_);
  const MonotonicTime current_time = DiscountPause();
  const auto [entry, is_new] = nodes_.try_emplace(key);
  Node& node = entry->second;
  node.expiry_time = current_time + 4 * heartbeat_interval;
  node.is_confirmed = true;
  if (is_new) {
    thread_.WakeUp();
  } else if (current_time - node.sample_time >= kMinSampleInterval) {
    node.traffic_rates =
        ComputeTrafficRates(node.traffic_counters, traffic_counters, current_time - node.sample_time);
  } else {
    return absl::OkStatus();
  }
  node.sample_time = current_time;
  node.traffic_counters = traffic_counters;
  return absl::OkStatus();
}

MonotonicTime ControllerSession::DiscountPause() {
  const MonotonicTime current_time = GetMonotonicTime();
  const Duration pause = current_time - std::exchange(last_running_time_, current_time);
  if (pause <= kMinPauseDuration) return current_time;
  for (auto& [key, node] : nodes_) {
    node.is_confirmed = false;
    // After a longer pause, the keys have expired with the lease.
    if (pause < kLeaseTimeToLive) node.expiry_time += pause;
  }
  return current_time;
}

std::vector<std::string> ControllerSession::ListCurrentPeers() const {
  std::vector<std::string> names;
  for (const auto& [name, peer] : cache_.ReadIndex(std::mem_fn(&FleetIndex::controllers))) {
    if (name == name_ || peer.record.has_unconfirmed_nodes()) continue;
    if (peer.record.lease_id() == 0 ||
        client_.ReadLeaseTimeToLive(peer.record.lease_id()).value_or(0s) >= kLeaseTimeToLive - kMaxLeaseAge)
      names.push_back(name);
  }
  return names;
}

std::vector<Identity> ControllerSession::ListUnconfirmedNodes() {
  const std::vector<std::string> peers = ListCurrentPeers();
  std::vector<Identity> nodes = cache_.ReadIndex([&](const FleetIndex& index) {
    std::vector<Identity> unconfirmed_nodes;
    const auto add_nodes = [&](Role role, const auto& presence_counts) {
      for (const auto& [name, count] : presence_counts) {
        const Identity node{name, role};
        if (std::ranges::none_of(peers, [&](const std::string& peer) {
              return index.GetPresenceKeys(peer).contains(MakePresenceKey(node, peer));
            }))
          unconfirmed_nodes.push_back(node);
      }
    };
    add_nodes(Role::kServer, index.topology().server_presence_counts);
    add_nodes(Role::kHost, index.topology().host_presence_counts);
    return unconfirmed_nodes;
  });
  const std::lock_guard lock(mutex_);
  DiscountPause();
  std::erase_if(nodes, [&](const Identity& node) {
    const auto entry = nodes_.find(MakePresenceKey(node, name_));
    return entry != nodes_.end() && entry->second.is_confirmed;
  });
  return nodes;
}

std::optional<uint64_t> ControllerSession::GetStoredInstanceId() const {
  return cache_.ReadIndex([&](const FleetIndex& index) -> std::optional<uint64_t> {
    const auto entry = index.controllers().find(name_);
    if (entry == index.controllers().end()) return std::nullopt;
    return entry->second.record.instance_id();
  });
}

bool ControllerSession::IsLeader() const {
  return cache_.ReadIndex(std::mem_fn(&FleetIndex::GetLeader)) == name_ &&
         GetStoredInstanceId() == instance_id_;
}

bool ControllerSession::HasSubstitute(bool must_reach_every_server) const {
  return cache_.ReadIndex([&](const FleetIndex& index) {
    return std::ranges::any_of(index.controllers(), [&](const auto& entry) {
      return entry.first != name_ && !entry.second.record.are_nodes_unreachable() &&
             !(must_reach_every_server && entry.second.record.has_unreachable_server());
    });
  });
}

absl::Status ControllerSession::CheckNodeAccess() const {
  if (!are_nodes_unreachable_ || !HasSubstitute(/*must_reach_every_server=*/false)) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("controller {} cannot call the nodes; use another controller", name_));
}

void ControllerSession::ResignLeadership() {
  has_resigned_ = true;
  if (GetStoredInstanceId() == instance_id_)
    store_.ApplyOperations({MakeDeleteOperation(MakeControllerKey(name_))}).IgnoreError();
}

Duration ControllerSession::RunOnce() {
  const bool is_renewal_due = GetMonotonicTime() >= next_renewal_time_;
  absl::Status status = is_renewal_due ? RenewLease() : absl::OkStatus();
  if (status.ok() && IsLeader() &&
      (!CheckNodeAccess().ok() ||
       (has_unreachable_server_ && HasSubstitute(/*must_reach_every_server=*/true)))) {
    spdlog::warn("passing the leadership to a controller that can call the nodes");
    status = store_.ApplyOperations({MakeDeleteOperation(MakeControllerKey(name_))});
  }
  if (status.ok()) status = ClaimName();
  if (status.ok() && is_renewal_due) {
    status = PublishController();
    if (status.ok()) next_renewal_time_ = GetMonotonicTime() + kRenewalInterval;
  }
  if (!is_duplicate_) {
    const std::vector<std::string> stored_keys = cache_.ListOwnPresenceKeys();
    if (status.ok()) status = PublishNewNodes(stored_keys);
    // An etcd that is over its quota refuses the writes above, but still accepts deletes.
    status.Update(WithdrawExpiredNodes(stored_keys));
  }
  if (!status.ok() && status != last_status_) spdlog::warn("{}", std::string(status.message()));
  last_status_ = status;
  return kPublishInterval;
}

absl::Status ControllerSession::RenewLease() {
  const uint64_t regression_count = client_.GetRegressionCount();
  if (lease_id_ != 0 && lease_regression_count_ == regression_count) {
    SW_ASSIGN_OR_RETURN(const bool is_alive, client_.RenewLease(lease_id_));
    if (is_alive) return absl::OkStatus();
    spdlog::warn("the etcd lease has expired; registering again");
  }
  SW_ASSIGN_OR_RETURN(lease_id_, client_.GrantLease(kLeaseTimeToLive));
  lease_regression_count_ = regression_count;
  displaced_instance_id_.reset();  // A restore of etcd can bring a stopped predecessor's key back.
  published_keys_.clear();
  published_record_.clear();
  return absl::OkStatus();
}

// A restarted controller overwrites its predecessor's key at once. A predecessor that still runs overwrites
// it in turn, which proves this process to be the duplicate.
absl::Status ControllerSession::ClaimName() {
  if (GetStoredInstanceId() == instance_id_) {
    is_duplicate_ = false;
    return absl::OkStatus();
  }
  SW_RETURN_IF_ERROR(cache_.CheckReady());
  if (displaced_instance_id_ && !cache_.SynchronizeWithEtcd())
    return absl::UnavailableError("etcd does not answer");
  const std::optional<uint64_t> stored_id = GetStoredInstanceId();
  if (stored_id == instance_id_) return absl::OkStatus();
  if (stored_id && stored_id == displaced_instance_id_) {
    absl::Status refusal = MakeDuplicateControllerError(name_);
    published_keys_.clear();
    if (!is_duplicate_.exchange(true))
      store_.RecordEvent(MakeEvent({.kind = "duplicate_refused", .detail = std::string(refusal.message())}));
    return refusal;
  }
  published_record_.clear();
  SW_RETURN_IF_ERROR(PublishController());
  displaced_instance_id_ = stored_id;
  return absl::OkStatus();
}

absl::Status ControllerSession::PublishController() {
  pb::StoredValue value;
  value.mutable_controller()->set_instance_id(instance_id_);
  value.mutable_controller()->set_are_nodes_unreachable(are_nodes_unreachable_);
  value.mutable_controller()->set_has_unreachable_server(has_unreachable_server_);
  value.mutable_controller()->set_version(GetProgramVersion());
  value.mutable_controller()->set_supports_replica_count(true);
  value.mutable_controller()->set_supports_snapshots(true);
  value.mutable_controller()->set_supports_quorum(true);
  value.mutable_controller()->set_lease_id(lease_id_);
  bool has_unconfirmed_nodes = cache_.GetRemainingPresenceDelay() > 0s;
  pb::TrafficRates& traffic = *value.mutable_controller()->mutable_traffic();
  {
    const std::lock_guard lock(mutex_);
    DiscountPause();
    for (const auto& [key, node] : nodes_) {
      AddTraffic(traffic, node.traffic_rates);
      has_unconfirmed_nodes |= !node.is_confirmed;
    }
  }
  value.mutable_controller()->set_has_unconfirmed_nodes(has_unconfirmed_nodes);
  const etcd::RequestOp operation = MakePutOperation(MakeControllerKey(name_), value, lease_id_);
  if (has_resigned_ || operation.request_put().value() == published_record_) return absl::OkStatus();
  SW_RETURN_IF_ERROR(store_.ApplyOperations({operation}));
  published_record_ = operation.request_put().value();
  return absl::OkStatus();
}

absl::Status ControllerSession::PublishNewNodes(const std::vector<std::string>& stored_keys) {
  std::vector<etcd::RequestOp> operations;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, node] : nodes_) {
      if (!published_keys_[key] || !std::ranges::binary_search(stored_keys, key))
        operations.push_back(MakePutOperation(key, {}, lease_id_));
    }
  }
  SW_RETURN_IF_ERROR(store_.ApplyOperations(operations));
  for (const etcd::RequestOp& operation : operations) published_keys_[operation.request_put().key()] = true;
  return absl::OkStatus();
}

absl::Status ControllerSession::WithdrawExpiredNodes(const std::vector<std::string>& stored_keys) {
  for (const std::string& key : stored_keys) published_keys_.try_emplace(key, false);
  std::vector<etcd::RequestOp> operations;
  {
    const std::lock_guard lock(mutex_);
    const MonotonicTime current_time = DiscountPause();
    std::erase_if(nodes_, [&](const auto& entry) { return entry.second.expiry_time <= current_time; });
    for (auto& [key, is_confirmed] : published_keys_) {
      if (nodes_.contains(key)) continue;
      is_confirmed = false;
      operations.push_back(MakeDeleteOperation(key));
    }
  }
  if (operations.empty()) return absl::OkStatus();
  SW_RETURN_IF_ERROR(store_.ApplyOperations(operations));
  for (const etcd::RequestOp& operation : operations)
    published_keys_.erase(operation.request_delete_range().key());
  return absl::OkStatus();
}

}  // namespace sidewinder
