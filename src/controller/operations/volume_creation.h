#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

// The calls of proto/admin.proto that create a volume. They create its replicas first and its record last, so
// a record is complete from the start. A crash in between leaves only replicas that nothing names.
namespace sidewinder {

absl::StatusOr<pb::admin::Volume> CreateVolume(const ControllerContext& context,
                                               const pb::admin::CreateVolumeRequest& request);
absl::StatusOr<pb::admin::SalvageVolumeReply> SalvageVolume(const ControllerContext& context,
                                                            const pb::admin::SalvageVolumeRequest& request);

}  // namespace sidewinder
