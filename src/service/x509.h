#pragma once

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>

#include "service/certificates.h"

// Owning pointers and decoders for OpenSSL's objects. Each `source` names the input in an error message.
namespace sidewinder {

template <auto Free>
struct OpenSslDeleter {
  void operator()(auto* object) const { Free(object); }
};
template <typename Object, auto Free>
using Owned = std::unique_ptr<Object, OpenSslDeleter<Free>>;
using Bio = Owned<BIO, BIO_free>;
using Certificate = Owned<X509, X509_free>;
using Key = Owned<EVP_PKEY, EVP_PKEY_free>;
using TrustStore = Owned<X509_STORE, X509_STORE_free>;

struct KeyPair {
  Certificate certificate;
  Key key;
};

absl::StatusOr<Certificate> DecodeCertificate(const std::string& pem, const std::string& source);
std::string EncodeCertificate(const Certificate& certificate);
absl::StatusOr<KeyPair> DecodeKeyPair(const Credentials& credentials, const std::string& certificate_source,
                                      const std::string& key_source);
Credentials EncodeKeyPair(const KeyPair& pair);

absl::StatusOr<KeyPair> ReadKeyPair(const TlsConfig& tls);
// `ca_file` may hold several certificates.
absl::StatusOr<TrustStore> ReadTrustStore(const std::filesystem::path& ca_file);
// The error's message is OpenSSL's reason alone.
absl::Status VerifyChain(const Certificate& certificate, X509_STORE& store);

}  // namespace sidewinder
