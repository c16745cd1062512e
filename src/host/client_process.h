#pragma once

#include <cstdint>
#include <string_view>

#include "absl/status/statusor.h"
#include "attachment/client_kind.h"

namespace sidewinder {

// Identifies a process within one boot. Before Linux 6.9, all processes outside the daemon's PID namespace
// share the identity {0, 0}.
struct ProcessIdentity {
  uint64_t process_id = 0;  // 0 outside that namespace.
  uint64_t start_time = 0;  // 0 if /proc hides it. Without a `process_id`, the inode number of its pidfd.

  // A process id has at most 22 bits.
  uint64_t Encode() const { return start_time << 22 | process_id; }
  bool operator==(const ProcessIdentity&) const = default;
};

// Returns the process that has connected the Unix socket `descriptor`.
ProcessIdentity GetPeerProcess(int descriptor);

// `socket_name` is a part of the volume's socket paths. Fails only if the daemon lacks the descriptors or the
// memory to read /proc. Blocks for as long as the process holds the lock of its memory map.
absl::StatusOr<ClientKind> ReadClientKind(ProcessIdentity process, std::string_view socket_name);

// False only if `process` is known to have exited.
bool MayBeRunning(ProcessIdentity process);

}  // namespace sidewinder
