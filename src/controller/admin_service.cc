#include "controller/admin_call.h"
#include "controller/fleet_view.h"
#include "controller/operations/access_operations.h"
#include "controller/operations/attachment_operations.h"
#include "controller/operations/cluster_identity.h"
#include "controller/operations/fencing_operations.h"
#include "controller/operations/maintenance_operations.h"
#include "controller/operations/move_operations.h"
#include "controller/operations/node_operations.h"
#include "controller/operations/orphaned_replicas.h"
#include "controller/operations/replica_count_operations.h"
#include "controller/operations/request_history.h"
#include "controller/operations/restore_operations.h"
#include "controller/operations/volume_creation.h"
#include "controller/operations/volume_operations.h"
#include "proto/admin.grpc.pb.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

absl::StatusOr<admin::Volume> CreateBoundVolume(const ControllerContext& context,
                                                const admin::CreateVolumeRequest& request) {
  absl::StatusOr<admin::Volume> volume = CreateVolume(context, request);
  if (volume.ok()) BindFirstVolume(context, request.name());
  return volume;
}

class AdminService final : public admin::AdminService::Service {
 public:
  explicit AdminService(Controller& controller) : controller_(controller) {}

  SW_ADMIN_METHOD(CreateVolume, CreateVolumeRequest, Volume, CreateBoundVolume(context, request))
  SW_ADMIN_METHOD(AttachVolume, AttachVolumeRequest, Volume, sidewinder::AttachVolume(context, request))
  SW_ADMIN_METHOD(HandOverVolume, HandOverVolumeRequest, Volume, sidewinder::HandOverVolume(context, request))
  SW_ADMIN_METHOD(DetachVolume, DetachVolumeRequest, Volume, sidewinder::DetachVolume(context, request))
  SW_ADMIN_METHOD(DeleteVolume, DeleteVolumeRequest, Empty, sidewinder::DeleteVolume(context, request))
  SW_ADMIN_METHOD(MoveVolume, MoveVolumeRequest, Volume, sidewinder::MoveVolume(context, request))
  SW_ADMIN_METHOD(ScrubVolume, ScrubVolumeRequest, ScrubReport, sidewinder::ScrubVolume(context, request))
  SW_ADMIN_METHOD(ResizeVolume, ResizeVolumeRequest, Volume, sidewinder::ResizeVolume(context, request))
  SW_ADMIN_METHOD(SetVolumeLimits, SetVolumeLimitsRequest, Volume,
                  sidewinder::SetVolumeLimits(context, request))
  SW_ADMIN_METHOD(SetVolumeFencing, SetVolumeFencingRequest, Volume,
                  sidewinder::SetVolumeFencing(context, request))
  SW_ADMIN_METHOD(SetReplicaCount, SetReplicaCountRequest, Volume, ChangeReplicaCount(context, request))
  SW_ADMIN_METHOD(SalvageVolume, SalvageVolumeRequest, SalvageVolumeReply,
                  sidewinder::SalvageVolume(context, request))
  SW_ADMIN_METHOD(CancelRequest, CancelRequestRequest, Empty, sidewinder::CancelRequest(context, request))
  SW_ADMIN_METHOD(GetVolume, VolumeRequest, Volume,
                  FleetView(context).GetVolume(request.name(), Freshness::kLive))
  SW_ADMIN_METHOD(ListVolumes, ListVolumesRequest, ListVolumesReply,
                  FleetView(context).ListVolumes(request, Freshness::kLive))

  SW_ADMIN_METHOD(ListServers, ListServersRequest, ListServersReply,
                  FleetView(context).ListServers(request, Freshness::kLive))
  SW_ADMIN_METHOD(ListHosts, Empty, ListHostsReply, FleetView(context).ListHosts(Freshness::kLive))
  SW_ADMIN_METHOD(DrainServer, DrainServerRequest, Server, sidewinder::DrainServer(context, request))
  SW_ADMIN_METHOD(SetMaintenance, SetMaintenanceRequest, Empty, sidewinder::SetMaintenance(context, request))
  SW_ADMIN_METHOD(CheckOkToStop, CheckOkToStopRequest, CheckOkToStopReply,
                  sidewinder::CheckOkToStop(context, request))
  SW_ADMIN_METHOD(DeclareServerLost, DeclareServerLostRequest, DeclareServerLostReply,
                  sidewinder::DeclareServerLost(context, request))
  SW_ADMIN_METHOD(RemoveServer, RemoveNodeRequest, Empty,
                  RemoveNode(context, {request.name(), Role::kServer}))
  SW_ADMIN_METHOD(RemoveHost, RemoveNodeRequest, Empty, RemoveNode(context, {request.name(), Role::kHost}))
  SW_ADMIN_METHOD(AllowServer, AllowNodeRequest, Empty,
                  RunClusterRequestOnce(context, request.request_id(), [&] {
                    return AllowNode(context, {request.name(), Role::kServer});
                  }))
  SW_ADMIN_METHOD(AllowHost, AllowNodeRequest, Empty,
                  RunClusterRequestOnce(context, request.request_id(), [&] {
                    return AllowNode(context, {request.name(), Role::kHost});
                  }))
  SW_ADMIN_METHOD(RevokeCertificate, RevokeCertificateRequest, Empty,
                  sidewinder::RevokeCertificate(context, request))
  SW_ADMIN_METHOD(ListRevocations, Empty, ListRevocationsReply, sidewinder::ListRevocations(context))
  SW_ADMIN_METHOD(DeleteOrphans, DeleteOrphansRequest, DeleteOrphansReply,
                  DeleteOrphanedReplicas(context, request))
  SW_ADMIN_METHOD(Rebalance, RebalanceRequest, RebalanceReply, RebalanceDisks(context, request))
  SW_ADMIN_METHOD(SetAutomaticMoves, SetAutomaticMovesRequest, Empty,
                  sidewinder::SetAutomaticMoves(context, request))
  SW_ADMIN_METHOD(SetBackgroundLimit, SetBackgroundLimitRequest, Empty,
                  RunClusterRequestOnce(context, request.request_id(),
                                        [&] { return sidewinder::SetBackgroundLimit(context, request); }))
  SW_ADMIN_METHOD(SetFault, SetFaultRequest, Empty, sidewinder::SetFault(context, request))

  SW_ADMIN_METHOD(GetStatus, Empty, ClusterStatus, FleetView(context).GetStatus(Freshness::kLive))
  SW_ADMIN_METHOD(ListEvents, ListEventsRequest, ListEventsReply,
                  FleetView(context).ListEvents(request, Freshness::kLive))
  SW_ADMIN_METHOD(DeclareRestore, Empty, Empty, sidewinder::DeclareRestore(context))
  SW_ADMIN_METHOD(ConfirmServers, Empty, Empty, sidewinder::ConfirmServers(context))
  SW_ADMIN_METHOD(ConfirmEtcd, Empty, Empty, sidewinder::ConfirmEtcd(context))

 private:
  Controller& controller_;
};

}  // namespace

std::unique_ptr<grpc::Service> CreateAdminService(Controller& controller) {
  return std::make_unique<AdminService>(controller);
}

}  // namespace sidewinder
