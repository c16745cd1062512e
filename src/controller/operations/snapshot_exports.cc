#include "controller/operations/snapshot_exports.h"

#include <fmt/format.h>

#include "absl/strings/str_replace.h"
#include "base/range_set.h"
#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/assignment_delivery.h"
#include "controller/operations/attachment_operations.h"
#include "controller/operations/volume_cloning.h"
#include "controller/operations/volume_creation.h"
#include "controller/operations/volume_operations.h"
#include "policy/owner_suspension.h"
#include "policy/replica_count.h"
#include "policy/snapshot_health.h"
#include "protocol/export_volume.h"
#include "protocol/messages.h"
#include "service/parallel.h"

namespace sidewinder {
namespace {

using pb::admin::SnapshotExport;
using pb::admin::SnapshotExportRequest;

std::vector<SharedVolume> ListExportVolumes(const ControllerContext& context, const std::string& volume) {
  return context.cache.ReadIndex(
      [&](const FleetIndex& index) { return index.ListVolumesByPrefix(MakeExportVolumePrefix(volume)); });
}

std::string FormatUnexportCommand(const pb::ExportSource& source) {
  return fmt::format("`sidewinder snapshot unexport {}@{} --host {}`", source.volume(), source.snapshot(),
                     source.host());
}

SnapshotExport DescribeExport(const pb::VolumeLayout& layout, const std::string& nbd_uri) {
  SnapshotExport description;
  description.set_host(layout.export_source().host());
  description.set_since(layout.export_source().base());
  description.set_export_volume(layout.name());
  description.set_nbd_uri(nbd_uri);
  if (!description.since().empty())
    description.set_changes_nbd_uri(absl::StrReplaceAll(nbd_uri, {{layout.name(), kChangesExportName}}));
  return description;
}

absl::Status CheckExportHost(const ControllerContext& context, const std::string& host) {
  SW_RETURN_IF_ERROR(ValidateName("host", host));
  return context.cache.ReadIndex([&](const FleetIndex& index) {
    const pb::HostRegistration* registration = index.topology().FindHost(host);
    if (registration == nullptr) return MakeNotFoundError("host", host);
    if (registration->supports_snapshots()) return absl::OkStatus();
    return absl::FailedPreconditionError(
        fmt::format("host {} runs a release without snapshots; upgrade it first", host));
  });
}

absl::StatusOr<pb::ExportSource> MakeExportSource(const pb::VolumeRecord& volume,
                                                  const pb::SnapshotRecord& snapshot,
                                                  const SnapshotExportRequest& request) {
  SW_RETURN_IF_ERROR(ValidateVolumeSize(snapshot.size_bytes()));  // Release 3.0.0 recorded any size.
  pb::ExportSource source;
  source.set_volume(request.name());
  source.set_snapshot(snapshot.name());
  source.set_snapshot_id(snapshot.snapshot_id());
  source.set_size_bytes(snapshot.size_bytes());
  source.set_host(request.host());
  if (request.since().empty()) return source;
  SW_ASSIGN_OR_RETURN(const pb::SnapshotRecord* base, FindSnapshotByName(volume, request.since()));
  source.set_base(base->name());
  source.set_base_snapshot_id(base->snapshot_id());
  if (GetExportVolumeSize(source) <= kMaxVolumeSize) return source;
  return absl::InvalidArgumentError(
      fmt::format("the snapshot's size_bytes={} leaves no room for its change bitmap below the limit of {}; "
                  "export it without --since",
                  source.size_bytes(), FormatSize(kMaxVolumeSize)));
}

// Returns the available replicas that have both snapshots of `source`.
absl::StatusOr<std::vector<pb::ReplicaLocation>> ListComparingReplicas(const ControllerContext& context,
                                                                       const pb::VolumeRecord& volume,
                                                                       const pb::ExportSource& source) {
  std::vector<pb::ReplicaLocation> replicas;
  if (source.base().empty()) return replicas;
  context.cache.ReadIndex([&](const FleetIndex& index) {
    const auto list_copies = [&](const std::string& name) {
      return ListAvailableCopies(volume, **FindSnapshotByName(volume, name), index.topology());
    };
    const auto base_copies = list_copies(source.base());
    for (const pb::ReplicaLocation* replica : list_copies(source.snapshot())) {
      if (std::ranges::count(base_copies, replica) > 0) replicas.push_back(*replica);
    }
  });
  if (!replicas.empty()) return replicas;
  return absl::FailedPreconditionError(
      fmt::format("no available server has both snapshots {0}@{1} and {0}@{2}", source.volume(),
                  source.snapshot(), source.base()));
}

// Each replica's list has every change, and a backfilled one may have more, so the result is their
// intersection. Removes the `replicas` that fail.
absl::StatusOr<RangeSet> FetchChangedRanges(const ControllerContext& context, const pb::ExportSource& source,
                                            uint64_t offset, std::vector<pb::ReplicaLocation>& replicas) {
  std::vector<absl::StatusOr<std::vector<ByteRange>>> lists(replicas.size());
  RunInParallel(replicas.size(), kMaxReplicaCount, [&](size_t index) {
    const absl::StatusOr<pb::RangeList> reply =
        context.nodes.CompareSnapshots(replicas[index], source, offset);
    lists[index] = reply.ok() ? DecodeRanges(*reply) : reply.status();
  });
  RangeSet changed_ranges(std::vector{GetChangePage(source, offset)});
  const std::vector<pb::ReplicaLocation> queried_replicas = std::exchange(replicas, {});
  for (size_t index = 0; index < lists.size(); ++index) {
    if (!lists[index].ok()) continue;
    changed_ranges.Intersect(RangeSet(*lists[index]));
    replicas.push_back(queried_replicas[index]);
  }
  if (replicas.empty()) return lists.front().status();
  return changed_ranges;
}

absl::Status WriteChangePage(const ControllerContext& context, const pb::VolumeLayout& layout,
                             uint64_t offset, std::vector<pb::ReplicaLocation>& replicas) {
  const pb::ExportSource& source = layout.export_source();
  SW_ASSIGN_OR_RETURN(const RangeSet ranges, FetchChangedRanges(context, source, offset, replicas));
  pb::StoreExportChangesRequest request;
  request.set_volume_id(layout.volume_id());
  request.set_offset(offset);
  *request.mutable_changed_ranges() = EncodeRanges(ranges.GetRuns());
  return context.nodes.StoreExportChanges(source.host(), request);
}

absl::Status WriteChangeBitmap(const ControllerContext& context, const pb::VolumeLayout& layout,
                               const std::vector<pb::ReplicaLocation>& replicas) {
  const pb::ExportSource& source = layout.export_source();
  if (source.base().empty()) return absl::OkStatus();
  constexpr uint64_t kMaxWorkerCount = 4;
  const uint64_t page_count = AlignUp(source.size_bytes(), kChangePageLength) / kChangePageLength;
  std::vector<absl::Status> statuses(std::min(page_count, kMaxWorkerCount));
  RunInParallel(statuses.size(), kMaxWorkerCount, [&](size_t worker) {
    std::vector<pb::ReplicaLocation> remaining_replicas = replicas;
    for (uint64_t page = worker; page < page_count && statuses[worker].ok(); page += statuses.size())
      statuses[worker] = WriteChangePage(context, layout, page * kChangePageLength, remaining_replicas);
  });
  for (const absl::Status& status : statuses) SW_RETURN_IF_ERROR(status);
  return absl::OkStatus();
}

// An export has no writes to lose, so this does not wait for a host that is down.
absl::Status RemoveExportVolume(const ControllerContext& context, const pb::VolumeLayout& layout) {
  pb::admin::DetachVolumeRequest detach;
  detach.set_name(layout.name());
  detach.set_force(true);
  // The leader may have deleted an abandoned export meanwhile.
  if (const absl::Status status = DetachVolume(context, detach).status(); !status.ok())
    return absl::IsNotFound(status) ? absl::OkStatus() : status;
  pb::admin::DeleteVolumeRequest deletion;
  deletion.set_name(layout.name());
  deletion.set_volume_id(layout.volume_id());
  return DeleteVolumeAndSnapshots(context, deletion);
}

// Returns nothing if the export volume `name` has to be created.
absl::StatusOr<std::optional<pb::VolumeRecord>> FindExportVolume(const ControllerContext& context,
                                                                 const std::string& name,
                                                                 const pb::ExportSource& source) {
  const absl::StatusOr<pb::VolumeRecord> volume = context.store.ReadVolume(name);
  if (absl::IsNotFound(volume.status())) return std::nullopt;
  SW_RETURN_IF_ERROR(volume.status());
  const pb::VolumeLayout& layout = volume->layout();
  if (!layout.has_export_source()) {  // A restore of etcd has recovered it from its labels.
    SW_RETURN_IF_ERROR(RemoveExportVolume(context, layout));
    return std::nullopt;
  }
  if (layout.export_source().SerializeAsString() == source.SerializeAsString()) return std::optional(*volume);
  return absl::AlreadyExistsError(
      fmt::format("{}@{} is already exported on {}, with another --since or other contents; run {} first",
                  source.volume(), source.snapshot(), source.host(), FormatUnexportCommand(source)));
}

absl::StatusOr<pb::admin::Volume> AttachExportVolume(const ControllerContext& context,
                                                     pb::VolumeRecord volume) {
  pb::admin::AttachVolumeRequest request;
  request.set_name(volume.layout().name());
  request.set_host(volume.layout().export_source().host());
  if (GetGuestHost(volume) != request.host()) return AttachAnyVolume(context, request);
  SW_RETURN_IF_ERROR(DeliverAssignments(context, volume, kHostWaitTime).status());
  // The delivery may have finished a detach.
  return GetGuestHost(volume).empty() ? AttachAnyVolume(context, request)
                                      : DescribeUpdatedVolume(context, volume);
}

bool HasExportedSnapshots(const pb::VolumeRecord& volume, const pb::ExportSource& source) {
  return std::ranges::all_of(
      std::array{source.snapshot_id(), source.base_snapshot_id()}, [&](SnapshotId snapshot_id) {
        return snapshot_id == 0 || std::ranges::count(volume.catalog().snapshots(), snapshot_id,
                                                      &pb::SnapshotRecord::snapshot_id) > 0;
      });
}

// Follows the commit of the export volume. A concurrent deletion either precedes this change of the source's
// record, or conflicts with it and then finds that volume.
absl::Status ConfirmExportSource(const ControllerContext& context, const pb::ExportSource& source) {
  const auto confirm = [&](pb::VolumeRecord& volume, Transaction&) {
    if (!HasExportedSnapshots(volume, source)) {
      return absl::NotFoundError(fmt::format("snapshot {}@{} or the base of its export was deleted meanwhile",
                                             source.volume(), source.snapshot()));
    }
    volume.mutable_catalog()->set_export_count(volume.catalog().export_count() + 1);
    return absl::OkStatus();
  };
  return context.store.UpdateVolume(source.volume(), confirm).status();
}

absl::StatusOr<SnapshotExport> StartExport(const ControllerContext& context, const pb::VolumeRecord& volume,
                                           const std::vector<pb::ReplicaLocation>& comparing_replicas) {
  SW_RETURN_IF_ERROR(ConfirmExportSource(context, volume.layout().export_source()));
  SW_ASSIGN_OR_RETURN(const pb::admin::Volume description, AttachExportVolume(context, volume));
  SW_RETURN_IF_ERROR(WriteChangeBitmap(context, volume.layout(), comparing_replicas));
  return DescribeExport(volume.layout(), description.attachment().nbd_uri());
}

}  // namespace

absl::StatusOr<SnapshotExport> ExportSnapshot(const ControllerContext& context,
                                              const SnapshotExportRequest& request) {
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
  SW_ASSIGN_OR_RETURN(const pb::SnapshotRecord* snapshot, FindSnapshotByName(volume, request.snapshot()));
  SW_ASSIGN_OR_RETURN(const pb::ExportSource source, MakeExportSource(volume, *snapshot, request));
  SW_RETURN_IF_ERROR(CheckExportHost(context, request.host()));
  SW_ASSIGN_OR_RETURN(const auto comparing_replicas, ListComparingReplicas(context, volume, source));
  const std::string name = MakeExportVolumeName(request.name(), request.snapshot(), request.host());
  SW_ASSIGN_OR_RETURN(const std::optional<pb::VolumeRecord> existing,
                      FindExportVolume(context, name, source));
  if (existing) return StartExport(context, *existing, comparing_replicas);

  pb::VolumeLayout layout = MakeEmptyLayout(name, GetExportVolumeSize(source), kDefaultReplicaCount);
  *layout.mutable_export_source() = source;
  const EventFields event{.kind = "snapshot_exported",
                          .volume = request.name(),
                          .host = request.host(),
                          .detail = request.snapshot(),
                          .actor = context.actor};
  SW_ASSIGN_OR_RETURN(const pb::VolumeRecord created,
                      CreateExportVolume(context, layout, volume, *snapshot, event));
  absl::StatusOr<SnapshotExport> result = StartExport(context, created, comparing_replicas);
  // After an unknown outcome, the client's next attempt continues.
  if (!result.ok() && !IsOutcomeUnknown(result.status())) RemoveExportVolume(context, layout).IgnoreError();
  return result;
}

absl::Status UnexportSnapshot(const ControllerContext& context, const SnapshotExportRequest& request) {
  const absl::StatusOr<pb::VolumeRecord> export_volume =
      context.store.ReadVolume(MakeExportVolumeName(request.name(), request.snapshot(), request.host()));
  if (absl::IsNotFound(export_volume.status())) {
    SW_ASSIGN_OR_RETURN(const pb::VolumeRecord volume, context.store.ReadVolume(request.name()));
    SW_RETURN_IF_ERROR(FindSnapshotByName(volume, request.snapshot()).status());
    return CheckExportHost(context, request.host());
  }
  SW_RETURN_IF_ERROR(export_volume.status());
  SW_RETURN_IF_ERROR(RemoveExportVolume(context, export_volume->layout()));
  context.store.RecordEvent(MakeEvent({.kind = "snapshot_unexported",
                                       .volume = request.name(),
                                       .host = request.host(),
                                       .detail = request.snapshot(),
                                       .actor = context.actor}));
  return absl::OkStatus();
}

bool IsAbandonedExport(const pb::VolumeRecord& volume, const FleetSnapshot& fleet) {
  const pb::VolumeLayout& layout = volume.layout();
  if (!HasExportVolumeHashes(layout.name()) || !GetGuestHost(volume).empty()) return false;
  if (!layout.has_export_source()) return true;
  const auto source = std::ranges::find_if(fleet.volumes, [&](const SharedVolume& other) {
    return other->layout().name() == layout.export_source().volume();
  });
  return !IsRestoreInProgress(fleet) &&
         (source == fleet.volumes.end() || !HasExportedSnapshots(**source, layout.export_source()));
}

void DescribeExports(const ControllerContext& context, pb::admin::Snapshot& snapshot) {
  for (const SharedVolume& volume : ListExportVolumes(context, snapshot.volume())) {
    if (volume->layout().export_source().snapshot_id() != snapshot.snapshot_id()) continue;
    const pb::admin::Volume description = context.cache.ReadIndex([&](const FleetIndex& index) {
      return DescribeVolume(*volume, index.topology(), /*live_status=*/nullptr);
    });
    *snapshot.add_exports() = DescribeExport(volume->layout(), description.attachment().nbd_uri());
  }
}

absl::Status CheckNotExported(const ControllerContext& context, const std::string& volume,
                              const std::string& snapshot) {
  // The caller's record may be later than the cache; see ConfirmExportSource.
  if (!context.cache.SynchronizeWithEtcd()) return absl::UnavailableError("etcd does not answer");
  for (const SharedVolume& export_volume : ListExportVolumes(context, volume)) {
    const pb::ExportSource& source = export_volume->layout().export_source();
    if (source.volume() != volume) continue;
    const bool is_source = snapshot.empty() || snapshot == source.snapshot();
    if (!is_source && snapshot != source.base()) continue;
    return absl::FailedPreconditionError(fmt::format(
        "snapshot {}@{} is {} on {}; run {} first", volume, is_source ? source.snapshot() : snapshot,
        is_source ? "exported" : "the base of an export", source.host(), FormatUnexportCommand(source)));
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
