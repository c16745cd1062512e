#include "service/x509.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/status_macros.h"
#include "service/files.h"

namespace sidewinder {
namespace {

std::string GetContent(const Bio& output) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(output.get(), &data);
  return {data, size};
}

}  // namespace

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

absl::StatusOr<KeyPair> ReadKeyPair(const TlsConfig& tls) {
  Credentials credentials;
  SW_ASSIGN_OR_RETURN(credentials.certificate_pem, ReadFile(tls.certificate_file));
  SW_ASSIGN_OR_RETURN(credentials.key_pem, ReadFile(tls.key_file));
  return DecodeKeyPair(credentials, tls.certificate_file, tls.key_file);
}

absl::StatusOr<TrustStore> ReadTrustStore(const std::filesystem::path& ca_file) {
  SW_RETURN_IF_ERROR(ReadFile(ca_file).status());
  TrustStore store(X509_STORE_new());
  if (X509_STORE_load_file(store.get(), ca_file.c_str()) != 1) {
    return absl::InvalidArgumentError(ca_file.string() + " is not a PEM certificate");
  }
  return store;
}

absl::Status VerifyChain(const Certificate& certificate, X509_STORE& store) {
  const Owned<X509_STORE_CTX, X509_STORE_CTX_free> context(X509_STORE_CTX_new());
  SW_CHECK(X509_STORE_CTX_init(context.get(), &store, certificate.get(), nullptr) == 1);
  if (X509_verify_cert(context.get()) == 1) return absl::OkStatus();
  return absl::InvalidArgumentError(X509_verify_cert_error_string(X509_STORE_CTX_get_error(context.get())));
}

}  // namespace sidewinder
