#pragma once

#include "cli/command.h"
#include "proto/admin.pb.h"
#include "service/message_json.h"

namespace sidewinder {

// The fields `host` and `nbd_uri` describe `endpoint`.
Json ConvertVolumeToJson(const pb::admin::Volume& volume, const pb::admin::Endpoint& endpoint);

uint64_t SumResyncRemainingBytes(const pb::admin::Volume& volume);

// Returns text such as "server0/1 server2/0(stale)".
std::string FormatReplicas(const pb::admin::Volume& volume);
std::string FormatVolumeDetails(const Arguments& arguments, const pb::admin::Volume& volume);

// Prints the volume with --json, and otherwise `text`.
absl::Status PrintVolume(const Arguments& arguments, const pb::admin::Volume& volume,
                         const std::string& text);
absl::Status PrintVolumeList(const Arguments& arguments, const pb::admin::ListVolumesReply& reply);

}  // namespace sidewinder
