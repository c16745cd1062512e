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

// Returns the volume that an earlier attempt of the request created, or nothing if `name` is free.
absl::StatusOr<std::optional<pb::VolumeRecord>> FindCreatedVolume(const ControllerContext& context,
                                                                  const std::string& name,
                                                                  uint64_t request_id);
pb::VolumeLayout MakeEmptyLayout(const std::string& name, uint64_t size_bytes, int replica_count);

// Stores the record of a new volume whose replicas exist, or discards them if the name is in use.
absl::StatusOr<pb::VolumeRecord> CommitVolume(const ControllerContext& context,
                                              const pb::VolumeLayout& layout, uint64_t request_id,
                                              const EventFields& event, bool has_data = false,
                                              SnapshotId origin_snapshot_id = 0);

}  // namespace sidewinder
