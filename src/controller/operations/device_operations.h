#pragma once

#include "controller/context.h"

// The steps of an attach or a detach that concern a kernel block device.
namespace sidewinder {

// Asks `host`, so that an attach that it cannot complete changes nothing.
absl::Status CheckHostCanMapDevice(const ControllerContext& context, const std::string& host,
                                   const std::string& volume_name);

// An empty `detached_host` means both hosts. Skips a host that does not answer.
absl::Status CheckDevicesUnmounted(const ControllerContext& context, const pb::VolumeRecord& volume,
                                   const std::string& detached_host);

// Returns once the device's path exists on `host`, or with the reason why it does not.
absl::Status WaitForDevice(const ControllerContext& context, const std::string& host, VolumeId volume_id);

}  // namespace sidewinder
