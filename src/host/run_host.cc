#include "host/run_host.h"

#include <spdlog/spdlog.h>

#include "absl/cleanup/cleanup.h"
#include "base/status_macros.h"
#include "host/address_file.h"
#include "host/heartbeat_sender.h"
#include "host/host_metrics.h"
#include "host/host_service.h"
#include "host/private_directory.h"
#include "host/unrecorded_clients.h"
#include "proto/node.grpc.pb.h"
#include "service/daemon.h"
#include "service/failover_client.h"
#include "service/instance_service.h"

namespace sidewinder {
namespace {

// Others may traverse the directory; each socket's own permissions decide who connects.
constexpr auto kSocketDirectoryPermissions = static_cast<std::filesystem::perms>(0711);

absl::Status RecordClientsOfEarlierRelease(const HostConfig& config, const StateDirectory& state_directory) {
  SW_ASSIGN_OR_RETURN(const auto state_files, state_directory.LoadFiles());
  std::map<VolumeId, uint64_t> sequences;
  for (const auto& state_file : state_files) {
    const pb::Assignment& assignment = state_file->content().assignment();
    sequences[assignment.layout().volume_id()] = assignment.sequence();
  }
  return RecordRunningVms(config.run_directory, config.sockets.directory, sequences);
}

absl::Status ServeVolumes(const HostContext& context, const std::shared_ptr<AddressCache>& address_cache) {
  RevocationFile revocations(context.config.run_directory, context.config.node);
  ClusterBinding binding(context.config.run_directory, context.reports.heartbeat_trigger());
  // Guests come first, and need nothing that starts later.
  AttachmentRegistry registry(context);
  SW_RETURN_IF_ERROR(registry.RestoreAttachments());
  context.devices.RemoveInheritedDevices();

  const NodeConfig node = ResolveListenAddresses(context.config.node, address_cache);
  HostService service(registry);
  const auto instance_service = CreateInstanceService({node.name, Role::kHost});
  SW_ASSIGN_OR_RETURN(
      const auto rpc_server,
      context.rpc.transport.StartServer(node.rpc.listen_address, {&service, instance_service.get()}));

  HostHeartbeatSender heartbeat_sender(context, registry, revocations, binding);
  const absl::Cleanup cancel_calls = [&] { context.rpc.controllers.CancelCalls(); };

  const auto collect_metrics = [&](MetricsWriter& writer) {
    WriteHostMetrics({.status = registry.GetStatus(),
                      .counters = registry.GetTotalCounters(),
                      .is_controller_reachable = heartbeat_sender.IsControllerReachable(),
                      .dropped_event_count = context.reports.GetDroppedEventCount()},
                     writer);
  };
  SW_ASSIGN_OR_RETURN(const auto metrics_endpoint, StartMetricsEndpoint(node, collect_metrics, [&] {
                        return CheckHostHealth(registry.GetStatus());
                      }));

  spdlog::info("host={} is listening on {}", node.name, node.rpc.listen_address);
  WaitForTerminationSignal();
  registry.WaitForFinalRequests();
  return absl::OkStatus();
}

}  // namespace

absl::Status RunHost(const std::filesystem::path& config_path) {
  kernel_nbd::PrepareProcess();
  SW_ASSIGN_OR_RETURN(auto config, ReadHostConfig(config_path));
  SW_ASSIGN_OR_RETURN(const RpcTransport transport, InitializeDaemon(config.node));

  const bool has_unrecorded_clients = MayHaveUnrecordedClients(config.run_directory);
  SW_ASSIGN_OR_RETURN(const auto state_directory, StateDirectory::Open(config.run_directory));
  if (has_unrecorded_clients) SW_RETURN_IF_ERROR(RecordClientsOfEarlierRelease(config, state_directory));
  MarkClientsRecorded(config.run_directory).IgnoreError();  // A full file system must not stop the guests.
  SW_ASSIGN_OR_RETURN(
      const auto socket_lock,
      LockPrivateDirectory(config.sockets.directory, kSocketDirectoryPermissions, "sockets.lock"));
  TransportOptions transport_options{.address_cache = OpenAddressFile(config.run_directory)};
  if (const auto& tls = config.node.tls)
    transport_options.tls = {tls->ca_file, tls->certificate_file, tls->key_file};
  SW_ASSIGN_OR_RETURN(const auto connector, TcpConnector::Start(transport_options));

  FailoverClient controllers(transport, config.node.controllers, Role::kController);
  pb::ProbeControllerRequest probe;
  probe.set_host(config.node.name);
  controllers.StartProbing([probe](const auto& channel, grpc::ClientContext& context) {
    pb::NodeReply reply;
    return pb::NodeService::Stub(channel).ProbeController(&context, probe, &reply);
  });
  RpcResources rpc{.host_name = config.node.name, .transport = transport, .controllers = controllers};
  ReportQueue reports;
  LaggingServers lagging_servers;
  CopyPacer copy_pacer;
  DeviceDirectory devices(config.node.name, config.sockets.directory);
  CallPool process_readers;
  return ServeVolumes({config, state_directory, *connector, rpc, reports, lagging_servers, copy_pacer,
                       devices, process_readers},
                      transport_options.address_cache);
}

}  // namespace sidewinder
