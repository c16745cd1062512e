#include "frontend/vhost_user/proxy.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include <array>
#include <fstream>
#include <random>

#include "base/status_macros.h"
#include "frontend/vhost_user/stateless_replies.h"
#include "runtime/socket_error.h"
#include "runtime/unix_socket.h"

namespace sidewinder::vhost_user {
namespace {

constexpr Duration kShortReconnectInterval = 10ms;
constexpr uint64_t kShortReconnectCount = 200;
constexpr Duration kLongReconnectInterval = 100ms;
constexpr Duration kRefusedReconnectInterval = 1s;  // The daemon logs each refusal.
// A killed daemon closes its two sockets in any order, so one probe proves nothing.
constexpr int kIncompatibleProbeCount = 3;

bool ExpectsReply(const Message& request) {
  constexpr std::array kQueryTypes{MessageType::kGetConfig, MessageType::kGetInflightRegion,
                                   MessageType::kGetQueueBase, MessageType::kSetLogBase};
  return request.needs_reply || GetCapabilityReply(request.type) ||
         std::ranges::count(kQueryTypes, request.type) > 0;
}

uint64_t GenerateConnectionId() {
  std::random_device device;
  return std::uniform_int_distribution<uint64_t>(1)(device);
}

// Returns a pidfd of the process that has connected `socket`, a closed descriptor if that has exited, or
// nothing if it is unknown.
std::optional<FileDescriptor> OpenPeerPidfd(const FileDescriptor& socket) {
  constexpr int kPeerPidfdOption = 77;  // SO_PEERPIDFD, since Linux 6.5.
  int pidfd = -1;
  socklen_t size = sizeof(pidfd);
  if (getsockopt(socket.get(), SOL_SOCKET, kPeerPidfdOption, &pidfd, &size) == 0)
    return FileDescriptor(pidfd);
  ucred credentials{};
  size = sizeof(credentials);
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  pidfd = static_cast<int>(syscall(SYS_pidfd_open, credentials.pid, 0));
  if (pidfd < 0 && errno != ESRCH) return std::nullopt;
  return FileDescriptor(pidfd);
}

absl::StatusOr<FileDescriptor> ConnectPrivateSocket(const ProxyPaths& paths) {
  return ConnectUnixSocket(ShortSocketPath(paths.GetPrivateSocketPath()).path());
}

}  // namespace

Proxy::Proxy(FileDescriptor frontend_socket, FileDescriptor daemon_socket, ProxyPaths paths)
    : frontend_socket_(std::move(frontend_socket)),
      client_pidfd_(OpenPeerPidfd(frontend_socket_)),
      paths_(std::move(paths)),
      connection_id_(GenerateConnectionId()),
      daemon_socket_(std::move(daemon_socket)) {}

void Proxy::Run() {
  absl::Status status = HandleDaemonStatus(ReplaySettings());
  while (status.ok()) status = HandleNextEvent();
  if (daemon_socket_.IsOpen() && !absl::IsUnavailable(status))
    SendToDaemon(MessageType::kProxyError, std::string(status.message().substr(0, kMaxPayloadSize)))
        .IgnoreError();
  // A daemon that has started since the last attempt reads the file when it accepts a connection.
  if (has_unreported_log_end_) ConnectPrivateSocket(paths_).IgnoreError();
}

absl::Status Proxy::HandleNextEvent() {
  if (!daemon_socket_.IsOpen()) {
    SW_RETURN_IF_ERROR(ReconnectDaemon(POLLIN));
    if (HasEvent(frontend_socket_, POLLIN)) return HandleFrontendInput();
    // QEMU before 9.1 reconnects only if its connection ends while the device is started.
    if (public_only_probe_count_ >= kIncompatibleProbeCount && settings_.HasStartedQueue())
      return absl::UnavailableError("the daemon has no socket for this proxy");
    return absl::OkStatus();
  }
  std::array<pollfd, 2> requests{{{frontend_socket_.get(), POLLIN}, {daemon_socket_.get(), POLLIN}}};
  poll(requests.data(), requests.size(), -1);
  // The daemon sends only replies, so this is the end of its stream.
  if (requests[1].revents != 0) return HandleDaemonStatus(absl::InternalError("a message is not a reply"));
  return requests[0].revents != 0 ? HandleFrontendInput() : absl::OkStatus();
}

absl::Status Proxy::HandleFrontendInput() {
  if (HasEvent(frontend_socket_, POLLRDHUP)) return CreatePeerClosedError();
  if (!std::exchange(is_handling_message_, true) && daemon_socket_.IsOpen())
    SW_RETURN_IF_ERROR(HandleDaemonStatus(SendToDaemon(MessageType::kProxyBusy)));
  SW_ASSIGN_OR_RETURN(std::optional<Message> message, frontend_reader_.ReadMessage(frontend_socket_));
  if (!message) return absl::OkStatus();
  const MessageType type = message->type;
  SW_RETURN_IF_ERROR(AddMessageType(type, HandleFrontendMessage(*std::move(message))));
  is_handling_message_ = false;
  return daemon_socket_.IsOpen() ? HandleDaemonStatus(SendToDaemon(MessageType::kProxyIdle))
                                 : absl::OkStatus();
}

absl::Status Proxy::HandleFrontendMessage(Message message) {
  if (message.type >= MessageType::kProxyConnect) return absl::UnimplementedError("not supported");
  const MessageType type = message.type;
  const bool expects_reply = ExpectsReply(message);
  SW_ASSIGN_OR_RETURN(const Message reply, ObtainReply(message));
  if (!daemon_socket_.IsOpen()) settings_.ClearOpenLogMarks(message);
  if (type == MessageType::kGetConfig) config_reply_ = reply.payload;
  if (type == MessageType::kGetQueueBase) message.payload = reply.payload;
  const bool was_started = settings_.HasStartedQueue();
  const bool was_logging = settings_.IsLogging();
  absl::Status status = settings_.ApplyMessage(std::move(message));
  // The daemon's reply to an invalid message reports the error.
  if (expects_reply && (status.ok() || daemon_socket_.IsOpen()))
    status.Update(SendMessage(frontend_socket_, type, kReplyFlag, reply.payload, reply.ListDescriptors()));
  if (status.ok() && !daemon_socket_.IsOpen()) RecordLocalChange(was_started, was_logging);
  return status;
}

absl::StatusOr<Message> Proxy::ObtainReply(const Message& request) {
  while (daemon_socket_.IsOpen() || RequiresDaemon(request)) {
    if (!daemon_socket_.IsOpen()) {
      SW_RETURN_IF_ERROR(ReconnectDaemon(POLLRDHUP));
      continue;
    }
    absl::Status status = SendToDaemon(request.type, request.payload, request.ListDescriptors(),
                                       request.needs_reply ? kNeedReplyFlag : 0);
    if (status.ok()) {
      absl::StatusOr<Message> reply = ExpectsReply(request) ? ReceiveFromDaemon() : Message();
      if (reply.ok()) return reply;
      status = reply.status();
    }
    SW_RETURN_IF_ERROR(HandleDaemonStatus(status));
  }
  return CreateLocalReply(request);
}

bool Proxy::RequiresDaemon(const Message& request) const {
  if (request.type == MessageType::kGetConfig) {
    return config_reply_.size() != request.payload.size() ||
           !config_reply_.starts_with(request.payload.substr(0, sizeof(ConfigHeader)));
  }
  // Only a daemon knows whether the memory of an incoming VM is complete; see GuestTracker::MayStart. One
  // that is incompatible checks that at the reconnect, which requires a started device.
  return !settings_.HasEverStarted() && permissions_.may_answer_first_start == 0 &&
         public_only_probe_count_ < kIncompatibleProbeCount;
}

absl::StatusOr<Message> Proxy::CreateLocalReply(const Message& request) const {
  if (const auto payload = GetCapabilityReply(request.type)) return Message{request.type, *payload};
  switch (request.type) {
    case MessageType::kGetConfig:  // The next daemon makes the front end read it again.
      return Message{request.type, config_reply_};
    case MessageType::kGetInflightRegion:
      return CreateInflightRegionReply(request);
    case MessageType::kGetQueueBase: {
      SW_ASSIGN_OR_RETURN(auto value, request.PeekValue<QueueValue>());
      SW_ASSIGN_OR_RETURN(value.value, settings_.LoadStopIndex(value.queue_index));
      return Message{request.type, EncodeValue(value)};
    }
    default:
      return Message{request.type, EncodeValue<uint64_t>(0)};
  }
}

void Proxy::RecordLocalChange(bool was_started, bool was_logging) {
  const bool is_started = settings_.HasStartedQueue();
  const bool has_stopped = was_started && !is_started;
  has_unreported_stop_ = has_stopped || (has_unreported_stop_ && !is_started);
  // QEMU reads the log at the end of a stop, and enables a log only after it has disabled the previous one.
  if (was_logging == settings_.IsLogging() && !(has_stopped && was_logging)) return;
  // The destination of a migration waits for this report, and the source may exit before the next daemon
  // starts.
  std::ofstream(paths_.GetLogEndPath()) << connection_id_;
  has_unreported_log_end_ = true;
}

absl::Status Proxy::ReconnectDaemon(int16_t frontend_events) {
  const bool is_early = attempt_count_ < kShortReconnectCount;
  const Duration interval = was_refused_ ? kRefusedReconnectInterval
                            : is_early   ? kShortReconnectInterval
                                         : kLongReconnectInterval;
  if (HasEvent(frontend_socket_, frontend_events, interval))
    return HasEvent(frontend_socket_, POLLRDHUP) ? CreatePeerClosedError() : absl::OkStatus();
  // The connection outlives its process if the process has passed it on, even to this proxy. No daemon could
  // revoke such a client.
  if (client_pidfd_ && (!client_pidfd_->IsOpen() || HasEvent(*client_pidfd_, POLLIN)))
    return CreatePeerClosedError();
  if (!settings_.AreRingsInMemory()) return absl::OkStatus();
  ++attempt_count_;
  daemon_socket_ = ConnectPrivateSocket(paths_).value_or(FileDescriptor());
  was_refused_ = daemon_socket_.IsOpen();
  if (!daemon_socket_.IsOpen()) {
    if (!is_early || attempt_count_ % (kLongReconnectInterval / kShortReconnectInterval) == 0)
      DetectIncompatibleDaemon();
    return absl::OkStatus();
  }
  public_only_probe_count_ = 0;
  absl::Status status = SendToDaemon(MessageType::kProxyConnect, "", std::array{frontend_socket_.get()});
  if (status.ok()) status = ReplaySettings();
  return HandleDaemonStatus(status);
}

void Proxy::DetectIncompatibleDaemon() {
  // A daemon of this version opens its private socket first, and closes it last.
  const bool is_listening = ConnectUnixSocket(paths_.public_socket_path).ok();
  public_only_probe_count_ =
      is_listening ? std::min(public_only_probe_count_ + 1, kIncompatibleProbeCount) : 0;
}

absl::Status Proxy::ReplaySettings() {
  SW_RETURN_IF_ERROR(SendToDaemon(MessageType::kProxyState, EncodeValue(settings_.GetState(connection_id_))));
  SW_ASSIGN_OR_RETURN(const Message reply, ReceiveFromDaemon());
  SW_ASSIGN_OR_RETURN(permissions_, reply.PeekValue<ProxyPermissions>());
  was_refused_ = has_unreported_log_end_ = false;
  attempt_count_ = 0;
  for (const auto& [type, payload, descriptors] : settings_.ListReplayedMessages()) {
    SW_RETURN_IF_ERROR(SendToDaemon(type, payload, descriptors));
    if (ExpectsReply({type})) SW_RETURN_IF_ERROR(ReceiveFromDaemon().status());
  }
  if (std::exchange(has_unreported_stop_, false)) SW_RETURN_IF_ERROR(SendToDaemon(MessageType::kProxyStop));
  return is_handling_message_ ? absl::OkStatus() : SendToDaemon(MessageType::kProxyIdle);
}

absl::Status Proxy::SendToDaemon(MessageType type, const std::string& payload,
                                 std::span<const int> descriptors, uint32_t flags) {
  SW_RETURN_IF_ERROR(WaitForDaemon(POLLOUT));
  return SendMessage(daemon_socket_, type, flags, payload, descriptors);
}

absl::StatusOr<Message> Proxy::ReceiveFromDaemon() {
  while (true) {
    SW_RETURN_IF_ERROR(WaitForDaemon(POLLIN));
    SW_ASSIGN_OR_RETURN(std::optional<Message> message, daemon_reader_.ReadMessage(daemon_socket_));
    if (message) return *std::move(message);
  }
}

absl::Status Proxy::HandleDaemonStatus(const absl::Status& status) {
  // Until the daemon has closed the socket, it may access the rings, and the proxy must not stop them.
  if (status.ok() || !HasEvent(daemon_socket_, POLLRDHUP)) return status;
  daemon_socket_ = {};
  daemon_reader_ = {};
  settings_.MarkRingsDirty();
  return absl::OkStatus();
}

absl::Status Proxy::WaitForDaemon(int16_t events) const {
  std::array<pollfd, 2> requests{{{daemon_socket_.get(), events}, {frontend_socket_.get(), POLLRDHUP}}};
  while (poll(requests.data(), requests.size(), -1) <= 0) {
  }
  return requests[0].revents != 0 ? absl::OkStatus() : CreatePeerClosedError();
}

}  // namespace sidewinder::vhost_user
