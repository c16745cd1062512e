#pragma once

#include <openssl/types.h>

#include <string>

namespace sidewinder {

// What a certificate states. A field is empty unless the subject has exactly one such attribute.
struct PeerCertificate {
  std::string name;    // CN
  std::string role;    // OU
  std::string key_id;  // SHA-256 of the public key, in hexadecimal. A renewal keeps it.
};

PeerCertificate DescribeCertificate(const X509& certificate);

}  // namespace sidewinder
