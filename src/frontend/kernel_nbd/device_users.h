#pragma once

#include <cstdint>
#include <string>

#include "absl/status/statusor.h"

// Finds the users that would lose data if a device were disconnected.
namespace sidewinder::kernel_nbd {

// The program must call RunProbeProcess if it is started under this name with two arguments.
inline constexpr char kProbeProgramName[] = "sidewinder-nbd-probe";

// True if the device or a partition is mounted in any mount namespace, holds another device, or has any other
// exclusive user. Otherwise, with `should_sync`, writes back the dirty pages of both. Blocks for up to 3 s.
absl::StatusOr<bool> ProbeExclusiveUse(const std::string& node_path, bool should_sync);

// Returns a process that has the device or a partition open for writing, or 0. Needs CAP_SYS_PTRACE for the
// processes of other users.
uint32_t FindWritingProcess(const std::string& node_path);

// The body of the child process of ProbeExclusiveUse. Returns its exit status, which is an absl::StatusCode.
int RunProbeProcess(const char* node_path, const char* mode);

}  // namespace sidewinder::kernel_nbd
