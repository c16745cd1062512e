#pragma once

#include <map>
#include <optional>

#include "frontend/vhost_user/message.h"
#include "frontend/vhost_user/request_queue.h"
#include "frontend/vhost_user/reset_probe.h"

namespace sidewinder::vhost_user {

// The control plane of one front-end connection.
class Session {
 public:
  // `close_callback` runs when the front end disconnects or violates the protocol, and must destroy the
  // session. `name` is for log messages.
  Session(UringEventLoop& loop, VirtioBlockDevice& device, GuestTracker& tracker, uint64_t guest_id,
          FileDescriptor socket, std::string name, Task close_callback);
  ~Session();

  // Declares that the constructor's `socket` leads to a Proxy. `frontend_socket` must outlive the session,
  // which uses it directly if the proxy dies without losing a message.
  void SetProxiedSocket(const FileDescriptor& frontend_socket) { frontend_socket_ = &frontend_socket; }
  // See VhostUserOptions::has_held_write.
  void SetHeldWriteProbe(std::function<bool()> probe) { has_held_write_ = std::move(probe); }
  // Continues the queues that stopped because the device was at its bounds.
  void ResumeQueues();
  // Tells the front end if it has not seen the device's current size.
  void ReportSizeChange();
  // May be true before `close_callback` has run.
  bool HasPeerClosed() const;

 private:
  struct Queue {
    uint32_t size = 0;
    uint16_t base_index = 0;  // Only reported back: a starting queue derives it from the used ring.
    QueueAddresses addresses{};
    bool is_enabled = false;
    bool was_started = false;
    EventDescriptor call_event;
    std::optional<RequestQueue> server;  // Set while the queue is started.
  };

  void WatchSocket();
  void HandleInput();
  void HandleEndOfInput(const absl::Status& reason);
  const FileDescriptor& GetMessageSocket() const { return is_proxy_lost_ ? *frontend_socket_ : socket_; }
  bool HasStartedQueue() const;
  // True until the guest has shown on this connection that it runs.
  bool MayGuestBeStopped() const;
  void HandleLoggedWrite();
  void SetOpenLogMarks(bool is_set);
  void CloseLog(bool is_drained);
  // QEMU completes the migration of a VM that was stopped at its reconnect without a drain.
  void CloseRefilledLogOnceRead();
  // The stopped source of a completed migration also reads its refilled log, in a reset, but sends no page.
  void CloseLogAfterResetProbe();
  absl::Status HandleMessage(Message& message);
  absl::Status HandleProxyMessage(Message& message);
  absl::Status ResumeConnection(Message& message);
  absl::Status HandleQueueValue(Message& message);
  absl::Status HandleQueueEvent(Message& message);
  absl::Status SetFeatures(Message& message);
  // Reads no message until the tracker lets the VM start. QEMU waits for a reply before it runs the VM.
  void WaitUntilGuestMayStart(Duration waited_duration);
  void SetBaseIndex(uint32_t queue_index, uint16_t base_index);
  absl::Status SetMemoryTable(Message& message);
  absl::Status ChangeMemoryRegion(Message& message);
  absl::Status SetLogBase(Message& message);
  absl::Status SetQueueAddresses(Message& message);
  absl::Status SendConfig(Message& message);
  absl::Status SetInflightRegion(Message& message);
  absl::Status StartQueue(uint32_t queue_index, FileDescriptor kick_event);
  // Fails if the VM has arrived without the results of completed requests.
  absl::Status CheckGuestMemory(const Queue& queue, const Virtqueue& virtqueue);
  absl::Status StopQueue(uint32_t queue_index);
  absl::StatusOr<Queue*> GetQueue(uint32_t queue_index);
  absl::Status SendReply(MessageType type, const std::string& payload, std::span<const int> descriptors = {});
  void Close(const absl::Status& reason);

  UringEventLoop& loop_;
  VirtioBlockDevice& device_;
  GuestTracker& tracker_;
  const FileDescriptor socket_;
  const FileDescriptor* frontend_socket_ = &socket_;
  const std::string name_;
  Task close_callback_;
  std::function<bool()> has_held_write_ = [] { return false; };
  std::optional<DescriptorWatcher> watcher_;
  Timer start_timer_;
  Timer log_timer_;
  MessageReader reader_;
  FileDescriptor backend_socket_;
  GuestContext guest_;
  InflightRegion inflight_region_{};
  SharedMapping inflight_mapping_;
  std::optional<ResetProbe> reset_probe_;  // Set if the device has started during a migration.
  std::map<uint32_t, Queue> queues_;
  // QEMU reads the configuration only on its first connection. On a later one it starts the device at once,
  // even if the VM is stopped.
  bool is_reconnect_ = true;
  uint64_t connection_id_ = 0;  // See ProxyState, for this and the next member. 0 without a proxy.
  bool is_run_state_known_ = false;
  bool is_proxy_idle_ = false;
  bool is_proxy_lost_ = false;
  bool has_started_queue_ = false;
  // Both last until the first stop.
  bool is_first_start_ = false;  // Of the process.
  bool requires_new_queues_ = false;
  bool has_log_ = false;
  bool is_log_open_ = false;  // Between GuestTracker::RecordLogStart and RecordLogEnd.
  bool is_log_refilled_ = false;
  bool has_guest_run_with_log_ = false;           // So the migration had not ended when the log was refilled.
  bool has_replied_ = false;                      // To the latest message.
  std::optional<uint16_t> draining_queue_index_;  // Its reply is pending.
  uint64_t reported_capacity_ = 0;
  uint32_t last_resumed_index_ = 0;
};

}  // namespace sidewinder::vhost_user
