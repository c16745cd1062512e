#pragma once

#include "controller/context.h"
#include "proto/admin.pb.h"

// Brings hosts into line with a volume's record. Every step is idempotent, so any controller can finish what
// another has begun.
namespace sidewinder {

// How long an admin request waits for a host to open or to stop a volume.
inline constexpr Duration kHostWaitTime = 8s;

// Returns Unavailable while `volume` may be from an old copy of etcd's data; see policy/etcd_restart.h. No
// host starts to export it until then.
absl::Status CheckSizeCurrent(const ControllerContext& context, const pb::VolumeRecord& volume);

// Finishes a detach or a handover, then sends the owner and the standby their assignments. Waits up to
// `wait_time` for the owner to serve. Updates `volume`, and returns the owner's status, which is empty
// without an owner.
absl::StatusOr<pb::AttachmentStatus> DeliverAssignments(const ControllerContext& context,
                                                        pb::VolumeRecord& volume, Duration wait_time = 0s);

// Asks the owner of a volume in the transition DETACH to stop, and ends the transition even if it does not
// answer.
absl::Status ForceDetach(const ControllerContext& context, pb::VolumeRecord& volume);

// Describes `volume` with the cache's current topology.
pb::admin::Volume DescribeUpdatedVolume(const ControllerContext& context, const pb::VolumeRecord& volume,
                                        const pb::AttachmentStatus* live_status = nullptr);

// Tells the servers of `volume` its hosts, sooner than their next heartbeats would.
void SendGrants(const ControllerContext& context, const pb::VolumeRecord& volume);

}  // namespace sidewinder
