#include "service/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <memory>

#include "absl/strings/match.h"
#include "base/check.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "service/address.h"
#include "service/files.h"

namespace sidewinder {
namespace {

// Certificates are valid from this long before their creation, for nodes whose clocks are behind.
constexpr Duration kClockSkewAllowance = 1h;

template <auto Free>
struct Deleter {
  void operator()(auto* object) const { Free(object); }
};
template <typename Object, auto Free>
using Owned = std::unique_ptr<Object, Deleter<Free>>;
using Bio = Owned<BIO, BIO_free>;
using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;

struct KeyPair {
  Certificate certificate;
  Key key;
};

absl::StatusOr<Certificate> DecodeCertificate(const std::string& pem, const std::string& source) {
  const Bio input(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  Certificate certificate(PEM_read_bio_X509(input.get(), nullptr, nullptr, nullptr));
  if (!certificate) return absl::InvalidArgumentError(source + " is not a PEM certificate");
  return certificate;
}

absl::StatusOr<KeyPair> DecodeKeyPair(const Credentials& credentials, const std::string& certificate_source,
                                      const std::string& key_source) {
  SW_ASSIGN_OR_RETURN(Certificate certificate,
                      DecodeCertificate(credentials.certificate_pem, certificate_source));
  const Bio input(BIO_new_mem_buf(credentials.key_pem.data(), static_cast<int>(credentials.key_pem.size())));
  char empty_passphrase[] = "";
  Key key(PEM_read_bio_PrivateKey(input.get(), nullptr, nullptr, empty_passphrase));
  if (!key || X509_check_private_key(certificate.get(), key.get()) != 1) {
    return absl::InvalidArgumentError(
        fmt::format("{} is not the unencrypted PEM private key of {}", key_source, certificate_source));
  }
  return KeyPair{std::move(certificate), std::move(key)};
}

absl::StatusOr<KeyPair> DecodeAuthority(const Credentials& authority) {
  return DecodeKeyPair(authority, "the CA certificate", "the CA key");
}

std::string GetContent(const Bio& output) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

std::string EncodeCertificate(const Certificate& certificate) {
  const Bio output(BIO_new(BIO_s_mem()));
  SW_CHECK(PEM_write_bio_X509(output.get(), certificate.get()) == 1);
  return GetContent(output);
}

Credentials EncodeKeyPair(const KeyPair& pair) {
  const Bio output(BIO_new(BIO_s_mem()));
  SW_CHECK(PEM_write_bio_PrivateKey(output.get(), pair.key.get(), nullptr, nullptr, 0, nullptr, nullptr) ==
           1);
  return {EncodeCertificate(pair.certificate), GetContent(output)};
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

std::string GetSubjectField(const Certificate& certificate, int field_id) {
  char value[256] = "";
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate.get()), field_id, value, sizeof(value));
  return value;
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

absl::StatusOr<CertificateSummary> SummarizeCertificate(const Certificate& certificate,
                                                        const std::string& source) {
  const std::string role_name = GetSubjectField(certificate, NID_organizationalUnitName);
  const std::optional<Role> role = ParseRole(role_name);
  std::tm expiry{};
  if (!role || ASN1_TIME_to_tm(X509_get0_notAfter(certificate.get()), &expiry) != 1) {
    return absl::InvalidArgumentError(fmt::format(
        "{} has OU=\"{}\", which is not a role; use `sidewinder certificate issue`", source, role_name));
  }
  return CertificateSummary{{GetSubjectField(certificate, NID_commonName), *role},
                            std::chrono::sys_seconds(std::chrono::seconds(timegm(&expiry)))};
}

absl::Status VerifyChain(const Certificate& certificate, const TlsConfig& tls) {
  SW_RETURN_IF_ERROR(ReadFile(tls.ca_file).status());
  const Owned<X509_STORE, X509_STORE_free> store(X509_STORE_new());
  if (X509_STORE_load_file(store.get(), tls.ca_file.c_str()) != 1) {
    return absl::InvalidArgumentError(tls.ca_file.string() + " is not a PEM certificate");
  }
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  SW_CHECK(X509_STORE_CTX_init(context.get(), store.get(), certificate.get(), nullptr) == 1);
  if (X509_verify_cert(context.get()) == 1) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} is not valid under the CA {}: {}", tls.certificate_file.string(), tls.ca_file.string(),
                  X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get()))));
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

absl::Status VerifyCredentials(const TlsConfig& tls, const std::optional<Identity>& expected_identity) {
  Credentials credentials;
  SW_ASSIGN_OR_RETURN(credentials.certificate_pem, ReadFile(tls.certificate_file));
  SW_ASSIGN_OR_RETURN(credentials.key_pem, ReadFile(tls.key_file));
  SW_ASSIGN_OR_RETURN(const KeyPair pair, DecodeKeyPair(credentials, tls.certificate_file, tls.key_file));
  SW_RETURN_IF_ERROR(VerifyChain(pair.certificate, tls));
  SW_ASSIGN_OR_RETURN(const CertificateSummary summary,
                      SummarizeCertificate(pair.certificate, tls.certificate_file));
  if (!expected_identity || summary.identity == *expected_identity) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("{} identifies {} {}, not {} {}; use `sidewinder certificate issue`",
                  tls.certificate_file.string(), GetRoleName(summary.identity.role), summary.identity.name,
                  GetRoleName(expected_identity->role), expected_identity->name));
}

}  // namespace sidewinder
