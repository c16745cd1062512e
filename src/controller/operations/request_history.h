#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

// A call or an etcd transaction that has timed out can still take effect. These functions keep it from
// undoing a later request, where the record that it changes cannot remember it; see ApplyOnce.
namespace sidewinder {

// Call it before the deletion of `volume`.
absl::Status LogDeletion(const ControllerContext& context, const pb::VolumeRecord& volume);

// Keeps a creation that has not been committed yet from ever storing `volume_id` under `name`.
absl::Status CancelCreation(const ControllerContext& context, const std::string& name, VolumeId volume_id);

// Makes `transaction`, which creates a volume, depend on the deletions so far, and passes it the requests of
// a deleted volume with that name. Aborted if that one was created by `request_id`, or has the same id.
// Unavailable after CancelCreation.
absl::Status FollowDeletions(const ControllerContext& context, uint64_t request_id, Transaction& transaction);

// Runs `operation` unless an earlier attempt of `request_id` has succeeded.
absl::Status RunClusterRequestOnce(const ControllerContext& context, uint64_t request_id,
                                   absl::FunctionRef<absl::Status()> operation);

absl::Status CancelRequest(const ControllerContext& context, const pb::admin::CancelRequestRequest& request);

}  // namespace sidewinder
