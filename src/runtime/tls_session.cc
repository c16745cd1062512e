#include "runtime/tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <system_error>

#include "base/check.h"

namespace sidewinder {
namespace {

// Returns an empty string unless the subject has exactly one such attribute.
std::string GetSubjectAttribute(const X509* certificate, int attribute_id) {
  const X509_NAME* subject = X509_get_subject_name(certificate);
  const int index = X509_NAME_get_index_by_NID(subject, attribute_id, -1);
  if (index < 0 || X509_NAME_get_index_by_NID(subject, attribute_id, index) >= 0) return "";
  const ASN1_STRING* value = X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index));
  return {ASN1_STRING_get0_data(value), ASN1_STRING_get0_data(value) + ASN1_STRING_length(value)};
}

}  // namespace

std::string TakeOpenSslError() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::system_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "connection closed";
}

TlsSession::TlsSession(SSL_CTX& context, int socket, bool is_client) : ssl_(SSL_new(&context)) {
  SW_CHECK(ssl_ != nullptr && SSL_set_fd(ssl_, socket) == 1);
  is_client ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

TlsSession::StepResult TlsSession::GetStepResult(int return_value) const {
  const int error = SSL_get_error(ssl_, return_value);
  if (error == SSL_ERROR_NONE) return std::nullopt;
  if (error == SSL_ERROR_WANT_READ) return Readiness::kReadable;
  if (error == SSL_ERROR_WANT_WRITE) return Readiness::kWritable;
  const std::string message = "TLS: " + TakeOpenSslError();
  const auto verify_result = SSL_get_verify_result(ssl_);
  if (verify_result == X509_V_OK) return absl::UnavailableError(message);
  return absl::UnauthenticatedError(
      fmt::format("{}: {}", message, X509_verify_cert_error_string(verify_result)));
}

TlsSession::StepResult TlsSession::ContinueHandshake() { return GetStepResult(SSL_do_handshake(ssl_)); }

TlsSession::StepResult TlsSession::SendRecord(std::span<const uint8_t> bytes) {
  size_t size = 0;
  return GetStepResult(SSL_write_ex(ssl_, bytes.data(), bytes.size(), &size));
}

TlsSession::StepResult TlsSession::ReceiveRecord(std::span<uint8_t> bytes) {
  size_t size = 0;
  if (SSL_read_ex(ssl_, bytes.data(), bytes.size(), &size) != 1) return GetStepResult(0);
  size += SSL_pending(ssl_);
  if (size == bytes.size()) return std::nullopt;
  return absl::InvalidArgumentError(fmt::format("TLS record has size={}, expected {}", size, bytes.size()));
}

std::string TlsSession::GetPeerName() const {
  return GetSubjectAttribute(SSL_get0_peer_certificate(ssl_), NID_commonName);
}

std::string TlsSession::GetPeerRole() const {
  return GetSubjectAttribute(SSL_get0_peer_certificate(ssl_), NID_organizationalUnitName);
}

int TlsSession::ReadCiphertext(BIO* bio, char* data, size_t size, size_t* read_size) {
  std::span<const uint8_t>& input = static_cast<TlsSession*>(BIO_get_data(bio))->ciphertext_input_;
  if (input.empty()) return 0;
  *read_size = std::min(size, input.size());
  std::memcpy(data, input.data(), *read_size);
  input = input.subspan(*read_size);
  return 1;
}

int TlsSession::WriteCiphertext(BIO* bio, const char* data, size_t size, size_t* written_size) {
  std::span<uint8_t>& output = static_cast<TlsSession*>(BIO_get_data(bio))->ciphertext_output_;
  if (size > output.size()) return 0;  // An alert during Decrypt, which then fails.
  std::memcpy(output.data(), data, size);
  output = output.subspan(size);
  *written_size = size;
  return 1;
}

void TlsSession::DetachSocket() {
  static const BIO_METHOD* const kMethod = [] {
    BIO_METHOD* method = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "span");
    BIO_meth_set_read_ex(method, ReadCiphertext);
    BIO_meth_set_write_ex(method, WriteCiphertext);
    BIO_meth_set_ctrl(method,
                      [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return method;
  }();
  BIO* bio = BIO_new(kMethod);
  SW_CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_retry_read(bio);
  SSL_set_bio(ssl_, bio, bio);
}

absl::StatusOr<std::span<uint8_t>> TlsSession::Encrypt(std::span<const iovec> plaintext,
                                                       std::span<uint8_t> output) {
  ciphertext_output_ = output;
  std::array<uint8_t, SSL3_RT_MAX_PLAIN_LENGTH> record;
  size_t record_size = 0;
  bool is_ok = true;
  for (const iovec& vector : plaintext) {
    for (size_t offset = 0; offset < vector.iov_len;) {
      const size_t size = std::min(vector.iov_len - offset, record.size() - record_size);
      std::memcpy(&record[record_size], static_cast<uint8_t*>(vector.iov_base) + offset, size);
      offset += size;
      record_size += size;
      if (record_size == record.size() || &vector == &plaintext.back())
        is_ok &= SSL_write(ssl_, record.data(), static_cast<int>(std::exchange(record_size, 0))) > 0;
    }
  }
  const size_t unused_size = std::exchange(ciphertext_output_, {}).size();
  if (!is_ok) return absl::UnavailableError("TLS: " + TakeOpenSslError());
  return output.first(output.size() - unused_size);
}

absl::StatusOr<std::span<uint8_t>> TlsSession::Decrypt(std::span<const uint8_t> ciphertext,
                                                       std::span<uint8_t> output) {
  ciphertext_input_ = ciphertext;
  size_t total_size = 0;
  size_t size = 0;
  while (SSL_read_ex(ssl_, output.data() + total_size, output.size() - total_size, &size) == 1)
    total_size += size;
  if (const StepResult result = GetStepResult(0); !result.ok()) return result.status();
  return output.first(total_size);
}

}  // namespace sidewinder
