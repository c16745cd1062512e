#pragma once

#include "mirror/mirror_context.h"

namespace sidewinder {

// See MirrorStatus::silence_duration.
Duration GetSilenceDuration(const MirrorContext& context);

// Returns the parts of a mirror's status that follow from `context`. The state is kOpening unless it is
// serving.
MirrorStatus BuildStatusReport(const MirrorContext& context);

}  // namespace sidewinder
