#include "server/run_server.h"

#include <csignal>

#include "base/status_macros.h"
#include "runtime/data_listener.h"
#include "server/heartbeat_sender.h"
#include "server/server_metrics.h"
#include "server/server_rpc_service.h"
#include "service/daemon.h"
#include "service/instance_service.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr Duration kDiskHeaderTimeout = 1s;

absl::StatusOr<std::unique_ptr<DataListener>> ListenForHosts(const ServerConfig& config, DiskPool& disks,
                                                             AccessControl& access) {
  TransportOptions options;
  if (const auto& tls = config.node.tls) options.tls = {tls->ca_file, tls->certificate_file, tls->key_file};
  return DataListener::Listen(config.data.listen_address, options,
                              [&](DiskId disk_id, const PeerIdentity& peer, EstablishedSocket socket) {
                                auto host = access.CreatePeer(peer.node_name);
                                if (host.ok())
                                  disks.AcceptConnection(disk_id, std::move(socket), *std::move(host));
                              });
}

bool IsTerminationSignalPending() {
  sigset_t signals;
  sigpending(&signals);
  return sigismember(&signals, SIGTERM) == 1 || sigismember(&signals, SIGINT) == 1;
}

// Disks that wait for the cluster id need a heartbeat, which should name all of them.
absl::Status WaitForFirstMount(const DiskPool& disks, size_t disk_count, WakeupSignal& trigger) {
  const MonotonicTime header_deadline = MonotonicTime::clock::now() + kDiskHeaderTimeout;
  while (!IsTerminationSignalPending()) {
    if (const std::optional<absl::Status> result = disks.GetMountResult()) return *result;
    const size_t min_waiting_count = MonotonicTime::clock::now() < header_deadline ? disk_count : 1;
    if (disks.cluster_gate().GetWaitingDiskCount() >= min_waiting_count) break;
    trigger.WaitFor({}, 10ms);
  }
  return absl::OkStatus();
}

}  // namespace

absl::Status RunServer(const std::filesystem::path& config_path) {
  SW_ASSIGN_OR_RETURN(ServerConfig config, ReadServerConfig(config_path));
  SW_ASSIGN_OR_RETURN(const RpcTransport transport, InitializeDaemon(config.node));
  SW_RETURN_IF_ERROR(GenerationDirectory::CreateDirectory(config.run_directory));
  RevocationFile revocations(config.run_directory, config.node);
  WakeupSignal trigger;
  ClusterBinding binding(config.run_directory, trigger);
  AccessControl access(config.node);
  SW_ASSIGN_OR_RETURN(const auto disks, DiskPool::Create(config, [&trigger] { trigger.Notify(); }));

  const auto rpc_service = CreateServerRpcService(config, *disks);
  const auto grant_service = CreateGrantService(*disks);
  const auto instance_service = CreateInstanceService({config.node.name, Role::kServer});
  SW_ASSIGN_OR_RETURN(const auto data_listener, ListenForHosts(config, *disks, access));
  SW_ASSIGN_OR_RETURN(const auto rpc_server, transport.StartServer(config.node.rpc.listen_address,
                                                                   {rpc_service.get(), grant_service.get(),
                                                                    instance_service.get()}));
  const auto collect_metrics = [&disks](MetricsWriter& writer) {
    WriteServerMetrics(disks->GetReport(), writer);
    WriteDeviceMetrics(disks->group(), writer);
  };
  const auto check_health = [&disks] { return CheckServerHealth(disks->GetReport()); };
  SW_ASSIGN_OR_RETURN(const auto metrics_endpoint,
                      StartMetricsEndpoint(config.node, collect_metrics, check_health));

  // In this order, a start that fails formats no disk and replaces no registration.
  disks->StartMounts();
  SW_RETURN_IF_ERROR(WaitForFirstMount(*disks, config.disk_paths.size(), trigger));
  const std::jthread heartbeat_thread =
      StartServerHeartbeats(config, transport, *disks, access, revocations, binding, trigger);
  spdlog::info("serving hosts on {}", config.data.listen_address);
  WaitForTerminationSignal();
  return absl::OkStatus();
}

}  // namespace sidewinder
