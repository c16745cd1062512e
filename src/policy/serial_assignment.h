#pragma once

#include <span>

#include "policy/topology.h"

namespace sidewinder {

// Accepts the characters of a name, up to kMaxDiskSerialLength.
absl::Status ValidateDiskSerial(const std::string& serial);

// Gives a new volume a disk serial of its own if its name is too long to be one.
void InitializeDiskSerial(pb::VolumeLayout& layout);

// Sets a serial that never changes. Does nothing if `serial` is empty.
void SetExplicitDiskSerial(pb::VolumeLayout& layout, const std::string& serial);

// Volumes of earlier versions use their truncated name as the serial, and guests may depend on it. So this
// changes the serial of `volume` only if another of `host_volumes` has the same, and it is not explicit.
// Requires that no guest uses it.
void ResolveDiskSerialCollision(pb::VolumeRecord& volume, std::span<const SharedVolume> host_volumes,
                                uint64_t unix_milliseconds);

}  // namespace sidewinder
