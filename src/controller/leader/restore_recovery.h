#pragma once

#include "controller/context.h"

namespace sidewinder {

// Asks every node what it holds, verifies the volumes whose servers answer, and recreates the records of
// volumes that the snapshot lacks. See policy/restore.h.
absl::Status RecoverFromRestore(const ControllerContext& context);

}  // namespace sidewinder
