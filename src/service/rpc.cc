#include "service/rpc.h"

#include <fmt/format.h>
#include <grpc/support/cpu.h>
#include <grpcpp/grpcpp.h>
#include <grpcpp/security/tls_credentials_options.h>
#include <sched.h>

#include "absl/strings/str_split.h"
#include "absl/strings/strip.h"
#include "absl/synchronization/mutex.h"
#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "base/types.h"
#include "base/units.h"
#include "runtime/tcp_socket.h"
#include "service/address.h"
#include "service/call_limit.h"
#include "service/credential_snapshot.h"
#include "service/tcp_listener.h"
#include "service/x509.h"

// These override the library's definitions. gRPC 1.51 keeps one idle thread per core and has no setting for
// that, so 400 daemons on one large machine would use most of its process ids.
unsigned gpr_cpu_num_cores() { return 4; }
unsigned gpr_cpu_current_cpu() { return static_cast<unsigned>(sched_getcpu()) % gpr_cpu_num_cores(); }
#include "service/valid_text.h"

namespace sidewinder {
namespace {

constexpr int kCertificateReloadSeconds = 1;
constexpr int kMaxMessageBytes = 256 * kMiB;
constexpr int kMaxRequestMessageBytes = 16 * kMiB;
constexpr int kKeepaliveMilliseconds = 10'000;

void WatchCertificates(const std::shared_ptr<grpc::experimental::CertificateProviderInterface>& provider,
                       grpc::experimental::TlsCredentialsOptions& options) {
  options.set_certificate_provider(provider);
  options.watch_root_certs();
  options.watch_identity_key_cert_pairs();
}

// `context` is that of a client or of a server.
std::string GetPeerProperty(const auto& context, const std::string& name) {
  const std::shared_ptr<const grpc::AuthContext> authentication = context.auth_context();
  if (!authentication) return "";
  const std::vector<grpc::string_ref> values = authentication->FindPropertyValues(name);
  return values.empty() ? "" : std::string(values.front().data(), values.front().size());
}

bool IsPlaintext(const auto& context) {
  return GetPeerProperty(context, GRPC_TRANSPORT_SECURITY_TYPE_PROPERTY_NAME) == "insecure";
}

// Decoding a certificate takes longer than the rest of a heartbeat, so the results are cached. Returns empty
// fields in plaintext.
PeerCertificate DescribePem(const std::string& pem) {
  constexpr size_t kMaxEntryCount = 16384;
  static std::mutex mutex;
  static std::map<std::string, PeerCertificate> cache;
  if (const std::lock_guard lock(mutex); cache.contains(pem)) return cache[pem];
  const absl::StatusOr<Certificate> certificate = DecodeCertificate(pem, "the peer");
  PeerCertificate peer = certificate.ok() ? DescribeCertificate(**certificate) : PeerCertificate();
  const std::lock_guard lock(mutex);
  if (cache.size() >= kMaxEntryCount) cache.clear();
  cache[pem] = peer;
  return peer;
}

absl::Status CheckPeerNotRevoked(const auto& context) {
  if (GetRevocationList().IsEmpty()) return absl::OkStatus();
  return CheckNotRevoked(DescribePem(GetPeerProperty(context, GRPC_X509_PEM_CERT_PROPERTY_NAME)));
}

absl::Status MakePermissionError(const std::optional<Identity>& peer, const std::string& requirement) {
  return absl::PermissionDeniedError(fmt::format(
      "permission denied for {}; use a certificate for {}",
      peer ? GetRoleName(peer->role) + " " + peer->name : "a caller without a role", requirement));
}

}  // namespace

grpc::Status ToGrpcStatus(const absl::Status& status) {
  return {static_cast<grpc::StatusCode>(status.code()), std::string(status.message())};
}

absl::Status FromGrpcStatus(const grpc::Status& status) {
  return {static_cast<absl::StatusCode>(status.error_code()), ReplaceInvalidUtf8(status.error_message())};
}

RpcServer::RpcServer(std::unique_ptr<grpc::Server> server, std::unique_ptr<TcpListener> listener,
                     std::shared_ptr<CredentialSnapshot> credential_snapshot)
    : credential_snapshot_(std::move(credential_snapshot)),
      server_(std::move(server)),
      listener_(std::move(listener)) {}

RpcServer::~RpcServer() {
  listener_.reset();
  server_->Shutdown(std::chrono::system_clock::now());
}

RpcTransport::RpcTransport(const std::optional<TlsConfig>& tls) : is_secure_(tls.has_value()) {
  // Debian builds Abseil with deadlock detection, which takes a global lock for each of gRPC's mutexes.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  if (!tls) {
    channel_credentials_ = grpc::InsecureChannelCredentials();
    server_credentials_ = grpc::InsecureServerCredentials();
    return;
  }
  credential_snapshot_ = std::make_shared<CredentialSnapshot>(*tls);
  const TlsConfig paths = credential_snapshot_->GetPaths();
  const auto provider = std::make_shared<grpc::experimental::FileWatcherCertificateProvider>(
      paths.key_file, paths.certificate_file, paths.ca_file, kCertificateReloadSeconds);
  grpc::experimental::TlsChannelCredentialsOptions channel_options;
  WatchCertificates(provider, channel_options);
  channel_credentials_ = grpc::experimental::TlsCredentials(channel_options);

  grpc::experimental::TlsServerCredentialsOptions server_options(provider);
  WatchCertificates(provider, server_options);
  server_options.set_cert_request_type(GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  server_credentials_ = grpc::experimental::TlsServerCredentials(server_options);
}

std::optional<TlsConfig> RpcTransport::GetValidTlsFiles() const {
  if (!credential_snapshot_) return std::nullopt;
  return credential_snapshot_->GetPaths();
}

absl::StatusOr<std::unique_ptr<RpcServer>> RpcTransport::StartServer(
    const std::string& listen_address, const std::vector<grpc::Service*>& services, int max_thread_count,
    size_t max_buffer_bytes) const {
  absl::StatusOr<FileDescriptor> listening_socket = ListenOnTcpAddress(listen_address);
  if (!listening_socket.ok()) return MakeListenError(listen_address);
  const int total_thread_count = SetNodeCallLimit(max_thread_count);
  grpc::ServerBuilder builder;
  using grpc::experimental::ExternalConnectionAcceptor;
  const std::shared_ptr<ExternalConnectionAcceptor> acceptor =
      builder.experimental().AddExternalConnectionAcceptor(
          grpc::ServerBuilder::experimental_type::ExternalConnectionType::FROM_FD, server_credentials_);
  builder.AddChannelArgument(GRPC_ARG_ENABLE_CHANNELZ, 0);
  // Bandwidth probes would add a ping in each direction to every heartbeat.
  builder.AddChannelArgument(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  builder.AddChannelArgument(GRPC_ARG_HTTP2_MIN_RECV_PING_INTERVAL_WITHOUT_DATA_MS,
                             kKeepaliveMilliseconds / 2);
  builder.SetMaxReceiveMessageSize(kMaxRequestMessageBytes);
  // Idle threads up to this count are reused. With gRPC's default of 2, most concurrent calls start a thread.
  builder.SetSyncServerOption(grpc::ServerBuilder::MAX_POLLERS, std::max(8, max_thread_count / 16));
  builder.SetResourceQuota(grpc::ResourceQuota().SetMaxThreads(total_thread_count).Resize(max_buffer_bytes));
  for (grpc::Service* service : services) builder.RegisterService(service);
  std::unique_ptr<grpc::Server> server = builder.BuildAndStart();
  if (!server) return MakeListenError(listen_address);
  const auto handle_connection = [acceptor](int socket) {
    ExternalConnectionAcceptor::NewConnectionParameters parameters;
    parameters.fd = socket;
    acceptor->HandleNewConnection(&parameters);
  };
  return std::make_unique<RpcServer>(
      std::move(server), std::make_unique<TcpListener>(*std::move(listening_socket), handle_connection),
      credential_snapshot_);
}

std::shared_ptr<grpc::Channel> RpcTransport::CreateChannel(const std::string& address,
                                                           const std::string& peer_name) const {
  grpc::ChannelArguments arguments;
  arguments.SetSslTargetNameOverride(peer_name);
  arguments.SetMaxReceiveMessageSize(kMaxMessageBytes);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 800);
  // The timeout of one connection attempt. It outlasts the TLS handshakes of a whole fleet that connects at
  // once; see journal/control-plane-scale.md. An unreachable peer fails after the keepalive timeout.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 120'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, kKeepaliveMilliseconds);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, kKeepaliveMilliseconds);
  arguments.SetInt(GRPC_ARG_HTTP2_MAX_PINGS_WITHOUT_DATA, 0);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);  // A new channel inherits no back-off.
  // gRPC 1.51's retry filter aborts on a stream that ends without a status, as those of a stopping etcd do.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_CHANNELZ, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  const std::string target = address.starts_with("ipv6:[") ? address : "dns:///" + address;
  // The channel may outlive this object, and reads the snapshot's files.
  const auto owner =
      std::make_shared<std::pair<std::shared_ptr<CredentialSnapshot>, std::shared_ptr<grpc::Channel>>>(
          credential_snapshot_, grpc::CreateCustomChannel(target, channel_credentials_, arguments));
  return {owner, owner->second.get()};
}

std::optional<Identity> GetPeerIdentity(const grpc::ServerContextBase& context) {
  const std::string name = GetPeerProperty(context, GRPC_X509_CN_PROPERTY_NAME);
  if (!ValidateName("node", name).ok()) return std::nullopt;
  const std::string subject = GetPeerProperty(context, GRPC_X509_SUBJECT_PROPERTY_NAME);
  for (absl::string_view field : absl::StrSplit(subject, ',')) {
    if (!absl::ConsumePrefix(&field, "OU=")) continue;
    if (const std::optional<Role> role = ParseRole(std::string(field))) return Identity{name, *role};
  }
  return std::nullopt;
}

PeerCertificate GetPeerCertificate(const grpc::ServerContextBase& context) {
  return DescribePem(GetPeerProperty(context, GRPC_X509_PEM_CERT_PROPERTY_NAME));
}

absl::Status RequireRole(const grpc::ServerContextBase& context, std::initializer_list<Role> roles) {
  if (IsPlaintext(context)) return absl::OkStatus();
  SW_RETURN_IF_ERROR(CheckPeerNotRevoked(context));
  SW_RETURN_IF_ERROR(CheckNodeCallLimit());
  const std::optional<Identity> peer = GetPeerIdentity(context);
  std::vector<std::string> role_names;
  for (const Role role : roles) {
    if (peer && peer->role == role) return absl::OkStatus();
    role_names.push_back(GetRoleName(role));
  }
  return MakePermissionError(peer, fmt::format("the role {}", fmt::join(role_names, " or ")));
}

absl::Status RequireNode(const grpc::ServerContextBase& context, Role role, const std::string& name) {
  if (IsPlaintext(context)) return absl::OkStatus();
  SW_RETURN_IF_ERROR(CheckPeerNotRevoked(context));
  SW_RETURN_IF_ERROR(CheckNodeCallLimit());
  const std::optional<Identity> peer = GetPeerIdentity(context);
  if (peer == Identity{name, role}) return absl::OkStatus();
  return MakePermissionError(peer, GetRoleName(role) + " " + name);
}

absl::Status CheckResponder(const grpc::ClientContext& context, const std::string& expected_name) {
  const std::string name = GetPeerProperty(context, GRPC_X509_CN_PROPERTY_NAME);
  if (!expected_name.empty() && !IsPlaintext(context) && name != expected_name) {
    return absl::UnavailableError(fmt::format("the peer has name={}, expected {}", name, expected_name));
  }
  const absl::Status status = CheckPeerNotRevoked(context);
  return status.ok() ? status : absl::UnavailableError(status.message());
}

}  // namespace sidewinder
