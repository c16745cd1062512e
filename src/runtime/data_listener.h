#pragma once

#include <functional>
#include <memory>
#include <string>

#include "runtime/socket_connection.h"
#include "runtime/transport_options.h"

namespace sidewinder {

struct PeerIdentity {
  std::string node_name;  // From the certificate. Empty in plaintext.
  std::string address;    // IP:PORT
};

// The server side of the data transport. Accepts TCP connections and runs their handshakes concurrently on
// its own threads. With TLS, the peer must have the role "host".
class DataListener {
 public:
  // Runs on several listener threads at once and must not block. Move `socket` to the loop that owns the disk
  // and call CreateSocketConnection there. `disk_id` is untrusted.
  using AcceptCallback = std::function<void(DiskId disk_id, PeerIdentity peer, EstablishedSocket socket)>;

  // `address` is HOST:PORT. Port 0 selects a free port.
  static absl::StatusOr<std::unique_ptr<DataListener>> Listen(const std::string& address,
                                                              const TransportOptions& options,
                                                              AcceptCallback callback);
  // Blocks until no callback is running.
  virtual ~DataListener() = default;

  virtual uint16_t GetPort() const = 0;
};

}  // namespace sidewinder
