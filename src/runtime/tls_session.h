#pragma once

#include <openssl/types.h>

#include <optional>
#include <string>

#include "base/peer_certificate.h"
#include "runtime/descriptor_watcher.h"
#include "runtime/tls_record_layer.h"

namespace sidewinder {

// Returns the description of this thread's first OpenSSL error, and clears its error queue.
std::string TakeOpenSslError();

// OpenSSL's part of a TLS connection: the handshake on a non-blocking socket. Reads nothing beyond it.
class TlsSession {
 public:
  // The outcome of a non-blocking step: what to wait for before repeating it, or nothing once it has
  // finished.
  using StepResult = absl::StatusOr<std::optional<Readiness>>;

  // Restricts `context` to what TlsRecordLayer implements. Must precede its first session.
  static void ConfigureContext(SSL_CTX& context);

  TlsSession(SSL_CTX& context, int socket, bool is_client);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  StepResult ContinueHandshake();

  // The rest requires a finished handshake.
  PeerCertificate GetPeer() const;
  // May be called only once, since a second layer would repeat nonces.
  std::unique_ptr<TlsRecordLayer> TakeRecordLayer(
      uint64_t records_per_key = TlsRecordLayer::kMaxRecordsPerKey);

 private:
  static void StoreSecret(const SSL* ssl, const char* key_log_line);

  SSL* const ssl_;
  std::optional<TrafficSecret> client_secret_;
  std::optional<TrafficSecret> server_secret_;
};

}  // namespace sidewinder
