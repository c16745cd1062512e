#pragma once

#include <filesystem>
#include <optional>

#include "runtime/file_descriptor.h"

namespace sidewinder::vhost_user {

// A read lock on one byte of a file or directory. It ends with the process that holds it.
struct KeeperLock {
  // Holds the lock until the result is closed.
  FileDescriptor Acquire() const;
  bool IsHeld() const;

  std::filesystem::path path;
  uint64_t key = 0;  // Selects the byte.
};

// Starts a process that shares one connection's socket, and outlives the session and the daemon. QEMU before
// 9.1 never initializes its back end again if a connection ends while the device is stopped. So the keeper
// holds such a socket open, and closes it while QEMU starts the device. It closes any other socket, unless
// QEMU is about to stop the device.
class SocketKeeper {
 public:
  // The program must call RunSocketKeeper if it is started under this name with three arguments.
  static constexpr char kProgramName[] = "sidewinder-socket-keeper";

  // The keeper holds `lock` while it alone holds the connection. It answers no message while a file exists at
  // `block_path`, unless a process holds that file's KeeperLock.
  SocketKeeper(const FileDescriptor& socket, const KeeperLock& lock, const std::filesystem::path& block_path);

  // True only while the device is stopped or stopping, and every message that has left the socket has been
  // answered, except for a kGetQueueBase of `unanswered_queue_index`.
  void SetDeviceStopped(bool is_stopped, std::optional<uint16_t> unanswered_queue_index = std::nullopt);
  // Sets the keeper's answer to kGetQueueBase.
  void SetBaseIndex(uint16_t queue_index, uint16_t base_index);

 private:
  // The pipe carries these calls, and its end shows that the session has ended.
  FileDescriptor pipe_reader_;  // Prevents SIGPIPE.
  FileDescriptor pipe_writer_;
  bool is_stopped_ = false;
};

// While a file exists there, the keeper with that lock answers no message. It deletes the file when it exits.
std::string GetPermanentBlockPath(const std::filesystem::path& block_path, const KeeperLock& lock);

// A keeper holds it while it withholds a message.
inline KeeperLock MakeBlockedLock(const std::filesystem::path& block_path) { return {block_path, 4}; }

// The body of the keeper's process.
void RunSocketKeeper(const char* lock_directory, const char* lock_key, const char* block_path);

}  // namespace sidewinder::vhost_user
