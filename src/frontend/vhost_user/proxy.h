#pragma once

#include <optional>

#include "base/time.h"
#include "frontend/vhost_user/frontend_settings.h"

namespace sidewinder::vhost_user {

// Keeps one front end's connection open while its daemon restarts or its volume is detached. QEMU discards
// its dirty log when a connection ends, and starts even a stopped VM's queues when it reconnects.
//
// Only control messages pass through the proxy. It forwards them to the daemon, replies itself while there is
// none, and replays the settings to the next one. It blocks, and runs in a process of its own.
class Proxy {
 public:
  // `daemon_socket` leads to the session that has admitted the front end.
  Proxy(FileDescriptor frontend_socket, FileDescriptor daemon_socket, ProxyPaths paths);

  // Returns once the front end's connection has ended, or must end.
  void Run();

 private:
  // Unless stated otherwise, an error of these methods ends the front end's connection.
  absl::Status HandleNextEvent();
  absl::Status HandleFrontendInput();
  absl::Status HandleFrontendMessage(Message message);
  // Returns the daemon's reply, or the proxy's own. It is meaningless if `request` expects none.
  absl::StatusOr<Message> ObtainReply(const Message& request);
  bool RequiresDaemon(const Message& request) const;
  absl::StatusOr<Message> CreateLocalReply(const Message& request) const;
  // For a message that no daemon has received.
  void RecordLocalChange(bool was_started, bool was_logging);

  // Waits for the next attempt, and makes it unless the front end has one of the `frontend_events` first.
  absl::Status ReconnectDaemon(int16_t frontend_events);
  void DetectIncompatibleDaemon();
  // These three fail if the daemon has gone. Pass their result to HandleDaemonStatus.
  absl::Status ReplaySettings();
  absl::Status SendToDaemon(MessageType type, const std::string& payload = "",
                            std::span<const int> descriptors = {}, uint32_t flags = 0);
  absl::StatusOr<Message> ReceiveFromDaemon();
  // Closes `daemon_socket_` and returns OK if the cause of an error is that the daemon has closed it.
  absl::Status HandleDaemonStatus(const absl::Status& status);
  // Fails once the front end has closed its connection.
  absl::Status WaitForDaemon(int16_t events) const;

  const FileDescriptor frontend_socket_;
  const std::optional<FileDescriptor> client_pidfd_;  // Closed if the process had exited already.
  const ProxyPaths paths_;
  const uint64_t connection_id_;
  MessageReader frontend_reader_;
  FileDescriptor daemon_socket_;
  MessageReader daemon_reader_;
  FrontendSettings settings_;
  std::string config_reply_;  // The payload of the latest reply to kGetConfig.
  ProxyPermissions permissions_;
  bool is_handling_message_ = false;  // From the first byte of a message of the front end to its reply.
  bool has_unreported_stop_ = false;
  bool has_unreported_log_end_ = false;
  bool was_refused_ = false;    // By the daemon of the latest attempt.
  uint64_t attempt_count_ = 0;  // Since a daemon last admitted the front end.
  int public_only_probe_count_ =
      0;  // Consecutive probes that found the public socket without the private one.
};

}  // namespace sidewinder::vhost_user
