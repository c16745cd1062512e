#pragma once

#include <list>
#include <memory>

#include "protocol/credits.h"
#include "protocol/frame_channel.h"

namespace sidewinder {

// The server's end of one connection. Enforces credits, and stops receiving from a host that does not read
// its replies.
class HostConnection : private FrameChannel::Handler {
 public:
  explicit HostConnection(std::unique_ptr<Connection> connection) : channel_(std::move(connection), *this) {}

  // Exactly one of these answers each request. Neither closes the connection.
  void SendReply(const FrameHeader& request, FrameStatus status, WriteMark mark = {}, Buffer payload = {});
  void SendError(const FrameHeader& request, FrameStatus status, absl::string_view message);

  // Destroys this object.
  void Close();

  virtual bool HasStream() const { return false; }

 protected:
  virtual void HandleRequest(Frame request) = 0;
  virtual Duration GetLag() const { return 0s; }

 private:
  friend class ConnectionTable;

  void HandleFrame(Frame frame) final;
  void HandleSendProgress() final;
  void HandleClose(absl::Status reason) final;
  void UpdateReceivePause();

  FrameChannel channel_;
  Credits credits_;
  bool is_receive_paused_ = false;
  Task close_handler_;
};

// Owns a bounded number of connections until they close.
class ConnectionTable {
 public:
  void AddConnection(std::unique_ptr<HostConnection> connection);

 private:
  std::list<std::unique_ptr<HostConnection>> connections_;  // Oldest first.
};

}  // namespace sidewinder
