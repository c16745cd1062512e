#include "service/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <memory>

#include "absl/strings/match.h"
#include "base/check.h"
#include "base/peer_certificate.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "service/address.h"
#include "service/files.h"
#include "service/x509.h"

namespace sidewinder {
namespace {

// Certificates are valid from this long before their creation, for nodes whose clocks are behind.
constexpr Duration kClockSkewAllowance = 1h;

absl::StatusOr<KeyPair> DecodeAuthority(const Credentials& authority) {
  return DecodeKeyPair(authority, "the CA certificate", "the CA key");
}

KeyPair GenerateKeyPair() {
  KeyPair pair{Certificate(X509_new()), Key(EVP_EC_gen("P-256"))};
  SW_CHECK(pair.certificate && pair.key);
  SW_CHECK(X509_set_version(pair.certificate.get(), X509_VERSION_3) == 1);
  SW_CHECK(X509_set_pubkey(pair.certificate.get(), pair.key.get()) == 1);
  return pair;
}

void AddSubjectField(const Certificate& certificate, int field_id, const std::string& value) {
  SW_CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate.get()), field_id, MBSTRING_UTF8,
                                      reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1, 0) == 1);
}

void AddExtensions(const Certificate& certificate, const Certificate& issuer,
                   const std::vector<std::pair<int, std::string>>& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer.get(), certificate.get(), nullptr, nullptr, 0);
  for (const auto& [id, value] : extensions) {
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()));
    SW_CHECK(extension && X509_add_ext(certificate.get(), extension.get(), -1) == 1);
  }
}

void SignCertificate(const Certificate& certificate, const KeyPair& issuer, Duration validity) {
  uint64_t serial_number = 0;
  SW_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial_number), sizeof(serial_number)) == 1);
  SW_CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate.get()), serial_number) == 1);
  SW_CHECK(X509_gmtime_adj(X509_getm_notBefore(certificate.get()), -kClockSkewAllowance / 1s));
  SW_CHECK(X509_gmtime_adj(X509_getm_notAfter(certificate.get()), validity / 1s));
  SW_CHECK(X509_set_issuer_name(certificate.get(), X509_get_subject_name(issuer.certificate.get())) == 1);
  SW_CHECK(X509_sign(certificate.get(), issuer.key.get(), EVP_sha256()) > 0);
}

absl::StatusOr<std::string> FormatAlternativeNames(const Identity& identity, std::vector<std::string> names) {
  std::string result = "DNS:" + GetRoleDnsName(identity.role);
  names.push_back(identity.name);
  for (const std::string& name : names) {
    if (absl::EndsWithIgnoreCase(name, ".sidewinder") || name.ends_with('.')) {
      return absl::InvalidArgumentError(fmt::format(
          "name \"{}\" is reserved; use one that ends with neither \".sidewinder\" nor \".\"", name));
    }
    in6_addr address;
    if (inet_pton(AF_INET, name.c_str(), &address) == 1 || inet_pton(AF_INET6, name.c_str(), &address) == 1) {
      result += ",IP:" + name;
    } else if (IsHostName(name)) {
      result += ",DNS:" + name;
    } else {
      return absl::InvalidArgumentError(fmt::format("\"{}\" is neither an IP address nor a DNS name", name));
    }
  }
  return result;
}

// Returns the epoch for a malformed time.
std::chrono::sys_seconds GetExpiryTime(const X509& certificate) {
  std::tm expiry{};
  const bool is_valid = ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &expiry) == 1;
  return std::chrono::sys_seconds(std::chrono::seconds(is_valid ? timegm(&expiry) : 0));
}

absl::StatusOr<CertificateSummary> SummarizeCertificate(const Certificate& certificate,
                                                        const std::string& source) {
  const PeerCertificate description = DescribeCertificate(*certificate);
  const std::string& role_name = description.role;
  const std::optional<Role> role = ParseRole(role_name);
  if (!role) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has OU=\"{}\", which is not a role; use `sidewinder certificate issue`", source, role_name));
  }
  return CertificateSummary{{description.name, *role}, GetExpiryTime(*certificate), description.key_id};
}

}  // namespace

Credentials CreateCertificateAuthority(Duration validity) {
  const KeyPair pair = GenerateKeyPair();
  AddSubjectField(pair.certificate, NID_commonName, "Sidewinder cluster CA");
  AddExtensions(pair.certificate, pair.certificate,
                {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                 {NID_key_usage, "critical,keyCertSign,cRLSign"},
                 {NID_subject_key_identifier, "hash"}});
  SignCertificate(pair.certificate, pair, validity);
  return EncodeKeyPair(pair);
}

absl::StatusOr<Credentials> IssueCertificate(const Credentials& authority, const Identity& identity,
                                             const std::vector<std::string>& addresses, Duration validity) {
  SW_RETURN_IF_ERROR(ValidateName(GetRoleName(identity.role), identity.name));
  SW_ASSIGN_OR_RETURN(const std::string alternative_names, FormatAlternativeNames(identity, addresses));
  SW_ASSIGN_OR_RETURN(const KeyPair issuer, DecodeAuthority(authority));
  const KeyPair pair = GenerateKeyPair();
  AddSubjectField(pair.certificate, NID_organizationalUnitName, GetRoleName(identity.role));
  AddSubjectField(pair.certificate, NID_commonName, identity.name);
  AddExtensions(pair.certificate, issuer.certificate,
                {{NID_basic_constraints, "critical,CA:FALSE"},
                 {NID_key_usage, "critical,digitalSignature"},
                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                 {NID_authority_key_identifier, "keyid,issuer"},
                 {NID_subject_alt_name, alternative_names}});
  SignCertificate(pair.certificate, issuer, validity);
  return EncodeKeyPair(pair);
}

absl::StatusOr<std::string> RenewCertificate(const Credentials& authority, const std::string& certificate_pem,
                                             Duration validity) {
  SW_ASSIGN_OR_RETURN(const KeyPair issuer, DecodeAuthority(authority));
  SW_ASSIGN_OR_RETURN(const Certificate certificate, DecodeCertificate(certificate_pem, "the file"));
  if (X509_verify(certificate.get(), issuer.key.get()) != 1) {
    return absl::InvalidArgumentError("the certificate was not signed by this CA; issue a new one instead");
  }
  SignCertificate(certificate, issuer, validity);
  return EncodeCertificate(certificate);
}

absl::StatusOr<CertificateSummary> ReadCertificateSummary(const std::filesystem::path& certificate_file) {
  SW_ASSIGN_OR_RETURN(const std::string pem, ReadFile(certificate_file));
  SW_ASSIGN_OR_RETURN(const Certificate certificate, DecodeCertificate(pem, certificate_file));
  return SummarizeCertificate(certificate, certificate_file);
}

absl::StatusOr<std::chrono::sys_seconds> ReadChainExpiryTime(const TlsConfig& tls) {
  SW_ASSIGN_OR_RETURN(const std::string pem, ReadFile(tls.certificate_file));
  SW_ASSIGN_OR_RETURN(const Certificate certificate, DecodeCertificate(pem, tls.certificate_file));
  SW_ASSIGN_OR_RETURN(const TrustStore store, ReadTrustStore(tls.ca_file));
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  SW_CHECK(X509_STORE_CTX_init(context.get(), store.get(), certificate.get(), nullptr) == 1);
  X509_verify_cert(context.get());  // A failure, such as an expiry, leaves the chain that it has built.
  const STACK_OF(X509)* chain = X509_STORE_CTX_get0_chain(context.get());
  std::chrono::sys_seconds expiry_time = GetExpiryTime(*certificate);
  for (int index = 0; index < sk_X509_num(chain); ++index)
    expiry_time = std::min(expiry_time, GetExpiryTime(*sk_X509_value(chain, index)));
  return expiry_time;
}

absl::Status VerifyCredentials(const TlsConfig& tls, const std::optional<Identity>& expected_identity) {
  SW_ASSIGN_OR_RETURN(const KeyPair pair, ReadKeyPair(tls));
  SW_ASSIGN_OR_RETURN(const TrustStore store, ReadTrustStore(tls.ca_file));
  SW_ASSIGN_OR_RETURN(const CertificateSummary summary,
                      SummarizeCertificate(pair.certificate, tls.certificate_file));
  const Owned<SSL_CTX, SSL_CTX_free> system_defaults(SSL_CTX_new(TLS_method()));
  X509_VERIFY_PARAM_set_auth_level(X509_STORE_get0_param(store.get()),
                                   SSL_CTX_get_security_level(system_defaults.get()));
  const int last_purpose =
      IsApiClient(summary.identity.role) ? X509_PURPOSE_SSL_CLIENT : X509_PURPOSE_SSL_SERVER;
  for (const int purpose : {X509_PURPOSE_SSL_CLIENT, last_purpose}) {
    X509_STORE_set_purpose(store.get(), purpose);
    if (const absl::Status status = VerifyChain(pair.certificate, *store); !status.ok()) {
      return absl::InvalidArgumentError(fmt::format("{} is not valid under the CA {}: {}",
                                                    tls.certificate_file.string(), tls.ca_file.string(),
                                                    std::string(status.message())));
    }
  }
  if (!expected_identity || summary.identity == *expected_identity) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} identifies {} {}, not {} {}; use `sidewinder certificate issue`",
                  tls.certificate_file.string(), GetRoleName(summary.identity.role), summary.identity.name,
                  GetRoleName(expected_identity->role), expected_identity->name));
}

}  // namespace sidewinder
