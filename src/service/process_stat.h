#pragma once

#include <sys/types.h>

#include <cstdint>

#include "absl/status/statusor.h"

namespace sidewinder {

// Fields of /proc/PID/stat; see proc(5).
struct ProcessStat {
  char state = 0;
  uint64_t thread_count = 0;
  uint64_t start_time = 0;  // In clock ticks since the boot.
};

absl::StatusOr<ProcessStat> ReadProcessStat(pid_t process_id);

}  // namespace sidewinder
