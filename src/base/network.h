#pragma once

#include <memory>
#include <span>
#include <string>

#include "base/buffer.h"
#include "base/time.h"
#include "base/types.h"

namespace sidewinder {

// An ordered byte stream that belongs to one event loop. Destroying it closes it and may discard unsent
// bytes; that is allowed inside a Receiver method. No method calls the receiver synchronously.
class Connection {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // `bytes` is valid only during the call and must be consumed in full.
    virtual void HandleBytes(std::span<const uint8_t> bytes) = 0;
    // Returns how many bytes complete the current message. The connection may deliver them in one call.
    virtual size_t GetMissingByteCount() const { return 0; }
    // Optional. Returns where HandleBytes would copy those bytes. The connection may receive them there, and
    // then passes that location.
    virtual uint8_t* GetMissingByteDestination() { return nullptr; }
    // GetUnsentByteCount() has decreased.
    virtual void HandleSendProgress() {}
    // The last call. `reason` is never OK.
    virtual void HandleClose(absl::Status reason) = 0;
  };

  virtual ~Connection() = default;

  // Must be called before control returns to the event loop.
  virtual void SetReceiver(Receiver* receiver) = 0;

  // Both queue without a bound; all bytes queued in one loop iteration are sent together.
  virtual void Send(Buffer buffer) = 0;
  virtual void SendCopy(std::span<const uint8_t> bytes) = 0;
  virtual size_t GetUnsentByteCount() const = 0;

  // While paused, HandleBytes is not called and the peer sees back-pressure.
  virtual void SetReceivePaused(bool paused) = 0;
  // True inside HandleBytes if its bytes filled the receive buffer, so that more have probably arrived.
  virtual bool HasUnreadBytes() const { return false; }

  // Returns when the handshake of a client's connection finished or, until then, any handshake with the same
  // address. The handshakes of one process wait for each other, which is no silence of the peer.
  virtual MonotonicTime GetHandshakeProgressTime() const { return {}; }
};

// One disk of one server. The transport routes the connection to the server thread that owns `disk_id`.
struct DiskEndpoint {
  std::string address;  // HOST:PORT
  std::string server;   // The node name that the server's certificate must carry.
  DiskId disk_id = 0;

  bool operator==(const DiskEndpoint&) const = default;
};

class Network {
 public:
  virtual ~Network() = default;

  // Returns at once. Bytes are queued until the peer is authenticated; a failure arrives through HandleClose.
  // An unreachable peer may give no event at all, so the caller needs its own timeout.
  virtual std::unique_ptr<Connection> Connect(const DiskEndpoint& endpoint) = 0;
};

}  // namespace sidewinder
