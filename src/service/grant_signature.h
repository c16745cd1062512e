#pragma once

#include <openssl/types.h>

#include <map>
#include <memory>
#include <mutex>

#include "absl/status/statusor.h"
#include "base/peer_certificate.h"
#include "base/time.h"
#include "proto/access.pb.h"
#include "service/node_config.h"

// A controller signs grants with its TLS key, so a server needs only the CA certificate to verify them. See
// journal/access-grants.md.
namespace sidewinder {

// Neither verifies `signed_grant`. The id identifies the certificate that signed it.
pb::AccessGrant PeekGrant(const std::string& signed_grant);
uint64_t GetGrantSignerId(const std::string& signed_grant);

// Thread-safe.
class GrantSigner {
 public:
  explicit GrantSigner(TlsConfig tls) : tls_(std::move(tls)) {}

  // Reads the certificate and the key, and keeps the previous ones on an error. The other methods require
  // one successful call.
  absl::Status LoadFiles();
  uint64_t GetSignerId() const;
  // Returns a serialized SignedGrant.
  std::string SignGrant(const pb::AccessGrant& grant) const;

 private:
  const TlsConfig tls_;
  mutable std::mutex mutex_;
  std::string certificate_pem_;
  std::shared_ptr<EVP_PKEY> key_;
};

// Thread-safe.
class GrantVerifier {
 public:
  explicit GrantVerifier(std::filesystem::path ca_file) : ca_file_(std::move(ca_file)) {}

  // Reads `ca_file`, and keeps the previous content on an error. No grant is valid before the first success.
  absl::Status LoadFiles();

  // Returns the grant if it names `host` and a controller that is not revoked has signed it. Accepts an
  // expired signer, since guests must outlast an outage of the control plane. Reads no file.
  std::optional<pb::AccessGrant> VerifyGrant(const std::string& signed_grant, const std::string& host);

 private:
  struct Signer {
    PeerCertificate description;
    std::shared_ptr<X509> certificate;
  };

  std::optional<Signer> FindSigner(const std::string& certificate_pem);

  const std::filesystem::path ca_file_;
  std::mutex mutex_;  // Never held during I/O or cryptography.
  std::string ca_pem_;
  std::shared_ptr<X509_STORE> trust_store_;
  std::map<std::string, Signer> signers_by_pem_;  // Those verified under `trust_store_`.
};

}  // namespace sidewinder
