#pragma once

#include "controller/context.h"

// The steps of an attach or a detach that concern a kernel block device.
namespace sidewinder {

// Asks `host`, so that an attach that it cannot complete changes nothing.
absl::Status CheckHostCanMapDevice(const ControllerContext& context, const std::string& host,
                                   const std::string& volume_name);

// `status` is the answer of `host` to NodeClient::PrepareDetach. `is_migration_end` is true if the volume
// stays on another host, where a QEMU that still has this device open continues.
absl::Status CheckDeviceUnused(const pb::HostStatus& status, const std::string& host, bool is_migration_end);

// Returns once the device's path exists on `host`, or with the reason why it does not.
absl::Status WaitForDevice(const ControllerContext& context, const std::string& host, VolumeId volume_id);

}  // namespace sidewinder
