#include "controller/operations/fencing_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/volume_operations.h"
#include "policy/fencing.h"
#include "policy/layout_changes.h"
#include "policy/owner_suspension.h"
#include "policy/replica_count.h"

namespace sidewinder {
namespace {

absl::Status CheckNodesSupportQuorum(const pb::VolumeRecord& volume, const Topology& topology) {
  for (const std::string& host : {volume.owner_host(), volume.standby_host(), GetSuspendedHost(volume)})
    SW_RETURN_IF_ERROR(CheckHostServesLayout(host, volume.layout(), topology));
  return CheckServersSupportQuorum(volume.layout(), topology);
}

// Returns the latest record once its owner has switched, or after a timeout.
pb::VolumeRecord WaitForFencingSwitch(const ControllerContext& context, pb::VolumeRecord volume) {
  constexpr Duration kSwitchTimeout = 3s;
  const MonotonicTime deadline = GetMonotonicTime() + kSwitchTimeout;
  while (IsQuorumEffective(volume) != volume.layout().is_quorum_requested() && !volume.owner_host().empty() &&
         GetMonotonicTime() < deadline) {
    SleepFor(20ms);
    const SharedVolume cached = context.cache.FindVolumeById(volume.layout().volume_id());
    if (cached && cached->layout().revision() >= volume.layout().revision()) volume = *cached;
  }
  return volume;
}

}  // namespace

absl::StatusOr<bool> ResolveFencingMode(const ControllerContext& context, const std::string& fencing,
                                        bool is_quorum_default) {
  SW_ASSIGN_OR_RETURN(const bool is_quorum,
                      ParseFencingMode(fencing.empty() ? FormatFencingMode(is_quorum_default) : fencing));
  if (!is_quorum) return false;
  return context.cache.ReadIndex([&](const FleetIndex& index) -> absl::StatusOr<bool> {
    for (const auto& [name, controller] : index.controllers()) {
      if (controller.record.supports_quorum()) continue;
      return absl::FailedPreconditionError(fmt::format(
          "controller {} runs a release without fencing=quorum; upgrade every controller first", name));
    }
    return true;
  });
}

absl::StatusOr<pb::admin::Volume> SetVolumeFencing(const ControllerContext& context,
                                                   const pb::admin::SetVolumeFencingRequest& request) {
  SW_RETURN_IF_ERROR(ParseFencingMode(request.fencing()).status());
  SW_ASSIGN_OR_RETURN(const bool is_quorum,
                      ResolveFencingMode(context, request.fencing(), /*is_quorum_default=*/false));
  const auto set_mode = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    if (volume.layout().is_quorum_requested() == is_quorum) return absl::OkStatus();
    volume.mutable_layout()->set_is_quorum_requested(is_quorum);
    RaiseLayoutRevision(volume, GetUnixMilliseconds());
    transaction.events.push_back(MakeEvent({.kind = "volume_fencing_set",
                                            .volume = request.name(),
                                            .detail = request.fencing(),
                                            .actor = context.actor}));
    if (!is_quorum) return absl::OkStatus();
    return context.cache.ReadIndex(
        [&](const FleetIndex& index) { return CheckNodesSupportQuorum(volume, index.topology()); });
  };
  SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume,
                      ChangeLayout(context, request.name(), request.request_id(), set_mode));
  return DescribeUpdatedVolume(context, WaitForFencingSwitch(context, std::move(volume)));
}

}  // namespace sidewinder
