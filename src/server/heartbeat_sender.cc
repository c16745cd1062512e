#include "server/heartbeat_sender.h"

#include <set>

#include "base/status_macros.h"
#include "proto/node.grpc.pb.h"
#include "protocol/messages.h"
#include "service/failover_client.h"
#include "service/heartbeat_loop.h"
#include "service/instance_service.h"
#include "version/version.h"

namespace sidewinder {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kMaxRetryDelay = 250ms;

// Shared with the disk threads, whose checks may outlive the sender.
struct CheckedMarks {
  std::mutex mutex;
  std::set<std::string> marks;  // Each is a serialized DiskMark.
};

bool HaveSameMounts(const pb::ServerReport& left, const pb::ServerReport& right) {
  const auto get_mount_id = [](const pb::DiskReport& disk) { return disk.mark().mount_id(); };
  return std::ranges::equal(left.disks(), right.disks(), {}, get_mount_id, get_mount_id);
}

class HeartbeatSender {
 public:
  HeartbeatSender(const ServerConfig& config, const RpcTransport& transport, DiskPool& disks,
                  AccessControl& access, RevocationFile& revocations, ClusterBinding& binding,
                  WakeupSignal& trigger)
      : disks_(disks),
        access_(access),
        revocations_(revocations),
        binding_(binding),
        trigger_(trigger),
        controllers_(transport, config.node.controllers, Role::kController) {
    pb::ServerRegistration& registration = *heartbeat_.mutable_registration();
    registration.set_name(config.node.name);
    registration.set_version(GetProgramVersion());
    registration.set_stores_cluster_id(true);
    registration.set_supports_snapshots(true);
    registration.set_supports_snapshot_orders(true);
    registration.set_supports_quorum(true);
    registration.set_control_address(config.node.rpc.advertise_address);
    registration.set_data_address(config.data.advertise_address);
    registration.set_failure_domain(config.failure_domain);
    registration.set_instance_id(GetInstanceId());
    registration.set_start_unix_microseconds(absl::ToUnixMicros(absl::Now()));
  }

  void Run(const std::stop_token& stop_token) {
    const std::stop_callback cancel_calls(stop_token, [this] { controllers_.CancelCalls(); });
    RunHeartbeatLoop(stop_token, trigger_, kMaxRetryDelay, [this] { return SendHeartbeat(); });
  }

 private:
  // Returns the time until the next heartbeat.
  absl::StatusOr<Duration> SendHeartbeat() {
    // Marks come first, so that the report shows the flags that their checks have set.
    const std::set<std::string> checked_marks = CopyCheckedMarks();
    heartbeat_.clear_checked_marks();
    for (const std::string& mark : checked_marks) heartbeat_.add_checked_marks()->ParseFromString(mark);
    pb::ServerReport report = disks_.GetReport();
    if (!HaveSameMounts(report, heartbeat_.report())) {
      heartbeat_.clear_grants_hash();
      // A device that returns may be an old copy.
      heartbeat_.clear_checked_marks();
      checked_ = std::make_shared<CheckedMarks>();
    }
    *heartbeat_.mutable_report() = std::move(report);
    disks_.cluster_gate().AddToHeartbeat(heartbeat_);
    revocations_.AddToHeartbeat(heartbeat_);
    heartbeat_.set_unix_microseconds(absl::ToUnixMicros(absl::Now()));

    const auto reply =
        controllers_.Call(&pb::NodeService::Stub::SendServerHeartbeat, heartbeat_, kCallTimeout);
    if (!reply.ok()) return reply.status();
    SW_RETURN_IF_ERROR(binding_.AcceptReply(reply->cluster_id()));
    if (GetClusterId() != 0) disks_.StoreClusterId(GetClusterId());
    *heartbeat_.mutable_etcd_position() = reply->etcd_position();
    *heartbeat_.mutable_servers() = reply->servers();
    for (const pb::DiskMark& stored : reply->stored_marks()) {
      if (!checked_marks.contains(stored.SerializeAsString())) StartMarkCheck(stored);
    }
    revocations_.ApplyReply(*reply);
    if (reply->has_grants()) {
      const absl::Status status = disks_.ApplyGrants(reply->grants());
      heartbeat_.set_grants_hash(status.ok() ? reply->grants_hash() : 0);
    }
    ConfirmGenerations(*reply);
    SendEvents();
    return std::chrono::milliseconds(reply->interval_milliseconds());
  }

  void ConfirmGenerations(const pb::HeartbeatReply& reply) {
    if (reply.generations().empty()) return;
    disks_.ConfirmGenerations(reply.generations());
    trigger_.Notify();
  }

  // A call that fails is repeated after the next heartbeat.
  void SendEvents() {
    const std::vector<pb::Event> events = access_.PeekEvents();
    if (events.empty()) return;
    pb::ReportEventsRequest request;
    request.set_node(heartbeat_.registration().name());
    request.mutable_events()->Assign(events.begin(), events.end());
    const auto reply = controllers_.Call(&pb::NodeService::Stub::ReportEvents, request, kCallTimeout);
    if (reply.ok()) access_.RemoveEvents(events.size());
  }

  std::set<std::string> CopyCheckedMarks() const {
    const std::lock_guard lock(checked_->mutex);
    return checked_->marks;
  }

  // A check that fails is repeated after the next heartbeat.
  void StartMarkCheck(const pb::DiskMark& mark) {
    const DiskId disk_id = mark.disk_id();
    const auto& reports = heartbeat_.report().disks();
    const auto report = std::find_if(reports.begin(), reports.end(), [disk_id](const pb::DiskReport& disk) {
      return disk.disk_id() == disk_id;
    });
    if (disk_id == 0 || report == reports.end() || report->mark().mount_id() == mark.mark().mount_id())
      return;
    const auto record_result = [mark, checked = checked_, &trigger = trigger_](const absl::Status& status) {
      if (!status.ok()) return;
      const std::lock_guard lock(checked->mutex);
      checked->marks.insert(mark.SerializeAsString());
      trigger.Notify();
    };
    const auto check_mark = [=](DiskService& service) { service.CheckMark(mark, record_result); };
    disks_.GetWorker(report->index()).PostServiceTask(check_mark).IgnoreError();
  }

  DiskPool& disks_;
  AccessControl& access_;
  RevocationFile& revocations_;
  ClusterBinding& binding_;
  WakeupSignal& trigger_;
  FailoverClient controllers_;
  pb::ServerHeartbeat heartbeat_;
  std::shared_ptr<CheckedMarks> checked_ = std::make_shared<CheckedMarks>();
};

}  // namespace

std::jthread StartServerHeartbeats(const ServerConfig& config, const RpcTransport& transport, DiskPool& disks,
                                   AccessControl& access, RevocationFile& revocations,
                                   ClusterBinding& binding, WakeupSignal& trigger) {
  return std::jthread([&](const std::stop_token& stop_token) {
    HeartbeatSender(config, transport, disks, access, revocations, binding, trigger).Run(stop_token);
  });
}

}  // namespace sidewinder
