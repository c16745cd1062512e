#include "runtime/handshake.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include "absl/strings/escaping.h"
#include "base/status_macros.h"
#include "runtime/socket_error.h"

namespace sidewinder {
namespace {

// The first bytes that a client sends, little-endian. With TLS they form one record without padding.
struct Preamble {
  static constexpr uint64_t kMagic = 0x3141'5441'445F'5753;  // "SW_DATA1"

  uint64_t magic = 0;
  DiskId disk_id = 0;
};

}  // namespace

Handshake::Handshake(UringEventLoop& loop, FileDescriptor socket, TlsContext* tls_context,
                     std::optional<DiskEndpoint> endpoint, ResultCallback<HandshakeResult> callback)
    : result_{.socket = {.descriptor = std::move(socket)}},
      tls_context_(tls_context),
      endpoint_(std::move(endpoint)),
      callback_(std::move(callback)),
      read_watcher_(loop, GetDescriptor(), Readiness::kReadable, [this] { HandleReadiness(); }),
      write_watcher_(loop, GetDescriptor(), Readiness::kWritable, [this] { HandleReadiness(); }) {
  (IsClient() ? write_watcher_ : read_watcher_).SetEnabled(true);
}

void Handshake::HandleReadiness() {
  const StepResult step = Continue();
  const std::optional<Readiness> awaited_readiness = step.value_or(std::nullopt);
  read_watcher_.SetEnabled(awaited_readiness == Readiness::kReadable);
  write_watcher_.SetEnabled(awaited_readiness == Readiness::kWritable);
  if (awaited_readiness) return;
  ResultCallback<HandshakeResult> callback = std::move(callback_);
  step.ok() ? callback(std::move(result_)) : callback(step.status());
}

Handshake::StepResult Handshake::Continue() {
  int error_number = 0;
  socklen_t length = sizeof(error_number);
  getsockopt(GetDescriptor(), SOL_SOCKET, SO_ERROR, &error_number, &length);
  if (error_number != 0) return CreateSocketError("connect", error_number);
  if (StepResult step = ContinueTls(); !step.ok() || step->has_value()) return step;
  if (preamble_bytes_.empty()) PreparePreamble();
  if (StepResult step = TransferPreamble(); !step.ok() || step->has_value()) return step;
  if (!IsClient()) SW_RETURN_IF_ERROR(ParsePreamble());
  return std::nullopt;
}

Handshake::StepResult Handshake::ContinueTls() {
  if (tls_context_ == nullptr || result_.socket.tls) return std::nullopt;
  if (!tls_session_)
    tls_session_ =
        tls_context_->CreateSession(GetDescriptor(), IsClient(), IsClient() ? endpoint_->server : "");
  if (StepResult step = tls_session_->ContinueHandshake(); !step.ok() || step->has_value()) return step;
  const PeerCertificate peer = tls_session_->GetPeer();
  SW_RETURN_IF_ERROR(AuthorizePeer(peer));
  tls_session_->StoreResumptionKey();
  result_.peer_name = peer.name;
  result_.socket.revocation_watch = GetRevocationList().WatchPeer(
      peer, [descriptor = GetDescriptor()] { shutdown(descriptor, SHUT_RDWR); });
  result_.socket.tls = tls_session_->TakeRecordLayer();
  return std::nullopt;
}

absl::Status Handshake::AuthorizePeer(const PeerCertificate& peer) const {
  SW_RETURN_IF_ERROR(CheckNotRevoked(peer));
  const std::string& name = peer.name;
  const std::string& role = peer.role;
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

void Handshake::PreparePreamble() {
  preamble_bytes_.resize(sizeof(Preamble) + (result_.socket.tls ? TlsRecordLayer::kRecordOverhead : 0));
  if (!IsClient()) return;
  Preamble preamble{Preamble::kMagic, endpoint_->disk_id};
  if (result_.socket.tls) {
    result_.socket.tls->Encrypt(std::array{iovec{&preamble, sizeof(preamble)}}, preamble_bytes_);
  } else {
    std::memcpy(preamble_bytes_.data(), &preamble, sizeof(preamble));
  }
}

Handshake::StepResult Handshake::TransferPreamble() {
  while (preamble_offset_ < preamble_bytes_.size()) {
    const std::span<uint8_t> bytes = std::span(preamble_bytes_).subspan(preamble_offset_);
    const ssize_t size = IsClient() ? send(GetDescriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL)
                                    : recv(GetDescriptor(), bytes.data(), bytes.size(), 0);
    if (size < 0 && errno == EAGAIN) return IsClient() ? Readiness::kWritable : Readiness::kReadable;
    if (size <= 0) return size == 0 ? CreatePeerClosedError() : CreateSocketError("preamble", errno);
    preamble_offset_ += size;
  }
  return std::nullopt;
}

absl::Status Handshake::ParsePreamble() {
  std::span<uint8_t> bytes = preamble_bytes_;
  std::vector<uint8_t> plaintext(bytes.size());
  if (result_.socket.tls) {
    SW_ASSIGN_OR_RETURN(bytes, result_.socket.tls->Decrypt(bytes, plaintext));
  }
  Preamble preamble;
  if (bytes.size() == sizeof(preamble)) std::memcpy(&preamble, bytes.data(), bytes.size());
  result_.disk_id = preamble.disk_id;
  if (preamble.magic == Preamble::kMagic) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("preamble has magic={:#x}, expected {:#x}; check that both nodes use the same transport",
                  preamble.magic, Preamble::kMagic));
}

absl::Status CreateHandshakeTimeoutError(Duration timeout) {
  return absl::DeadlineExceededError(fmt::format("handshake_timeout={}ms expired", ToMilliseconds(timeout)));
}

}  // namespace sidewinder
