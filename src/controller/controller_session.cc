#include "controller/controller_session.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "controller/environment.h"
#include "policy/traffic.h"
#include "version/version.h"

namespace sidewinder {
namespace {

constexpr std::chrono::seconds kLeaseTimeToLive = 10s;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kPublishInterval = 250ms;
constexpr Duration kMinSampleInterval = 500ms;

}  // namespace

ControllerSession::ControllerSession(std::string name, EtcdClient& client, RecordStore& store)
    : name_(std::move(name)), client_(client), store_(store), thread_([this] { return RunOnce(); }) {}

void ControllerSession::RecordHeartbeat(const Identity& identity, Duration heartbeat_interval,
                                        const pb::TrafficRates& traffic_counters) {
  const std::string key = MakePresenceKey(identity, name_);
  const MonotonicTime current_time = GetMonotonicTime();
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] = nodes_.try_emplace(key);
  Node& node = entry->second;
  node.expiry_time = current_time + 4 * heartbeat_interval;
  if (is_new) {
    thread_.WakeUp();
  } else if (current_time - node.sample_time >= kMinSampleInterval) {
    node.traffic_rates =
        ComputeTrafficRates(node.traffic_counters, traffic_counters, current_time - node.sample_time);
  } else {
    return;
  }
  node.sample_time = current_time;
  node.traffic_counters = traffic_counters;
}

void ControllerSession::ResignLeadership() {
  has_resigned_ = true;
  store_.ApplyOperations({MakeDeleteOperation(MakeControllerKey(name_))}).IgnoreError();
}

Duration ControllerSession::RunOnce() {
  absl::Status status;
  if (GetMonotonicTime() >= next_renewal_time_) {
    status = RenewLease();
    if (status.ok()) status = PublishController();
    if (status.ok()) next_renewal_time_ = GetMonotonicTime() + kRenewalInterval;
  }
  if (status.ok()) status = PublishNewNodes();
  // An etcd that is over its quota refuses the writes above, but still accepts deletes.
  status.Update(WithdrawExpiredNodes());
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
  published_keys_.clear();
  published_record_.clear();
  return absl::OkStatus();
}

absl::Status ControllerSession::PublishController() {
  pb::StoredValue value;
  value.mutable_controller()->set_version(GetProgramVersion());
  pb::TrafficRates& traffic = *value.mutable_controller()->mutable_traffic();
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, node] : nodes_) AddTraffic(traffic, node.traffic_rates);
  }
  const etcd::RequestOp operation = MakePutOperation(MakeControllerKey(name_), value, lease_id_);
  if (has_resigned_ || operation.request_put().value() == published_record_) return absl::OkStatus();
  SW_RETURN_IF_ERROR(store_.ApplyOperations({operation}));
  published_record_ = operation.request_put().value();
  return absl::OkStatus();
}

absl::Status ControllerSession::PublishNewNodes() {
  std::vector<etcd::RequestOp> operations;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [key, node] : nodes_) {
      if (!published_keys_[key]) operations.push_back(MakePutOperation(key, {}, lease_id_));
    }
  }
  SW_RETURN_IF_ERROR(store_.ApplyOperations(operations));
  for (const etcd::RequestOp& operation : operations) published_keys_[operation.request_put().key()] = true;
  return absl::OkStatus();
}

absl::Status ControllerSession::WithdrawExpiredNodes() {
  std::vector<etcd::RequestOp> operations;
  {
    const MonotonicTime current_time = GetMonotonicTime();
    const std::lock_guard lock(mutex_);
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
