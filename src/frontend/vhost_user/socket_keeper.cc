#include "frontend/vhost_user/socket_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <map>
#include <thread>

#include "base/thread_start.h"
#include "frontend/vhost_user/message.h"

namespace sidewinder::vhost_user {
namespace {

// In the keeper's process.
constexpr int kKeeperPipeDescriptor = 0;
constexpr int kKeeperSocketDescriptor = 1;

struct KeeperUpdate {
  enum class Kind : uint16_t { kRunning, kStopped, kDraining, kBaseIndex };

  Kind kind = Kind::kRunning;
  uint16_t queue_index = 0;
  uint16_t base_index = 0;
};

bool SendKeeperUpdate(const FileDescriptor& pipe_writer, const KeeperUpdate& update) {
  return write(pipe_writer.get(), &update, sizeof(update)) == sizeof(update);
}

void LogKeeperError(const absl::Status& status) {
  if (!status.ok()) spdlog::warn("cannot start {}: {}", SocketKeeper::kProgramName, status.ToString());
}

FileDescriptor OpenLockDirectory(const KeeperLock& lock) {
  return FileDescriptor(open(lock.directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

struct flock MakeLockRequest(const KeeperLock& lock, int16_t type) {
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(lock.key >> 2), .l_len = 1};
}

void SpawnAndReapKeeper(FileDescriptor pipe_reader, FileDescriptor socket, const KeeperLock& lock,
                        std::string block_path) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, pipe_reader.get(), kKeeperPipeDescriptor);
  posix_spawn_file_actions_adddup2(&actions, socket.get(), kKeeperSocketDescriptor);
  posix_spawn_file_actions_addclosefrom_np(&actions, kKeeperSocketDescriptor + 1);
  std::string name = SocketKeeper::kProgramName;
  std::string directory = lock.directory;
  std::string key = std::to_string(lock.key);
  const std::array<char*, 5> arguments{name.data(), directory.data(), key.data(), block_path.data(), nullptr};
  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, "/proc/self/exe", &actions, nullptr, arguments.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  socket = {};
  if (error_number != 0) return LogKeeperError(absl::ErrnoToStatus(error_number, "posix_spawn"));
  waitpid(process_id, nullptr, 0);
}

// Returns false for any message but those that QEMU sends while it stops the device, or before it counts the
// device as started.
bool AnswerEarlyMessage(const FileDescriptor& socket, Message message,
                        std::map<uint32_t, uint16_t>& base_indexes) {
  switch (message.type) {
    case MessageType::kGetQueueBase: {
      const uint32_t queue_index = message.TakeValue<QueueValue>().value_or(QueueValue{}).queue_index;
      return SendMessage(socket, message.type, kReplyFlag,
                         EncodeValue(QueueValue{queue_index, base_indexes[queue_index]}))
          .ok();
    }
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

bool KeeperLock::IsHeld() const {
  struct flock request = MakeLockRequest(*this, F_WRLCK);
  return fcntl(OpenLockDirectory(*this).get(), F_OFD_GETLK, &request) == 0 && request.l_type != F_UNLCK;
}

SocketKeeper::SocketKeeper(const FileDescriptor& socket, const KeeperLock& lock,
                           const std::filesystem::path& block_path) {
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
  LogKeeperError(TryStartThread([&] {
    std::thread(SpawnAndReapKeeper, duplicate(pipe_reader_), duplicate(socket), lock, block_path.string())
        .detach();
  }));
}

void SocketKeeper::SetDeviceStopped(bool is_stopped, std::optional<uint16_t> unanswered_queue_index) {
  using Kind = KeeperUpdate::Kind;
  if (!is_stopped && !is_stopped_) return;
  const Kind kind = !is_stopped ? Kind::kRunning : unanswered_queue_index ? Kind::kDraining : Kind::kStopped;
  if (SendKeeperUpdate(pipe_writer_, {kind, unanswered_queue_index.value_or(0)})) is_stopped_ = is_stopped;
}

void SocketKeeper::SetBaseIndex(uint16_t queue_index, uint16_t base_index) {
  SendKeeperUpdate(pipe_writer_, {KeeperUpdate::Kind::kBaseIndex, queue_index, base_index});
}

void RunSocketKeeper(const char* lock_directory, const char* lock_key, const char* block_path) {
  using Kind = KeeperUpdate::Kind;
  constexpr int kBlockPollMilliseconds = 5;
  prctl(PR_SET_NAME, "socket-keeper");
  setsid();
  const FileDescriptor socket(kKeeperSocketDescriptor);
  KeeperUpdate state;
  std::map<uint32_t, uint16_t> base_indexes;
  for (KeeperUpdate update; read(kKeeperPipeDescriptor, &update, sizeof(update)) == sizeof(update);) {
    if (update.kind == Kind::kBaseIndex) {
      base_indexes[update.queue_index] = update.base_index;
    } else {
      state = update;
    }
  }
  pollfd hangup_request{.fd = socket.get(), .events = POLLRDHUP};
  if (state.kind == Kind::kRunning || poll(&hangup_request, 1, 0) != 0) return;
  const KeeperLock lock{lock_directory, std::strtoull(lock_key, nullptr, 10)};
  const FileDescriptor directory = OpenLockDirectory(lock);
  const struct flock lock_request = MakeLockRequest(lock, F_RDLCK);
  fcntl(directory.get(), F_OFD_SETLK, &lock_request);
  if (state.kind == Kind::kDraining)
    AnswerEarlyMessage(socket, {MessageType::kGetQueueBase, EncodeValue(QueueValue{state.queue_index})},
                       base_indexes);
  MessageReader reader;
  for (pollfd request{.fd = socket.get(), .events = POLLIN}; poll(&request, 1, -1) == 1;) {
    while (access(block_path, F_OK) == 0 && poll(&hangup_request, 1, kBlockPollMilliseconds) == 0) {
    }
    absl::StatusOr<std::optional<Message>> message = reader.ReadMessage(socket);
    if (!message.ok() ||
        (message->has_value() && !AnswerEarlyMessage(socket, std::move(**message), base_indexes)))
      return;
  }
}

}  // namespace sidewinder::vhost_user
