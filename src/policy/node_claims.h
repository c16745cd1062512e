#pragma once

#include "absl/status/statusor.h"
#include "proto/node.pb.h"

// Parts of a node's request are stored in etcd, where one value that is too large, or that no controller can
// decode, affects every volume.
namespace sidewinder {

// InvalidArgument if the request exceeds what a correct node sends.
absl::Status CheckClaimLimits(const pb::HostHeartbeat& heartbeat);
absl::Status CheckClaimLimits(const pb::ServerHeartbeat& heartbeat);
absl::Status CheckClaimLimits(const pb::ReportEventsRequest& request);
absl::Status CheckClaimLimits(const google::protobuf::Message& volume_request);

// Returns `request` without its unknown fields, if the rest is within the limits.
template <typename Request>
absl::StatusOr<Request> SanitizeClaim(Request request) {
  request.DiscardUnknownFields();
  if (absl::Status status = CheckClaimLimits(request); !status.ok()) return status;
  return request;
}

}  // namespace sidewinder
