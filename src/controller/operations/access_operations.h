#pragma once

#include <map>

#include "controller/context.h"
#include "proto/admin.pb.h"

// Revocation, and the checks of what a host claims.
namespace sidewinder {

// proto/admin.proto states the contracts of these three.
absl::Status RevokeCertificate(const ControllerContext& context,
                               const pb::admin::RevokeCertificateRequest& request);
absl::StatusOr<pb::admin::ListRevocationsReply> ListRevocations(const ControllerContext& context);
absl::Status AllowNode(const ControllerContext& context, const Identity& node);

// Refuses every certificate of `node` until AllowNode.
absl::Status RevokeNode(const ControllerContext& context, const Identity& node);

// Stores the list that a node has returned, if it is authentic and later than etcd's.
absl::Status AdoptRevocations(const ControllerContext& context, const pb::Revocations& claim);

}  // namespace sidewinder
