#include "host/host_service.h"

#include <fmt/core.h>

#include <future>

#include "attachment/removal_call.h"
#include "frontend/kernel_nbd/device_users.h"
#include "protocol/messages.h"
#include "service/cluster_binding.h"
#include "service/rpc.h"

namespace sidewinder {
namespace {

constexpr Duration kMinPollInterval = 1ms;
constexpr Duration kMaxPollInterval = 50ms;

// Returns false if the call is cancelled first. Polling leaves nothing on the data thread after a
// cancellation.
bool PollUntil(grpc::ServerContext& context, absl::FunctionRef<bool()> condition) {
  for (Duration interval = kMinPollInterval; !condition();
       interval = std::min(interval * 5 / 4, kMaxPollInterval)) {
    if (context.IsCancelled()) return false;
    std::this_thread::sleep_for(interval);
  }
  return true;
}

// Calls `start_operation` on the attachment's thread, and waits until it runs or drops its callback.
template <typename Result>
absl::StatusOr<Result> RunOperation(
    grpc::ServerContext& context, AttachmentRegistry& registry, VolumeId volume_id,
    absl::FunctionRef<void(Attachment&, ResultCallback<Result>)> start_operation) {
  std::promise<absl::StatusOr<Result>> promise;
  std::future<absl::StatusOr<Result>> result = promise.get_future();
  const absl::Status status = registry.VisitVolume(volume_id, [&](ExportedVolume& volume) {
    start_operation(volume.attachment(),
                    [promise = std::move(promise)](absl::StatusOr<Result> value) mutable {
                      promise.set_value(std::move(value));
                    });
    return absl::OkStatus();
  });
  if (!status.ok()) return status;
  while (result.wait_for(kMaxPollInterval) != std::future_status::ready) {
    if (context.IsCancelled()) return absl::CancelledError("the call was cancelled");
  }
  try {
    return result.get();
  } catch (const std::future_error&) {
    return absl::AbortedError(fmt::format("volume_id={:016x} was detached during the call", volume_id));
  }
}

void AddDeviceUsers(pb::AttachmentStatus& attachment) {
  if (attachment.device_node().empty()) return;
  // A standby's write would take the volume from the other host.
  const absl::StatusOr<bool> is_mounted = kernel_nbd::ProbeExclusiveUse(
      attachment.device_node(),
      /*should_sync=*/attachment.assignment().mode() != pb::ATTACHMENT_MODE_STANDBY);
  attachment.set_is_device_mounted(is_mounted.value_or(false));
  attachment.set_device_check_error(std::string(is_mounted.status().message()));
  attachment.set_device_writer_process_id(kernel_nbd::FindWritingProcess(attachment.device_node()));
}

grpc::Status RequireController(const grpc::ServerContext& context) {
  return ToGrpcStatus(RequireOwnController(context));
}

// Serves a controller's call with a method of the volume's attachment.
template <typename Request, typename Reply>
grpc::Status CallAttachment(grpc::ServerContext& context, AttachmentRegistry& registry,
                            void (Attachment::*method)(const Request&, ResultCallback<Reply>),
                            const Request& request, Reply& reply) {
  if (grpc::Status status = RequireController(context); !status.ok()) return status;
  const auto result = RunOperation<Reply>(
      context, registry, request.volume_id(),
      [&](Attachment& attachment, auto callback) { (attachment.*method)(request, std::move(callback)); });
  if (result.ok()) reply = *result;
  return ToGrpcStatus(result.status());
}

}  // namespace

grpc::Status HostService::ApplyAssignment(grpc::ServerContext* context,
                                          const pb::ApplyAssignmentRequest* request,
                                          pb::AttachmentStatus* reply) {
  if (grpc::Status status = RequireController(*context); !status.ok()) return status;
  absl::Status status = registry_.ApplyAssignment(request->assignment());
  if (!status.ok()) return ToGrpcStatus(status);

  const pb::VolumeLayout& layout = request->assignment().layout();
  const auto deadline =
      std::chrono::steady_clock::now() + std::chrono::milliseconds(request->wait_milliseconds());
  PollUntil(*context, [&] {
    status = registry_.VisitVolume(layout.volume_id(), [&](ExportedVolume& volume) {
      *reply = volume.GetStatus();
      return absl::OkStatus();
    });
    return !status.ok() || HasReachedMode(*reply) || std::chrono::steady_clock::now() >= deadline;
  });
  if (status.ok()) return grpc::Status::OK;
  return {grpc::ABORTED, fmt::format("volume={} was fenced or detached during the call", layout.name())};
}

grpc::Status HostService::RemoveAssignment(grpc::ServerContext* context,
                                           const pb::RemoveAssignmentRequest* request,
                                           pb::RemoveAssignmentReply* /*reply*/) {
  if (grpc::Status status = RequireController(*context); !status.ok()) return status;
  removals_.AddEntry({request->volume_id(), request->sequence()});
  RemovalCall call(request->sequence());
  std::optional<absl::Status> result;
  const bool has_ended = PollUntil(*context, [&] {
    const absl::Status status = registry_.VisitVolume(request->volume_id(), [&](ExportedVolume& volume) {
      result = call.PollAttachment(volume.attachment());
      return absl::OkStatus();
    });
    return result || absl::IsNotFound(status);
  });
  return has_ended ? ToGrpcStatus(result.value_or(absl::OkStatus())) : grpc::Status::CANCELLED;
}

grpc::Status HostService::GetHostStatus(grpc::ServerContext* context, const pb::GetHostStatusRequest* request,
                                        pb::HostStatus* reply) {
  if (grpc::Status status = RequireController(*context); !status.ok()) return status;
  *reply = registry_.GetStatus({request->volume_ids().begin(), request->volume_ids().end()});
  if (request->prepares_detach()) {
    std::ranges::for_each(*reply->mutable_attachments(), AddDeviceUsers);
  } else if (request->checks_devices()) {
    reply->set_device_error(std::string(kernel_nbd::CheckSupport().message()));
  }
  if (!request->includes_grants()) return grpc::Status::OK;
  for (const auto& removal : removals_.ListEntries())
    (*reply->mutable_removal_sequences())[removal[0]] = removal[1];
  std::map<VolumeId, std::string> grants;
  registry_.VisitAllVolumes([&](VolumeId volume_id, ExportedVolume& volume) {
    grants[volume_id] = volume.client().GetSignedGrant();
  });
  for (pb::AttachmentStatus& attachment : *reply->mutable_attachments()) {
    attachment.set_signed_grant(grants[attachment.assignment().layout().volume_id()]);
  }
  return grpc::Status::OK;
}

grpc::Status HostService::ScrubAttachment(grpc::ServerContext* context,
                                          const pb::ScrubAttachmentRequest* request,
                                          pb::ScrubAttachmentReply* reply) {
  return CallAttachment(*context, registry_, &Attachment::ServeScrub, *request, *reply);
}

grpc::Status HostService::CreateSnapshot(grpc::ServerContext* context,
                                         const pb::CreateSnapshotRequest* request,
                                         pb::CreateSnapshotReply* reply) {
  return CallAttachment(*context, registry_, &Attachment::CreateSnapshot, *request, *reply);
}

grpc::Status HostService::RevertAttachment(grpc::ServerContext* context,
                                           const pb::RevertAttachmentRequest* request,
                                           pb::RevertAttachmentReply* reply) {
  return CallAttachment(*context, registry_, &Attachment::RevertToSnapshot, *request, *reply);
}

grpc::Status HostService::CreateSnapshotGroup(grpc::ServerContext* context,
                                              const pb::CreateSnapshotGroupRequest* request,
                                              pb::CreateSnapshotGroupReply* reply) {
  if (grpc::Status status = RequireController(*context); !status.ok()) return status;
  const auto result = group_cutter_.CreateSnapshots(*request, [&] { return context->IsCancelled(); });
  if (result.ok()) *reply = *result;
  return ToGrpcStatus(result.status());
}

grpc::Status HostService::StoreExportChanges(grpc::ServerContext* context,
                                             const pb::StoreExportChangesRequest* request,
                                             pb::StoreExportChangesReply* reply) {
  return CallAttachment(*context, registry_, &Attachment::StoreExportChanges, *request, *reply);
}

void HostService::ReportRefusal(const grpc::ServerContext& context, VolumeId volume_id) {
  const std::optional<Identity> caller = GetPeerIdentity(context);
  if (!caller) return;
  std::optional<pb::Event> event = event_limiter_.MakeRefusalEvent(
      caller->name, fmt::format("volume_id={:016x}: not the migration peer", volume_id));
  if (event) registry_.context().reports.AddEvent(*std::move(event));
}

grpc::Status HostService::RequirePeer(const grpc::ServerContext& context, VolumeId volume_id) {
  absl::Status status = RequireRole(context, {Role::kHost});
  if (!status.ok()) return ToGrpcStatus(status);
  std::string peer_host;
  status = registry_.VisitVolume(volume_id, [&](ExportedVolume& volume) {
    peer_host = volume.attachment().assignment().peer_host();
    return absl::OkStatus();
  });
  // One answer for every cause, so that the caller learns nothing about the volume.
  if (!status.ok() || peer_host.empty() || !RequireNode(context, Role::kHost, peer_host).ok()) {
    return {grpc::PERMISSION_DENIED, "the caller is not the migration peer of such a volume"};
  }
  return grpc::Status::OK;
}

// A refusal is no event: the two hosts learn of a migration's start and end at different times.
grpc::Status HostService::ExchangePeerState(grpc::ServerContext* context, const pb::PeerState* request,
                                            pb::PeerState* reply) {
  if (grpc::Status status = RequirePeer(*context, request->volume_id()); !status.ok()) return status;
  return ToGrpcStatus(registry_.VisitVolume(request->volume_id(), [&](ExportedVolume& volume) {
    *reply = volume.attachment().router().ServePeerExchange(*request);
    return absl::OkStatus();
  }));
}

grpc::Status HostService::ForwardRead(grpc::ServerContext* context, const pb::ForwardReadRequest* request,
                                      pb::ForwardReadReply* reply) {
  if (const absl::Status status = RequireRole(*context, {Role::kHost}); !status.ok())
    return ToGrpcStatus(status);
  if (grpc::Status status = RequirePeer(*context, request->volume_id()); !status.ok()) {
    ReportRefusal(*context, request->volume_id());
    return status;
  }
  std::vector<ByteRange> ranges{{request->offset(), request->length()}};
  for (const pb::PeerRange& range : request->further_ranges())
    ranges.push_back({range.offset(), range.length()});
  const auto data =
      RunOperation<BufferList>(*context, registry_, request->volume_id(),
                               [&](Attachment& attachment, ResultCallback<BufferList> callback) {
                                 attachment.ServeForwardedReads(ranges, std::move(callback));
                               });
  if (!data.ok()) return ToGrpcStatus(data.status());
  for (const Buffer& buffer : *data) {
    reply->mutable_data()->append(reinterpret_cast<const char*>(buffer.data()), buffer.size());
  }
  return grpc::Status::OK;
}

}  // namespace sidewinder
