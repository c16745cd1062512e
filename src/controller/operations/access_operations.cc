#include "controller/operations/access_operations.h"

#include <fmt/format.h>

#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "service/revocation_merge.h"

namespace sidewinder {
namespace {

constexpr size_t kKeyIdLength = 64;

// Stores `events` only if the subject's state changes.
absl::Status SetSubjectRevoked(const ControllerContext& context, const std::string& subject, bool is_revoked,
                               const std::vector<pb::Event>& events) {
  const bool is_key = subject.starts_with(MakeKeySubject(""));
  const auto update = [&](Transaction& transaction) {
    pb::Revocations& revocations = *transaction.value.mutable_cluster()->mutable_revocations();
    const bool was_revoked = std::ranges::count(revocations.subjects(), subject) != 0;
    if (is_key && was_revoked) return absl::OkStatus();
    revocations.set_version(AdvanceCounter(revocations.version(), GetUnixMilliseconds()));
    if (is_key) {
      revocations.add_subjects(subject);
    } else {
      // Also without a change, since a restored etcd may yet get the opposite one back from a node.
      SetNodeRevoked(revocations, subject, is_revoked, revocations.version());
    }
    if (is_revoked != was_revoked) transaction.events = events;
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), update).status();
}

// Returns whether `stored` has changed.
bool CombineRevocations(pb::Revocations claim, pb::Revocations& stored) {
  const bool is_claim_later = claim.version() > stored.version();
  if (is_claim_later) stored.Swap(&claim);
  if (!MergeRevocations(claim, stored)) return is_claim_later;
  stored.set_version(AdvanceCounter(stored.version(), GetUnixMilliseconds()));
  return true;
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
  pb::Revocations cached =
      context.cache.ReadIndex([](const FleetIndex& index) { return index.topology().cluster.revocations(); });
  if (!CombineRevocations(revocations, cached)) return absl::OkStatus();
  const auto adopt = [&](Transaction& transaction) {
    CombineRevocations(revocations, *transaction.value.mutable_cluster()->mutable_revocations());
    return absl::OkStatus();
  };
  return context.store.UpdateValue(MakeClusterKey(), adopt).status();
}

}  // namespace sidewinder
