#include "replica/snapshot_table.h"

#include "base/refusal.h"
#include "base/status_macros.h"
#include "fmt/format.h"
#include "protocol/export_volume.h"
#include "protocol/messages.h"
#include "protocol/snapshot_order.h"
#include "replica/damage_tracker.h"

namespace sidewinder {
namespace {

// Bounds what one host can take of the disk's layers through backfills.
constexpr size_t kMaxCopyCount = SnapshotStore::kMaxAncestorCount + 16;
constexpr size_t kMaxListedDamageCount = 256;
// A backfill leaves the rest of the disk to guests.
constexpr uint64_t kMaxFillUsagePercent = 95;
// Of one id prefix. An owner repeats a cut before the copies of its failed ones are deleted.
constexpr int kMaxCutCount = 8;
constexpr int kMaxBackfillBaseCount = 4;
// Above a seal, overwrites allocate again.
constexpr uint64_t kMaxSealUsagePercent = 85;

SnapshotLabel MakeSnapshotLabel(const pb::SnapshotDescription& description) {
  return {description.snapshot_id(), description.size_bytes(), description.SerializeAsString()};
}

pb::SnapshotCopy EncodeSnapshotCopy(const SnapshotInfo& info) {
  pb::SnapshotCopy copy;
  pb::SnapshotDescription& description = *copy.mutable_description();
  if (!description.ParseFromString(info.label.metadata)) description.Clear();
  description.set_snapshot_id(info.label.snapshot_id);
  description.set_size_bytes(info.label.size_bytes);
  copy.set_allocated_bytes(info.allocated_bytes);
  copy.set_has_lost_writes(info.has_lost_writes);
  if (info.state == SnapshotState::kConfirmed) copy.set_state(pb::SnapshotCopy::CONFIRMED);
  if (info.state != SnapshotState::kFilling) return copy;
  copy.set_state(pb::SnapshotCopy::FILLING);
  copy.set_base_snapshot_id(info.base_snapshot_id);
  copy.set_fill_offset(info.fill_offset);
  return copy;
}

uint32_t RoundUpToMib(uint64_t byte_count) { return AlignUp(byte_count, kMiB) / kMiB; }

}  // namespace

pb::SnapshotList SnapshotTable::ListCopies(ReplicaId replica_id,
                                           const std::map<SnapshotKey, RangeSet>& damage) const {
  pb::SnapshotList list;
  for (const SnapshotInfo& info : snapshots_.ListSnapshots(replica_id)) {
    const SnapshotKey key{replica_id, info.label.snapshot_id};
    if (deleted_keys_.contains(key)) continue;
    pb::SnapshotCopy& copy = *list.add_copies() = EncodeSnapshotCopy(info);
    copy.set_has_damage(damage.contains(key));
    if (failed_deletion_keys_.contains(key)) copy.set_state(pb::SnapshotCopy::SEALED);
  }
  return list;
}

pb::SnapshotList SnapshotTable::ListCopies(ReplicaId replica_id) const {
  if (snapshots_.ListSnapshots(replica_id).empty()) return {};
  const std::map<SnapshotKey, RangeSet> damage = damage_tracker_->ListSnapshotDamage();
  pb::SnapshotList list = ListCopies(replica_id, damage);
  const auto first = damage.lower_bound({replica_id, 0});
  const uint64_t damaged_count = std::distance(first, damage.upper_bound({replica_id, UINT64_MAX}));
  if (damaged_count == 0) return list;
  // Damage that no peer can repair must not hide the rest, so successive lists differ.
  const uint64_t turn = ++damage_list_count_ * 0x9e3779b97f4a7c15 >> 32;
  const auto& [key, ranges] = *std::next(first, turn % damaged_count);
  const std::vector<ByteRange> runs = ranges.GetRuns();
  const size_t page_count = AlignUp(runs.size(), kMaxListedDamageCount) / kMaxListedDamageCount;
  const auto page =
      std::span(runs).subspan(turn / damaged_count % std::max<size_t>(page_count, 1) * kMaxListedDamageCount);
  list.set_damaged_snapshot_id(key.snapshot_id);
  *list.mutable_damaged_ranges() = EncodeRanges(page.first(std::min(page.size(), kMaxListedDamageCount)));
  return list;
}

std::optional<pb::SnapshotCopy> SnapshotTable::FindCopy(SnapshotKey key) const {
  const pb::SnapshotList list = ListCopies(key.replica_id, {});
  const pb::SnapshotCopy* copy = FindSnapshotCopy(list, key.snapshot_id);
  return copy == nullptr ? std::nullopt : std::optional(*copy);
}

std::optional<pb::SnapshotSummary> SnapshotTable::SummarizeCopies() const {
  if (!snapshots_.HasLayers()) return std::nullopt;
  const LayerUsage usage = snapshots_.GetLayerUsage();
  pb::SnapshotSummary summary;
  summary.set_snapshot_bytes(usage.snapshot_bytes);
  summary.set_snapshot_count(usage.snapshot_count);
  summary.set_deleted_layer_count(usage.deleted_layer_count);
  summary.set_merge_count(usage.merge_count);
  const std::map<SnapshotKey, RangeSet> damage = damage_tracker_->ListSnapshotDamage();
  for (const ReplicaId replica_id : store_.ListReplicas()) {
    const pb::SnapshotList list = ListCopies(replica_id, damage);
    const uint64_t inherited_bytes = snapshots_.GetInheritedBytes(replica_id);
    if (list.copies().empty() && inherited_bytes == 0) continue;
    uint64_t digest = 0;
    uint64_t allocated_bytes = 0;
    for (const pb::SnapshotCopy& copy : list.copies()) {
      if (IsCompleteCopy(copy)) digest ^= copy.description().snapshot_id();
      allocated_bytes += copy.allocated_bytes();
    }
    summary.add_replica_ids(static_cast<uint32_t>(replica_id));
    summary.add_digests(digest);
    summary.add_incomplete_counts(list.copies_size() - std::ranges::count_if(list.copies(), IsCompleteCopy));
    summary.add_allocated_mib(RoundUpToMib(allocated_bytes));
    summary.add_inherited_mib(RoundUpToMib(inherited_bytes));
    if (std::ranges::any_of(list.copies(), &pb::SnapshotCopy::has_damage))
      summary.add_damaged_replica_ids(static_cast<uint32_t>(replica_id));
  }
  return summary;
}

pb::SnapshotList SnapshotTable::StartStream(ReplicaId replica_id) {
  const pb::SnapshotList list = ListCopies(replica_id, {});
  for (const pb::SnapshotCopy& copy : list.copies()) {
    if (copy.state() == pb::SnapshotCopy::SEALED)
      DeleteCopy({replica_id, copy.description().snapshot_id()}, [](const absl::Status&) {});
  }
  pb::SnapshotList open_list = ListCopies(replica_id);
  // A host whose list is empty never asks again, so it would not learn of these once they are applied.
  for (const SnapshotId snapshot_id : snapshots_.ListUnappliedSnapshots(replica_id)) {
    pb::SnapshotCopy& copy = *open_list.add_copies();
    copy.mutable_description()->set_snapshot_id(snapshot_id);
    copy.set_state(pb::SnapshotCopy::SEALED);
  }
  return open_list;
}

void SnapshotTable::DeleteCopy(SnapshotKey key, StatusCallback callback) {
  if (key.snapshot_id == 0) return callback(absl::InvalidArgumentError("snapshot_id must not be 0"));
  snapshots_.DeleteSnapshot(key, [this, entry = deleted_keys_.insert(key),
                                  callback = std::move(callback)](const absl::Status& status) mutable {
    const bool is_deleted = status.ok() || absl::IsNotFound(status);
    failed_deletion_keys_.erase(*entry);
    if (!is_deleted) failed_deletion_keys_.insert(*entry);
    deleted_keys_.erase(entry);
    callback(is_deleted ? absl::OkStatus() : status);
  });
}

absl::Status SnapshotTable::CheckCloneParent(SnapshotKey key, uint64_t size_bytes) const {
  const std::optional<pb::SnapshotCopy> copy = FindCopy(key);
  if (!copy || !IsCompleteCopy(*copy)) {
    return absl::FailedPreconditionError(fmt::format(
        "replica_id={:016x} has no complete copy of snapshot_id={:016x}", key.replica_id, key.snapshot_id));
  }
  if (size_bytes >= copy->description().size_bytes()) return absl::OkStatus();
  return absl::FailedPreconditionError(fmt::format("the clone's size_bytes={} is below the snapshot's {}",
                                                   size_bytes, copy->description().size_bytes()));
}

void SnapshotTable::AddChangesSinceOrigin(ReplicaId replica_id, const pb::ReplicaMetadata::Origin& origin,
                                          ByteRange range, pb::RangeList& allocation) const {
  const SnapshotKey parent{origin.parent_replica_id(), origin.parent_snapshot_id()};
  if (origin.origin_snapshot_id() == 0 || !CheckCloneParent(parent, kMaxVolumeSize).ok()) return;
  const absl::StatusOr<std::vector<ByteRange>> ranges = snapshots_.GetChanges(parent, {replica_id}, range);
  if (!ranges.ok()) return;
  pb::RangeList changes = EncodeRanges(*ranges);
  if (allocation.ByteSizeLong() + changes.ByteSizeLong() > kMaxDataLength / 2) return;
  allocation.set_origin_snapshot_id(origin.origin_snapshot_id());
  allocation.mutable_changed_runs()->Swap(changes.mutable_runs());
}

absl::StatusOr<std::vector<ByteRange>> SnapshotTable::CompareCopies(SnapshotKey key,
                                                                    SnapshotId base_snapshot_id,
                                                                    uint64_t offset) const {
  if (offset % kChangePageLength != 0 || offset >= kMaxVolumeSize) {
    return absl::InvalidArgumentError(fmt::format("offset={} must be a multiple of {} below {}", offset,
                                                  kChangePageLength, kMaxVolumeSize));
  }
  const SnapshotKey base{key.replica_id, base_snapshot_id};
  for (const SnapshotKey copy : {key, base}) SW_RETURN_IF_ERROR(CheckCloneParent(copy, kMaxVolumeSize));
  return snapshots_.GetChanges(key, base, {offset, kChangePageLength});
}

void SnapshotTable::ApplyRequest(ReplicaId replica_id, const pb::SetSnapshotRequest& request,
                                 StatusCallback callback) {
  const SnapshotKey key{replica_id, request.description().snapshot_id()};
  if (request.action() == pb::SetSnapshotRequest::LIST) return callback(absl::OkStatus());
  if (key.snapshot_id == 0) return callback(absl::InvalidArgumentError("snapshot_id must not be 0"));
  switch (request.action()) {
    case pb::SetSnapshotRequest::CONFIRM:
      if (deleted_keys_.contains(key) || failed_deletion_keys_.contains(key))
        return callback(
            absl::NotFoundError(fmt::format("snapshot_id={:016x} is being deleted", key.snapshot_id)));
      return snapshots_.ConfirmSnapshot(key, std::move(callback));
    case pb::SetSnapshotRequest::DELETE:
      if (const auto copy = FindCopy(key); !copy || !IsCompleteCopy(*copy))
        return DeleteCopy(key, std::move(callback));
      return callback(absl::FailedPreconditionError(fmt::format(
          "snapshot_id={:016x} is complete, so only a controller can delete it", key.snapshot_id)));
    case pb::SetSnapshotRequest::START_FILL:
      if (snapshots_.ListSnapshots(replica_id).size() >= kMaxCopyCount) {
        return callback(
            absl::ResourceExhaustedError(fmt::format("the replica already has {} snapshots", kMaxCopyCount)));
      }
      if (!FindCopy(key)) failed_deletion_keys_.erase(key);
      return snapshots_.CreateFillingSnapshot(
          replica_id, MakeSnapshotLabel(request.description()), request.base_snapshot_id(),
          [this, key, base_id = request.base_snapshot_id(),
           callback = std::move(callback)](absl::Status status) mutable {
            if (base_id != 0) damage_tracker_->InheritDamage({key.replica_id, base_id}, key);
            callback(std::move(status));
          });
    case pb::SetSnapshotRequest::STORE_FILL_OFFSET:
      if (request.fill_offset() % kSectorSize != 0 || request.fill_offset() > kMaxVolumeSize) {
        return callback(
            absl::InvalidArgumentError(fmt::format("fill_offset={} must be a multiple of {} up to {}",
                                                   request.fill_offset(), kSectorSize, kMaxVolumeSize)));
      }
      return snapshots_.StoreFillOffset(key, request.fill_offset(), std::move(callback));
    default:
      return callback(
          absl::InvalidArgumentError(fmt::format("unknown action={}", static_cast<int>(request.action()))));
  }
}

absl::StatusOr<pb::GetChangesReply> SnapshotTable::GetChanges(ReplicaId replica_id,
                                                              const pb::GetChangesRequest& request) const {
  if (request.snapshot_id() == 0 || request.offset() % kSectorSize != 0 ||
      request.offset() >= kMaxVolumeSize) {
    return absl::InvalidArgumentError(
        fmt::format("snapshot_id={:016x} must not be 0, and offset={} must be a multiple of {} below {}",
                    request.snapshot_id(), request.offset(), kSectorSize, kMaxVolumeSize));
  }
  const ByteRange range{request.offset(), std::min(kChangeListLength, kMaxVolumeSize - request.offset())};
  const SnapshotKey key{replica_id, request.snapshot_id()};
  const bool has_base = request.is_base_head() || request.base_snapshot_id() != 0;
  SW_ASSIGN_OR_RETURN(
      const std::vector<ByteRange> changed_ranges,
      snapshots_.GetChanges(key, {has_base ? replica_id : 0, request.base_snapshot_id()}, range));
  SW_ASSIGN_OR_RETURN(const std::vector<ByteRange> allocated_ranges,
                      snapshots_.GetSnapshotAllocation(key, range));
  pb::GetChangesReply reply;
  *reply.mutable_changed_ranges() = EncodeRanges(changed_ranges);
  *reply.mutable_allocated_ranges() = EncodeRanges(allocated_ranges);
  return reply;
}

absl::Status SnapshotTable::CheckUsage(uint64_t max_percent, uint64_t added_bytes) const {
  const StoreUsage usage = store_.GetUsage();
  if (usage.allocated_bytes + added_bytes < usage.capacity_bytes / 100 * max_percent) return absl::OkStatus();
  return absl::ResourceExhaustedError(fmt::format("the disk is over {}% full", max_percent));
}

absl::Status SnapshotTable::CheckDiskRequest(const FrameHeader& request) const {
  if (!request.IsWrite() || request.IsSnapshotRepair()) return absl::OkStatus();
  // Unreadable sectors need extents like data, and zeroes may need them at their ends.
  return CheckUsage(kMaxFillUsagePercent, request.IsUnreadableWrite() ? request.length : 0);
}

absl::Status SnapshotTable::CheckSeal(ReplicaId replica_id,
                                      const pb::SnapshotDescription& description) const {
  if (description.ByteSizeLong() > SnapshotStore::kMaxLabelMetadataSize) {
    return absl::InvalidArgumentError(
        fmt::format("the payload of {} bytes is not a SnapshotDescription of at most {} bytes",
                    description.ByteSizeLong(), SnapshotStore::kMaxLabelMetadataSize));
  }
  SW_RETURN_IF_ERROR(CheckUsage(kMaxSealUsagePercent));
  // The host reports a refusal as permanent.
  return SetRefusal(snapshots_.CheckNewSnapshot(replica_id), true);
}

absl::Status SnapshotTable::CheckCutCount(ReplicaId replica_id, SnapshotId snapshot_id,
                                          std::span<const SnapshotId> sealing_ids) const {
  std::set<SnapshotId> snapshot_ids(sealing_ids.begin(), sealing_ids.end());
  for (const SnapshotInfo& info : snapshots_.ListSnapshots(replica_id))
    snapshot_ids.insert(info.label.snapshot_id);
  const SnapshotId prefix = GetSnapshotIdPrefix(snapshot_id);
  const int max_count = prefix == kBackfillBaseIdPrefix ? kMaxBackfillBaseCount : kMaxCutCount;
  if (std::ranges::count(snapshot_ids, prefix, GetSnapshotIdPrefix) < max_count) return absl::OkStatus();
  return absl::UnavailableError(fmt::format(
      "the replica already has {} cuts for the order of snapshot_id={:016x}", max_count, snapshot_id));
}

void StartSnapshotOperation(SnapshotStore& snapshots, ReplicaId replica_id, Frame request,
                            ResultCallback<Buffer> callback) {
  const FrameHeader& header = request.header;
  const SnapshotKey key{replica_id, header.sequence};
  if (header.type == FrameType::kRead)
    return snapshots.ReadSnapshot(key, header.range(), TrafficClass::kBackground, std::move(callback));
  if (header.type == FrameType::kHash)
    return snapshots.ScrubSnapshot(key, header.range(), std::move(callback));
  StatusCallback finish = [callback = std::move(callback)](const absl::Status& status) mutable {
    if (status.ok()) return callback(Buffer());
    callback(SetRefusal(status, false));
  };
  if (pb::SnapshotDescription description; header.type == FrameType::kSeal) {
    if (!ParseMessage(request.payload, description)) description.Clear();
    snapshots.SealHead(replica_id, MakeSnapshotLabel(description), std::move(finish));
  } else if (header.IsSnapshotRepair()) {
    snapshots.RepairSnapshot(key, header.offset, std::move(request.payload), std::move(finish));
  } else if (header.IsUnreadableWrite()) {
    snapshots.FillSnapshotWithDamage(key, header.range(), std::move(finish));
  } else if (header.type == FrameType::kWrite) {
    snapshots.FillSnapshot(key, header.offset, std::move(request.payload), std::move(finish));
  } else {
    snapshots.FillSnapshotWithZeroes(key, header.range(), std::move(finish));
  }
}

}  // namespace sidewinder
