#include "controller/node_admission.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "absl/strings/escaping.h"
#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "service/cluster_binding.h"

namespace sidewinder {

absl::Status NodeAdmission::AuthorizeNode(const grpc::ServerContextBase& call, const Identity& node,
                                          ClusterClaim claim) {
  SW_RETURN_IF_ERROR(context_.access.RefreshRevocationList());
  const std::string role = GetRoleName(node.role);
  absl::Status status = RequireNode(call, node.role, node.name);
  // In plaintext there is no certificate, but a removed node must stay out too.
  if (status.ok()) status = CheckNotRevoked({.name = node.name, .role = role});
  if (status.ok()) {
    SW_RETURN_IF_ERROR(ValidateName(role, node.name));
    if (const ClusterId caller_id = GetCallerClusterId(call).value_or(0); caller_id != 0)
      claim.cluster_ids = {caller_id};
    return CheckClusterClaim(context_, node, claim);
  }
  if (const std::optional<Identity> peer = GetPeerIdentity(call)) {
    constexpr size_t kMaxReasonLength = 256;
    RecordRefusal(*peer, absl::CEscape(status.message().substr(0, kMaxReasonLength)));
  }
  return status;
}

absl::Status NodeAdmission::AuthorizeDaemon(const grpc::ServerContextBase& call, const Identity& node,
                                            uint64_t instance_id, ClusterClaim claim) {
  SW_RETURN_IF_ERROR(AuthorizeNode(call, node, std::move(claim)));
  const uint64_t registered_id = context_.cache.ReadIndex([&](const FleetIndex& index) -> uint64_t {
    if (node.role == Role::kHost) {
      const pb::HostRegistration* host = index.topology().FindHost(node.name);
      return host == nullptr ? 0 : host->instance_id();
    }
    const pb::ServerRecord* server = index.topology().FindServer(node.name);
    return server == nullptr ? 0 : server->registration().instance_id();
  });
  if (registered_id == 0 || registered_id == instance_id) return absl::OkStatus();
  const absl::StatusOr<pb::Instance> instance = context_.nodes.GetInstance(node);
  if (!instance.ok()) {
    // A daemon that still sends heartbeats keeps its name, even if this controller cannot reach it.
    const bool is_up = context_.cache.ReadIndex([&](const FleetIndex& index) {
      return node.role == Role::kHost ? index.topology().IsHostUp(node.name)
                                      : index.topology().IsServerUp(node.name);
    });
    return is_up ? absl::UnavailableError("the previous daemon of " + node.name + " may still be running")
                 : absl::OkStatus();
  }
  if (instance->instance_id() == instance_id) return absl::OkStatus();
  const std::string reason = fmt::format(
      "another daemon is running as {} {}; stop it, or give this one its own name and certificate",
      GetRoleName(node.role), node.name);
  RecordLimitedEvent(node, {.kind = "duplicate_refused", .detail = reason});
  return absl::AlreadyExistsError(reason);
}

void NodeAdmission::RecordRefusal(const Identity& node, const std::string& reason) {
  RecordLimitedEvent(node, {.kind = "access_refused", .detail = reason});
}

void NodeAdmission::RecordLimitedEvent(const Identity& node, const EventFields& fields) {
  const std::string subject = MakeNodeSubject(GetRoleName(node.role), node.name);
  if (!event_limiter_.AdmitEvent(subject + "/" + fields.kind)) return;
  spdlog::warn("refused {}: {}", subject, fields.detail);
  context_.store.RecordEvent(MakeNodeEvent(node, fields));
}

}  // namespace sidewinder
