#include "controller/operations/snapshot_groups.h"

#include <fmt/format.h>

#include "base/status_macros.h"
#include "base/units.h"
#include "controller/operations/attachment_operations.h"
#include "controller/operations/snapshot_operations.h"
#include "policy/clone_parents.h"
#include "policy/ownership.h"
#include "policy/snapshot_catalog.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxGroupSize = 32;  // With their events, these fit into one etcd transaction.

// One call of CreateSnapshotGroup. Each attempt has its own request id, since a cut of an earlier attempt
// must never join those of a later one.
class SnapshotGroupCreation {
 public:
  SnapshotGroupCreation(const ControllerContext& context, const pb::admin::SnapshotGroupRequest& request)
      : context_(context),
        names_(request.volumes().begin(), request.volumes().end()),
        snapshot_name_(request.snapshot()),
        group_request_id_(request.request_id() != 0 ? request.request_id() : GenerateId(GetThreadRandom())) {}

  absl::StatusOr<pb::admin::SnapshotGroup> CreateSnapshots() {
    SW_RETURN_IF_ERROR(ValidateRequest());
    const MonotonicTime deadline = GetMonotonicTime() + kSnapshotCutTimeout;
    // A volume remembers only 32 failed requests, so the attempts must stay fewer.
    for (Duration delay = 0s;; delay = std::clamp<Duration>(2 * delay, kSnapshotRetryInterval, 2s)) {
      // An earlier attempt may have been on another controller, or have a delayed commit.
      SW_RETURN_IF_ERROR(RemoveUnfinishedSnapshots());
      if (std::ranges::any_of(
              volumes_, [&](const auto& volume) { return WasRequestApplied(volume, group_request_id_); }))
        return DescribeSnapshots();
      SW_RETURN_IF_ERROR(CheckAttemptError(deadline));
      SleepFor(delay);
      SW_ASSIGN_OR_RETURN(const std::string host, ChooseHost());
      error_ = StorePendingSnapshots(host);
      if (!error_.ok() && !absl::IsAborted(error_)) return error_;
      if (error_.ok()) error_ = CutAndRecord(host);
      if (error_.ok()) return DescribeSnapshots();
    }
  }

 private:
  absl::Status ValidateRequest() const {
    SW_RETURN_IF_ERROR(ValidateName("snapshot", snapshot_name_));
    if (names_.empty() || names_.size() > kMaxGroupSize) {
      return absl::InvalidArgumentError(
          fmt::format("volume_count={} must be between 1 and {}", names_.size(), kMaxGroupSize));
    }
    for (const std::string& name : names_) {
      SW_RETURN_IF_ERROR(ValidateName("volume", name));
      SW_RETURN_IF_ERROR(CheckNotCopyVolume(name));
      if (std::ranges::count(names_, name) > 1)
        return absl::InvalidArgumentError(fmt::format("volume {} is named more than once", name));
    }
    return absl::OkStatus();
  }

  absl::Status CheckAttemptError(MonotonicTime deadline) const {
    const bool is_full = absl::IsResourceExhausted(error_);
    if (error_.ok() || (!is_full && !absl::IsFailedPrecondition(error_) && GetMonotonicTime() < deadline))
      return absl::OkStatus();
    return {is_full ? error_.code() : absl::StatusCode::kFailedPrecondition,
            fmt::format("no snapshot was created: {}", std::string(error_.message()))};
  }

  absl::Status UpdateVolumes(const RecordStore::VolumeMutation& mutate) {
    SW_ASSIGN_OR_RETURN(volumes_, context_.store.UpdateVolumes(names_, mutate));
    return absl::OkStatus();
  }

  absl::Status RemoveUnfinishedSnapshots() {
    const auto is_unfinished = [&](const pb::SnapshotRecord& snapshot) {
      return snapshot.group_request_id() == group_request_id_;
    };
    return UpdateVolumes([&](pb::VolumeRecord& volume, Transaction&) {
      RemoveSnapshotsIf(volume, is_unfinished, GetUnixMilliseconds());
      return absl::OkStatus();
    });
  }

  // Returns the host of the guests, if there are any.
  absl::StatusOr<std::string> ChooseHost() const {
    const pb::VolumeRecord* attached = nullptr;
    for (const pb::VolumeRecord& volume : volumes_) {
      if (volume.owner_host().empty() || volume.is_repair()) continue;
      if (attached != nullptr && attached->owner_host() != volume.owner_host()) {
        return absl::FailedPreconditionError(fmt::format(
            "volume {} is attached to {} and volume {} to {}; a snapshot of several volumes needs one host",
            attached->layout().name(), attached->owner_host(), volume.layout().name(), volume.owner_host()));
      }
      attached = &volume;
    }
    if (attached != nullptr) return attached->owner_host();
    return context_.cache.ReadIndex([&](const FleetIndex& index) -> absl::StatusOr<std::string> {
      for (const pb::VolumeRecord& volume : volumes_) {
        if (index.topology().IsHostUp(volume.owner_host())) return volume.owner_host();
      }
      pb::VolumeRecord volume = volumes_.front();
      volume.mutable_catalog()->add_snapshots();  // Excludes hosts of earlier releases.
      if (const auto host = Placer(index.topology(), context_.policy.overcommit_ratio, GetThreadRandom())
                                .ChooseRepairHost(volume))
        return *host;
      return absl::FailedPreconditionError(
          "no host that supports snapshots is up to open the detached volumes");
    });
  }

  // Returns Aborted if another host has got a volume meanwhile.
  absl::Status StorePendingSnapshots(const std::string& host) {
    for (const pb::VolumeRecord& volume : volumes_) {
      if (volume.is_repair() &&
          (volume.owner_host() != host || volume.transition() == pb::VolumeRecord::DETACH))
        SW_RETURN_IF_ERROR(EndRepairAttachment(context_, volume.layout().name()));
    }
    attempt_request_id_ = GenerateId(GetThreadRandom());
    return UpdateVolumes([&](pb::VolumeRecord& volume, Transaction& transaction) {
      // A cancellation or another attempt may have ended the request.
      if (WasRequestApplied(volume, group_request_id_)) return MakeEndedRequestError();
      if (volume.owner_host().empty())
        SW_RETURN_IF_ERROR(AssignHost(volume, host, AttachKind::kRepair, GetUnixMilliseconds()));
      if (volume.owner_host() != host) return MakeOwnerChangeError(volume);
      pb::admin::SnapshotRequest request;
      request.set_name(volume.layout().name());
      request.set_snapshot(snapshot_name_);
      request.set_request_id(attempt_request_id_);
      SW_RETURN_IF_ERROR(StoreSnapshotRequest(context_, request, volume, transaction));
      SetGroupRequestId(volume, group_request_id_);
      return absl::OkStatus();
    });
  }

  absl::Status CutAndRecord(const std::string& host) {
    pb::CreateSnapshotGroupRequest request;
    for (pb::VolumeRecord& volume : volumes_) {
      SW_ASSIGN_OR_RETURN(*request.add_members(),
                          PrepareCut(context_, *FindSnapshotByRequest(volume, attempt_request_id_), volume));
    }
    SW_ASSIGN_OR_RETURN(const pb::CreateSnapshotGroupReply reply,
                        context_.nodes.CreateSnapshotGroup(host, request));
    if (reply.members_size() != request.members_size())
      return absl::InternalError(
          fmt::format("host {} has returned {} snapshots", host, reply.members_size()));
    for (int index = 0; index < reply.members_size(); ++index)
      SW_RETURN_IF_ERROR(
          CheckOrderedCut(context_, volumes_[index], request.members(index), reply.members(index)));
    hold_microseconds_ = reply.hold_microseconds();
    return UpdateVolumes([&](pb::VolumeRecord& volume, Transaction& transaction) {
      const auto index = static_cast<int>(std::ranges::find(names_, volume.layout().name()) - names_.begin());
      return RecordMember(reply.members(index), volume, transaction);
    });
  }

  absl::Status RecordMember(const pb::CreateSnapshotReply& cut, pb::VolumeRecord& volume,
                            Transaction& transaction) const {
    if (WasRequestApplied(volume, group_request_id_)) return MakeEndedRequestError();
    RecordCut(volume, attempt_request_id_, cut);
    const pb::SnapshotRecord* snapshot = FindSnapshotByRequest(volume, attempt_request_id_);
    if (snapshot == nullptr || IsSnapshotPending(*snapshot) ||
        snapshot->snapshot_id() != cut.description().snapshot_id())
      return MakeOwnerChangeError(volume);
    SetGroupRequestId(volume, 0);
    RememberRequest(volume, group_request_id_);
    transaction.events.push_back(MakeEvent({.kind = "snapshot_created",
                                            .volume = volume.layout().name(),
                                            .detail = snapshot_name_,
                                            .actor = context_.actor}));
    return absl::OkStatus();
  }

  void SetGroupRequestId(pb::VolumeRecord& volume, uint64_t request_id) const {
    for (pb::SnapshotRecord& snapshot : *volume.mutable_catalog()->mutable_snapshots()) {
      if (snapshot.request_id() == attempt_request_id_) snapshot.set_group_request_id(request_id);
    }
  }

  static absl::Status MakeEndedRequestError() { return absl::AbortedError("the request has already ended"); }

  static absl::Status MakeOwnerChangeError(const pb::VolumeRecord& volume) {
    return absl::AbortedError(fmt::format("the owner of volume {} has changed", volume.layout().name()));
  }

  absl::StatusOr<pb::admin::SnapshotGroup> DescribeSnapshots() const {
    pb::admin::SnapshotGroup group;
    group.set_hold_microseconds(hold_microseconds_);
    for (const pb::VolumeRecord& volume : volumes_) {
      SW_ASSIGN_OR_RETURN(*group.add_snapshots(), DescribeNamedSnapshot(context_, volume, snapshot_name_));
    }
    return group;
  }

  const ControllerContext& context_;
  const std::vector<std::string> names_;
  const std::string snapshot_name_;
  const uint64_t group_request_id_;
  std::vector<pb::VolumeRecord> volumes_;  // In the order of `names_`.
  uint64_t attempt_request_id_ = 0;
  uint64_t hold_microseconds_ = 0;
  absl::Status error_;  // Of the last attempt.
};

}  // namespace

absl::StatusOr<pb::admin::SnapshotGroup> CreateSnapshotGroup(const ControllerContext& context,
                                                             const pb::admin::SnapshotGroupRequest& request) {
  return SnapshotGroupCreation(context, request).CreateSnapshots();
}

}  // namespace sidewinder
