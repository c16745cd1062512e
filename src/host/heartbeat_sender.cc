#include "host/heartbeat_sender.h"

#include <spdlog/spdlog.h>

#include "base/status_macros.h"
#include "proto/node.grpc.pb.h"
#include "service/failover_client.h"
#include "service/heartbeat_loop.h"
#include "service/instance_service.h"
#include "version/version.h"

namespace sidewinder {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kMaxRetryDelay = 2s;
constexpr size_t kMaxEventsPerCall = 100;

}  // namespace

HostHeartbeatSender::HostHeartbeatSender(const HostContext& context, AttachmentRegistry& registry,
                                         RevocationFile& revocations, ClusterBinding& binding)
    : context_(context),
      registry_(registry),
      revocations_(revocations),
      binding_(binding),
      thread_([this](const std::stop_token& stop_token) { RunLoop(stop_token); }) {}

void HostHeartbeatSender::RunLoop(const std::stop_token& stop_token) {
  RunHeartbeatLoop(stop_token, context_.reports.heartbeat_trigger(), kMaxRetryDelay, [this] {
    const absl::StatusOr<Duration> interval = SendHeartbeat();
    is_controller_reachable_ = interval.ok();
    return interval;
  });
}

absl::StatusOr<Duration> HostHeartbeatSender::SendHeartbeat() {
  pb::HostHeartbeat heartbeat;
  pb::HostRegistration& registration = *heartbeat.mutable_registration();
  registration.set_name(context_.config.node.name);
  registration.set_version(GetProgramVersion());
  registration.set_supports_replica_count(true);
  registration.set_supports_snapshots(true);
  registration.set_supports_quorum(true);
  registration.set_failure_domain(context_.config.failure_domain);
  registration.set_control_address(context_.config.node.rpc.advertise_address);
  registration.set_socket_directory(context_.config.sockets.directory);
  registration.set_instance_id(GetInstanceId());
  revocations_.AddToHeartbeat(heartbeat);
  *heartbeat.mutable_etcd_position() = position_file_.position();
  *heartbeat.mutable_status() = registry_.GetStatus();

  const auto reply =
      context_.rpc.controllers.Call(&pb::NodeService::Stub::SendHostHeartbeat, heartbeat, kCallTimeout);
  if (!reply.ok()) return reply.status();
  SW_RETURN_IF_ERROR(binding_.AcceptReply(reply->cluster_id()));
  if (std::exchange(stored_cluster_id_, GetClusterId()) != GetClusterId())
    registry_.VisitAllVolumes([](VolumeId, ExportedVolume& volume) { volume.StoreClusterId(); });
  position_file_.StorePosition(reply->etcd_position());
  revocations_.ApplyReply(*reply);
  if (const auto& grants = reply->signed_grants(); !grants.empty()) {
    registry_.VisitAllVolumes([&](VolumeId volume_id, ExportedVolume& volume) {
      if (grants.contains(volume_id)) volume.client().AdoptSignedGrant(grants.at(volume_id));
    });
  }
  if (reply->is_controller_isolated()) {
    context_.rpc.controllers.PreferNextServer();
    // Only once, since every controller is isolated while etcd is down.
    if (!was_controller_isolated_) context_.reports.heartbeat_trigger().Notify();
  }
  was_controller_isolated_ = reply->is_controller_isolated();
  SW_RETURN_IF_ERROR(SendEvents());
  return std::chrono::milliseconds(reply->interval_milliseconds());
}

absl::Status HostHeartbeatSender::SendEvents() {
  while (true) {
    const std::vector<pb::Event> events = context_.reports.PeekEvents(kMaxEventsPerCall);
    if (events.empty()) return absl::OkStatus();
    pb::ReportEventsRequest request;
    request.set_node(context_.config.node.name);
    request.mutable_events()->Assign(events.begin(), events.end());
    const auto reply =
        context_.rpc.controllers.Call(&pb::NodeService::Stub::ReportEvents, request, kCallTimeout);
    if (absl::IsInvalidArgument(reply.status())) {
      spdlog::error("dropping {} events that the controller refused: {}", events.size(),
                    reply.status().ToString());
    } else if (!reply.ok()) {
      return reply.status();
    }
    context_.reports.RemoveEvents(events.size());
    std::set<uint64_t> event_ids;
    for (const pb::Event& event : events) event_ids.insert(event.id());
    registry_.VisitAllVolumes(
        [&](VolumeId, ExportedVolume& volume) { volume.EraseReportedEvents(event_ids); });
  }
}

}  // namespace sidewinder
