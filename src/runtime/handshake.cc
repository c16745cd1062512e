#include "runtime/handshake.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include "absl/strings/escaping.h"
#include "base/status_macros.h"
#include "runtime/socket_error.h"

namespace sidewinder {

Handshake::Handshake(UringEventLoop& loop, FileDescriptor socket, TlsContext* tls_context,
                     std::optional<DiskEndpoint> endpoint, ResultCallback<HandshakeResult> callback)
    : socket_(std::move(socket)),
      tls_context_(tls_context),
      endpoint_(std::move(endpoint)),
      callback_(std::move(callback)),
      read_watcher_(loop, socket_.get(), Readiness::kReadable, [this] { HandleReadiness(); }),
      write_watcher_(loop, socket_.get(), Readiness::kWritable, [this] { HandleReadiness(); }) {
  if (IsClient()) preamble_.disk_id = endpoint_->disk_id;
  (IsClient() ? write_watcher_ : read_watcher_).SetEnabled(true);
}

void Handshake::HandleReadiness() {
  const StepResult step = Continue();
  const std::optional<Readiness> awaited_readiness = step.value_or(std::nullopt);
  read_watcher_.SetEnabled(awaited_readiness == Readiness::kReadable);
  write_watcher_.SetEnabled(awaited_readiness == Readiness::kWritable);
  if (awaited_readiness) return;

  ResultCallback<HandshakeResult> callback = std::move(callback_);
  if (!step.ok()) return callback(step.status());
  if (preamble_.magic != ConnectionPreamble::kMagic) {
    return callback(absl::InvalidArgumentError(
        fmt::format("preamble has magic={:#x}, expected {:#x}; check that both nodes use the same transport",
                    preamble_.magic, ConnectionPreamble::kMagic)));
  }
  HandshakeResult result{.socket = {.descriptor = std::move(socket_)}, .disk_id = preamble_.disk_id};
  if (tls_session_) {
    result.peer_name = tls_session_->GetPeerName();
    tls_session_->DetachSocket();
    result.socket.tls = std::move(tls_session_);
  }
  callback(std::move(result));
}

Handshake::StepResult Handshake::Continue() {
  int error_number = 0;
  socklen_t length = sizeof(error_number);
  getsockopt(socket_.get(), SOL_SOCKET, SO_ERROR, &error_number, &length);
  if (error_number != 0) return CreateSocketError("connect", error_number);
  return tls_context_ != nullptr ? ContinueTls() : ContinuePlaintext();
}

Handshake::StepResult Handshake::ContinueTls() {
  if (!tls_session_) tls_session_ = tls_context_->CreateSession(socket_.get(), IsClient());
  if (StepResult step = tls_session_->ContinueHandshake(); !step.ok() || step->has_value()) return step;
  SW_RETURN_IF_ERROR(AuthorizePeer());
  return IsClient() ? tls_session_->SendRecord(GetPreambleBytes())
                    : tls_session_->ReceiveRecord(GetPreambleBytes());
}

Handshake::StepResult Handshake::ContinuePlaintext() {
  while (preamble_offset_ < sizeof(preamble_)) {
    const std::span<uint8_t> bytes = GetPreambleBytes().subspan(preamble_offset_);
    const ssize_t size = IsClient() ? send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL)
                                    : recv(socket_.get(), bytes.data(), bytes.size(), 0);
    if (size < 0 && errno == EAGAIN) return IsClient() ? Readiness::kWritable : Readiness::kReadable;
    if (size <= 0) return size == 0 ? CreatePeerClosedError() : CreateSocketError("preamble", errno);
    preamble_offset_ += size;
  }
  return std::nullopt;
}

absl::Status Handshake::AuthorizePeer() const {
  const std::string name = tls_session_->GetPeerName();
  const std::string role = tls_session_->GetPeerRole();
  const std::string expected_role = IsClient() ? "server" : "host";
  if (role != expected_role) {
    return absl::PermissionDeniedError(fmt::format("certificate of peer '{}' has role='{}', expected '{}'",
                                                   absl::CEscape(name), absl::CEscape(role), expected_role));
  }
  if (IsClient() && name != endpoint_->server) {
    return absl::PermissionDeniedError(
        fmt::format("peer certificate has name='{}', expected '{}'", absl::CEscape(name), endpoint_->server));
  }
  return name.empty() ? absl::PermissionDeniedError("peer certificate has no name") : absl::OkStatus();
}

std::span<uint8_t> Handshake::GetPreambleBytes() {
  return {reinterpret_cast<uint8_t*>(&preamble_), sizeof(preamble_)};
}

absl::Status CreateHandshakeTimeoutError(Duration timeout) {
  return absl::DeadlineExceededError(fmt::format("handshake_timeout={}ms expired", ToMilliseconds(timeout)));
}

}  // namespace sidewinder
