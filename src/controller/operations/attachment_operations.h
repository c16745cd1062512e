#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

// The calls of proto/admin.proto that change a volume's hosts.
namespace sidewinder {

absl::StatusOr<pb::admin::Volume> AttachVolume(const ControllerContext& context,
                                               const pb::admin::AttachVolumeRequest& request);
// The same, but also for a volume with a reserved name.
absl::StatusOr<pb::admin::Volume> AttachAnyVolume(const ControllerContext& context,
                                                  const pb::admin::AttachVolumeRequest& request);
absl::StatusOr<pb::admin::Volume> DetachVolume(const ControllerContext& context,
                                               const pb::admin::DetachVolumeRequest& request);
absl::StatusOr<pb::admin::Volume> HandOverVolume(const ControllerContext& context,
                                                 const pb::admin::HandOverVolumeRequest& request);

// Starts a handover to `host`, and records it as an event.
absl::Status RecordHandover(const ControllerContext& context, const std::string& host,
                            pb::VolumeRecord& volume, Transaction& transaction);

// Detaches the volume if it is attached for repair.
absl::Status EndRepairAttachment(const ControllerContext& context, const std::string& name);

}  // namespace sidewinder
