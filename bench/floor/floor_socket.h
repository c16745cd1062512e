#pragma once

#include <liburing.h>

#include <functional>
#include <vector>

#include "frontend/nbd/nbd_protocol.h"
#include "runtime/tls_record_layer.h"

namespace sidewinder::cpu_floor {

using Bytes = std::span<const uint8_t>;
using Completion = std::function<void(int result)>;
// Also frames requests and replies between hosts and servers, with the volume index in `flags`.
using Header = nbd::RequestHeader;

class Socket;

// Makes one system call per iteration.
class Ring {
 public:
  Ring();

  // `completion` must live until it has run.
  io_uring_sqe* AddEntry(Completion& completion);
  void ScheduleFlush(Socket& socket) { unflushed_sockets_.push_back(&socket); }
  [[noreturn]] void Run();

 private:
  io_uring ring_{};
  std::vector<Socket*> unflushed_sockets_;
};

// A stream of messages. Lives as long as the process, and is silent once its peer has closed it.
class Socket {
 public:
  using MessageHandler = std::function<void(Socket& socket, const Header& header, Bytes payload)>;

  // Only the received messages with `payload_command` have a payload.
  Socket(Ring& ring, int descriptor, bool is_encrypted, nbd::Command payload_command, MessageHandler handler);

  void SendMessage(Bytes header, Bytes payload);
  void FlushOutput();

 private:
  void StartReceive();
  void HandleInput(Bytes bytes);

  Ring& ring_;
  const int descriptor_;
  const std::unique_ptr<TlsRecordLayer> tls_;
  const nbd::Command payload_command_;
  const MessageHandler handler_;
  std::vector<uint8_t> receive_buffer_;
  std::string partial_input_;
  std::string queued_output_;
  std::string sent_output_;
  Completion receive_completion_;
  Completion send_completion_;
};

}  // namespace sidewinder::cpu_floor
