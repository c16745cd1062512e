#include "bench/floor/floor_socket.h"

#include <cstring>

#include "base/check.h"

namespace sidewinder::cpu_floor {
namespace {

constexpr size_t kReceiveSize = 256 * kKiB;
constexpr size_t kMaxMessageSize = 2 * kMiB;

void AppendBytes(Bytes bytes, std::string& output) {
  output.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

}  // namespace

Ring::Ring() {
  SW_CHECK(io_uring_queue_init(256, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN) == 0);
}

io_uring_sqe* Ring::AddEntry(Completion& completion) {
  while (io_uring_sq_space_left(&ring_) == 0) io_uring_submit(&ring_);
  io_uring_sqe* entry = io_uring_get_sqe(&ring_);
  io_uring_sqe_set_data(entry, &completion);
  return entry;
}

void Ring::Run() {
  while (true) {
    io_uring_submit_and_wait(&ring_, 1);
    for (io_uring_cqe* entry = nullptr; io_uring_peek_cqe(&ring_, &entry) == 0;
         io_uring_cqe_seen(&ring_, entry))
      (*static_cast<Completion*>(io_uring_cqe_get_data(entry)))(entry->res);
    for (Socket* socket : unflushed_sockets_) socket->FlushOutput();
    unflushed_sockets_.clear();
  }
}

Socket::Socket(Ring& ring, int descriptor, bool is_encrypted, nbd::Command payload_command,
               MessageHandler handler)
    : ring_(ring),
      descriptor_(descriptor),
      tls_(is_encrypted ? std::make_unique<TlsRecordLayer>(TrafficSecret{}, TrafficSecret{}) : nullptr),
      payload_command_(payload_command),
      handler_(std::move(handler)),
      receive_buffer_(kReceiveSize) {
  receive_completion_ = [this](int size) {
    if (size <= 0) return;
    HandleInput(Bytes(receive_buffer_).first(size));
    StartReceive();
  };
  send_completion_ = [this](int /*size*/) {
    sent_output_.clear();
    ring_.ScheduleFlush(*this);
  };
  StartReceive();
}

void Socket::StartReceive() {
  io_uring_prep_recv(ring_.AddEntry(receive_completion_), descriptor_, receive_buffer_.data(), kReceiveSize,
                     0);
}

void Socket::HandleInput(Bytes bytes) {
  thread_local std::vector<uint8_t> plaintext(kReceiveSize + TlsRecordLayer::kMaxExpansion);
  if (tls_) bytes = tls_->Decrypt(bytes, plaintext).value();
  const bool continues_message = !partial_input_.empty();
  if (continues_message) {
    AppendBytes(bytes, partial_input_);
    bytes = nbd::AsBytes(std::string_view(partial_input_));
  }
  for (Header header; bytes.size() >= sizeof(header);) {
    std::memcpy(&header, bytes.data(), sizeof(header));
    const size_t payload_size = header.command == payload_command_ ? uint32_t{header.length} : 0;
    if (bytes.size() < sizeof(header) + payload_size) break;
    handler_(*this, header, bytes.subspan(sizeof(header), payload_size));
    bytes = bytes.subspan(sizeof(header) + payload_size);
  }
  if (!continues_message) return AppendBytes(bytes, partial_input_);
  partial_input_.erase(0, partial_input_.size() - bytes.size());
}

void Socket::SendMessage(Bytes header, Bytes payload) {
  if (queued_output_.empty()) ring_.ScheduleFlush(*this);
  if (!tls_) {
    AppendBytes(header, queued_output_);
    return AppendBytes(payload, queued_output_);
  }
  thread_local std::vector<uint8_t> ciphertext(kMaxMessageSize);
  const iovec vectors[] = {{const_cast<uint8_t*>(header.data()), header.size()},
                           {const_cast<uint8_t*>(payload.data()), payload.size()}};
  AppendBytes(tls_->Encrypt(vectors, ciphertext), queued_output_);
}

void Socket::FlushOutput() {
  if (!sent_output_.empty() || queued_output_.empty()) return;
  sent_output_.swap(queued_output_);
  io_uring_prep_send(ring_.AddEntry(send_completion_), descriptor_, sent_output_.data(), sent_output_.size(),
                     MSG_WAITALL | MSG_NOSIGNAL);
}

}  // namespace sidewinder::cpu_floor
