#pragma once

#include <string>

#include "proto/volume.pb.h"

namespace sidewinder {

inline constexpr size_t kMaxDiskSerialLength = 20;  // Fixed by virtio-blk.

// Returns the serial number that a guest sees.
inline std::string GetDiskSerial(const pb::VolumeLayout& layout) {
  return layout.disk_serial().empty() ? layout.name().substr(0, kMaxDiskSerialLength) : layout.disk_serial();
}

}  // namespace sidewinder
