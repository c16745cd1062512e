#include "runtime/tls_session.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <chrono>
#include <system_error>

#include "absl/strings/str_split.h"
#include "base/check.h"

namespace sidewinder {
namespace {

// A resumed handshake verifies no certificate, so none may expire while its key can still be used.
bool IsChainValidForKeyLifetime(const SSL& ssl) {
  time_t key_expiry_time = std::chrono::system_clock::to_time_t(std::chrono::system_clock::now()) +
                           ResumptionCache::kKeyLifetime / 1s + 1;
  const STACK_OF(X509)* const chain = SSL_get0_verified_chain(&ssl);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    if (X509_cmp_time(X509_get0_notAfter(sk_X509_value(chain, index)), &key_expiry_time) <= 0) return false;
  }
  return true;
}

}  // namespace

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
  // It may also allow a resumption without a key exchange, which has no forward secrecy.
  SSL_CTX_clear_options(&context, SSL_OP_ALLOW_NO_DHE_KEX);
  SSL_CTX_set_keylog_callback(&context, StoreSecret);
}

TlsSession::TlsSession(SSL_CTX& context, int socket, bool is_client, Resumption resumption)
    : ssl_(SSL_new(&context)), resumption_(std::move(resumption)) {
  SW_CHECK(ssl_ != nullptr && SSL_set_fd(ssl_, socket) == 1 && SSL_set_app_data(ssl_, this) == 1);
  is_client ? SSL_set_connect_state(ssl_) : SSL_set_accept_state(ssl_);
  if (resumption_.cache == nullptr) return;
  if (is_client) {
    SSL_set_psk_use_session_callback(ssl_, OfferKey);
  } else {
    // A server that verifies its clients resumes nothing without a context.
    constexpr uint8_t kSessionContext = 1;
    SW_CHECK(SSL_set_session_id_context(ssl_, &kSessionContext, 1) == 1);
    SSL_set_psk_find_session_callback(ssl_, AcceptKey);
  }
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

bool TlsSession::IsResumed() const { return SSL_session_reused(ssl_) == 1; }

PeerCertificate TlsSession::GetPeer() const {
  if (!IsResumed()) return DescribeCertificate(*SSL_get0_peer_certificate(ssl_));
  SW_CHECK(key_ != nullptr);  // No node issues tickets.
  return key_->peer;
}

void TlsSession::StoreResumptionKey() {
  if (resumption_.cache == nullptr || IsResumed() || !IsChainValidForKeyLifetime(*ssl_)) return;
  constexpr std::string_view kLabel = "EXPERIMENTAL sidewinder resumption";
  ResumptionKey key{.peer = GetPeer()};
  std::array<uint8_t, 2 * sizeof(key.secret)> bytes{};
  SW_CHECK(SSL_export_keying_material(ssl_, bytes.data(), bytes.size(), kLabel.data(), kLabel.size(), nullptr,
                                      0, /*use_context=*/0) == 1);
  std::copy_n(bytes.begin(), key.secret.size(), key.secret.begin());
  key.identity.assign(bytes.begin() + key.secret.size(), bytes.end());
  const std::string name = GetKeyName(key.identity);
  resumption_.cache->StoreKey(name, std::move(key), key_.get(), std::chrono::steady_clock::now());
}

std::string TlsSession::GetKeyName(std::string_view identity) const {
  return SSL_is_server(ssl_)
             ? fmt::format("{}identity={}", resumption_.credentials_version, identity)
             : fmt::format("{}server={}", resumption_.credentials_version, resumption_.server_name);
}

SSL_SESSION* TlsSession::LoadKey(std::string_view identity) {
  auto key = resumption_.cache->FindKey(GetKeyName(identity), std::chrono::steady_clock::now());
  if (key == nullptr) return nullptr;
  key_ = std::move(key);
  constexpr uint8_t kCipherSuiteId[] = {0x13, 0x01};  // TLS_AES_128_GCM_SHA256.
  SSL_SESSION* session = SSL_SESSION_new();
  SW_CHECK(session != nullptr &&
           SSL_SESSION_set1_master_key(session, key_->secret.data(), key_->secret.size()) == 1 &&
           SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl_, kCipherSuiteId)) == 1 &&
           SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1);
  return session;
}

int TlsSession::OfferKey(SSL* ssl, const EVP_MD* /*digest*/, const uint8_t** identity, size_t* size,
                         SSL_SESSION** output) {
  TlsSession& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  *output = session.LoadKey({});
  if (*output != nullptr) {
    *identity = reinterpret_cast<const uint8_t*>(session.key_->identity.data());
    *size = session.key_->identity.size();
  }
  return 1;
}

// OpenSSL selects the first identity that has a key, and fails unless the client proves that key.
int TlsSession::AcceptKey(SSL* ssl, const uint8_t* identity, size_t size, SSL_SESSION** output) {
  *output = static_cast<TlsSession*>(SSL_get_app_data(ssl))
                ->LoadKey({reinterpret_cast<const char*>(identity), size});
  return 1;
}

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
