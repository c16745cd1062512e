#pragma once

#include "controller/controller.h"
#include "proto/node.pb.h"

namespace sidewinder {

// The calls of proto/node.proto, for a caller that has been authorized. Thread-safe.
class NodeRequestHandler {
 public:
  using RefusalHandler = std::function<void(const Identity& node, const std::string& reason)>;

  // `handle_refusal` is called when a host is refused a volume that is not assigned to it.
  NodeRequestHandler(Controller& controller, RefusalHandler handle_refusal)
      : controller_(controller), context_(controller.context()), handle_refusal_(std::move(handle_refusal)) {}

  absl::StatusOr<pb::HeartbeatReply> HandleHostHeartbeat(const pb::HostHeartbeat& heartbeat);
  absl::StatusOr<pb::HeartbeatReply> HandleServerHeartbeat(const pb::ServerHeartbeat& heartbeat);
  absl::Status ProbeController() const;
  absl::Status StoreEvents(Role role, const pb::ReportEventsRequest& request);

  absl::StatusOr<pb::Grant> AcquireVolume(const pb::AcquireVolumeRequest& request);
  absl::StatusOr<pb::MembershipRecord> FetchRecord(const pb::FetchRecordRequest& request);
  absl::Status ReportRecord(const pb::ReportRecordRequest& request);
  absl::Status ReportDetach(const pb::ReportRecordRequest& request);
  absl::StatusOr<pb::BackfillOrder> FetchBackfillOrder(const pb::BackfillOrderRequest& request);
  absl::Status RequestHandover(const pb::HandoverRequest& request);

 private:
  absl::StatusOr<pb::HeartbeatReply> AcceptHeartbeat(const Identity& node, const pb::EtcdPosition& position,
                                                     const pb::HostStatus& status);
  absl::Status CheckNotIsolated(Duration etcd_timeout) const;
  void ConfineHostEvent(pb::Event& event) const;
  // Fails with `unknown_volume_code` if etcd lacks the volume.
  absl::StatusOr<pb::VolumeRecord> UpdateCallerVolume(
      const pb::VolumeCaller& caller, const RecordStore::VolumeMutation& mutate,
      absl::StatusCode unknown_volume_code = absl::StatusCode::kPermissionDenied);
  void AddServerMarks(pb::Grant& grant) const;

  Controller& controller_;
  const ControllerContext& context_;
  const RefusalHandler handle_refusal_;
};

}  // namespace sidewinder
