#include "tests/simulation/control_plane/simulated_etcd_client.h"

#include "base/status_macros.h"

namespace sidewinder {

absl::Status SimulatedEtcdClient::Sleep(Duration duration) {
  SleepFor(duration);
  return environment_.is_stopped() ? absl::UnavailableError("the process has stopped") : absl::OkStatus();
}

template <typename Function>
absl::StatusOr<std::invoke_result_t<Function>> SimulatedEtcdClient::CallServer(Function handle_request) {
  constexpr int kAttemptCount = 2;
  for (int attempt_index = 0; attempt_index < kAttemptCount; ++attempt_index) {
    SW_RETURN_IF_ERROR(Sleep(link_.draw_delay()));
    if (link_.draw_loss()) continue;
    auto result = handle_request();
    SW_RETURN_IF_ERROR(Sleep(link_.draw_delay()));
    if (!link_.draw_loss()) return result;
  }
  return absl::UnavailableError("etcd is unavailable");
}

absl::StatusOr<int64_t> SimulatedEtcdClient::ReadRevision(Duration /*timeout*/) {
  return CallServer([&] { return server_.content().revision; });
}

absl::StatusOr<etcd::TxnResponse> SimulatedEtcdClient::RunTransaction(const etcd::TxnRequest& request) {
  return CallServer([&] { return server_.ApplyTransaction(request); });
}

absl::StatusOr<int64_t> SimulatedEtcdClient::ScanKeys(const EntryVisitor& visit_entry) {
  return CallServer([&] {
    for (const auto& [key, entry] : server_.content().entries) visit_entry(entry.key_value);
    return server_.content().revision;
  });
}

absl::StatusOr<etcd::StatusResponse> SimulatedEtcdClient::ReadRaftStatus(int64_t /*min_revision*/) {
  return CallServer([&] {
    etcd::StatusResponse status;
    status.set_raft_index(server_.content().raft_index);
    status.set_raft_term(server_.content().raft_term);
    return status;
  });
}

absl::StatusOr<int64_t> SimulatedEtcdClient::GrantLease(std::chrono::seconds time_to_live) {
  return CallServer([&] { return server_.GrantLease(time_to_live); });
}

absl::StatusOr<bool> SimulatedEtcdClient::RenewLease(int64_t lease_id) {
  return CallServer([&] { return server_.RenewLease(lease_id); });
}

absl::StatusOr<std::chrono::seconds> SimulatedEtcdClient::ReadLeaseTimeToLive(int64_t lease_id) {
  return CallServer([&] { return server_.GetLeaseTimeToLive(lease_id); });
}

void SimulatedEtcdClient::QueueChanges(const etcd::WatchResponse& changes) {
  queued_changes_.push_back({changes, environment_.GetMonotonicTime() + link_.draw_delay()});
  if (wake_watcher_) std::exchange(wake_watcher_, nullptr)(absl::OkStatus());
}

absl::Status SimulatedEtcdClient::WatchKeys(int64_t revision, const ChangeHandler& apply_changes) {
  while (true) {
    if (queued_changes_.empty()) {
      SW_RETURN_IF_ERROR(environment_.AwaitResult<absl::Status>(
          [&](StatusCallback callback) { wake_watcher_ = std::move(callback); }));
    }
    const auto& [changes, delivery_time] = queued_changes_.front();
    SW_RETURN_IF_ERROR(Sleep(delivery_time - environment_.GetMonotonicTime()));
    if (changes.events(0).kv().mod_revision() > revision) apply_changes(changes);
    queued_changes_.pop_front();
  }
}

}  // namespace sidewinder
