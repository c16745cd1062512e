#include "service/rpc.h"

#include <gmock/gmock.h>
#include <sys/syscall.h>

#include <latch>
#include <list>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "base/revocation_list.h"
#include "proto/server.grpc.pb.h"
#include "service/failover_client.h"
#include "tests/unit/service/loopback_address.h"
#include "tests/unit/service/test_credentials.h"

namespace {
std::atomic<time_t> wall_clock_offset_seconds = 0;
}  // namespace

// With a positive offset, the kernel's wall clock seems to step back after each reading.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): the C library's names are reserved
extern "C" int clock_gettime(clockid_t clock_id, timespec* time) noexcept {
  const auto result = static_cast<int>(syscall(SYS_clock_gettime, clock_id, time));
  if (clock_id == CLOCK_REALTIME) time->tv_sec += wall_clock_offset_seconds;
  return result;
}

namespace sidewinder {
namespace {

using Stub = pb::ServerService::Stub;

class AuthorizingService : public pb::ServerService::Service {
  grpc::Status GetServerReport(grpc::ServerContext* context, const pb::GetServerReportRequest*,
                               pb::ServerReport*) override {
    return ToGrpcStatus(RequireRole(*context, {Role::kAdmin}));
  }
  grpc::Status ListReplicas(grpc::ServerContext* context, const pb::ListReplicasRequest*,
                            pb::ListReplicasReply*) override {
    return ToGrpcStatus(RequireNode(*context, Role::kHost, "host0"));
  }
};

class RpcTest : public testing::Test {
 protected:
  std::unique_ptr<RpcServer> StartServer(const std::optional<TlsConfig>& tls, const std::string& address) {
    return RpcTransport(tls).StartServer(address, {&services_.emplace_back()}).value();
  }

  FailoverClient Connect(const std::optional<TlsConfig>& tls, Role peer_role = Role::kServer) const {
    return FailoverClient(RpcTransport(tls), {address_}, peer_role);
  }

  static absl::StatusCode CallAsAdmin(FailoverClient&& client) {
    return client.Call(&Stub::GetServerReport, pb::GetServerReportRequest(), 30s).status().code();
  }

  static absl::StatusCode CallAsHost0(FailoverClient&& client) {
    return client.Call(&Stub::ListReplicas, pb::ListReplicasRequest(), 30s).status().code();
  }

  const TestAuthority authority_;
  const std::string address_ = AllocateLoopbackAddress();
  const TlsConfig server_tls_ = authority_.IssueFiles({"server0", Role::kServer});
  const TlsConfig admin_tls_ = authority_.IssueFiles({"admin", Role::kAdmin});
  std::list<AuthorizingService> services_;
};

TEST_F(RpcTest, AuthorizesByRoleAndName) {
  using enum absl::StatusCode;
  const auto server = StartServer(server_tls_, address_);
  EXPECT_EQ(CallAsAdmin(Connect(admin_tls_)), kOk);
  EXPECT_EQ(CallAsAdmin(Connect(server_tls_)), kPermissionDenied);
  EXPECT_EQ(CallAsHost0(Connect(authority_.IssueFiles({"host0", Role::kHost}))), kOk);
  EXPECT_EQ(CallAsHost0(Connect(authority_.IssueFiles({"host1", Role::kHost}))), kPermissionDenied);
  EXPECT_EQ(CallAsHost0(Connect(authority_.IssueFiles({"host0", Role::kServer}))), kPermissionDenied);
}

// Holds each call of host0 and host1 until `release` opens.
struct BlockingService : pb::ServerService::Service {
  grpc::Status ListReplicas(grpc::ServerContext* context, const pb::ListReplicasRequest*,
                            pb::ListReplicasReply*) override {
    const absl::Status status = RequireRole(*context, {Role::kHost});
    if (status.ok() && GetPeerIdentity(*context)->name <= "host1") {
      ++blocked_call_count;
      release.wait();
    }
    return ToGrpcStatus(status);
  }

  std::atomic<int> blocked_call_count = 0;
  std::latch release{1};
};

TEST_F(RpcTest, HostsCannotTakeAllThreads) {
  constexpr int kThreadCount = 32;
  BlockingService service;
  const auto server = RpcTransport(server_tls_).StartServer(address_, {&service}, kThreadCount).value();
  FailoverClient first_client = Connect(authority_.IssueFiles({"host0", Role::kHost}));
  FailoverClient second_client = Connect(authority_.IssueFiles({"host1", Role::kHost}));
  const auto call = [](FailoverClient& client) {
    return client.Call(&Stub::ListReplicas, pb::ListReplicasRequest(), 60s).status();
  };
  std::atomic<int> failed_call_count = 0;
  std::vector<std::jthread> threads;
  const auto start_calls = [&](FailoverClient& client, int call_count) {
    for (int index = 0; index < call_count; ++index) {
      threads.emplace_back([&] { failed_call_count += call(client).ok() ? 0 : 1; });
      while (service.blocked_call_count + failed_call_count < std::ssize(threads))
        std::this_thread::sleep_for(1ms);
    }
  };
  start_calls(first_client, kThreadCount);
  EXPECT_EQ(service.blocked_call_count, kThreadCount / 2);
  start_calls(second_client, kThreadCount);
  EXPECT_EQ(service.blocked_call_count, kThreadCount * 3 / 4);
  EXPECT_EQ(CallAsHost0(Connect(authority_.IssueFiles({"host2", Role::kHost}))), absl::StatusCode::kOk);
  service.release.count_down();
  threads.clear();
  EXPECT_EQ(failed_call_count, kThreadCount * 5 / 4);
  // The server counts a call until shortly after its reply.
  for (int attempt = 0; !call(first_client).ok(); ++attempt) ASSERT_LT(attempt, 1000);
}

// Holds each call of ListReplicas until it is cancelled, as a caller does that reads no reply.
class StalledCallTest : public RpcTest {
 protected:
  struct StallingService : AuthorizingService {
    grpc::Status ListReplicas(grpc::ServerContext* context, const pb::ListReplicasRequest*,
                              pb::ListReplicasReply*) override {
      const absl::Status status = RequireRole(*context, {Role::kHost});
      if (!status.ok() || GetPeerIdentity(*context)->name == "host0") return ToGrpcStatus(status);
      ++stalled_call_count;
      while (!context->IsCancelled()) std::this_thread::sleep_for(10ms);
      return grpc::Status::CANCELLED;
    }

    std::atomic<int> stalled_call_count = 0;
  };

  ~StalledCallTest() override {
    GetRevocationList().Replace(0, {});
    server_.reset();
  }

  // Starts calls as `host` until one fails.
  void StartCallsUntilRefused(const std::string& host) {
    FailoverClient& client = clients_.emplace_back(RpcTransport(authority_.IssueFiles({host, Role::kHost})),
                                                   std::vector{address_}, Role::kServer);
    for (const int initial_count = ended_call_count_; ended_call_count_ == initial_count;) {
      const int previous_count = service_.stalled_call_count + ended_call_count_;
      threads_.emplace_back([&] {
        client.Call(&Stub::ListReplicas, pb::ListReplicasRequest(), 60s).IgnoreError();
        ++ended_call_count_;
      });
      while (service_.stalled_call_count + ended_call_count_ == previous_count)
        std::this_thread::sleep_for(1ms);
    }
  }

  static constexpr int kThreadCount = 128;
  StallingService service_;
  std::unique_ptr<RpcServer> server_ =
      RpcTransport(server_tls_).StartServer(address_, {&service_}, kThreadCount).value();
  std::atomic<int> ended_call_count_ = 0;
  std::list<FailoverClient> clients_;
  std::vector<std::jthread> threads_;
};

TEST_F(StalledCallTest, StolenCertificatesLeaveThreadsForOtherCallers) {
  for (int index = 0; index < 12; ++index) StartCallsUntilRefused("stolen" + std::to_string(index));
  EXPECT_EQ(CallAsHost0(Connect(authority_.IssueFiles({"host0", Role::kHost}))), absl::StatusCode::kOk);
  for (int index = 12; index < 40; ++index) StartCallsUntilRefused("stolen" + std::to_string(index));
  EXPECT_EQ(CallAsAdmin(Connect(admin_tls_)), absl::StatusCode::kOk);
}

TEST_F(StalledCallTest, RevocationEndsTheCallsOfItsHost) {
  StartCallsUntilRefused("stolen");
  ASSERT_EQ(service_.stalled_call_count, kThreadCount / 2);
  GetRevocationList().Replace(1, {MakeNodeSubject("host", "stolen")});
  for (int attempt = 0; std::ssize(threads_) - ended_call_count_ > 8; ++attempt) {
    ASSERT_LT(attempt, 1000);
    std::this_thread::sleep_for(10ms);
  }
}

TEST_F(RpcTest, RefusesUnauthenticatedPeers) {
  const auto server = StartServer(server_tls_, address_);
  const TestAuthority other_authority;
  TlsConfig foreign_tls = other_authority.IssueFiles({"admin", Role::kAdmin});
  foreign_tls.ca_file = admin_tls_.ca_file;
  EXPECT_EQ(CallAsAdmin(Connect(foreign_tls)), absl::StatusCode::kUnavailable);
  EXPECT_EQ(CallAsAdmin(Connect(std::nullopt)), absl::StatusCode::kUnavailable);
  EXPECT_EQ(CallAsAdmin(Connect(admin_tls_, Role::kController)), absl::StatusCode::kUnavailable);
}

TEST_F(RpcTest, ReloadsReplacedCertificate) {
  const auto server = StartServer(authority_.IssueFiles({"server0", Role::kServer}, -1min), address_);
  EXPECT_EQ(CallAsAdmin(Connect(admin_tls_)), absl::StatusCode::kUnavailable);
  authority_.IssueFiles({"server0", Role::kServer});
  for (int attempt = 0; CallAsAdmin(Connect(admin_tls_)) != absl::StatusCode::kOk; ++attempt) {
    ASSERT_LT(attempt, 200);
    std::this_thread::sleep_for(300ms);
  }
}

TEST_F(RpcTest, FailsOverBetweenPlaintextServers) {
  const std::string second_address = AllocateLoopbackAddress();
  FailoverClient client(RpcTransport(std::nullopt), {address_, second_address}, Role::kServer);
  const auto call = [&] {
    return client.Call(&Stub::GetServerReport, pb::GetServerReportRequest(), 30s).status();
  };
  EXPECT_THAT(call().ToString(), testing::HasSubstr("no server is reachable at " + address_));
  for (const std::string& address : {address_, second_address, address_}) {
    const auto server = StartServer(std::nullopt, address);
    for (int attempt = 0; !call().ok(); ++attempt) ASSERT_LT(attempt, 2000);
  }
  client.CancelCalls();
  EXPECT_TRUE(absl::IsCancelled(call()));
}

TEST_F(RpcTest, RestartsALateCallOnlyIfItsServerFailsAProbe) {
  const std::string second_address = AllocateLoopbackAddress();
  const auto first_server = StartServer(std::nullopt, address_);
  const auto second_server = StartServer(std::nullopt, second_address);
  std::atomic<grpc::Channel*> first_channel = nullptr;
  std::atomic<int> probe_count = 0;
  constexpr int kAnsweredProbeCount = 3;
  FailoverClient client(RpcTransport(std::nullopt), {address_, second_address}, Role::kServer);
  client.StartProbing([&](const auto& channel, grpc::ClientContext&) {
    return channel.get() == first_channel && ++probe_count > kAnsweredProbeCount ? grpc::Status::CANCELLED
                                                                                 : grpc::Status::OK;
  });
  const auto silent_channel = RpcTransport(std::nullopt).CreateChannel(AllocateLoopbackAddress(), "server0");
  int attempt_count = 0;
  const auto attempt = [&](const auto& channel, grpc::ClientContext& context) {
    if (++attempt_count == 1) first_channel = channel.get();
    context.set_wait_for_ready(true);
    pb::ServerReport report;
    return Stub(channel.get() == first_channel ? silent_channel : channel)
        .GetServerReport(&context, {}, &report);
  };
  EXPECT_EQ(client.RunAttempts(1h, attempt, /*max_restart_count=*/1), absl::OkStatus());
  EXPECT_EQ(attempt_count, 2);
  EXPECT_GT(probe_count, kAnsweredProbeCount);
}

TEST_F(RpcTest, ReconnectsAfterTheWallClockStepsBack) {
  wall_clock_offset_seconds = 60;
  const absl::Cleanup reset_offset = [] { wall_clock_offset_seconds = 0; };
  FailoverClient client = Connect(std::nullopt);
  const auto connects_within = [&](Duration timeout) {
    for (const auto deadline = std::chrono::steady_clock::now() + timeout;
         std::chrono::steady_clock::now() < deadline;) {
      if (client.Call(&Stub::GetServerReport, pb::GetServerReportRequest(), 30s).ok())
        return std::chrono::steady_clock::now() < deadline;
    }
    return false;
  };
  EXPECT_FALSE(connects_within(3s));  // Abseil reads the kernel's clock only every 2 s.
  const auto server = StartServer(std::nullopt, address_);
  EXPECT_TRUE(connects_within(20s));
}

TEST_F(RpcTest, RefusesPortInUse) {
  const auto server = StartServer(std::nullopt, address_);
  EXPECT_THAT(
      RpcTransport(std::nullopt).StartServer(address_, {&services_.emplace_back()}).status().ToString(),
      testing::HasSubstr("cannot listen on " + address_));
}

}  // namespace
}  // namespace sidewinder
