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

// Replaces each control character by a question mark, so that a node's text cannot control a terminal or
// forge a line of output.
std::string ReplaceControlCharacters(std::string_view text);

// Does so in every string field, and discards the unknown fields.
void SanitizeMessage(google::protobuf::Message& message);

// Returns `request` after SanitizeMessage, if it is then within the limits.
template <typename Request>
absl::StatusOr<Request> SanitizeClaim(Request request) {
  SanitizeMessage(request);
  if (absl::Status status = CheckClaimLimits(request); !status.ok()) return status;
  return request;
}

}  // namespace sidewinder
