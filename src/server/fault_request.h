#pragma once

#include <optional>

#include "disk/fault_injecting_disk.h"
#include "proto/server.pb.h"

namespace sidewinder {

struct FaultCommand {
  struct ClearAll {};
  struct AddBadRange {
    ByteRange range;
    OperationFilter operations{};
  };
  struct FlipBits {
    std::vector<uint64_t> offsets;
  };
  struct RemoveDevice {};
  using Action = std::variant<DiskFault, ClearAll, AddBadRange, FlipBits, RemoveDevice>;

  Action action;
  std::optional<Duration> duration;
};

// Returns InvalidArgument if a parameter is out of range. Ignores `disk_index`.
absl::StatusOr<FaultCommand> DecodeFaultRequest(const pb::DiskFaultRequest& request);

// Must run on `loop`. `disk` is null while the device is closed. May run `callback` before it returns.
void ApplyFaultCommand(const FaultCommand& command, EventLoop& loop, DeviceDefects& defects,
                       FaultInjectingDisk* disk, StatusCallback callback);

}  // namespace sidewinder
