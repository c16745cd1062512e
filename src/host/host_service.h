#pragma once

#include "host/attachment_registry.h"
#include "host/snapshot_group_cutter.h"
#include "proto/host.grpc.pb.h"
#include "service/event_limiter.h"
#include "service/recent_entry_file.h"

namespace sidewinder {

// Implements proto/host.proto. Each call runs on its own gRPC thread.
class HostService final : public pb::HostService::Service {
 public:
  explicit HostService(AttachmentRegistry& registry) : registry_(registry) {}

  grpc::Status ApplyAssignment(grpc::ServerContext* context, const pb::ApplyAssignmentRequest* request,
                               pb::AttachmentStatus* reply) override;
  grpc::Status RemoveAssignment(grpc::ServerContext* context, const pb::RemoveAssignmentRequest* request,
                                pb::RemoveAssignmentReply* reply) override;
  grpc::Status GetHostStatus(grpc::ServerContext* context, const pb::GetHostStatusRequest* request,
                             pb::HostStatus* reply) override;
  grpc::Status ScrubAttachment(grpc::ServerContext* context, const pb::ScrubAttachmentRequest* request,
                               pb::ScrubAttachmentReply* reply) override;
  grpc::Status CreateSnapshot(grpc::ServerContext* context, const pb::CreateSnapshotRequest* request,
                              pb::CreateSnapshotReply* reply) override;
  grpc::Status RevertAttachment(grpc::ServerContext* context, const pb::RevertAttachmentRequest* request,
                                pb::RevertAttachmentReply* reply) override;
  grpc::Status CreateSnapshotGroup(grpc::ServerContext* context,
                                   const pb::CreateSnapshotGroupRequest* request,
                                   pb::CreateSnapshotGroupReply* reply) override;
  grpc::Status StoreExportChanges(grpc::ServerContext* context, const pb::StoreExportChangesRequest* request,
                                  pb::StoreExportChangesReply* reply) override;
  grpc::Status ForwardRead(grpc::ServerContext* context, const pb::ForwardReadRequest* request,
                           pb::ForwardReadReply* reply) override;
  grpc::Status ExchangePeerState(grpc::ServerContext* context, const pb::PeerState* request,
                                 pb::PeerState* reply) override;

 private:
  grpc::Status RequirePeer(const grpc::ServerContext& context, VolumeId volume_id);
  void ReportRefusal(const grpc::ServerContext& context, VolumeId volume_id);

  AttachmentRegistry& registry_;
  SnapshotGroupCutter group_cutter_{registry_};
  EventLimiter event_limiter_;
  // The volume id and sequence of the latest calls of RemoveAssignment in this boot. After a restore of etcd,
  // they tell a detach from a reboot.
  RecentEntryFile removals_{registry_.context().config.run_directory / "removals", /*field_count=*/2,
                            /*max_entry_count=*/1024};
};

}  // namespace sidewinder
