#pragma once

#include <optional>

#include "disk/disk_fault.h"
#include "proto/server.pb.h"

namespace sidewinder {

struct FaultCommand {
  std::optional<DiskFault> fault;  // Empty to clear every fault.
  std::optional<Duration> duration;
};

// Returns InvalidArgument if a parameter is out of range. Ignores `disk_index`.
absl::StatusOr<FaultCommand> DecodeFaultRequest(const pb::DiskFaultRequest& request);

}  // namespace sidewinder
