#include "replica/replica_table.h"

#include "absl/algorithm/container.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "protocol/messages.h"
#include "protocol/replica_label.h"
#include "spdlog/spdlog.h"

namespace sidewinder {
namespace {

constexpr size_t kMaxCommandCount = 4096;

absl::Status ValidateRequest(const pb::ReplicaRequest& request) {
  if (request.replica_id() == 0) return absl::InvalidArgumentError("replica_id must not be 0");
  if (request.label().size() <= LocalReplica::kMaxLabelSize) return absl::OkStatus();
  return absl::InvalidArgumentError(fmt::format("label has {} bytes, expected at most {}",
                                                request.label().size(), LocalReplica::kMaxLabelSize));
}

// A layout can come from a host after a restore of etcd, and so can name the replica of another volume.
absl::Status CheckVolumeId(const LocalReplica& replica, const auto& request) {
  if (replica.metadata().volume_id() == request.volume_id()) return absl::OkStatus();
  return absl::NotFoundError(fmt::format("replica_id={:016x} does not belong to volume_id={:016x}",
                                         request.replica_id(), request.volume_id()));
}

}  // namespace

absl::Status ReplicaTable::LoadReplicas() {
  for (const ReplicaId replica_id : store_.ListReplicas()) {
    SW_RETURN_IF_ERROR(LoadReplica(replica_id, /*is_new=*/false));
  }
  return absl::OkStatus();
}

absl::Status ReplicaTable::LoadReplica(ReplicaId replica_id, bool is_new) {
  pb::ReplicaMetadata metadata;
  if (!metadata.ParseFromString(store_.GetMetadata(replica_id))) {
    return absl::DataLossError(fmt::format("the metadata of replica_id={:016x} is malformed", replica_id));
  }
  if (store_.HasLostWrites(replica_id)) {
    metadata.set_rolled_back(true);
    metadata.clear_is_rollback_unproven();
  }
  if (store_.MayLackLastWrites(replica_id)) metadata.set_may_lack_last_writes(true);
  replicas_[replica_id] = std::make_unique<LocalReplica>(store_, generations_, intent_list_budget_,
                                                         replica_id, std::move(metadata), is_new);
  if (is_new) replicas_[replica_id]->ConfirmGeneration(0);
  return absl::OkStatus();
}

absl::StatusOr<LocalReplica*> ReplicaTable::FindReplica(ReplicaId replica_id) const {
  if (const auto entry = replicas_.find(replica_id); entry != replicas_.end()) return entry->second.get();
  return absl::NotFoundError(fmt::format("the disk has no replica_id={:016x}", replica_id));
}

void ReplicaTable::CreateReplica(const pb::ReplicaRequest& request, StatusCallback callback) {
  if (absl::Status status = ValidateRequest(request); !status.ok()) return callback(std::move(status));
  QueueCommand(
      request.replica_id(), [=, this] { StartCreate(request); }, std::move(callback));
}

void ReplicaTable::SetReplicaLabel(const pb::ReplicaRequest& request, StatusCallback callback) {
  const absl::StatusOr<LocalReplica*> replica = FindReplica(request.replica_id());
  absl::Status status = ValidateRequest(request);
  status.Update(replica.ok() ? (*replica)->CheckUpdateCapacity() : replica.status());
  if (status.ok()) status = CheckVolumeId(**replica, request);
  if (status.ok()) status = CheckLabelNotSuperseded((*replica)->metadata().label(), request.label());
  if (!status.ok()) return callback(std::move(status));
  (*replica)->SetLabel(request.label(), std::move(callback));
}

void ReplicaTable::DeleteReplica(const pb::ReplicaRequest& request, StatusCallback callback) {
  const ReplicaId replica_id = request.replica_id();
  if (const auto replica = FindReplica(replica_id); replica.ok() && request.volume_id() != 0) {
    if (absl::Status status = CheckVolumeId(**replica, request); !status.ok())
      return callback(std::move(status));
  }
  // A delayed request can outlive a restore of etcd that brings the replica back. The record of a deleted
  // volume is empty.
  if (const auto replica = FindReplica(replica_id); replica.ok() && request.membership().ByteSizeLong() > 0) {
    const pb::MembershipRecord& record = (*replica)->metadata().record();
    if (IsInSync(record, replica_id) && GetVersion(record) > GetVersion(request.membership())) {
      return callback(absl::FailedPreconditionError(
          fmt::format("replica_id={:016x} has rejoined since its removal", replica_id)));
    }
  }
  QueueCommand(
      replica_id, [=, this] { StartDelete(replica_id); }, std::move(callback));
}

void ReplicaTable::DeleteSnapshot(const pb::DeleteSnapshotRequest& request, StatusCallback callback) {
  const absl::StatusOr<LocalReplica*> replica = FindReplica(request.replica_id());
  if (!replica.ok()) return callback(absl::OkStatus());
  if (absl::Status status = CheckVolumeId(**replica, request); !status.ok())
    return callback(std::move(status));
  snapshots_.DeleteCopy({request.replica_id(), request.snapshot_id()}, std::move(callback));
}

void ReplicaTable::QueueCommand(ReplicaId replica_id, Task start, StatusCallback callback) {
  if (command_count_ >= kMaxCommandCount) {
    return callback(absl::UnavailableError(
        fmt::format("{} creations and deletions are waiting for the disk", command_count_)));
  }
  ++command_count_;
  std::deque<Command>& commands = commands_[replica_id];
  commands.push_back({std::move(start), std::move(callback)});
  if (commands.size() == 1) loop_.Post(scope_.Bind(std::move(commands.front().start)));
}

void ReplicaTable::FinishCommand(ReplicaId replica_id, absl::Status status) {
  std::deque<Command>& commands = commands_.at(replica_id);
  commands.front().callback(std::move(status));
  commands.pop_front();
  --command_count_;
  if (commands.empty()) {
    commands_.erase(replica_id);
  } else {
    loop_.Post(scope_.Bind(std::move(commands.front().start)));
  }
}

absl::Status ReplicaTable::CheckParent(const pb::ReplicaRequest& request) const {
  const absl::StatusOr<LocalReplica*> parent = FindReplica(request.parent_replica_id());
  if (!parent.ok() || (*parent)->HasProvenRollback()) {
    return absl::FailedPreconditionError(
        fmt::format("parent_replica_id={:016x} is missing or rolled back", request.parent_replica_id()));
  }
  pb::ReplicaLabel label;
  return snapshots_.CheckCloneParent({request.parent_replica_id(), request.parent_snapshot_id()},
                                     label.ParseFromString(request.label()) ? label.size_bytes() : 0);
}

void ReplicaTable::StartCreate(const pb::ReplicaRequest& request) {
  const ReplicaId replica_id = request.replica_id();
  if (replicas_.contains(replica_id))
    return FinishCommand(replica_id, CheckVolumeId(*replicas_.at(replica_id), request));
  pb::ReplicaMetadata metadata;
  metadata.set_volume_id(request.volume_id());
  metadata.set_label(request.label());
  if (request.is_replacement()) metadata.mutable_record();
  const auto finish = [this, replica_id](absl::Status status) {
    // The store retries a creation that failed, so it may hold the replica already or soon.
    if (absl::IsAlreadyExists(status)) {
      status = absl::c_linear_search(store_.ListReplicas(), replica_id)
                   ? absl::OkStatus()
                   : absl::UnavailableError(status.message());
    }
    FinishCommand(replica_id, status.ok() ? LoadReplica(replica_id, /*is_new=*/true) : status);
  };
  if (request.parent_replica_id() == 0 && request.parent_snapshot_id() == 0)
    return store_.CreateReplica(replica_id, metadata.SerializeAsString(), finish);
  if (absl::Status status = CheckParent(request); !status.ok())
    return FinishCommand(replica_id, std::move(status));
  // Without a base mark, a host would take the empty intent bitmap as the whole difference from a new
  // replica.
  metadata.add_intent_base_marks()->set_replica_id(request.parent_replica_id());
  pb::ReplicaMetadata::Origin& origin = *metadata.mutable_origin();
  origin.set_origin_snapshot_id(request.origin_snapshot_id());
  origin.set_parent_replica_id(request.parent_replica_id());
  origin.set_parent_snapshot_id(request.parent_snapshot_id());
  store_.GetSnapshotStore().CreateClone(replica_id, metadata.SerializeAsString(),
                                        {request.parent_replica_id(), request.parent_snapshot_id()}, finish);
}

// After a failure the replica stays hidden from hosts, since the store retries the deletion.
void ReplicaTable::StartDelete(ReplicaId replica_id) {
  const auto delete_from_store = [this, replica_id] {
    store_.DeleteReplica(replica_id, [this, replica_id](const absl::Status& status) {
      FinishCommand(replica_id, absl::IsNotFound(status) ? absl::OkStatus() : status);
    });
  };
  auto entry = replicas_.extract(replica_id);
  generations_.EraseGeneration(replica_id);
  if (entry.empty()) return delete_from_store();
  Command& command = commands_.at(replica_id).front();
  command.deleted_replica = std::move(entry.mapped());
  command.deleted_replica->EndStreamAndDrain(delete_from_store);
}

void ReplicaTable::CheckMark(const pb::DiskMark& disk_mark, StatusCallback callback) {
  const WriteMark mark = DecodeMark(disk_mark.mark());
  if (IsMarkCovered(mark, store_.GetMountHistory())) return callback(absl::OkStatus());
  if (pending_flag_count_ > 0)
    return callback(absl::UnavailableError("a mark check is waiting for the disk"));
  for (const auto& [replica_id, replica] : replicas_) {
    if (!AppliesToReplica(disk_mark, replica_id)) continue;
    ++pending_flag_count_;
    replica->RecordLostMark(mark, [this](const absl::Status& status) {
      check_status_.Update(status);
      if (--pending_flag_count_ == 0) std::exchange(check_callback_, nullptr)(check_status_);
    });
  }
  if (pending_flag_count_ == 0) return callback(absl::OkStatus());
  spdlog::warn(
      "disk {:016x} lacks acknowledged writes up to mount_id={:016x} sequence={}: checking {} replicas",
      store_.GetIdentity().disk_id, mark.mount_id, mark.sequence, pending_flag_count_);
  check_status_ = absl::OkStatus();
  check_callback_ = std::move(callback);
}

}  // namespace sidewinder
