#include "runtime/socket_connection.h"

#include <sys/socket.h>

#include <array>

#include "base/status_macros.h"
#include "runtime/socket_error.h"
#include "runtime/tcp_socket.h"

namespace sidewinder {
namespace {

// Per direction and loop iteration. Fits the largest data frame with its header and TLS framing.
constexpr size_t kMaxTransferSize = 272 * kKiB;
constexpr size_t kMaxVectorCount = 1024;

// Used only within one Receive or Flush. Pages become resident when first used.
struct ScratchBuffers {
  std::array<uint8_t, kMaxTransferSize> input;
  std::array<uint8_t, kMaxTransferSize + TlsRecordLayer::kMaxExpansion> tls_output;
  std::array<iovec, kMaxVectorCount> vectors;
};

ScratchBuffers& GetScratchBuffers() {
  thread_local const auto buffers = std::make_unique_for_overwrite<ScratchBuffers>();
  return *buffers;
}

// Returns the number of bytes sent, which is 0 if the socket is full.
absl::StatusOr<size_t> SendVectors(const FileDescriptor& socket, std::span<iovec> vectors) {
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  constexpr int kFlags = MSG_DONTWAIT | MSG_NOSIGNAL;
  const ssize_t size = vectors.size() == 1
                           ? send(socket.get(), vectors[0].iov_base, vectors[0].iov_len, kFlags)
                           : sendmsg(socket.get(), &message, kFlags);
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  return CreateSocketError("send", errno);
}

}  // namespace

void SocketConnection::Establish(EstablishedSocket socket) {
  socket_ = std::move(socket);
  read_watcher_.emplace(loop_, socket_.descriptor.get(), Readiness::kReadable, [this] { Receive(); });
  write_watcher_.emplace(loop_, socket_.descriptor.get(), Readiness::kWritable, [this] { Flush(); });
  read_watcher_->SetEnabled(!is_receive_paused_);
  ScheduleFlush();
}

void SocketConnection::Close(absl::Status reason) {
  scope_.Reset();
  read_watcher_.reset();
  write_watcher_.reset();
  batching_suspension_.reset();
  const EstablishedSocket socket = std::exchange(socket_, {});
  receiver_->HandleClose(std::move(reason));
}

void SocketConnection::Send(Buffer buffer) {
  send_queue_.Append(std::move(buffer));
  ScheduleFlush();
}

void SocketConnection::SendCopy(std::span<const uint8_t> bytes) {
  send_queue_.AppendCopy(bytes);
  ScheduleFlush();
}

void SocketConnection::SetReceivePaused(bool paused) {
  is_receive_paused_ = paused;
  if (read_watcher_) read_watcher_->SetEnabled(!paused);
}

void SocketConnection::Receive() {
  ScratchBuffers& scratch = GetScratchBuffers();
  const size_t missing_size = receiver_->GetMissingByteCount();
  uint8_t* destination = socket_.tls || missing_size < EventLoop::kMaxBatchSize
                             ? nullptr
                             : receiver_->GetMissingByteDestination();
  const size_t max_size =
      std::min(missing_size + (destination == nullptr ? EventLoop::kMaxBatchSize : 0), kMaxTransferSize);
  if (destination == nullptr) destination = scratch.input.data();
  const ssize_t size = recv(socket_.descriptor.get(), destination, max_size, MSG_DONTWAIT);
  if (size < 0 && errno == EAGAIN) return;
  if (size <= 0) return Close(size == 0 ? CreatePeerClosedError() : CreateSocketError("recv", errno));
  has_unread_bytes_ = std::cmp_equal(size, max_size);
  RecordTransfer(size, has_unread_bytes_);
  const std::span<const uint8_t> bytes(destination, size);
  if (!socket_.tls) return receiver_->HandleBytes(bytes);

  const absl::StatusOr<std::span<uint8_t>> plaintext = socket_.tls->Decrypt(bytes, scratch.tls_output);
  if (!plaintext.ok()) return Close(plaintext.status());
  if (!plaintext->empty()) receiver_->HandleBytes(*plaintext);
}

// TCP's buffers grow to hold a whole batch. Those of a Unix socket stay at about 200 KB.
void SocketConnection::RecordTransfer(size_t byte_count, bool has_remainder) {
  if (socket_.is_unix_socket) loop_.RecordUnixSocketTransfer(byte_count);
  if (has_remainder) loop_.SkipBatchInterval();
}

void SocketConnection::ScheduleFlush() {
  if (is_flush_pending_ || !socket_.descriptor.IsOpen() || GetUnsentByteCount() == 0) return;
  is_flush_pending_ = true;
  loop_.PostFlush(scope_.Bind([this] { Flush(); }));
}

void SocketConnection::Flush() {
  const size_t previous_byte_count = GetUnsentByteCount();
  if (absl::Status status = socket_.tls ? SendCiphertext() : SendPlaintext(); !status.ok())
    return Close(std::move(status));
  is_flush_pending_ = GetUnsentByteCount() > 0;
  write_watcher_->SetEnabled(is_flush_pending_);
  batching_suspension_ = is_flush_pending_ && !socket_.is_unix_socket ? loop_.SuspendBatching() : nullptr;
  if (GetUnsentByteCount() >= previous_byte_count) return;
  const size_t sent_byte_count = previous_byte_count - GetUnsentByteCount();
  if (!socket_.is_unix_socket && send_window_.RecordSend(sent_byte_count, loop_.GetTime()))
    AdjustSendWindow(socket_.descriptor, send_window_, loop_.GetTime());
  RecordTransfer(sent_byte_count, is_flush_pending_);
  receiver_->HandleSendProgress();
}

absl::Status SocketConnection::SendPlaintext() {
  const absl::StatusOr<size_t> sent_size =
      SendVectors(socket_.descriptor, send_queue_.Gather(GetScratchBuffers().vectors, kMaxTransferSize));
  if (sent_size.ok()) send_queue_.Consume(*sent_size);
  return sent_size.status();
}

absl::Status SocketConnection::SendCiphertext() {
  std::span<uint8_t> ciphertext = unsent_ciphertext_.span();
  if (ciphertext.empty()) {
    ScratchBuffers& scratch = GetScratchBuffers();
    const std::span<iovec> plaintext = send_queue_.Gather(scratch.vectors, kMaxTransferSize);
    ciphertext = socket_.tls->Encrypt(plaintext, scratch.tls_output);
    for (const iovec& vector : plaintext) send_queue_.Consume(vector.iov_len);
  }
  iovec vector{ciphertext.data(), ciphertext.size()};
  SW_ASSIGN_OR_RETURN(size_t sent_size, SendVectors(socket_.descriptor, {&vector, 1}));
  const std::span<uint8_t> remainder = ciphertext.subspan(sent_size);
  unsent_ciphertext_ = unsent_ciphertext_.empty() || remainder.empty()
                           ? Buffer::CopyFrom(remainder)
                           : unsent_ciphertext_.Slice(sent_size, remainder.size());
  return absl::OkStatus();
}

std::unique_ptr<Connection> CreateSocketConnection(UringEventLoop& loop, EstablishedSocket socket) {
  auto connection = std::make_unique<SocketConnection>(loop);
  connection->Establish(std::move(socket));
  return connection;
}

std::unique_ptr<Connection> CreateSocketConnection(UringEventLoop& loop, FileDescriptor unix_socket) {
  return CreateSocketConnection(loop, {.descriptor = std::move(unix_socket), .is_unix_socket = true});
}

}  // namespace sidewinder
