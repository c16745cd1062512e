#include <gmock/gmock.h>
#include <openssl/ssl.h>

#include <csignal>
#include <deque>

#include "runtime/data_listener.h"
#include "runtime/handshake.h"
#include "runtime/tcp_connector.h"
#include "runtime/tcp_socket.h"
#include "tests/unit/runtime/recording_peer.h"
#include "tests/unit/runtime/test_authority.h"
#include "tests/unit/runtime/test_loop.h"

namespace sidewinder {
namespace {

using testing::HasSubstr;

constexpr DiskId kDiskId = 0x0123'4567'89ab'cdef;

class TransportTest : public testing::Test {
 protected:
  void Listen(const TransportOptions& options) {
    const auto accept = [this](DiskId disk_id, PeerIdentity peer, EstablishedSocket socket) {
      loop_->inbox()->Post([=, this, socket = std::move(socket)]() mutable {
        EXPECT_EQ(disk_id, kDiskId);
        last_peer_ = peer;
        servers_.emplace_back(CreateSocketConnection(*loop_, std::move(socket)));
      });
    };
    listener_ = DataListener::Listen("127.0.0.1:0", options, accept).value();
  }

  void StartConnector(const TransportOptions& options) {
    connector_ = TcpConnector::Start(options).value();
    network_ = connector_->CreateNetwork(*loop_);
  }

  void Start(std::optional<TlsFilePaths> server_files, std::optional<TlsFilePaths> host_files) {
    Listen({.tls = std::move(server_files), .handshake_timeout = 1h});
    StartConnector({.tls = std::move(host_files), .handshake_timeout = 1h});
  }

  static std::string FormatAddress(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

  RecordingPeer& Connect(const std::string& address) {
    return clients_.emplace_back(network_->Connect({address, "server0", kDiskId}));
  }
  RecordingPeer& Connect() { return Connect(FormatAddress(listener_->GetPort())); }

  FileDescriptor ConnectRawSocket() {
    return StartTcpConnect(ParseNumericAddress(FormatAddress(listener_->GetPort()))->front()).value();
  }

  RecordingPeer& Accept() {
    const size_t index = servers_.size();
    SW_CHECK(loop_.RunUntil([&] { return servers_.size() > index; }));
    return servers_[index];
  }

  std::string WaitForClose(RecordingPeer& peer) {
    EXPECT_TRUE(loop_.RunUntil([&] { return peer.IsClosed(); }));
    return peer.close_reason.ToString();
  }

  std::string ExpectRefusal() {
    RecordingPeer& client = Connect();
    EXPECT_TRUE(loop_.RunUntil([&] { return client.IsClosed() || !servers_.empty(); }));
    EXPECT_TRUE(servers_.empty());
    return client.close_reason.ToString();
  }

  TlsFilePaths IssueServerFiles() { return authority_.IssueCertificate("server0", "server"); }
  TlsFilePaths IssueHostFiles() { return authority_.IssueCertificate("host0", "host"); }

  TestAuthority authority_;
  TestLoop loop_;
  std::unique_ptr<DataListener> listener_;
  std::unique_ptr<TcpConnector> connector_;
  std::unique_ptr<Network> network_;
  std::deque<RecordingPeer> clients_;
  std::deque<RecordingPeer> servers_;
  PeerIdentity last_peer_;
};

// The parameter selects TLS.
class ConnectionTest : public TransportTest, public testing::WithParamInterface<bool> {
 protected:
  ConnectionTest() { GetParam() ? Start(IssueServerFiles(), IssueHostFiles()) : Start({}, {}); }
};
INSTANTIATE_TEST_SUITE_P(Transports, ConnectionTest, testing::Bool());

TEST_P(ConnectionTest, TransfersBytesInBothDirections) {
  RecordingPeer& client = Connect();
  const std::string request = client.SendRandomBytes(8 * kMiB, 1);
  RecordingPeer& server = Accept();
  const std::string reply = server.SendRandomBytes(8 * kMiB, 2);
  EXPECT_TRUE(loop_.RunUntil([&] { return server.received == request && client.received == reply; }));
  EXPECT_EQ(client.connection->GetUnsentByteCount(), 0);
  EXPECT_GT(client.send_progress_count, 0);
  EXPECT_EQ(last_peer_.node_name, GetParam() ? "host0" : "");
  EXPECT_THAT(last_peer_.address, testing::StartsWith("127.0.0.1:"));
}

TEST_P(ConnectionTest, PausedReceiverAppliesBackPressureAndLosesNothing) {
  RecordingPeer& client = Connect();
  RecordingPeer& server = Accept();
  server.connection->SetReceivePaused(true);
  std::string sent;
  while (client.connection->GetUnsentByteCount() < 4 * kMiB) {
    sent += client.SendRandomBytes(kMiB, sent.size());
    for (int count = 0; count < 16; ++count) loop_.RunIteration();
  }
  EXPECT_EQ(server.received.size(), 0);
  server.connection->SetReceivePaused(false);
  EXPECT_TRUE(loop_.RunUntil([&] { return server.received == sent; }));
}

TEST_P(ConnectionTest, BusyConnectionDoesNotStarveAnother) {
  RecordingPeer& busy_client = Connect();
  RecordingPeer& busy_server = Accept();
  RecordingPeer& client = Connect();
  RecordingPeer& server = Accept();
  server.receive_hook = [&] { EXPECT_LT(busy_server.received.size(), 8 * kMiB); };
  busy_client.connection->Send(Buffer::AllocateZeroed(16 * kMiB));
  client.Send("request");
  EXPECT_TRUE(loop_.RunUntil([&] { return server.received == "request"; }));
}

TEST_P(ConnectionTest, ReceiverMayDestroyItsConnection) {
  RecordingPeer& client = Connect();
  RecordingPeer& server = Accept();
  server.receive_hook = [&] {
    server.Send("discarded");
    server.connection.reset();
  };
  client.SendRandomBytes(kMiB, 1);
  EXPECT_THAT(WaitForClose(client), HasSubstr("UNAVAILABLE"));
}

TEST_P(ConnectionTest, SilentPeersDelayNoOtherHandshake) {
  const FileDescriptor silent_server = ListenOnTcpAddress("127.0.0.1:0").value();
  std::vector<FileDescriptor> silent_clients;
  for (int count = 0; count < 50; ++count) {
    Connect(FormatAddress(GetLocalPort(silent_server)));
    silent_clients.push_back(ConnectRawSocket());
  }
  Connect().Send("request");
  RecordingPeer& server = Accept();
  EXPECT_TRUE(loop_.RunUntil([&] { return server.received == "request"; }));
}

TEST_P(ConnectionTest, EstablishesABacklogThatSpansTheConnectorThreads) {
  constexpr int kConnectionCount = 200;
  for (int count = 0; count < kConnectionCount; ++count) Connect().Send("request");
  EXPECT_TRUE(loop_.RunUntil(
      [&] { return std::ranges::count(servers_, "request", &RecordingPeer::received) == kConnectionCount; }));
}

TEST_P(ConnectionTest, WaitingConnectionSharesTheHandshakeProgressOfItsAddress) {
  const FileDescriptor silent_server = ListenOnTcpAddress("127.0.0.1:0").value();
  const auto create_connection = [&](uint16_t port) {
    return network_->Connect({FormatAddress(port), "server0", kDiskId});
  };
  const MonotonicTime start_time = loop_->GetTime();
  RecordingPeer& client = Connect();
  client.Send("request");
  RecordingPeer& server = Accept();
  EXPECT_TRUE(loop_.RunUntil([&] { return server.received == "request"; }));
  EXPECT_GE(create_connection(listener_->GetPort())->GetHandshakeProgressTime(), start_time);
  EXPECT_EQ(create_connection(GetLocalPort(silent_server))->GetHandshakeProgressTime(), MonotonicTime{});
}

TEST_P(ConnectionTest, ResolvesHostNames) {
  for (int count = 0; count < 2; ++count) {
    Connect(fmt::format("localhost:{}", listener_->GetPort()));
    EXPECT_FALSE(Accept().IsClosed());
  }
}

TEST_P(ConnectionTest, ReportsARefusedConnectionAndAMalformedAddress) {
  const std::string address = FormatAddress(listener_->GetPort());
  listener_.reset();
  EXPECT_THAT(WaitForClose(Connect(address)), HasSubstr(address + ": connect: Connection refused"));
  EXPECT_THAT(WaitForClose(Connect("127.0.0.1:65536")), HasSubstr("not of the form HOST:PORT"));
}

TEST_F(TransportTest, HandshakesTimeOutOnBothSides) {
  Listen({.tls = IssueServerFiles(), .handshake_timeout = 20ms});
  StartConnector({.tls = IssueHostFiles(), .handshake_timeout = 20ms});
  const FileDescriptor silent_server = ListenOnTcpAddress("127.0.0.1:0").value();
  EXPECT_THAT(WaitForClose(Connect(FormatAddress(GetLocalPort(silent_server)))),
              HasSubstr("handshake_timeout=20ms"));
  RecordingPeer silent_client(CreateSocketConnection(*loop_, ConnectRawSocket()));
  EXPECT_THAT(WaitForClose(silent_client), HasSubstr("closed by peer"));
}

TEST_F(TransportTest, BacklogOfHandshakesDoesNotTimeOutTogether) {
  constexpr int kConnectionCount = 48;
  constexpr Duration kTimeout = 100ms;
  StartConnector({.tls = IssueHostFiles(), .handshake_timeout = kTimeout});
  const FileDescriptor silent_server = ListenOnTcpAddress("127.0.0.1:0").value();
  const auto start_time = std::chrono::steady_clock::now();
  for (int count = 0; count < kConnectionCount; ++count) Connect(FormatAddress(GetLocalPort(silent_server)));
  for (RecordingPeer& client : clients_) EXPECT_THAT(WaitForClose(client), HasSubstr("handshake_timeout"));
  EXPECT_GE(std::chrono::steady_clock::now() - start_time, 3 * kTimeout);
}

TEST_F(TransportTest, ListenerRefusesTheWrongRole) {
  Start(IssueServerFiles(), authority_.IssueCertificate("host0", "admin"));
  ExpectRefusal();
}

TEST_F(TransportTest, ListenerRefusesAForeignCertificate) {
  const TestAuthority foreign_authority;
  TlsFilePaths files = foreign_authority.IssueCertificate("host0", "host");
  files.ca_certificate = IssueHostFiles().ca_certificate;
  Start(IssueServerFiles(), files);
  ExpectRefusal();
}

TEST_F(TransportTest, ListenerRefusesAClientWithoutACertificate) {
  std::signal(SIGPIPE, SIG_IGN);
  Start(IssueServerFiles(), {});
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  TlsSession::ConfigureContext(*context);
  FileDescriptor socket = ConnectRawSocket();
  TlsSession session(*context, socket.get(), /*is_client=*/true, {});
  ASSERT_TRUE(loop_.RunUntil([&] { return !session.ContinueHandshake().value(); }));
  RecordingPeer client(CreateSocketConnection(*loop_, {std::move(socket), session.TakeRecordLayer()}));
  EXPECT_THAT(WaitForClose(client), HasSubstr(fmt::format("alert={}", SSL_AD_CERTIFICATE_REQUIRED)));
}

TEST_F(TransportTest, TlsListenerRefusesPlaintext) {
  Start(IssueServerFiles(), {});
  ExpectRefusal();
}

TEST_F(TransportTest, PlaintextListenerRefusesTls) {
  Start({}, IssueHostFiles());
  ExpectRefusal();
}

TEST_F(TransportTest, ClientRefusesTheWrongRole) {
  Start(authority_.IssueCertificate("server0", "host"), IssueHostFiles());
  EXPECT_THAT(ExpectRefusal(), HasSubstr("role='host', expected 'server'"));
}

TEST_F(TransportTest, ClientRefusesTheWrongName) {
  Start(authority_.IssueCertificate("server1", "server"), IssueHostFiles());
  EXPECT_THAT(ExpectRefusal(), HasSubstr("name='server1', expected 'server0'"));
}

TEST_F(TransportTest, ClientRefusesAForeignCertificate) {
  const TestAuthority foreign_authority;
  Start(foreign_authority.IssueCertificate("server0", "server"), IssueHostFiles());
  EXPECT_THAT(ExpectRefusal(), HasSubstr("UNAUTHENTICATED"));
}

TEST_F(TransportTest, UsesRenewedFilesOnceTheyAreConsistent) {
  const TlsFilePaths files = IssueHostFiles();
  const TlsFilePaths renewed_files = authority_.IssueCertificate("renewed", "host");
  Start(IssueServerFiles(), files);
  std::filesystem::rename(renewed_files.certificate, files.certificate);
  Connect();
  Accept();
  EXPECT_EQ(last_peer_.node_name, "host0");
  std::filesystem::rename(renewed_files.private_key, files.private_key);
  Connect();
  Accept();
  EXPECT_EQ(last_peer_.node_name, "renewed");
}

TEST_F(TransportTest, ResumedConnectionNamesItsPeerUntilItsRevocation) {
  Start(IssueServerFiles(), IssueHostFiles());
  for (int count = 0; count < 3; ++count) {
    last_peer_ = {};
    Connect().Send("request");
    RecordingPeer& server = Accept();
    EXPECT_TRUE(loop_.RunUntil([&] { return server.received == "request"; }));
    EXPECT_EQ(last_peer_.node_name, "host0");
  }
  GetRevocationList().Replace(1, {MakeNodeSubject("host", "host0")});
  WaitForClose(Connect());
  GetRevocationList().Replace(0, {});
  EXPECT_EQ(servers_.size(), 3);
}

TEST_F(TransportTest, NamesAMissingFile) {
  TlsFilePaths files = IssueHostFiles();
  files.private_key += ".missing";
  EXPECT_THAT(TcpConnector::Start({.tls = files}).status().ToString(),
              HasSubstr("private_key=" + files.private_key.string() + ": No such file"));
}

}  // namespace
}  // namespace sidewinder
