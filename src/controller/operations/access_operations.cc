#include "controller/operations/access_operations.h"

#include <fmt/format.h>

#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "base/units.h"

namespace sidewinder {
namespace {

constexpr size_t kKeyIdLength = 64;

// Stores `events` only if the list changes.
absl::Status SetSubjectRevoked(const ControllerContext& context, const std::string& subject, bool is_revoked,
                               const std::vector<pb::Event>& events) {
  const auto update = [&](Transaction& transaction) {
    pb::Revocations revocations = transaction.value.cluster().revocations();
    const auto entry = std::ranges::find(revocations.subjects(), subject);
    if (is_revoked == (entry != revocations.subjects().end())) return absl::OkStatus();
    if (is_revoked) {
      revocations.add_subjects(subject);
    } else {
      revocations.mutable_subjects()->erase(entry);
    }
    revocations.set_version(AdvanceCounter(revocations.version(), GetUnixMilliseconds()));
    *transaction.value.mutable_cluster()->mutable_revocations() = std::move(revocations);
    transaction.events = events;
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), update).status();
}

}  // namespace

absl::Status RevokeCertificate(const ControllerContext& context,
                               const pb::admin::RevokeCertificateRequest& request) {
  const std::string& key_id = request.key_id();
  if (key_id.size() != kKeyIdLength || key_id.find_first_not_of("0123456789abcdef") != std::string::npos) {
    return absl::InvalidArgumentError(
        fmt::format("key_id must be {} lower-case hexadecimal digits", kKeyIdLength));
  }
  const pb::Event event =
      MakeEvent({.kind = "certificate_revoked", .detail = "key_id=" + key_id, .actor = context.actor});
  return SetSubjectRevoked(context, MakeKeySubject(key_id), true, {event});
}

absl::StatusOr<pb::admin::ListRevocationsReply> ListRevocations(const ControllerContext& context) {
  pb::admin::ListRevocationsReply reply;
  context.cache.ReadIndex([&](const FleetIndex& index) {
    *reply.mutable_subjects() = index.topology().cluster.revocations().subjects();
  });
  return reply;
}

absl::Status AllowNode(const ControllerContext& context, const Identity& node) {
  const std::string role = GetRoleName(node.role);
  SW_RETURN_IF_ERROR(ValidateName(role, node.name));
  return SetSubjectRevoked(context, MakeNodeSubject(role, node.name), false,
                           {MakeNodeEvent(node, {.kind = role + "_allowed", .actor = context.actor})});
}

absl::Status RevokeNode(const ControllerContext& context, const Identity& node) {
  return SetSubjectRevoked(context, MakeNodeSubject(GetRoleName(node.role), node.name), true, {});
}

absl::Status AdoptRevocations(const ControllerContext& context, const pb::Revocations& claim) {
  if (claim.version() == 0) return absl::OkStatus();
  const pb::Revocations revocations = context.access.VerifyRevocations(claim);
  const auto is_later = [&](const pb::ClusterRecord& cluster) {
    return revocations.version() > cluster.revocations().version();
  };
  if (!context.cache.ReadIndex([&](const FleetIndex& index) { return is_later(index.topology().cluster); }))
    return absl::OkStatus();
  const auto adopt = [&](Transaction& transaction) {
    if (is_later(transaction.value.cluster()))
      *transaction.value.mutable_cluster()->mutable_revocations() = revocations;
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), adopt).status();
}

}  // namespace sidewinder
