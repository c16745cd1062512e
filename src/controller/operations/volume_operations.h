#pragma once

#include "controller/context.h"
#include "controller/work_queue.h"
#include "proto/admin.pb.h"

// The calls of proto/admin.proto that change or check an existing volume's storage.
namespace sidewinder {

// Lets the audits that follow a restart of etcd end, so that the running servers of a volume can be labelled.
void WaitForAudits(const ControllerContext& context, const std::string& name);
// Applies `mutate` once per `request_id`, and sends the result to the hosts and the labels.
absl::StatusOr<pb::VolumeRecord> ChangeLayout(const ControllerContext& context, const std::string& name,
                                              uint64_t request_id, const RecordStore::VolumeMutation& mutate);

absl::Status DeleteVolume(const ControllerContext& context, const pb::admin::DeleteVolumeRequest& request);
absl::Status DeleteVolumeAndSnapshots(const ControllerContext& context,
                                      const pb::admin::DeleteVolumeRequest& request);
absl::StatusOr<pb::admin::Volume> MoveVolume(const ControllerContext& context,
                                             const pb::admin::MoveVolumeRequest& request);
absl::StatusOr<pb::admin::Volume> ResizeVolume(const ControllerContext& context,
                                               const pb::admin::ResizeVolumeRequest& request);
absl::StatusOr<pb::admin::Volume> SetVolumeLimits(const ControllerContext& context,
                                                  const pb::admin::SetVolumeLimitsRequest& request);
absl::StatusOr<pb::admin::ScrubReport> ScrubVolume(const ControllerContext& context,
                                                   const pb::admin::ScrubVolumeRequest& request);

// Submits a job for each scrub result in a host's heartbeat that etcd lacks. Does not block.
void CollectScrubResults(const ControllerContext& context, const std::string& host,
                         const pb::HostStatus& status, WorkQueue& queue);

}  // namespace sidewinder
