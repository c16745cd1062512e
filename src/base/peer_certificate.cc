#include "base/peer_certificate.h"

#include <fmt/format.h>
#include <openssl/x509.h>

#include <array>

#include "base/check.h"

namespace sidewinder {
namespace {

std::string GetSubjectAttribute(const X509& certificate, int attribute_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, attribute_id, index) >= 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {ASN1_STRING_get0_data(value), ASN1_STRING_get0_data(value) + ASN1_STRING_length(value)};
}

}  // namespace

PeerCertificate DescribeCertificate(const X509& certificate) {
  std::array<uint8_t, SHA256_DIGEST_LENGTH> digest{};
  SW_CHECK(X509_pubkey_digest(&certificate, EVP_sha256(), digest.data(), nullptr) == 1);
  return {GetSubjectAttribute(certificate, NID_commonName),
          GetSubjectAttribute(certificate, NID_organizationalUnitName),
          fmt::format("{:02x}", fmt::join(digest, ""))};
}

}  // namespace sidewinder
