#include "controller/admin_call.h"
#include "controller/operations/revert_operations.h"
#include "controller/operations/snapshot_exports.h"
#include "controller/operations/snapshot_groups.h"
#include "controller/operations/snapshot_operations.h"
#include "controller/operations/volume_cloning.h"
#include "controller/operations/volume_operations.h"
#include "proto/snapshot_admin.grpc.pb.h"

namespace sidewinder {
namespace {

class SnapshotService final : public pb::admin::SnapshotService::Service {
 public:
  explicit SnapshotService(Controller& controller) : controller_(controller) {}

  SW_ADMIN_METHOD(CreateSnapshot, SnapshotRequest, Snapshot, sidewinder::CreateSnapshot(context, request))
  SW_ADMIN_METHOD(CreateSnapshotGroup, SnapshotGroupRequest, SnapshotGroup,
                  sidewinder::CreateSnapshotGroup(context, request))
  SW_ADMIN_METHOD(GetSnapshot, SnapshotRequest, Snapshot, sidewinder::GetSnapshot(context, request))
  SW_ADMIN_METHOD(ListSnapshots, ListSnapshotsRequest, ListSnapshotsReply,
                  sidewinder::ListSnapshots(context, request))
  SW_ADMIN_METHOD(DeleteSnapshot, SnapshotRequest, Empty, sidewinder::DeleteSnapshot(context, request))
  SW_ADMIN_METHOD(RevertSnapshot, SnapshotRequest, Snapshot, sidewinder::RevertSnapshot(context, request))
  SW_ADMIN_METHOD(AbandonRevert, SnapshotRequest, Snapshot, sidewinder::AbandonRevert(context, request))
  SW_ADMIN_METHOD(ExportSnapshot, SnapshotExportRequest, SnapshotExport,
                  sidewinder::ExportSnapshot(context, request))
  SW_ADMIN_METHOD(UnexportSnapshot, SnapshotExportRequest, Empty,
                  sidewinder::UnexportSnapshot(context, request))
  SW_ADMIN_METHOD(CloneVolume, CloneVolumeRequest, Volume, sidewinder::CloneVolume(context, request))
  SW_ADMIN_METHOD(DeleteVolumeAndSnapshots, DeleteVolumeRequest, Empty,
                  sidewinder::DeleteVolumeAndSnapshots(context, request))

 private:
  Controller& controller_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateSnapshotService(Controller& controller) {
  return std::make_unique<SnapshotService>(controller);
}

}  // namespace sidewinder
