#pragma once

#include "controller/context.h"

namespace sidewinder {

// A daemon restarts from its state file without asking a controller, and a guest keeps the size that it gets
// first. So this fails unless each host that can have a guest of `volume` answers, and has at least
// `min_size_bytes` or no attachment. A standby may answer through the owner.
absl::Status CheckHostSizes(const ControllerContext& context, const pb::VolumeRecord& volume,
                            uint64_t min_size_bytes);

}  // namespace sidewinder
