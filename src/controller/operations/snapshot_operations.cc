#include "controller/operations/snapshot_operations.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/repair_execution.h"
#include "controller/operations/snapshot_exports.h"
#include "controller/operations/volume_operations.h"
#include "policy/clone_parents.h"
#include "policy/ownership.h"
#include "policy/snapshot_health.h"
#include "protocol/snapshot_order.h"

namespace sidewinder {
namespace {

namespace admin = pb::admin;

// A lost call must not use all of that time. The next one gets the same cut.
constexpr Duration kSnapshotCallTimeout = 3s;
constexpr int kDefaultSnapshotPageSize = 1000;
constexpr uint32_t kMaxSnapshotPageSize = 10'000;

pb::Event MakeSnapshotEvent(const ControllerContext& context, const char* kind,
                            const admin::SnapshotRequest& request) {
  return MakeEvent(
      {.kind = kind, .volume = request.name(), .detail = request.snapshot(), .actor = context.actor});
}

// Runs once the request is stored, so that of any two concurrent requests at least one counts the other.
absl::Status CheckSpaceOfAllCuts(const ControllerContext& context, const pb::VolumeRecord& volume) {
  if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    for (const pb::ReplicaLocation* replica : ListKeptReplicas(volume)) {
      if (index.topology().GetAllocatedBytes(*replica) == 0) continue;
      SW_RETURN_IF_ERROR(CheckUnreportedCuts(*replica, index.ListServerVolumes(replica->server()),
                                             index.topology(), context.policy.overcommit_ratio));
    }
    return absl::OkStatus();
  });
}

// An owner without a replica does not answer, which would name the wrong node.
std::string DescribeCutFailure(const ControllerContext& context, const pb::VolumeRecord& volume,
                               const absl::Status& error) {
  const pb::admin::Volume description = context.cache.ReadIndex([&](const FleetIndex& index) {
    return DescribeVolume(volume, index.topology(), /*live_status=*/nullptr);
  });
  return description.state() == admin::Volume::STALLED && !description.wait_reason().empty()
             ? fmt::format("{}; the volume is stalled: {}", std::string(error.message()),
                           description.wait_reason())
             : std::string(error.message());
}

// Asks the owner of `volume` once, and updates `volume` with the result.
absl::Status AttemptCut(const ControllerContext& context, pb::SnapshotRecord snapshot,
                        pb::VolumeRecord& volume) {
  SW_ASSIGN_OR_RETURN(const pb::CreateSnapshotRequest request,
                      PrepareCut(context, std::move(snapshot), volume));
  SW_ASSIGN_OR_RETURN(const pb::CreateSnapshotReply cut,
                      context.nodes.CreateSnapshot(volume.owner_host(), request, kSnapshotCallTimeout));
  SW_RETURN_IF_ERROR(CheckOrderedCut(context, volume, request, cut));
  const auto record_cut = [&](pb::VolumeRecord& current, Transaction& transaction) {
    const pb::SnapshotCatalog previous = current.catalog();
    RecordCut(current, request.description().request_id(), cut);
    AddSnapshotCreationEvents(context, previous, transaction);
    return absl::OkStatus();
  };
  SW_ASSIGN_OR_RETURN(volume, context.store.UpdateVolume(volume.layout(), record_cut));
  return absl::OkStatus();
}

bool HasRecordedCut(const pb::VolumeRecord& volume, uint64_t request_id) {
  const pb::SnapshotRecord* snapshot = FindSnapshotByRequest(volume, request_id);
  return snapshot != nullptr && !IsSnapshotPending(*snapshot);
}

// Orders the snapshots of all volumes, and stays valid when one is deleted.
std::string MakePageToken(const admin::Snapshot& snapshot) {
  return fmt::format("{} {:020} {}", snapshot.volume(), snapshot.created_unix_milliseconds(),
                     snapshot.name());
}

}  // namespace

absl::Status CheckControllersSupportSnapshots(const FleetIndex& index) {
  for (const auto& [name, controller] : index.controllers()) {
    if (controller.record.supports_snapshots()) continue;
    return absl::FailedPreconditionError(
        fmt::format("controller {} runs a release without snapshots; upgrade every controller first", name));
  }
  return absl::OkStatus();
}

absl::Status AssignSnapshotOwner(const ControllerContext& context, pb::VolumeRecord& volume) {
  if (!volume.owner_host().empty()) return absl::OkStatus();
  const std::optional<std::string> host = context.cache.ReadIndex([&](const FleetIndex& index) {
    return Placer(index.topology(), context.policy.overcommit_ratio, GetThreadRandom())
        .ChooseRepairHost(volume);
  });
  if (host) return AssignHost(volume, *host, AttachKind::kRepair, GetUnixMilliseconds());
  return absl::FailedPreconditionError(fmt::format(
      "no host that supports snapshots is up to open the detached volume {}", volume.layout().name()));
}

absl::Status StoreSnapshotRequest(const ControllerContext& context, const admin::SnapshotRequest& request,
                                  pb::VolumeRecord& volume, Transaction&) {
  if (FindSnapshotByRequest(volume, request.request_id()) != nullptr) return absl::OkStatus();
  if (WasRequestApplied(volume, request.request_id())) {
    return absl::AbortedError(
        fmt::format("the creation of snapshot {}@{} has failed, or a later request deleted it",
                    request.name(), request.snapshot()));
  }
  SW_RETURN_IF_ERROR(BeginSnapshot(volume, request.snapshot(), request.request_id(), GetUnixMilliseconds()));
  SW_RETURN_IF_ERROR(context.cache.ReadIndex([&](const FleetIndex& index) {
    SW_RETURN_IF_ERROR(CheckControllersSupportSnapshots(index));
    return CheckNewSnapshot(volume, index.topology(), context.policy.overcommit_ratio);
  }));
  if (!request.snapshot().empty()) RememberRequest(volume, request.request_id());
  return AssignSnapshotOwner(context, volume);
}

absl::StatusOr<admin::Snapshot> DescribeNamedSnapshot(const ControllerContext& context,
                                                      const pb::VolumeRecord& volume,
                                                      const std::string& name) {
  SW_RETURN_IF_ERROR(FindSnapshotByName(volume, name).status());
  const std::vector<admin::Snapshot> snapshots = context.cache.ReadIndex(
      [&](const FleetIndex& index) { return DescribeSnapshots(volume, index.topology()); });
  admin::Snapshot snapshot = *std::ranges::find(snapshots, name, &admin::Snapshot::name);
  DescribeExports(context, snapshot);
  return snapshot;
}

absl::StatusOr<pb::CreateSnapshotRequest> PrepareCut(const ControllerContext& context,
                                                     pb::SnapshotRecord snapshot, pb::VolumeRecord& volume) {
  SW_RETURN_IF_ERROR(CheckSpaceOfAllCuts(context, volume));
  if (volume.is_repair() || volume.transition() != pb::VolumeRecord::NONE) {
    const absl::Status status = DeliverAssignments(context, volume, 1s).status();
    if (!status.ok()) return absl::UnavailableError(status.message());
  }
  if (volume.owner_host().empty()) return absl::UnavailableError("no host has opened the volume");
  pb::CreateSnapshotRequest request;
  request.set_volume_id(volume.layout().volume_id());
  const pb::SnapshotOrder order = MakeCutOrder(volume, snapshot);
  *request.mutable_description() = order.description();
  request.set_signed_order(context.access.SignSnapshotOrder(volume.owner_host(), order));
  return request;
}

absl::Status CheckOrderedCut(const ControllerContext& context, const pb::VolumeRecord& volume,
                             const pb::CreateSnapshotRequest& request, const pb::CreateSnapshotReply& cut) {
  const SnapshotId snapshot_id = cut.description().snapshot_id();
  if (GetSnapshotIdPrefix(snapshot_id) == request.description().snapshot_id()) return absl::OkStatus();
  // A host of release 3.0.0 chooses the whole id. It is upgraded before the servers.
  const bool has_upgraded_servers = context.cache.ReadIndex([&](const FleetIndex& index) {
    return std::ranges::all_of(volume.layout().replicas(), [&](const pb::ReplicaLocation& replica) {
      const pb::ServerRecord* server = index.topology().FindServer(replica.server());
      return server == nullptr || server->registration().supports_snapshot_orders();
    });
  });
  if (!has_upgraded_servers) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format(
      "host {} has returned snapshot_id={:016x}, which was not ordered", volume.owner_host(), snapshot_id));
}

void AddSnapshotCreationEvents(const ControllerContext& context, const pb::SnapshotCatalog& previous,
                               Transaction& transaction) {
  constexpr size_t kMaxEventCount = 64;  // etcd limits the operations of a transaction.
  const pb::VolumeRecord& volume = transaction.value.volume();
  for (const pb::SnapshotRecord& snapshot : volume.catalog().snapshots()) {
    if (!IsSnapshotVisible(snapshot) || transaction.events.size() >= kMaxEventCount ||
        std::ranges::count(previous.snapshots(), snapshot.snapshot_id(), &pb::SnapshotRecord::snapshot_id) >
            0)
      continue;
    transaction.events.push_back(MakeEvent({.kind = "snapshot_created",
                                            .volume = volume.layout().name(),
                                            .detail = snapshot.name(),
                                            .actor = context.actor}));
  }
}

absl::StatusOr<pb::VolumeRecord> CutSnapshot(const ControllerContext& context,
                                             const admin::SnapshotRequest& request) {
  const uint64_t request_id = request.request_id();
  const MonotonicTime deadline = GetMonotonicTime() + kSnapshotCutTimeout;
  SW_ASSIGN_OR_RETURN(
      pb::VolumeRecord volume,
      context.store.UpdateVolume(request.name(), std::bind_front(StoreSnapshotRequest, context, request)));
  const auto keep_owner = [&](pb::VolumeRecord& current, Transaction&) {
    if (FindSnapshotByRequest(current, request_id) != nullptr)
      AssignSnapshotOwner(context, current).IgnoreError();
    return absl::OkStatus();
  };
  absl::Status error = absl::UnavailableError("the request has expired");
  while (const pb::SnapshotRecord* snapshot = FindSnapshotByRequest(volume, request_id)) {
    if (!IsSnapshotPending(*snapshot)) return volume;
    if (GetMonotonicTime() >= deadline) break;
    const absl::Status status = AttemptCut(context, *snapshot, volume);
    if (HasRecordedCut(volume, request_id)) return volume;
    error = status.ok() ? absl::UnavailableError("the volume's owner has changed") : status;
    if (absl::IsFailedPrecondition(error) || absl::IsResourceExhausted(error)) break;
    SleepFor(kSnapshotRetryInterval);
    SW_ASSIGN_OR_RETURN(volume, context.store.UpdateVolume(volume.layout(), keep_owner));
  }
  SW_ASSIGN_OR_RETURN(volume, RemoveTemporarySnapshot(context, volume.layout(), request_id));
  if (HasRecordedCut(volume, request_id)) return volume;  // The leader has found the cut.
  return absl::Status(absl::IsResourceExhausted(error) ? error.code() : absl::StatusCode::kFailedPrecondition,
                      fmt::format("no snapshot of volume {} was created: {}", request.name(),
                                  DescribeCutFailure(context, volume, error)));
}

absl::StatusOr<pb::VolumeRecord> RemoveTemporarySnapshot(const ControllerContext& context,
                                                         const pb::VolumeLayout& layout,
                                                         uint64_t request_id) {
  const auto is_temporary = [&](const pb::SnapshotRecord& snapshot) {
    return snapshot.request_id() == request_id && !IsSnapshotVisible(snapshot);
  };
  return context.store.UpdateVolume(layout, [&](pb::VolumeRecord& volume, Transaction&) {
    RemoveSnapshotsIf(volume, is_temporary, GetUnixMilliseconds());
    return absl::OkStatus();
  });
}

absl::StatusOr<admin::Snapshot> CreateSnapshot(const ControllerContext& context,
                                               const admin::SnapshotRequest& request) {
  SW_RETURN_IF_ERROR(ValidateName("snapshot", request.snapshot()));
  SW_RETURN_IF_ERROR(CheckNotCopyVolume(request.name()));
  admin::SnapshotRequest identified = request;
  if (request.request_id() == 0) identified.set_request_id(GenerateId(GetThreadRandom()));
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, CutSnapshot(context, identified));
  return DescribeNamedSnapshot(context, volume,
                               FindSnapshotByRequest(volume, identified.request_id())->name());
}

absl::Status DeleteSnapshot(const ControllerContext& context, const admin::SnapshotRequest& request) {
  const auto remove = [&](pb::VolumeRecord& volume, Transaction& transaction) {
    SW_RETURN_IF_ERROR(ValidateName("snapshot", request.snapshot()));
    SW_RETURN_IF_ERROR(CheckNotExported(context, request.name(), request.snapshot()));
    transaction.events.push_back(MakeSnapshotEvent(context, "snapshot_deleted", request));
    return RemoveNamedSnapshot(volume, request.snapshot(), GetUnixMilliseconds());
  };
  return ChangeLayout(context, request.name(), request.request_id(), remove).status();
}

absl::StatusOr<admin::Snapshot> GetSnapshot(const ControllerContext& context,
                                            const admin::SnapshotRequest& request) {
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
  return DescribeNamedSnapshot(context, volume, request.snapshot());
}

absl::StatusOr<admin::ListSnapshotsReply> ListSnapshots(const ControllerContext& context,
                                                        const admin::ListSnapshotsRequest& request) {
  if (request.page_size() > kMaxSnapshotPageSize) {
    return absl::InvalidArgumentError(
        fmt::format("page_size={} exceeds {}", request.page_size(), kMaxSnapshotPageSize));
  }
  const int page_size = request.page_size() == 0 ? kDefaultSnapshotPageSize : request.page_size();
  FleetSnapshot fleet;
  if (request.volume().empty()) {
    if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
    SW_RETURN_IF_ERROR(context.cache.CheckReady());
    fleet = context.cache.TakeSnapshot();
  } else {
    SW_ASSIGN_OR_RETURN(pb::VolumeRecord volume, context.store.ReadVolume(request.volume()));
    fleet = {context.cache.CopyTopology(), {std::make_shared<pb::VolumeRecord>(std::move(volume))}};
  }
  const std::string first_name = request.page_token().substr(0, request.page_token().find(' '));
  admin::ListSnapshotsReply reply;
  for (const SharedVolume& volume : fleet.volumes) {
    if (volume->layout().name() < first_name || (request.volume().empty() && IsCopyVolume(*volume))) continue;
    std::vector<admin::Snapshot> snapshots = DescribeSnapshots(*volume, fleet.topology);
    std::ranges::sort(snapshots, {}, [](const admin::Snapshot& snapshot) {
      return std::pair(snapshot.created_unix_milliseconds(), std::string_view(snapshot.name()));
    });
    for (admin::Snapshot& snapshot : snapshots) {
      if (snapshot.volume() == first_name && MakePageToken(snapshot) <= request.page_token()) continue;
      if (reply.snapshots_size() == page_size) {
        reply.set_next_page_token(MakePageToken(reply.snapshots(page_size - 1)));
        return reply;
      }
      DescribeExports(context, *reply.add_snapshots() = std::move(snapshot));
    }
  }
  return reply;
}

}  // namespace sidewinder
