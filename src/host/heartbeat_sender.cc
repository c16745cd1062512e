#include "host/heartbeat_sender.h"

#include <spdlog/spdlog.h>

#include <random>

#include "proto/node.grpc.pb.h"
#include "service/failover_client.h"

namespace sidewinder {
namespace {

constexpr Duration kCallTimeout = 2s;
constexpr Duration kMinHeartbeatSpacing = 20ms;  // Merges the status changes of many volumes.
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr size_t kMaxEventsPerCall = 100;

void SleepUnlessStopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
}

}  // namespace

HostHeartbeatSender::HostHeartbeatSender(const HostContext& context, AttachmentRegistry& registry)
    : context_(context),
      registry_(registry),
      thread_([this](const std::stop_token& stop_token) { RunLoop(stop_token); }) {}

void HostHeartbeatSender::RunLoop(const std::stop_token& stop_token) {
  std::minstd_rand random_engine(std::random_device{}());
  const auto add_jitter = [&](Duration delay) {
    return delay * std::uniform_int_distribution(750, 1000)(random_engine) / 1000;
  };
  Duration retry_delay = kMinRetryDelay;
  while (!stop_token.stop_requested()) {
    absl::Status status = SendHeartbeat();
    if (status.ok()) status = SendEvents();
    const bool was_reachable = is_controller_reachable_.exchange(status.ok());
    if (status.ok()) {
      if (!was_reachable) spdlog::info("registered with a controller");
      retry_delay = kMinRetryDelay;
      SleepUnlessStopped(kMinHeartbeatSpacing, stop_token);
      context_.reports.WaitForRequest(add_jitter(interval_), stop_token);
    } else {
      if (retry_delay == kMinRetryDelay) spdlog::warn("heartbeat failed; retrying: {}", status.ToString());
      SleepUnlessStopped(add_jitter(retry_delay), stop_token);
      retry_delay = std::min(retry_delay * 9 / 8, kMaxRetryDelay);
    }
  }
}

absl::Status HostHeartbeatSender::SendHeartbeat() {
  pb::HostHeartbeat heartbeat;
  pb::HostRegistration& registration = *heartbeat.mutable_registration();
  registration.set_name(context_.config.node.name);
  registration.set_control_address(context_.config.node.rpc.advertise_address);
  registration.set_socket_directory(context_.config.sockets.directory);
  *heartbeat.mutable_control_mark() = control_mark_;
  *heartbeat.mutable_status() = registry_.GetStatus();

  const auto reply =
      context_.rpc.controllers.Call(&pb::NodeService::Stub::SendHostHeartbeat, heartbeat, kCallTimeout);
  if (!reply.ok()) return reply.status();
  control_mark_ = reply->control_mark();
  interval_ = std::chrono::milliseconds(reply->interval_milliseconds());
  return absl::OkStatus();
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
