#pragma once

#include <memory>

#include "base/message_assembler.h"
#include "base/network.h"
#include "protocol/frame.h"

namespace sidewinder {

// Sends and receives validated frames on a connection. A handler may destroy the channel.
class FrameChannel final : private Connection::Receiver {
 public:
  class Handler {
   public:
    virtual ~Handler() = default;
    // Precedes the HandleFrame of the same frame. Must not destroy the channel.
    virtual void HandleHeader(const FrameHeader& /*header*/) {}
    virtual void HandleFrame(Frame frame) = 0;
    virtual void HandleSendProgress() {}
    // The last call: the connection ended, or sent a malformed frame (InvalidArgument).
    virtual void HandleClose(absl::Status reason) = 0;
  };

  FrameChannel(std::unique_ptr<Connection> connection, Handler& handler);
  ~FrameChannel() override;

  // Sets header.payload_size from `payload`.
  void Send(FrameHeader header, Buffer payload = {});

  Connection& connection() { return *connection_; }

 private:
  void HandleBytes(std::span<const uint8_t> bytes) override;
  size_t GetMissingByteCount() const override {
    return has_header_ ? frame_.payload.size() - assembler_.filled_size() : 0;
  }
  void HandleSendProgress() override;
  void HandleClose(absl::Status reason) override;

  std::unique_ptr<Connection> connection_;
  Handler& handler_;
  Frame frame_;
  MessageAssembler assembler_;
  bool has_header_ = false;
  // Shared with HandleBytes, which must stop if a handler destroys the channel.
  std::shared_ptr<bool> is_open_ = std::make_shared<bool>(true);
};

}  // namespace sidewinder
