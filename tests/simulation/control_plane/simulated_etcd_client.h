#pragma once

#include <deque>

#include "tests/simulation/control_plane/simulated_environment.h"
#include "tests/simulation/control_plane/simulated_etcd.h"

namespace sidewinder {

// What happens to the messages between a controller and etcd.
struct EtcdLink {
  std::function<Duration()> draw_delay;  // Of a request, a reply or a watch event.
  std::function<bool()> draw_loss;       // Of a request or a reply.
};

// After a loss, it tries once more, as the real client does on another member. So a request may run twice.
class SimulatedEtcdClient final : public EtcdClient {
 public:
  SimulatedEtcdClient(SimulatedEtcd& server, SimulatedEnvironment& environment, EtcdLink link)
      : server_(server), environment_(environment), link_(std::move(link)) {}

  // Call it for each new revision of `server`.
  void QueueChanges(const etcd::WatchResponse& changes);

  absl::StatusOr<int64_t> ReadRevision(Duration timeout) override;
  absl::StatusOr<etcd::TxnResponse> RunTransaction(const etcd::TxnRequest& request) override;
  absl::StatusOr<etcd::TxnResponse> RunCompareAndSwap(const etcd::TxnRequest& request) override {
    return RunTransaction(request);
  }
  absl::StatusOr<int64_t> ScanKeys(const EntryVisitor& visit_entry) override;
  absl::Status WatchKeys(int64_t revision, const ChangeHandler& apply_changes) override;
  void InterruptWatch() override {}
  absl::Status CompactHistory(int64_t /*revision*/) override { return absl::OkStatus(); }
  absl::StatusOr<bool> HasSpaceAlarm(Duration /*timeout*/) override { return false; }
  absl::StatusOr<etcd::StatusResponse> ReadRaftStatus(int64_t min_revision) override;
  absl::StatusOr<int64_t> GrantLease(std::chrono::seconds time_to_live) override;
  absl::StatusOr<bool> RenewLease(int64_t lease_id) override;
  absl::StatusOr<std::chrono::seconds> ReadLeaseTimeToLive(int64_t lease_id) override;
  uint64_t GetRegressionCount() const override { return 0; }  // A restore also restarts the controller.

 private:
  struct QueuedChanges {
    etcd::WatchResponse changes;
    MonotonicTime delivery_time;
  };

  // Both fail if the environment stops.
  absl::Status Sleep(Duration duration);
  template <typename Function>
  absl::StatusOr<std::invoke_result_t<Function>> CallServer(Function handle_request);

  SimulatedEtcd& server_;
  SimulatedEnvironment& environment_;
  const EtcdLink link_;
  std::deque<QueuedChanges> queued_changes_;
  StatusCallback wake_watcher_;
};

}  // namespace sidewinder
