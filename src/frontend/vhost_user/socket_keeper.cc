#include "frontend/vhost_user/socket_keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <map>
#include <thread>

#include "absl/cleanup/cleanup.h"
#include "base/thread_start.h"
#include "base/time.h"
#include "frontend/vhost_user/message.h"

namespace sidewinder::vhost_user {
namespace {

// In the keeper's process.
constexpr int kKeeperPipeDescriptor = 0;
constexpr int kKeeperSocketDescriptor = 1;

constexpr Duration kStopTimeout = 500ms;  // For all devices of a VM, once no daemon drains them.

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

FileDescriptor OpenLockFile(const KeeperLock& lock) {
  return FileDescriptor(open(lock.path.c_str(), O_RDONLY | O_CLOEXEC));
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
  std::string directory = lock.path;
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

// QEMU disables the queues first, and then asks for their indexes.
bool IsStopMessage(const Message& message) {
  if (message.type != MessageType::kSetQueueEnabled) return message.type == MessageType::kGetQueueBase;
  return Message{message.type, message.payload}.TakeValue<QueueValue>().value_or(QueueValue{0, 1}).value == 0;
}

// Returns false for any message but those that QEMU sends while it stops the device, or before it counts the
// device as started.
bool AnswerEarlyMessage(const FileDescriptor& socket, Message message,
                        const std::map<uint32_t, uint16_t>& base_indexes) {
  if (message.type == MessageType::kSetQueueEnabled && !IsStopMessage(message)) return false;
  switch (message.type) {
    case MessageType::kGetQueueBase: {
      const uint32_t queue_index = message.TakeValue<QueueValue>().value_or(QueueValue{}).queue_index;
      // After an empty reply QEMU takes the index from the used ring, as after a lost connection.
      const std::string payload = base_indexes.contains(queue_index)
                                      ? EncodeValue(QueueValue{queue_index, base_indexes.at(queue_index)})
                                      : "";
      return SendMessage(socket, message.type, kReplyFlag, payload).ok();
    }
    case MessageType::kGetInflightRegion:  // A size of 0 makes QEMU ask again at the next start.
      return SendMessage(socket, message.type, kReplyFlag, EncodeValue(InflightRegion{})).ok();
    case MessageType::kSetFeatures:
    case MessageType::kSetInflightRegion:
    case MessageType::kSetQueueCall:
    case MessageType::kSetQueueEnabled:
    case MessageType::kSetQueueError:
      return !message.needs_reply ||
             SendMessage(socket, message.type, kReplyFlag, EncodeValue<uint64_t>(0)).ok();
    default:
      return false;
  }
}

// The keepers of one QEMU's disks share it. One holds it while QEMU's main thread stops its device.
KeeperLock MakeStopLock(const FileDescriptor& socket, const char* lock_directory) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return {lock_directory, static_cast<uint64_t>(credentials.pid) << 2};
}

bool WaitForEvent(const FileDescriptor& socket, int16_t event, Duration timeout) {
  pollfd request{.fd = socket.get(), .events = event};
  return poll(&request, 1, static_cast<int>(timeout / 1ms)) == 1;
}

void WaitWhileBlocked(const FileDescriptor& socket, const char* block_path,
                      const std::string& permanent_block_path) {
  constexpr Duration kPollInterval = 5ms;
  const auto is_blocked = [&] {
    return (access(block_path, F_OK) == 0 && !KeeperLock{block_path}.IsHeld()) ||
           access(permanent_block_path.c_str(), F_OK) == 0;
  };
  if (!is_blocked()) return;
  const FileDescriptor held_lock = MakeBlockedLock(block_path).Acquire();
  while (is_blocked() && !WaitForEvent(socket, POLLRDHUP, kPollInterval)) {
  }
}

// QEMU stops its devices one after the other, and notices no hangup meanwhile.
std::optional<Message> WaitForStopMessage(const FileDescriptor& socket, const KeeperLock& stop_lock,
                                          MessageReader& reader) {
  constexpr Duration kPollInterval = 10ms;
  for (Duration duration = 0ns; !WaitForEvent(socket, POLLIN, kPollInterval); duration += kPollInterval) {
    if (duration >= kStopTimeout || !stop_lock.IsHeld()) return std::nullopt;
  }
  std::optional<Message> message = reader.ReadMessage(socket).value_or(std::nullopt);
  return message && IsStopMessage(*message) ? std::move(message) : std::nullopt;
}

}  // namespace

FileDescriptor KeeperLock::Acquire() const {
  FileDescriptor file = OpenLockFile(*this);
  const struct flock request = MakeLockRequest(*this, F_RDLCK);
  fcntl(file.get(), F_OFD_SETLK, &request);
  return file;
}

bool KeeperLock::IsHeld() const {
  struct flock request = MakeLockRequest(*this, F_WRLCK);
  return fcntl(OpenLockFile(*this).get(), F_OFD_GETLK, &request) == 0 && request.l_type != F_UNLCK;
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

std::string GetPermanentBlockPath(const std::filesystem::path& block_path, const KeeperLock& lock) {
  return fmt::format("{}.{:016x}", block_path.string(), lock.key);
}

void RunSocketKeeper(const char* lock_directory, const char* lock_key, const char* block_path) {
  using Kind = KeeperUpdate::Kind;
  prctl(PR_SET_NAME, "socket-keeper");
  setsid();
  const FileDescriptor socket(kKeeperSocketDescriptor);
  const KeeperLock stop_lock = MakeStopLock(socket, lock_directory);
  FileDescriptor held_stop_lock;
  KeeperUpdate state;
  std::map<uint32_t, uint16_t> base_indexes;
  for (KeeperUpdate update; read(kKeeperPipeDescriptor, &update, sizeof(update)) == sizeof(update);) {
    if (update.kind == Kind::kBaseIndex) {
      base_indexes[update.queue_index] = update.base_index;
    } else {
      state = update;
      held_stop_lock = state.kind == Kind::kDraining ? stop_lock.Acquire() : FileDescriptor();
    }
  }
  const KeeperLock lock{lock_directory, std::strtoull(lock_key, nullptr, 10)};
  const std::string permanent_block_path = GetPermanentBlockPath(block_path, lock);
  const absl::Cleanup delete_file = [&] { unlink(permanent_block_path.c_str()); };
  if (WaitForEvent(socket, POLLRDHUP, 0ms)) return;
  MessageReader reader;
  std::optional<Message> stop_message;
  if (state.kind == Kind::kDraining)
    stop_message = {MessageType::kGetQueueBase, EncodeValue(QueueValue{state.queue_index})};
  if (state.kind == Kind::kRunning) {
    base_indexes.clear();
    stop_message = WaitForStopMessage(socket, stop_lock, reader);
    if (!stop_message) return;
    held_stop_lock = stop_lock.Acquire();
  }
  const FileDescriptor held_lock = lock.Acquire();
  if (stop_message) AnswerEarlyMessage(socket, std::move(*stop_message), base_indexes);
  while (true) {
    if (!WaitForEvent(socket, POLLIN, held_stop_lock.IsOpen() ? kStopTimeout : -1ms)) {
      held_stop_lock = {};
      continue;
    }
    WaitWhileBlocked(socket, block_path, permanent_block_path);
    absl::StatusOr<std::optional<Message>> message = reader.ReadMessage(socket);
    if (!message.ok() ||
        (message->has_value() && !AnswerEarlyMessage(socket, std::move(**message), base_indexes)))
      return;
  }
}

}  // namespace sidewinder::vhost_user
