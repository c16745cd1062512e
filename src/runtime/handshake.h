#pragma once

#include <optional>
#include <string>

#include "runtime/socket_connection.h"
#include "runtime/tls_context.h"

namespace sidewinder {

struct HandshakeResult {
  EstablishedSocket socket;
  DiskId disk_id = 0;     // Set only for the accepting side.
  std::string peer_name;  // Empty in plaintext.
};

// Authenticates the peer of a new TCP connection and transfers the preamble, without blocking. Has no
// timeout.
class Handshake {
 public:
  // A client passes the `endpoint` that it connects to, and `socket` may still be connecting. `tls_context`
  // is null for plaintext. `callback` may destroy the handshake.
  Handshake(UringEventLoop& loop, FileDescriptor socket, TlsContext* tls_context,
            std::optional<DiskEndpoint> endpoint, ResultCallback<HandshakeResult> callback);

 private:
  using StepResult = TlsSession::StepResult;

  bool IsClient() const { return endpoint_.has_value(); }
  void HandleReadiness();
  StepResult Continue();
  StepResult ContinueTls();
  absl::Status AuthorizePeer(const PeerCertificate& peer) const;
  void PreparePreamble();
  StepResult TransferPreamble();
  absl::Status ParsePreamble();
  int GetDescriptor() const { return result_.socket.descriptor.get(); }

  HandshakeResult result_;
  TlsContext* const tls_context_;
  std::unique_ptr<TlsSession> tls_session_;  // Created late, so that a silent peer costs no TLS state.
  const std::optional<DiskEndpoint> endpoint_;
  ResultCallback<HandshakeResult> callback_;
  std::vector<uint8_t> preamble_bytes_;  // As on the wire.
  size_t preamble_offset_ = 0;
  DescriptorWatcher read_watcher_;
  DescriptorWatcher write_watcher_;
};

// Returns the error for a handshake that did not finish within `timeout`.
absl::Status CreateHandshakeTimeoutError(Duration timeout);

}  // namespace sidewinder
