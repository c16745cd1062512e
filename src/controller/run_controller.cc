#include "controller/run_controller.h"

#include <spdlog/spdlog.h>

#include "absl/cleanup/cleanup.h"
#include "base/status_macros.h"
#include "controller/connectivity_monitor.h"
#include "controller/controller_config.h"
#include "controller/controller_metrics.h"
#include "controller/grpc_node_transport.h"
#include "controller/grpc_services.h"
#include "controller/storage/grpc_etcd_client.h"
#include "policy/snapshot_health.h"
#include "service/daemon.h"

namespace sidewinder {
namespace {

// Each call in progress takes a thread. This covers one call from each host of a frozen server, several
// times.
constexpr int kMaxCallCount = 2048;
// gRPC counts up to 1 MiB of unused buffers for each node's connection.
constexpr size_t kMaxRpcBufferBytes = 4 * kGiB;

DashboardSource MakeDashboardSource(const FleetView& view, const FleetCache& cache) {
  return {.get_status = [&] { return view.GetStatus(Freshness::kLive); },
          .list_servers = [&](const auto& request) { return view.ListServers(request, Freshness::kCached); },
          .list_volumes =
              [&](const auto& request, bool asks_hosts) {
                return view.ListVolumes(request, asks_hosts ? Freshness::kLive : Freshness::kSynchronized);
              },
          .list_events = [&](const auto& request) { return view.ListEvents(request, Freshness::kCached); },
          .get_volume = [&](const std::string& name) { return view.GetVolume(name, Freshness::kLive); },
          .list_snapshots =
              [&](const std::string& name) {
                return cache.ReadIndex([&](const FleetIndex& index) {
                  const SharedVolume volume = index.FindVolumeByName(name);
                  return volume ? DescribeSnapshots(*volume, index.topology())
                                : std::vector<pb::admin::Snapshot>();
                });
              },
          .wait_for_start =
              [&] {
                if (cache.CheckReady().ok()) view.WaitForPresence().IgnoreError();
              }};
}

}  // namespace

absl::Status RunController(const std::filesystem::path& config_path) {
  SW_ASSIGN_OR_RETURN(ControllerConfig config, ReadControllerConfig(config_path));
  SW_ASSIGN_OR_RETURN(const RpcTransport transport, InitializeDaemon(config.node));
  GrpcEtcdClient etcd_client(transport, config.etcd_endpoints);
  GrpcNodeTransport node_transport(transport);
  SW_ASSIGN_OR_RETURN(auto grant_keys, LoadGrantKeys(config.node.tls));
  Controller controller(config.node.name, config.policy, etcd_client, node_transport, std::move(grant_keys));
  const ControllerContext& context = controller.context();
  const FleetCache& cache = context.cache;
  const FleetView view(context);
  PeriodicThread host_connector([&]() -> Duration { return context.nodes.ConnectToNextHost() ? 1ms : 5s; });
  ConnectivityMonitor connectivity_monitor(controller);

  const auto collect_metrics = [&](MetricsWriter& writer) {
    writer.AddGauge("sidewinder_controller_leader", "1 if this controller runs the repairs.",
                    controller.IsLeader());
    writer.AddGauge("sidewinder_controller_jobs", "Background jobs that wait or run.",
                    controller.GetJobCount());
    writer.AddGauge("sidewinder_controller_etcd_up", "1 if etcd answers and the cache is current.",
                    cache.SynchronizeWithEtcd());
    writer.AddGauge("sidewinder_controller_etcd_revision", "The revision of the cache.", cache.GetRevision());
    writer.AddCounter("sidewinder_controller_etcd_errors_total", "Failed calls to etcd.",
                      etcd_client.GetErrorCount());
    WriteFleetMetrics(view, writer);
    WriteSnapshotMetrics(cache, writer);
  };
  const auto check_health = [&] {
    SW_RETURN_IF_ERROR(cache.CheckEtcdWritable());
    return cache.CheckReady();
  };
  const auto admin_service = CreateAdminService(controller);
  const auto node_service = CreateNodeService(controller);
  const auto snapshot_service = CreateSnapshotService(controller);
  const std::vector<grpc::Service*> services = {admin_service.get(), node_service.get(),
                                                snapshot_service.get()};
  std::unique_ptr<HttpServer> metrics_endpoint;
  std::unique_ptr<HttpServer> dashboard;
  std::unique_ptr<RpcServer> server;
  // Runs before every destructor above, each of which waits for threads that may be in a call.
  const absl::Cleanup cancel_calls = [&] {
    etcd_client.CancelCalls();
    node_transport.CancelCalls();
  };
  SW_ASSIGN_OR_RETURN(dashboard, StartDashboard(config.dashboard, MakeDashboardSource(view, cache)));
  SW_ASSIGN_OR_RETURN(server, transport.StartServer(config.node.rpc.listen_address, services, kMaxCallCount,
                                                    kMaxRpcBufferBytes));
  SW_ASSIGN_OR_RETURN(metrics_endpoint, StartMetricsEndpoint(config.node, collect_metrics, check_health));
  spdlog::info("listening on {}", config.node.rpc.listen_address);
  WaitForTerminationSignal();
  controller.session().ResignLeadership();
  return absl::OkStatus();
}

}  // namespace sidewinder
