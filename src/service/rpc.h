#pragma once

#include <grpcpp/support/status.h>

#include <initializer_list>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/peer_certificate.h"
#include "base/types.h"
#include "service/identity.h"
#include "service/node_config.h"

namespace grpc {
class Channel;
class ChannelCredentials;
class ClientContext;
class Server;
class ServerContextBase;
class ServerCredentials;
class Service;
}  // namespace grpc

namespace sidewinder {

class CredentialSnapshot;
class TcpListener;

// Both keep the code and the message.
grpc::Status ToGrpcStatus(const absl::Status& status);
absl::Status FromGrpcStatus(const grpc::Status& status);

// A running gRPC server. The destructor cancels calls in progress and waits for their handlers to return.
class RpcServer {
 public:
  RpcServer(std::unique_ptr<grpc::Server> server, std::unique_ptr<TcpListener> listener,
            std::shared_ptr<CredentialSnapshot> credential_snapshot);
  ~RpcServer();

 private:
  std::shared_ptr<CredentialSnapshot> credential_snapshot_;
  std::unique_ptr<grpc::Server> server_;
  std::unique_ptr<TcpListener> listener_;
};

// Creates gRPC servers and channels with mutual TLS, or in plaintext if `tls` is absent. New connections use
// replaced certificate files within 2 s, if they are valid. Thread-safe and copyable; construct one per
// process.
class RpcTransport {
 public:
  explicit RpcTransport(const std::optional<TlsConfig>& tls);

  // `services` must outlive the result. Each synchronous call in progress takes one thread; calls beyond
  // `max_thread_count` and the reserves of SetNodeCallLimit fail with ResourceExhausted. With TLS, one host
  // or server gets half of the free ones, and RequestMeter limits each caller's connections and incomplete
  // requests. gRPC cancels any calls once the buffers of all callers exceed `max_buffer_bytes`.
  absl::StatusOr<std::unique_ptr<RpcServer>> StartServer(const std::string& listen_address,
                                                         const std::vector<grpc::Service*>& services,
                                                         int max_thread_count = 512,
                                                         size_t max_buffer_bytes = 256 * kMiB) const;

  // Connects on first use and reconnects within 1 s. The peer's certificate must carry `peer_name`: a node
  // name, or GetRoleDnsName(role) for any node of a role. `address` is HOST:PORT, or gRPC's "ipv6:" list.
  std::shared_ptr<grpc::Channel> CreateChannel(const std::string& address,
                                               const std::string& peer_name) const;

  bool IsSecure() const { return is_secure_; }
  // Paths of the last valid credentials, for use in this process while the transport exists.
  std::optional<TlsConfig> GetValidTlsFiles() const;

 private:
  bool is_secure_;
  std::shared_ptr<CredentialSnapshot> credential_snapshot_;
  std::shared_ptr<grpc::ChannelCredentials> channel_credentials_;
  std::shared_ptr<grpc::ServerCredentials> server_credentials_;
};

// Returns what the caller's certificate states; nullopt in plaintext or if it names no role.
std::optional<Identity> GetPeerIdentity(const grpc::ServerContextBase& context);
PeerCertificate GetPeerCertificate(const grpc::ServerContextBase& context);

// Both return PermissionDenied for any other caller, Unauthenticated for a revoked one, and Unavailable for
// one with too many calls. A plaintext server authorizes every caller.
absl::Status RequireRole(const grpc::ServerContextBase& context, std::initializer_list<Role> roles);
absl::Status RequireNode(const grpc::ServerContextBase& context, Role role, const std::string& name);

// For a call that has succeeded. Unavailable if its server is revoked, or is not a non-empty `expected_name`.
absl::Status CheckResponder(const grpc::ClientContext& context, const std::string& expected_name);

}  // namespace sidewinder
