#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <string>

namespace sidewinder {

// Returns a new HOST:PORT. The host is derived from the pid, so concurrent test processes do not collide.
inline std::string AllocateLoopbackAddress() {
  static int next_port = 31200;
  const pid_t pid = getpid();
  return fmt::format("127.{}.{}.{}:{}", 1 + (pid >> 16), pid >> 8 & 255, pid & 255, next_port++);
}

}  // namespace sidewinder
