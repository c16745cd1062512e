#pragma once

#include "controller/context.h"

namespace sidewinder {

// Takes the next step of the revert of `volume`, if it has one. Blocks for a few seconds at most.
absl::Status ContinueRevert(const ControllerContext& context, pb::VolumeRecord volume);

}  // namespace sidewinder
