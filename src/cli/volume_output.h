#pragma once

#include "cli/command.h"
#include "proto/admin.pb.h"

namespace sidewinder {

uint64_t SumResyncRemainingBytes(const pb::admin::Volume& volume);

// Returns text such as "server0/1 server2/0(stale)".
std::string FormatReplicas(const pb::admin::Volume& volume);
std::string FormatVolumeDetails(const Arguments& arguments, const pb::admin::Volume& volume);

// Prints the volume with --json, and otherwise `text`.
absl::Status PrintVolume(const Arguments& arguments, const pb::admin::Volume& volume,
                         const std::string& text);
absl::Status PrintVolumeList(const Arguments& arguments, const pb::admin::ListVolumesReply& reply);
// Prints how a guest connects to `endpoint` through the front end that --frontend selects.
absl::Status PrintAttachment(const Arguments& arguments, const pb::admin::Volume& volume,
                             const pb::admin::Endpoint& endpoint);

}  // namespace sidewinder
