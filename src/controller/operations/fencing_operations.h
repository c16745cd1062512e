#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

namespace sidewinder {

// Returns whether a request's `fencing` means quorum mode, or `is_quorum_default` if it is empty.
// FailedPrecondition if a running controller is too old for that mode.
absl::StatusOr<bool> ResolveFencingMode(const ControllerContext& context, const std::string& fencing,
                                        bool is_quorum_default);

// AdminService.SetVolumeFencing.
absl::StatusOr<pb::admin::Volume> SetVolumeFencing(const ControllerContext& context,
                                                   const pb::admin::SetVolumeFencingRequest& request);

}  // namespace sidewinder
