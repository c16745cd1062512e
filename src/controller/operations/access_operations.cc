#include "controller/operations/access_operations.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/revocation_list.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "service/parallel.h"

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

std::map<std::string, pb::HostStatus> CollectProvenAttachments(const ControllerContext& context,
                                                               const Topology& topology) {
  const std::vector hosts(topology.hosts.begin(), topology.hosts.end());
  std::vector<absl::StatusOr<pb::HostStatus>> claims(hosts.size());
  std::mutex mutex;
  std::set<std::pair<VolumeId, std::string>> proven_hosts;
  RunInParallel(hosts.size(), NodeClient::kFanOut, [&](size_t index) {
    const std::string& host = hosts[index].first;
    claims[index] = context.nodes.GetHostStatusWithGrants(host);
    if (!claims[index].ok()) return;
    for (const pb::AttachmentStatus& attachment : claims[index]->attachments()) {
      if (!context.access.IsAttachmentProven(host, attachment)) continue;
      const pb::Assignment& assignment = attachment.assignment();
      const std::lock_guard lock(mutex);
      proven_hosts.emplace(assignment.layout().volume_id(), host);
      proven_hosts.emplace(assignment.layout().volume_id(), assignment.peer_host());
    }
  });

  std::map<std::string, pb::HostStatus> statuses;
  RunInParallel(hosts.size(), NodeClient::kFanOut, [&](size_t index) {
    if (!claims[index].ok()) return;
    const std::string& host = hosts[index].first;
    pb::HostStatus status;
    absl::Status removal_status;  // The first failure ends the removals, so that a host cannot stall them.
    for (const pb::AttachmentStatus& attachment : claims[index]->attachments()) {
      const VolumeId volume_id = attachment.assignment().layout().volume_id();
      if (proven_hosts.contains({volume_id, host})) {
        *status.add_attachments() = attachment;
      } else if (removal_status.ok()) {
        spdlog::warn("host {} has no grant for volume_id={:016x}; detaching it", host, volume_id);
        removal_status = context.nodes.RemoveAssignment(host, volume_id, attachment.assignment().sequence(),
                                                        NodeClient::kCommandTimeout);
      }
    }
    const std::lock_guard lock(mutex);
    statuses[host] = std::move(status);
  });
  return statuses;
}

}  // namespace sidewinder
