#pragma once

#include <openssl/ssl.h>

#include <optional>
#include <string>

#include "runtime/descriptor_watcher.h"
#include "runtime/resumption_cache.h"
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

  struct Resumption {
    ResumptionCache* cache = nullptr;  // Null disables resumption.
    std::string credentials_version;   // No key outlasts a change of this node's files.
    std::string server_name;           // Empty on the server.
  };

  // Restricts `context` to what TlsRecordLayer implements. Must precede its first session.
  static void ConfigureContext(SSL_CTX& context);

  TlsSession(SSL_CTX& context, int socket, bool is_client, Resumption resumption);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;
  ~TlsSession();

  StepResult ContinueHandshake();

  // The rest requires a finished handshake.
  PeerCertificate GetPeer() const;
  bool IsResumed() const;
  // Lets later handshakes with this peer omit the certificates. Requires that the peer is authorized.
  void StoreResumptionKey();
  // May be called only once, since a second layer would repeat nonces.
  std::unique_ptr<TlsRecordLayer> TakeRecordLayer(
      uint64_t records_per_key = TlsRecordLayer::kMaxRecordsPerKey);

 private:
  static void StoreSecret(const SSL* ssl, const char* key_log_line);
  static int OfferKey(SSL* ssl, const EVP_MD* digest, const uint8_t** identity, size_t* size,
                      SSL_SESSION** output);
  static int AcceptKey(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** output);
  std::string GetKeyName(std::string_view identity) const;
  // Sets `key_` if the cache has one, and returns it in OpenSSL's form, or null.
  SSL_SESSION* LoadKey(std::string_view identity);

  SSL* const ssl_;
  const Resumption resumption_;
  std::shared_ptr<const ResumptionKey> key_;
  std::optional<TrafficSecret> client_secret_;
  std::optional<TrafficSecret> server_secret_;
};

}  // namespace sidewinder
