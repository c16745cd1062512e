#include "controller/operations/host_sizes.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "policy/owner_suspension.h"

namespace sidewinder {
namespace {

constexpr Duration kPeerStateTimeout = 2500ms;  // A standby polls its owner every second.
constexpr Duration kPeerStatePollInterval = 100ms;

// Returns an empty status if `host` has no attachment of `volume`.
absl::StatusOr<pb::AttachmentStatus> GetSizedAttachment(const ControllerContext& context,
                                                        const pb::VolumeRecord& volume,
                                                        const std::string& host, uint64_t min_size_bytes,
                                                        Duration timeout = NodeClient::kCommandTimeout) {
  const VolumeId volume_id = volume.layout().volume_id();
  SW_ASSIGN_OR_RETURN(const pb::HostStatus status, context.nodes.GetHostStatus(host, {volume_id}, timeout));
  for (const pb::AttachmentStatus& attachment : status.attachments()) {
    const pb::VolumeLayout& layout = attachment.assignment().layout();
    if (layout.volume_id() != volume_id) continue;
    if (layout.size_bytes() >= min_size_bytes) return attachment;
    return absl::UnavailableError(fmt::format("host {} still has size_bytes={}", host, layout.size_bytes()));
  }
  return pb::AttachmentStatus();
}

// Whether the owner gets a state with at least `min_size_bytes` from its standby, after `initial_status`.
bool WaitForPeerSize(const ControllerContext& context, const pb::VolumeRecord& volume,
                     const pb::AttachmentStatus& initial_status, uint64_t min_size_bytes) {
  const MonotonicTime deadline = GetMonotonicTime() + kPeerStateTimeout;
  for (; GetMonotonicTime() < deadline; SleepFor(kPeerStatePollInterval)) {
    const auto status = GetSizedAttachment(context, volume, volume.owner_host(), min_size_bytes);
    if (status.ok() && status->assignment().peer_host() == volume.standby_host() &&
        status->peer_state_count() > initial_status.peer_state_count() &&
        status->last_peer_size_bytes() >= min_size_bytes)
      return true;
  }
  return false;
}

}  // namespace

absl::Status CheckHostSizes(const ControllerContext& context, const pb::VolumeRecord& volume,
                            uint64_t min_size_bytes) {
  const std::string host = GetGuestHost(volume);
  if (host.empty()) return absl::OkStatus();
  const auto owner = GetSizedAttachment(context, volume, host, min_size_bytes);
  if (!owner.ok()) {
    return absl::UnavailableError(fmt::format("{}; start it, or detach the volume with --force",
                                              std::string(owner.status().message())));
  }
  if (volume.standby_host().empty()) return absl::OkStatus();
  const auto standby =
      GetSizedAttachment(context, volume, volume.standby_host(), min_size_bytes, NodeClient::kQueryTimeout);
  if (standby.ok() || WaitForPeerSize(context, volume, *owner, min_size_bytes)) return absl::OkStatus();
  return absl::UnavailableError(fmt::format("{}; start that standby, or detach it with --host {}",
                                            std::string(standby.status().message()), volume.standby_host()));
}

}  // namespace sidewinder
