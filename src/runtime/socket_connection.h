#pragma once

#include <memory>

#include "base/network.h"
#include "runtime/file_descriptor.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

class TlsSession;

// A connected socket that has finished its handshake and belongs to no loop. May move between threads.
// Destroying it closes the connection.
class EstablishedSocket {
 public:
  // `tls_session` is null for plaintext.
  EstablishedSocket(FileDescriptor socket, std::unique_ptr<TlsSession> tls_session);
  EstablishedSocket(EstablishedSocket&&) noexcept;
  EstablishedSocket& operator=(EstablishedSocket&&) noexcept;
  ~EstablishedSocket();

 private:
  friend class SocketConnection;

  FileDescriptor socket_;
  std::unique_ptr<TlsSession> tls_session_;
};

// Both must be called on the thread of `loop`.
std::unique_ptr<Connection> CreateSocketConnection(UringEventLoop& loop, EstablishedSocket socket);
std::unique_ptr<Connection> CreateSocketConnection(UringEventLoop& loop, FileDescriptor socket);

}  // namespace sidewinder
