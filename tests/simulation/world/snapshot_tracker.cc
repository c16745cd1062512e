#include "tests/simulation/world/snapshot_tracker.h"

#include <spdlog/spdlog.h>

#include "absl/cleanup/cleanup.h"
#include "base/coverage.h"
#include "base/status_macros.h"
#include "policy/layout_changes.h"
#include "protocol/snapshot_order.h"
#include "tests/simulation/world/unsigned_grants.h"

namespace sidewinder {

pb::CreateSnapshotRequest MakeOrderedRequest(const pb::VolumeLayout& layout, uint64_t request_id) {
  pb::CreateSnapshotRequest request;
  pb::SnapshotDescription& description = *request.mutable_description();
  description.set_request_id(request_id);
  description.set_snapshot_id(MakeSnapshotIdPrefix(layout.volume_id(), request_id));
  description.set_size_bytes(layout.size_bytes());
  request.set_signed_order(MakeUnsignedOrder(layout.volume_id(), description, /*is_backfill=*/false));
  return request;
}

const SnapshotTracker::Request& SnapshotTracker::StartSnapshot() {
  Request& request = requests_.emplace_back();
  request.request_id = requests_.size();
  request.read_id = world_.guest(volume_id_).checker().StartRead({0, kMaxVolumeSize});
  auto finish = scope_.Bind([this, &request](absl::StatusOr<pb::CreateSnapshotReply> reply) {
    if (!request.reply) FinishRequest(request, std::move(reply));
  });
  absl::Cleanup fail_call = [finish]() mutable { finish(absl::AbortedError("the call has no result")); };
  SendRequest(request.request_id,
              [finish, fail_call = std::move(fail_call)](
                  absl::StatusOr<pb::CreateSnapshotReply> reply) mutable { finish(std::move(reply)); });
  return request;
}

void SnapshotTracker::SendRequest(uint64_t request_id, ResultCallback<pb::CreateSnapshotReply> callback) {
  SimulatedAttachment* owner = world_.FindOwner(volume_id_);
  if (owner == nullptr || owner->host().loop().IsPaused()) return;
  spdlog::info("{} starts snapshot request_id={}", owner->GetLabel(), request_id);
  owner->product().CreateSnapshot(MakeOrderedRequest(owner->product().assignment().layout(), request_id),
                                  std::move(callback));
}

void SnapshotTracker::FinishRequest(Request& request, absl::StatusOr<pb::CreateSnapshotReply> reply) {
  spdlog::info("vol{} snapshot request_id={}: {}", volume_id_, request.request_id,
               reply.ok() ? reply->ShortDebugString() : reply.status().ToString());
  LinearizabilityChecker& checker = world_.guest(volume_id_).checker();
  const pb::VolumeRecord& volume = world_.GetVolumeRecord(volume_id_);
  if (reply.ok() &&
      (world_.config().controller_manages_snapshots ||
       (world_.controller().IsVerified(volume) && reply->description().generation() == volume.generation())))
    request.history = checker;
  checker.CancelRead(request.read_id);
  request.reply = std::move(reply);
}

void SnapshotTracker::DeleteSnapshot(SnapshotId snapshot_id) {
  spdlog::info("vol{} deletes snapshot_id={}", volume_id_, snapshot_id);
  deleted_ids_.insert(snapshot_id);
  RepeatDeletions();
}

std::vector<SnapshotId> SnapshotTracker::ListSnapshots() const {
  std::vector<SnapshotId> snapshot_ids;
  for (const Request& request : requests_) {
    if (request.history && !deleted_ids_.contains(request.GetSnapshotId()))
      snapshot_ids.push_back(request.GetSnapshotId());
  }
  return snapshot_ids;
}

std::optional<pb::StoredReplica> SnapshotTracker::FindStoredReplica(const pb::ReplicaLocation& replica) {
  const pb::ListReplicasReply listing = world_.FindServer(replica.server()).ListReplicas();
  const auto stored =
      std::ranges::find(listing.replicas(), replica.replica_id(), &pb::StoredReplica::replica_id);
  return stored == listing.replicas().end() ? std::nullopt : std::optional(*stored);
}

void SnapshotTracker::RepeatDeletions() {
  const pb::VolumeLayout layout = world_.GetVolumeRecord(volume_id_).layout();
  for (const pb::ReplicaLocation& replica : layout.replicas()) {
    SimulatedServer& server = world_.FindServer(replica.server());
    const std::optional<pb::StoredReplica> stored = FindStoredReplica(replica);
    if (!stored || server.loop().IsPaused()) continue;
    for (const pb::SnapshotCopy& copy : stored->snapshots()) {
      const SnapshotId snapshot_id = copy.description().snapshot_id();
      const auto request =
          std::ranges::find(requests_, copy.description().request_id(), &Request::request_id);
      const bool has_failed = request != requests_.end() && request->reply && !request->history;
      if (has_failed && IsCompleteCopy(copy) && deleted_ids_.insert(snapshot_id).second)
        CheckCopies(snapshot_id);
      if (!ContainsId(layout.deleted_snapshot_ids(), snapshot_id)) continue;
      pb::DeleteSnapshotRequest message;
      message.set_disk_id(stored->disk_id());
      message.set_replica_id(replica.replica_id());
      message.set_volume_id(volume_id_);
      message.set_snapshot_id(snapshot_id);
      server.DeleteSnapshot(message, [](const absl::Status&) {});
    }
  }
  if (std::ranges::equal(layout.deleted_snapshot_ids(), deleted_ids_)) return;
  world_.controller().UpdateVolume(volume_id_, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    volume.mutable_layout()->mutable_deleted_snapshot_ids()->Assign(deleted_ids_.begin(), deleted_ids_.end());
    RaiseLayoutRevision(volume, unix_milliseconds);
  });
}

std::vector<pb::ReplicaLocation> SnapshotTracker::ListHolders(SnapshotId snapshot_id) {
  std::vector<pb::ReplicaLocation> holders;
  for (const pb::ReplicaLocation& replica : world_.GetVolumeRecord(volume_id_).layout().replicas()) {
    const pb::StoredReplica stored = FindStoredReplica(replica).value_or(pb::StoredReplica());
    for (const pb::SnapshotCopy& copy : stored.snapshots()) {
      if (copy.description().snapshot_id() == snapshot_id && IsCompleteCopy(copy)) holders.push_back(replica);
    }
  }
  return holders;
}

bool SnapshotTracker::AreCopiesComplete() {
  const pb::VolumeLayout& layout = world_.GetVolumeRecord(volume_id_).layout();
  const std::vector<SnapshotId> snapshot_ids = ListSnapshots();
  std::map<SnapshotId, int> copy_counts;
  for (const pb::ReplicaLocation& replica : layout.replicas()) {
    const std::optional<pb::StoredReplica> stored = FindStoredReplica(replica);
    if (!stored) return false;
    for (const pb::SnapshotCopy& copy : stored->snapshots()) {
      const SnapshotId snapshot_id = copy.description().snapshot_id();
      if (!IsCompleteCopy(copy) || std::ranges::count(snapshot_ids, snapshot_id) == 0) return false;
      ++copy_counts[snapshot_id];
    }
  }
  return std::ranges::all_of(requests_, [](const Request& request) { return request.reply.has_value(); }) &&
         std::ranges::all_of(copy_counts,
                             [&](const auto& entry) { return entry.second == layout.replicas_size(); });
}

std::string SnapshotTracker::DescribeCopies() {
  std::string lines;
  for (const pb::ReplicaLocation& replica : world_.GetVolumeRecord(volume_id_).layout().replicas()) {
    const pb::StoredReplica stored = FindStoredReplica(replica).value_or(pb::StoredReplica());
    for (const pb::SnapshotCopy& copy : stored.snapshots())
      lines += fmt::format("{}: {}\n", replica.server(), copy.ShortDebugString());
  }
  return lines;
}

absl::Status SnapshotTracker::CheckCopy(const StoredSnapshot& copy) {
  const LinearizabilityChecker::Contents& contents = copy.contents;
  if (!contents.damaged_ranges.IsEmpty() && !world_.corruption().HasCorruptDisk())
    return absl::DataLossError(
        fmt::format("offset={} is damaged", contents.damaged_ranges.GetRuns()[0].offset));
  const auto request = std::ranges::find(requests_, copy.snapshot_id, &Request::GetSnapshotId);
  if (request != requests_.end())
    SW_RETURN_IF_ERROR(request->history->CheckAtomicRead(request->read_id, contents));
  LinearizabilityChecker::Contents& reference =
      contents_.try_emplace(copy.snapshot_id, contents).first->second;
  SW_RETURN_IF_ERROR(CompareContents(reference, contents));
  if (contents.damaged_ranges.IsEmpty()) reference = contents;
  return absl::OkStatus();
}

void SnapshotTracker::CheckCopies(SnapshotId snapshot_id) {
  for (const pb::ReplicaLocation& replica : world_.GetVolumeRecord(volume_id_).layout().replicas()) {
    const std::optional<pb::StoredReplica> stored = FindStoredReplica(replica);
    if (!stored || stored->rolled_back() || stored->snapshots().empty()) continue;
    const auto copies = ReadStoredSnapshots(world_, volume_id_, replica, snapshot_id);
    const auto report = [&](SnapshotId wrong_id, const absl::Status& status) {
      world_.ReportViolation(fmt::format("wrong snapshot: vol{} snapshot_id={} on {}: {}", volume_id_,
                                         wrong_id, replica.server(), status.ToString()));
    };
    if (!copies.ok()) return report(snapshot_id, copies.status());
    for (const StoredSnapshot& copy : *copies) {
      CountRareBranch("world.snapshot_copy_checked");
      if (const absl::Status status = CheckCopy(copy); !status.ok()) return report(copy.snapshot_id, status);
    }
  }
}

void SnapshotTracker::CheckDurability() {
  for (const Request& request : requests_) {
    if (!request.history || deleted_ids_.contains(request.GetSnapshotId())) continue;
    const std::vector<pb::ReplicaLocation> holders = ListHolders(request.GetSnapshotId());
    for (const ReplicaId replica_id : (*request.reply)->confirmed_replica_ids()) {
      if (FindReplica(world_.GetVolumeRecord(volume_id_), replica_id) != nullptr &&
          !world_.WasEverDamaged(replica_id) &&
          std::ranges::count(holders, replica_id, &pb::ReplicaLocation::replica_id) == 0) {
        world_.ReportViolation(fmt::format("snapshot lost: vol{} replica_id={:016x} lacks snapshot_id={}",
                                           volume_id_, replica_id, request.GetSnapshotId()));
      }
    }
  }
}

void SnapshotTracker::SetRevertTarget(SnapshotId snapshot_id) {
  world_.controller().UpdateVolume(volume_id_, [&](pb::VolumeRecord& volume, uint64_t unix_milliseconds) {
    volume.mutable_layout()->set_revert_snapshot_id(snapshot_id);
    RaiseLayoutRevision(volume, unix_milliseconds);
  });
}

void SnapshotTracker::RevertVolume(SnapshotId snapshot_id, absl::FunctionRef<void()> inject_fault) {
  const auto is_detached = [&] {
    const pb::VolumeRecord& volume = world_.GetVolumeRecord(volume_id_);
    if (volume.owner_host().empty() || volume.is_repair()) return true;
    world_.admin().DetachVolume(volume_id_, /*is_forced=*/false);
    world_.RunFor(200ms);
    return false;
  };
  world_.WaitUntil(is_detached);
  if (const absl::Status status = RunRevert(snapshot_id, inject_fault); !status.ok())
    return world_.ReportViolation(fmt::format("not reverted: vol{}: {}", volume_id_, status.ToString()));
  world_.guest(volume_id_).checker().ReplaceContents(GetContents(snapshot_id));
  world_.admin().AttachVolume(volume_id_, world_.hosts().front().name(), AttachKind::kGuest);
}

absl::Status SnapshotTracker::RunRevert(SnapshotId snapshot_id, absl::FunctionRef<void()> inject_fault) {
  SetRevertTarget(snapshot_id);
  const auto result = std::make_shared<absl::Status>(absl::UnknownError("no call has ended"));
  const auto is_reverted = [&] {
    if (result->ok()) return true;
    inject_fault();
    SimulatedAttachment* owner = world_.FindOwner(volume_id_);
    if (owner == nullptr || result.use_count() > 1) return false;
    pb::RevertAttachmentRequest request;
    request.set_snapshot_id(snapshot_id);
    owner->product().RevertToSnapshot(request, [result](const auto& reply) { *result = reply.status(); });
    return false;
  };
  if (world_.WaitUntil(is_reverted, kRevertTimeout)) SetRevertTarget(0);
  return *result;
}

}  // namespace sidewinder
