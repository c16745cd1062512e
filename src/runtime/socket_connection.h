#pragma once

#include <memory>
#include <optional>

#include "base/network.h"
#include "base/revocation_list.h"
#include "base/send_window.h"
#include "runtime/descriptor_watcher.h"
#include "runtime/file_descriptor.h"
#include "runtime/send_queue.h"
#include "runtime/tls_record_layer.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

// A connected socket that has finished its handshake and belongs to no loop. May move between threads.
// Destroying it closes the connection.
struct EstablishedSocket {
  FileDescriptor descriptor;
  std::unique_ptr<TlsRecordLayer> tls;  // Null for plaintext.
  bool is_unix_socket = false;
  // Shuts `descriptor` down when the peer is revoked, so it must be destroyed first.
  RevocationList::Watch revocation_watch;
};

// A Connection over a stream socket. Transfers a bounded number of bytes per loop iteration, so that a busy
// connection cannot starve others. Uses buffers shared by its thread, so that an idle one holds none.
class SocketConnection : public Connection {
 public:
  // Queues output until Establish.
  explicit SocketConnection(UringEventLoop& loop) : loop_(loop) {}

  void Establish(EstablishedSocket socket);
  // Calls the receiver, which may destroy the connection. The descriptor stays open during that call.
  void Close(absl::Status reason);

  void SetReceiver(Receiver* receiver) final { receiver_ = receiver; }
  void Send(Buffer buffer) final;
  void SendCopy(std::span<const uint8_t> bytes) final;
  size_t GetUnsentByteCount() const final { return send_queue_.GetByteCount() + unsent_ciphertext_.size(); }
  void SetReceivePaused(bool paused) final;
  bool HasUnreadBytes() const final { return has_unread_bytes_; }

 private:
  void Receive();
  void RecordTransfer(size_t byte_count, bool has_remainder);
  void ScheduleFlush();
  void Flush();
  absl::Status SendPlaintext();
  absl::Status SendCiphertext();

  UringEventLoop& loop_;
  Receiver* receiver_ = nullptr;
  EstablishedSocket socket_;
  std::optional<DescriptorWatcher> read_watcher_;
  std::optional<DescriptorWatcher> write_watcher_;
  SendQueue send_queue_;
  SendWindow send_window_;
  Buffer unsent_ciphertext_;
  bool is_receive_paused_ = false;
  bool has_unread_bytes_ = false;
  bool is_flush_pending_ = false;  // Posted to the loop, or waiting for `write_watcher_`.
  // While the send window is full, since a sleep would add to the round trip that limits the bandwidth.
  std::shared_ptr<const void> batching_suspension_;
  CallbackScope scope_;
};

// Both must be called on the thread of `loop`.
std::unique_ptr<Connection> CreateSocketConnection(UringEventLoop& loop, EstablishedSocket socket);
std::unique_ptr<Connection> CreateSocketConnection(UringEventLoop& loop, FileDescriptor unix_socket);

}  // namespace sidewinder
