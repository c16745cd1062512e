#include "frontend/vhost_user/socket_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <thread>

#include "base/thread_start.h"
#include "frontend/vhost_user/message.h"

namespace sidewinder::vhost_user {
namespace {

// In the keeper's process.
constexpr int kKeeperPipeDescriptor = 0;
constexpr int kKeeperSocketDescriptor = 1;

void LogKeeperError(const absl::Status& status) {
  if (!status.ok()) spdlog::warn("cannot start {}: {}", SocketKeeper::kProgramName, status.ToString());
}

void SpawnAndReapKeeper(FileDescriptor pipe_reader, FileDescriptor socket) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_reader.get(), kKeeperPipeDescriptor);
  posix_spawn_file_actions_adddup2(&actions, socket.get(), kKeeperSocketDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kKeeperSocketDescriptor + 1);
  std::string name = SocketKeeper::kProgramName;
  const std::array<char*, 2> arguments{name.data(), nullptr};
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  socket = {};
  if (error_number != 0) return LogKeeperError(absl::ErrnoToStatus(error_number, "posix_spawn"));
  waitpid(process_id, nullptr, 0);
}

// Returns false for any message but those that QEMU sends before it counts the device as started.
bool AnswerEarlyMessage(const FileDescriptor& socket, const Message& message) {
  switch (message.type) {
    case MessageType::kGetInflightRegion:  // A size of 0 makes QEMU ask again at the next start.
      return SendMessage(socket, message.type, kReplyFlag, EncodeValue(InflightRegion{})).ok();
    case MessageType::kSetFeatures:
    case MessageType::kSetInflightRegion:
    case MessageType::kSetQueueCall:
    case MessageType::kSetQueueError:
      return !message.needs_reply ||
             SendMessage(socket, message.type, kReplyFlag, EncodeValue<uint64_t>(0)).ok();
    default:
      return false;
  }
}

}  // namespace

SocketKeeper::SocketKeeper(const FileDescriptor& socket) {
  std::array<int, 2> descriptors{-1, -1};
  if (pipe2(descriptors.data(), O_CLOEXEC) != 0) {
    LogKeeperError(absl::ErrnoToStatus(errno, "pipe2"));
    return;
  }
  pipe_reader_ = FileDescriptor(descriptors[0]);
  pipe_writer_ = FileDescriptor(descriptors[1]);
  fcntl(pipe_writer_.get(), F_SETFL, O_NONBLOCK);
  const auto duplicate = [](const FileDescriptor& file) {
    return FileDescriptor(fcntl(file.get(), F_DUPFD_CLOEXEC, kKeeperSocketDescriptor + 1));
  };
  LogKeeperError(TryStartThread(
      [&] { std::thread(SpawnAndReapKeeper, duplicate(pipe_reader_), duplicate(socket)).detach(); }));
}

void SocketKeeper::SetDeviceStopped(bool is_stopped) {
  if (is_stopped != is_stopped_ && write(pipe_writer_.get(), &is_stopped, 1) == 1) is_stopped_ = is_stopped;
}

void RunSocketKeeper() {
  prctl(PR_SET_NAME, "socket-keeper");
  setsid();
  const FileDescriptor socket(kKeeperSocketDescriptor);
  char is_stopped = 0;
  while (read(kKeeperPipeDescriptor, &is_stopped, 1) == 1) {
  }
  MessageReader reader;
  for (pollfd request{.fd = socket.get(), .events = POLLIN}; is_stopped != 0 && poll(&request, 1, -1) == 1;) {
    const absl::StatusOr<std::optional<Message>> message = reader.ReadMessage(socket);
    if (!message.ok() || (message->has_value() && !AnswerEarlyMessage(socket, **message))) return;
  }
}

}  // namespace sidewinder::vhost_user
