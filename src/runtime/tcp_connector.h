#pragma once

#include <memory>

#include "base/network.h"
#include "runtime/transport_options.h"
#include "runtime/uring_event_loop.h"

namespace sidewinder {

// The client side of the data transport; one per process. Resolves names and runs handshakes concurrently on
// its own threads. With TLS, the peer must have the role "server" and the name in DiskEndpoint::server.
class TcpConnector {
 public:
  static absl::StatusOr<std::unique_ptr<TcpConnector>> Start(const TransportOptions& options);
  virtual ~TcpConnector() = default;

  // Thread-safe. The network belongs to `loop`. It and its connections must not outlive the connector.
  virtual std::unique_ptr<Network> CreateNetwork(UringEventLoop& loop) = 0;
};

}  // namespace sidewinder
