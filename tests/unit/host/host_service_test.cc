// The gRPC service over TLS, with standby assignments, which need neither a controller nor a server.
#include "host/host_service.h"

#include <gtest/gtest.h>
#include <netinet/in.h>

#include <future>

#include "service/certificates.h"
#include "service/failover_client.h"
#include "tests/support/temporary_directory.h"

namespace sidewinder {
namespace {

using Stub = pb::HostService::Stub;
using enum absl::StatusCode;

// Keeps a loopback port from other processes. A server that sets SO_REUSEADDR can still listen on it.
struct ReservedPort {
  ReservedPort() {
    const int enabled = 1;
    sockaddr_in name{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t name_size = sizeof(name);
    SW_CHECK(setsockopt(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) == 0);
    SW_CHECK(bind(descriptor.get(), reinterpret_cast<sockaddr*>(&name), name_size) == 0);
    SW_CHECK(getsockname(descriptor.get(), reinterpret_cast<sockaddr*>(&name), &name_size) == 0);
    address = "127.0.0.1:" + std::to_string(ntohs(name.sin_port));
  }

  FileDescriptor descriptor{socket(AF_INET, SOCK_STREAM, 0)};
  std::string address;
};

struct HostServiceTest : testing::Test {
  TlsConfig IssueTlsConfig(const Identity& identity) {
    const Credentials credentials = IssueCertificate(authority, identity, {}, 1h).value();
    return {directory.WriteFile("ca.crt", authority.certificate_pem),
            directory.WriteFile(identity.name + ".crt", credentials.certificate_pem),
            directory.WriteFile(identity.name + ".key", credentials.key_pem)};
  }

  template <typename Method, typename Request>
  absl::StatusCode CallAs(const Identity& caller, Method method, const Request& request) {
    FailoverClient client(RpcTransport(IssueTlsConfig(caller)), {host_port.address}, Role::kHost);
    return client.Call(method, request, 60s).status().code();
  }

  static pb::ApplyAssignmentRequest MakeApplyRequest() {
    pb::ApplyAssignmentRequest request;
    pb::Assignment& assignment = *request.mutable_assignment();
    assignment.set_mode(pb::ATTACHMENT_MODE_STANDBY);
    assignment.set_peer_host("host1");
    assignment.mutable_layout()->set_volume_id(7);
    assignment.mutable_layout()->set_name("vol0");
    assignment.mutable_layout()->set_size_bytes(kGiB);
    assignment.mutable_layout()->add_replicas();
    return request;
  }

  const Identity controller{"controller0", Role::kController};
  const Identity peer{"host1", Role::kHost};
  const TemporaryDirectory directory;
  const Credentials authority = CreateCertificateAuthority(1h);
  const ReservedPort host_port;
  const ReservedPort controller_port;

  const HostConfig config{.run_directory = directory.path(),
                          .sockets = {.directory = directory.path()},
                          .max_data_thread_count = 2};
  const StateDirectory state_directory = StateDirectory::Open(directory.path()).value();
  const std::unique_ptr<TcpConnector> connector = TcpConnector::Start({}).value();
  const RpcTransport transport{IssueTlsConfig({"host0", Role::kHost})};
  FailoverClient controllers{transport, {controller_port.address}, Role::kController};
  RpcResources rpc{.host_name = "host0", .transport = transport, .controllers = controllers};
  ReportQueue reports;
  LaggingServers lagging_servers;
  CopyPacer copy_pacer;
  DeviceDirectory devices{"host0", directory.path()};
  CallPool process_readers;
  const HostContext context{config,     state_directory, *connector,     rpc, reports, lagging_servers,
                            copy_pacer, devices,         process_readers};
  AttachmentRegistry registry{context};
  HostService service{registry};
  const std::unique_ptr<RpcServer> server = transport.StartServer(host_port.address, {&service}).value();
};

TEST_F(HostServiceTest, ApplyAndRemoveAreIdempotent) {
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(CallAs(controller, &Stub::ApplyAssignment, MakeApplyRequest()), kOk);
    EXPECT_EQ(registry.GetStatus().attachments_size(), 1);
  }
  pb::RemoveAssignmentRequest request;
  request.set_volume_id(7);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(CallAs(controller, &Stub::RemoveAssignment, request), kOk);
    EXPECT_TRUE(state_directory.LoadFiles().value().empty());
  }
}

TEST_F(HostServiceTest, LookupDoesNotWaitForTheThreadOfAnotherVolume) {
  ASSERT_TRUE(registry.ApplyAssignment(MakeApplyRequest().assignment()).ok());
  std::future<absl::Status> result;
  const auto look_up_while_blocked = [&](ExportedVolume&) {
    result = std::async(std::launch::async, [&] {
      return registry.VisitVolume(8, [](ExportedVolume&) { return absl::OkStatus(); });
    });
    EXPECT_EQ(result.wait_for(20s), std::future_status::ready);
    return absl::OkStatus();
  };
  EXPECT_TRUE(registry.VisitVolume(7, look_up_while_blocked).ok());
  EXPECT_EQ(result.get().code(), kNotFound);
}

// `router` must have a peer.
void HoldUntilDestruction(MigrationRouter& router, std::shared_ptr<void> object) {
  router.SynchronizeWithPeer(
      [&router, object = std::move(object)]() mutable { HoldUntilDestruction(router, std::move(object)); });
}

TEST_F(HostServiceTest, LookupWaitsUntilARemovedVolumeIsDestroyed) {
  ASSERT_TRUE(registry.ApplyAssignment(MakeApplyRequest().assignment()).ok());
  std::future<absl::Status> result;
  std::promise<std::future_status> early_status;
  const auto look_up_in_destructor = [&](void*) {
    result = std::async(std::launch::async, [&] {
      return registry.VisitVolume(7, [](ExportedVolume&) { return absl::OkStatus(); });
    });
    early_status.set_value(result.wait_for(200ms));
  };
  const auto start_removal = [&](ExportedVolume& volume) {
    volume.attachment().router().SetPeer("unreachable-host");
    HoldUntilDestruction(volume.attachment().router(), std::shared_ptr<void>(nullptr, look_up_in_destructor));
    return volume.attachment().StartRemoval(0);
  };
  ASSERT_TRUE(registry.VisitVolume(7, start_removal).ok());
  EXPECT_EQ(early_status.get_future().get(), std::future_status::timeout);
  EXPECT_EQ(result.get().code(), kNotFound);
}

TEST_F(HostServiceTest, InvalidAssignmentChangesNothing) {
  pb::ApplyAssignmentRequest request = MakeApplyRequest();
  request.mutable_assignment()->mutable_layout()->set_size_bytes(1000);
  EXPECT_EQ(CallAs(controller, &Stub::ApplyAssignment, request), kInvalidArgument);
  EXPECT_EQ(CallAs(controller, &Stub::ApplyAssignment, pb::ApplyAssignmentRequest()), kInvalidArgument);
  EXPECT_TRUE(state_directory.LoadFiles().value().empty());
}

TEST_F(HostServiceTest, OnlyControllersManageAttachments) {
  for (const Identity& caller : {peer, {"server0", Role::kServer}, {"admin", Role::kAdmin}}) {
    EXPECT_EQ(CallAs(caller, &Stub::ApplyAssignment, MakeApplyRequest()), kPermissionDenied);
    EXPECT_EQ(CallAs(caller, &Stub::RemoveAssignment, pb::RemoveAssignmentRequest()), kPermissionDenied);
    EXPECT_EQ(CallAs(caller, &Stub::GetHostStatus, pb::GetHostStatusRequest()), kPermissionDenied);
    EXPECT_EQ(CallAs(caller, &Stub::ScrubAttachment, pb::ScrubAttachmentRequest()), kPermissionDenied);
  }
}

TEST_F(HostServiceTest, OnlyMigrationPeerMayForwardReads) {
  ASSERT_EQ(CallAs(controller, &Stub::ApplyAssignment, MakeApplyRequest()), kOk);
  pb::ForwardReadRequest request;
  request.set_volume_id(7);
  request.set_length(512);
  EXPECT_EQ(CallAs({"host2", Role::kHost}, &Stub::ForwardRead, request), kPermissionDenied);
  EXPECT_EQ(CallAs({"host1", Role::kServer}, &Stub::ForwardRead, request), kPermissionDenied);
  EXPECT_EQ(CallAs(peer, &Stub::ForwardRead, request), kFailedPrecondition);  // A standby is not the owner.
}

}  // namespace
}  // namespace sidewinder
