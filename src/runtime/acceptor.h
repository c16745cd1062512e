#pragma once

#include "runtime/descriptor_watcher.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// Passes each connection of a non-blocking listening socket to a callback, as a non-blocking socket.
class Acceptor {
 public:
  // Must not destroy the acceptor.
  using Callback = absl::AnyInvocable<void(FileDescriptor socket)>;

  Acceptor(UringEventLoop& loop, FileDescriptor listening_socket, Callback callback);

 private:
  void AcceptConnections();

  const FileDescriptor listening_socket_;
  Callback callback_;
  DescriptorWatcher watcher_;
  Timer retry_timer_;
};

}  // namespace sidewinder
