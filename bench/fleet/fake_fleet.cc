#include "bench/fleet/fake_fleet.h"

#include <fmt/format.h>
#include <grpcpp/grpcpp.h>

#include <fstream>

#include "base/status_macros.h"
#include "bench/fleet/fake_node.h"
#include "controller/environment.h"
#include "controller/node_client.h"
#include "policy/placement.h"
#include "proto/admin.grpc.pb.h"
#include "service/certificates.h"
#include "service/daemon.h"
#include "service/files.h"
#include "service/instance_service.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

// Nodes share a listener, whose certificate has all their names. A call's authority selects the node.
constexpr size_t kNodesPerListener = 100;
constexpr int kDisksPerServer = 24;
constexpr int kMaxAttemptCount = 10;

class FakeFleet {
 public:
  explicit FakeFleet(const FakeFleetOptions& options) : options_(options) {}

  absl::Status StartNodes() {
    SW_ASSIGN_OR_RETURN(authority_.certificate_pem, ReadFile(options_.cluster_directory / "ca/ca.crt"));
    SW_ASSIGN_OR_RETURN(authority_.key_pem, ReadFile(options_.cluster_directory / "ca/ca.key"));
    std::filesystem::create_directories(options_.cluster_directory / "fake-nodes");
    SW_RETURN_IF_ERROR(CreateNodes(Role::kServer, options_.server_count, servers_));
    SW_RETURN_IF_ERROR(CreateNodes(Role::kHost, options_.host_count, hosts_));
    for (const auto& server : servers_) server->AddDisks(kDisksPerServer, 4 * kTiB);
    for (size_t first = 0; first < nodes_.size(); first += kNodesPerListener) {
      SW_RETURN_IF_ERROR(StartListener(
          std::span(nodes_).subspan(first, std::min(kNodesPerListener, nodes_.size() - first))));
    }
    return absl::OkStatus();
  }

  absl::Status RunCommand(const std::string& command, std::istream& arguments) {
    int replica_count = 0;
    if (command == "populate") {
      SW_RETURN_IF_ERROR(CreateVolumes());
    } else if (std::string server; (command == "eject" || command == "rejoin") && arguments >> server) {
      for (const auto& host : hosts_) replica_count += host->SetReplicasInSync(server, command == "rejoin");
    } else if (command == "reconnect") {
      RunInParallel(hosts_.size(), options_.client_count,
                    [&](size_t index) { hosts_[index]->ResetConnections(); });
    } else if (command != "counters") {
      return absl::InvalidArgumentError("unknown command " + command);
    }
    fmt::print(R"({{"replica_count":{},"heartbeat_count":{},"failed_call_count":{},)"
               R"("denied_call_count":{},"pending_count":{},"slow_report_count":{},)"
               R"("moved_replica_count":{}}})"
               "\n",
               replica_count, counters_.heartbeat_count.load(), counters_.failed_call_count.load(),
               counters_.denied_call_count.load(), counters_.pending_count.load(),
               counters_.slow_report_count.load(), counters_.moved_replica_count.load());
    std::fflush(stdout);
    return absl::OkStatus();
  }

 private:
  absl::StatusOr<TlsConfig> WriteCertificate(const Identity& identity) const {
    const std::string stem = options_.cluster_directory / "fake-nodes" / identity.name;
    const TlsConfig tls{options_.cluster_directory / "ca/ca.crt", stem + ".crt", stem + ".key"};
    SW_ASSIGN_OR_RETURN(const Credentials credentials, IssueCertificate(authority_, identity, {}, 24h));
    std::ofstream(tls.certificate_file) << credentials.certificate_pem;
    std::ofstream(tls.key_file) << credentials.key_pem;
    return tls;
  }

  template <typename Node>
  absl::Status CreateNodes(Role role, int count, std::vector<std::unique_ptr<Node>>& nodes) {
    for (int index = 0; index < count; ++index) {
      const std::string name = fmt::format("{}{}{}", options_.name_prefix, GetRoleName(role), index);
      SW_ASSIGN_OR_RETURN(const TlsConfig tls, WriteCertificate({name, role}));
      const std::string rack = fmt::format("rack{}", std::hash<std::string>()(name) % options_.rack_count);
      nodes.push_back(std::make_unique<Node>(name, rack, tls, options_.controllers, counters_));
      nodes_.push_back(nodes.back().get());
      instance_services_[name] = CreateInstanceService({name, role});
    }
    return absl::OkStatus();
  }

  absl::Status StartListener(std::span<FakeNode*> nodes) {
    grpc::ServerBuilder builder;
    std::vector<std::string> names;
    for (FakeNode* node : nodes) {
      names.push_back(node->name());
      builder.RegisterService(node->name(), &node->GetService());
      builder.RegisterService(node->name(), instance_services_.at(node->name()).get());
    }
    SW_ASSIGN_OR_RETURN(const Credentials credentials,
                        IssueCertificate(authority_, {"fake-listener"}, names, 24h));
    grpc::SslServerCredentialsOptions tls(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
    tls.pem_root_certs = authority_.certificate_pem;
    tls.pem_key_cert_pairs = {{credentials.key_pem, credentials.certificate_pem}};
    int port = 0;
    builder.AddListeningPort("127.0.0.1:0", grpc::SslServerCredentials(tls), &port);
    builder.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, 8);
    listeners_.push_back(builder.BuildAndStart());
    if (!listeners_.back()) return absl::UnavailableError("cannot listen on 127.0.0.1");
    for (FakeNode* node : nodes) node->StartHeartbeats(fmt::format("127.0.0.1:{}", port));
    return absl::OkStatus();
  }

  template <typename Method, typename Request>
  static absl::Status CallAdmin(FailoverClient& client, Method method, Request request) {
    request.set_request_id(GenerateId(GetThreadRandom()));
    absl::Status status = absl::UnavailableError("");
    for (int attempt = 0; attempt < kMaxAttemptCount && IsOutcomeUnknown(status); ++attempt) {
      std::this_thread::sleep_for(attempt * 200ms);
      status = client.Call(method, request, 30s).status();
    }
    // As after a lost reply: the repeat of a call that was applied must succeed too.
    return status.ok() && request.request_id() % 50 == 0 ? client.Call(method, request, 30s).status()
                                                         : status;
  }

  absl::Status CreateAttachedVolume(FailoverClient& client, int index) const {
    pb::admin::CreateVolumeRequest create;
    create.set_name(fmt::format("{}volume{}", options_.name_prefix, index));
    create.set_size_bytes((1 + index % 10) * 50 * kGiB);
    SW_RETURN_IF_ERROR(CallAdmin(client, &pb::admin::AdminService::Stub::CreateVolume, create));
    pb::admin::AttachVolumeRequest attach;
    attach.set_name(create.name());
    attach.set_host(hosts_[index % hosts_.size()]->name());
    return CallAdmin(client, &pb::admin::AdminService::Stub::AttachVolume, attach);
  }

  absl::Status CreateVolumes() const {
    SW_ASSIGN_OR_RETURN(const TlsConfig tls,
                        WriteCertificate({options_.name_prefix + "admin", Role::kAdmin}));
    std::atomic<int> next_index = 0;
    return RunForEach(std::vector(options_.client_count, RpcTransport(tls)), options_.client_count,
                      [&](const RpcTransport& transport) {
                        FailoverClient client(transport, options_.controllers, Role::kController);
                        for (int index = next_index++; index < options_.volume_count; index = next_index++) {
                          SW_RETURN_IF_ERROR(CreateAttachedVolume(client, index));
                        }
                        return absl::OkStatus();
                      });
  }

  const FakeFleetOptions options_;
  Credentials authority_;
  FleetCounters counters_;
  std::vector<std::unique_ptr<FakeServer>> servers_;
  std::vector<std::unique_ptr<FakeHost>> hosts_;
  std::vector<FakeNode*> nodes_;
  std::map<std::string, std::shared_ptr<grpc::Service>> instance_services_;  // By node name.
  std::vector<std::unique_ptr<grpc::Server>> listeners_;
};

}  // namespace

void RunFakeFleet(const FakeFleetOptions& options, std::istream& commands) {
  FakeFleet fleet(options);
  absl::Status status = RaiseOpenFileLimit();
  if (status.ok()) status = fleet.StartNodes();
  for (std::string command; status.ok() && commands >> command;) status = fleet.RunCommand(command, commands);
  if (!status.ok()) fmt::print(stderr, "error: {}\n", status.ToString());
  std::_Exit(status.ok() ? 0 : 1);
}

}  // namespace sidewinder
