#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include "frontend/nbd/session.h"

namespace sidewinder {

// Exports one block device to the NBD clients of one socket. Belongs to the device's event loop.
//
// The device's callbacks refer to the server: while requests are outstanding, destroy both together.
class NbdServer final : private nbd::Session::Owner {
 public:
  static constexpr size_t kMaxConnectionCount = 64;
  // A connection stops receiving at kMaxConnectionBytes of payloads and unsent replies. It may always hold
  // kReservedConnectionBytes, and takes the rest from kMaxSharedBytes. The last kMaxTransferSize of those are
  // for connections that hold no shared memory, in the order of their requests. A process that holds none
  // goes first, and may exceed kMaxSharedBytes by kMaxTransferSize.
  static constexpr uint64_t kMaxConnectionBytes = BlockDevice::kMaxClientByteCount;
  static constexpr uint64_t kMaxSharedBytes = 128 * kMiB;
  static constexpr uint64_t kReservedConnectionBytes = 2 * kMiB;
  // If such a connection still has to wait, those that have stalled with shared memory for this long are
  // closed.
  static constexpr Duration kStallTimeout = 1s;
  // Each occupies a server's thread. A connection may always have one.
  static constexpr size_t kMaxBlockStatusCount = 16;

  NbdServer(EventLoop& loop, std::string export_name, BlockDevice& device);

  // `handler` runs when the server refuses or ends a connection by itself, so that its client may reconnect.
  void SetLossHandler(std::function<void(uint64_t process_id)> handler) { handle_loss_ = std::move(handler); }
  // `handler` runs for each write before an NBD_CMD_DISC that fails after the close of its connection.
  void SetDiscardHandler(std::function<void(const absl::Status&)> handler) {
    handle_discard_ = std::move(handler);
  }

  void SetKernelDisconnectHandler(Task handler) { handle_kernel_disconnect_ = std::move(handler); }

  // Like CloseDroppedConnections, but only for those whose NBD_CMD_DISC has not been read.
  void CloseDroppedConnectionsWithUnreadInput();
  // Closes the connections that have hung up. Discards their unsubmitted writes, unless NBD_CMD_DISC follows.
  void CloseDroppedConnections();

  // First calls CloseDroppedConnections. Since the device applies overlapping writes in call order, no write
  // of a dropped connection lands after one of `connection`.
  // Closes `connection` if kMaxConnectionCount connections are open or still have requests at the device.
  void AddConnection(std::unique_ptr<Connection> connection, nbd::Session::FinalInputReader read_final_input,
                     uint64_t process_id = 0, nbd::PeerKind peer_kind = nbd::PeerKind::kProcess);

  // Closes every connection. Requests that the device has received still complete.
  void CloseConnections();
  // The same for the open connections of one process.
  void CloseProcessConnections(uint64_t process_id);

  // True if a connection is open, or has ended with NBD_CMD_DISC and still has requests at the device.
  bool HasActiveSession() const;
  bool HasFinalRequests() const;
  size_t CountFinalWrites() const;
  // Returns null if `client` is no session of this server.
  const nbd::Session* FindSession(BlockDevice::ClientId client) const;
  // Includes closed connections that still have requests at the device.
  size_t GetConnectionCount() const { return sessions_.size(); }

 private:
  bool RequestMemory(const nbd::Session& session, uint64_t byte_count) override;
  bool CanStartBlockStatus(const nbd::Session& session) const override;
  void HandleLoss(const nbd::Session& session) override { handle_loss_(session.process_id()); }
  void HandleKernelDisconnect() override { handle_kernel_disconnect_(); }
  void CloseEarlierDroppedConnections(const nbd::Session& session) override;
  void HandleDiscardedWrite(const absl::Status& status) override { handle_discard_(status); }
  void HandleRelease() override;
  void HandleWait() override { has_waiting_session_ = true; }

  void ResumeSessions();
  void CloseStalledSession();
  void RemoveFinishedSessions();

  EventLoop& loop_;
  const std::string export_name_;
  BlockDevice& device_;
  std::list<nbd::Session> sessions_;
  std::list<const nbd::Session*> memory_queue_;  // They wait for shared memory, and hold none.
  Timer stall_timer_{loop_};
  std::function<void(uint64_t)> handle_loss_ = [](uint64_t) {};
  std::function<void(const absl::Status&)> handle_discard_ = [](const absl::Status&) {};
  Task handle_kernel_disconnect_ = [] {};
  uint64_t next_connection_index_ = 0;
  bool has_waiting_session_ = false;
  bool is_resume_posted_ = false;
  CallbackScope scope_;
};

}  // namespace sidewinder
