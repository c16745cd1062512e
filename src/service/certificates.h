#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "service/identity.h"
#include "service/node_config.h"

// X.509 certificates with ECDSA P-256 keys. All strings named *_pem hold PEM text.
namespace sidewinder {

struct Credentials {
  std::string certificate_pem;
  std::string key_pem;
};

struct CertificateSummary {
  Identity identity;
  std::chrono::sys_seconds expiry_time;
  std::string key_id;
};

Credentials CreateCertificateAuthority(Duration validity);

// `addresses` are IP addresses or DNS names, in addition to the node name and the role's DNS name.
absl::StatusOr<Credentials> IssueCertificate(const Credentials& authority, const Identity& identity,
                                             const std::vector<std::string>& addresses, Duration validity);

// Returns a certificate with the same names and key, so that renewal replaces one file atomically. Refuses a
// certificate that `authority` did not sign.
absl::StatusOr<std::string> RenewCertificate(const Credentials& authority, const std::string& certificate_pem,
                                             Duration validity);

absl::StatusOr<CertificateSummary> ReadCertificateSummary(const std::filesystem::path& certificate_file);

// Returns when the certificate or a CA certificate of its chain expires, whichever is first, even if that has
// passed.
absl::StatusOr<std::chrono::sys_seconds> ReadChainExpiryTime(const TlsConfig& tls);

// Checks that the certificate is current, is signed by the CA, matches the key, states `expected_identity`,
// and has the strength and the usages that TLS peers require.
absl::Status VerifyCredentials(const TlsConfig& tls, const std::optional<Identity>& expected_identity);

}  // namespace sidewinder
