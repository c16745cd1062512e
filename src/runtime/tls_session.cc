#include "runtime/tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <system_error>

#include "absl/strings/str_split.h"
#include "base/check.h"

namespace sidewinder {

std::string TakeOpenSslError() {
  const auto error = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(error)) return std::system_category().message(ERR_GET_REASON(error));
  const char* reason = ERR_reason_error_string(error);
  return reason != nullptr ? reason : "connection closed";
}

void TlsSession::ConfigureContext(SSL_CTX& context) {
  SW_CHECK(SSL_CTX_set_min_proto_version(&context, TLS1_3_VERSION) == 1);
  SW_CHECK(SSL_CTX_set_max_proto_version(&context, TLS1_3_VERSION) == 1);
  SW_CHECK(SSL_CTX_set_ciphersuites(&context, "TLS_AES_128_GCM_SHA256") == 1);
  // A session ticket would use the first nonces of the traffic key.
  SW_CHECK(SSL_CTX_set_num_tickets(&context, 0) == 1);
  // The system configuration may enable kernel TLS, which would encrypt again with the same key and nonces.
  SSL_CTX_clear_options(&context, SSL_OP_ENABLE_KTLS);
  SSL_CTX_set_keylog_callback(&context, StoreSecret);
}

TlsSession::TlsSession(SSL_CTX& context, int socket, bool is_client) : ssl_(SSL_new(&context)) {
  SW_CHECK(ssl_ != nullptr && SSL_set_fd(ssl_, socket) == 1 && SSL_set_app_data(ssl_, this) == 1);
  is_client ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

TlsSession::StepResult TlsSession::ContinueHandshake() {
  const int error = SSL_get_error(ssl_, SSL_do_handshake(ssl_));
  if (error == SSL_ERROR_NONE) return std::nullopt;
  if (error == SSL_ERROR_WANT_READ) return Readiness::kReadable;
  if (error == SSL_ERROR_WANT_WRITE) return Readiness::kWritable;
  const std::string message = "TLS: " + TakeOpenSslError();
  const auto verify_result = SSL_get_verify_result(ssl_);
  if (verify_result == X509_V_OK) return absl::UnavailableError(message);
  return absl::UnauthenticatedError(
      fmt::format("{}: {}", message, X509_verify_cert_error_string(verify_result)));
}

PeerCertificate TlsSession::GetPeer() const { return DescribeCertificate(*SSL_get0_peer_certificate(ssl_)); }

// The line is "LABEL CLIENT_RANDOM SECRET", with the last two in hexadecimal.
void TlsSession::StoreSecret(const SSL* ssl, const char* key_log_line) {
  const std::vector<std::string> fields = absl::StrSplit(key_log_line, ' ');
  const bool is_client_secret = fields.front() == "CLIENT_TRAFFIC_SECRET_0";
  if (!is_client_secret && fields.front() != "SERVER_TRAFFIC_SECRET_0") return;
  TlsSession& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  TrafficSecret& secret = (is_client_secret ? session.client_secret_ : session.server_secret_).emplace();
  size_t size = 0;
  SW_CHECK(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size, fields.back().c_str(), '\0') == 1);
  SW_CHECK(size == secret.size());
}

std::unique_ptr<TlsRecordLayer> TlsSession::TakeRecordLayer(uint64_t records_per_key) {
  SW_CHECK(SSL_is_init_finished(ssl_) && client_secret_ && server_secret_);
  TrafficSecret send_secret = *std::exchange(client_secret_, std::nullopt);
  TrafficSecret receive_secret = *std::exchange(server_secret_, std::nullopt);
  if (SSL_is_server(ssl_)) std::swap(send_secret, receive_secret);
  return std::make_unique<TlsRecordLayer>(send_secret, receive_secret, records_per_key);
}

}  // namespace sidewinder
