#include "store/layered_snapshot_store.h"

#include "base/coverage.h"
#include "base/damage.h"
#include "base/status_macros.h"
#include "fmt/core.h"
#include "store/layer_ranges.h"
#include "store/run_concurrently.h"

namespace sidewinder {
namespace {

constexpr size_t kRepairConcurrency = 16;

std::string DescribeSnapshot(SnapshotKey key) {
  return fmt::format("snapshot_id={:016x} of replica_id={:016x}", key.snapshot_id, key.replica_id);
}

absl::Status CheckAncestorCount(const Layer& parent) {
  if (parent.CountAncestors() < SnapshotStore::kMaxAncestorCount) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("the new layer would have more than {} ancestors", SnapshotStore::kMaxAncestorCount));
}

absl::Status CheckIntactSnapshot(SnapshotKey key, const Layer& layer) {
  if (!layer.has_lost_writes) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("{} may be wrong, because its disk has lost writes", DescribeSnapshot(key)));
}

}  // namespace

void LayeredSnapshotStore::HandleApplied(const JournalRecord& record) {
  if (record.ChangesData() || record.type == RecordType::kAdoptExtent) return;
  if (record.ChangesLayerList()) reserved_keys_.erase(record.layer_number);
  merger_.ScheduleMerges();
}

absl::StatusOr<Layer*> LayeredSnapshotStore::FindSnapshot(SnapshotKey key,
                                                          std::optional<LayerState> state) const {
  const ReplicaHandle* handle = queue_.FindUsableHandle(key.replica_id);
  if (handle == nullptr) return MakeReplicaNotFoundError(key.replica_id);
  Layer* layer = state_.layers.FindSnapshot(handle->replica_number, key.snapshot_id);
  if (layer == nullptr)
    return absl::NotFoundError(fmt::format("{} is not on this disk", DescribeSnapshot(key)));
  if (!state || layer->state == state) return layer;
  return absl::FailedPreconditionError(fmt::format("{} is not {}", DescribeSnapshot(key),
                                                   state == LayerState::kFilling ? "filling" : "confirmed"));
}

absl::StatusOr<Layer*> LayeredSnapshotStore::FindParent(SnapshotKey key) const {
  SW_ASSIGN_OR_RETURN(Layer * parent, FindSnapshot(key, LayerState::kConfirmed));
  SW_RETURN_IF_ERROR(CheckIntactSnapshot(key, *parent));
  SW_RETURN_IF_ERROR(CheckAncestorCount(*parent));
  return parent;
}

absl::StatusOr<const Layer*> LayeredSnapshotStore::FindComparedLayer(SnapshotKey key) const {
  if (key.snapshot_id != 0) return FindSnapshot(key, LayerState::kConfirmed);
  if (key.replica_id == 0) return nullptr;
  const ReplicaHandle* handle = queue_.FindUsableHandle(key.replica_id);
  if (handle == nullptr) return MakeReplicaNotFoundError(key.replica_id);
  return handle->replica->head;
}

// A layer depends on block markers, and those on page versions.
absl::Status LayeredSnapshotStore::CheckLayerSupport() const {
  const StoreLayout& layout = state_.layout;
  if (state_.area.IsAllocated() &&
      state_.area.HasPageVersion(layout.GetExtentOffset(layout.extent_count) - 1))
    return queue_.CheckLayerLimit();
  return absl::FailedPreconditionError(
      "the disk cannot hold snapshots, because it has no room for a complete version table: it is smaller "
      "than "
      "64 MiB, or was full when it left format 1");
}

absl::Status LayeredSnapshotStore::CheckNewSnapshot(ReplicaId replica_id) const {
  const ReplicaHandle* handle = queue_.FindUsableHandle(replica_id);
  if (handle == nullptr) return MakeReplicaNotFoundError(replica_id);
  SW_RETURN_IF_ERROR(CheckLayerSupport());
  if (const uint64_t size = state_.extents.GetUnprotectedSize(handle->replica->head->number); size > 0) {
    return absl::FailedPreconditionError(fmt::format(
        "replica_id={:016x} has unprotected_bytes={} from format 1, which need a scrub before a snapshot",
        replica_id, size));
  }
  return CheckAncestorCount(*state_.layers.FindLayer(handle->layer_number));
}

absl::Status LayeredSnapshotStore::ReserveSnapshotId(const ReplicaHandle& handle, const SnapshotLabel& label,
                                                     LayerNumber layer_number) {
  if (label.snapshot_id == 0 || label.metadata.size() > kMaxLabelMetadataSize) {
    return absl::InvalidArgumentError(
        fmt::format("snapshot_id={:016x} is zero, or metadata_size={} exceeds the limit of {} bytes",
                    label.snapshot_id, label.metadata.size(), kMaxLabelMetadataSize));
  }
  const SnapshotKey key{handle.replica_id, label.snapshot_id};
  if (state_.layers.FindSnapshot(handle.replica_number, key.snapshot_id) != nullptr ||
      std::ranges::any_of(reserved_keys_, [&](const auto& entry) { return entry.second == key; }))
    return absl::AlreadyExistsError(fmt::format("{} is already on this disk", DescribeSnapshot(key)));
  reserved_keys_[layer_number] = key;
  return absl::OkStatus();
}

void LayeredSnapshotStore::SealHead(ReplicaId replica_id, SnapshotLabel label, StatusCallback callback) {
  queue_.SubmitRequest(
      {.type = RecordType::kSeal,
       .replica_id = replica_id,
       .range = kDataRange,
       .callback = std::move(callback),
       .plan = std::bind_front(&LayeredSnapshotStore::PlanSeal, this, replica_id, std::move(label))});
}

absl::Status LayeredSnapshotStore::PlanSeal(ReplicaId replica_id, const SnapshotLabel& label,
                                            Mutation& mutation) {
  SW_RETURN_IF_ERROR(CheckNewSnapshot(replica_id));
  ReplicaHandle& handle = *queue_.FindUsableHandle(replica_id);
  SW_RETURN_IF_ERROR(ReserveSnapshotId(handle, label, state_.last_replica_number + 1));
  const Layer snapshot{.number = handle.layer_number, .state = LayerState::kSealed, .label = label};
  relocations_.CancelRelocations(snapshot.number, kDataRange);
  handle.layer_number = ++state_.last_replica_number;
  state_.layers.FindOrAddLayer(handle.layer_number, state_.layers.FindLayer(snapshot.number));
  mutation.handle = &handle;
  mutation.range = kDataRange;
  mutation.traffic_class = TrafficClass::kGuest;  // It shares the batch of the writes around it.
  const JournalRecord record{.type = RecordType::kSeal,
                             .layer_number = handle.layer_number,
                             .replica_number = handle.replica_number};
  mutation.entries.push_back(MakePayloadEntry(record, EncodeLayer(snapshot).SerializeAsString()));
  return absl::OkStatus();
}

void LayeredSnapshotStore::PlanSetLayer(ReplicaId replica_id, const Layer& layer, Mutation& mutation) {
  mutation.handle = queue_.FindUsableHandle(replica_id);
  mutation.range = kMetadataRange;
  const JournalRecord record{
      .type = RecordType::kSetLayer, .layer_number = layer.number, .replica_number = layer.replica_number};
  mutation.entries.push_back(MakePayloadEntry(record, EncodeLayer(layer).SerializeAsString()));
}

// The record's batch then calls the earlier records durable. So a mount cannot take damage to one of the
// snapshot's writes for a torn write, and skip it silently.
void LayeredSnapshotStore::ChangeSnapshot(SnapshotKey key, std::optional<LayerState> required_state,
                                          absl::AnyInvocable<absl::Status(Layer&)> change,
                                          StatusCallback callback) {
  auto plan = [=, this, change = std::move(change)](Mutation& mutation) mutable -> absl::Status {
    SW_ASSIGN_OR_RETURN(const Layer* layer, FindSnapshot(key, required_state));
    Layer changed_layer = *layer;
    SW_RETURN_IF_ERROR(change(changed_layer));
    PlanSetLayer(key.replica_id, changed_layer, mutation);
    return absl::OkStatus();
  };
  queue_.SubmitAfterEarlierRecords({.type = RecordType::kSetLayer,
                                    .replica_id = key.replica_id,
                                    .callback = std::move(callback),
                                    .plan = std::move(plan)});
}

void LayeredSnapshotStore::ConfirmSnapshot(SnapshotKey key, StatusCallback callback) {
  auto confirm = [key](Layer& layer) {
    layer.state = LayerState::kConfirmed;
    return CheckIntactSnapshot(key, layer);
  };
  ChangeSnapshot(key, std::nullopt, confirm, std::move(callback));
}

void LayeredSnapshotStore::DeleteSnapshot(SnapshotKey key, StatusCallback callback) {
  auto mark_deleted = [](Layer& layer) {
    layer.state = LayerState::kDeleted;
    return absl::OkStatus();
  };
  ChangeSnapshot(key, std::nullopt, mark_deleted, std::move(callback));
}

void LayeredSnapshotStore::StoreFillOffset(SnapshotKey key, uint64_t offset, StatusCallback callback) {
  auto set_offset = [offset](Layer& layer) {
    layer.fill_offset = offset;
    return absl::OkStatus();
  };
  ChangeSnapshot(key, LayerState::kFilling, set_offset, std::move(callback));
}

std::vector<SnapshotInfo> LayeredSnapshotStore::ListSnapshots(ReplicaId replica_id) const {
  const ReplicaHandle* handle = queue_.FindUsableHandle(replica_id);
  if (handle == nullptr) return {};
  std::vector<SnapshotInfo> snapshots;
  for (const Layer* layer : state_.layers.ListSnapshots(handle->replica_number)) {
    SnapshotState state = SnapshotState::kConfirmed;
    if (layer->state == LayerState::kSealed) state = SnapshotState::kSealed;
    if (layer->state == LayerState::kFilling) state = SnapshotState::kFilling;
    snapshots.push_back({layer->label, state,
                         CountLayerExtents(state_.extents, *layer) * state_.layout.extent_size,
                         layer->base_snapshot_id, layer->fill_offset, layer->has_lost_writes});
  }
  return snapshots;
}

std::vector<SnapshotId> LayeredSnapshotStore::ListUnappliedSnapshots(ReplicaId replica_id) const {
  std::vector<SnapshotId> snapshot_ids;
  for (const auto& [layer_number, key] : reserved_keys_) {
    if (key.replica_id == replica_id) snapshot_ids.push_back(key.snapshot_id);
  }
  return snapshot_ids;
}

void LayeredSnapshotStore::CreateClone(ReplicaId replica_id, std::string metadata, SnapshotKey parent,
                                       StatusCallback callback) {
  queue_.CreateReplicaWithParent(
      replica_id, metadata, [this, parent] { return FindParent(parent); }, std::move(callback));
}

void LayeredSnapshotStore::StartRead(SnapshotKey key, ByteRange range, TrafficClass traffic_class,
                                     ReadMode mode, ResultCallback<Buffer> callback) {
  CheckRequestRange(range, kMaxTransferSize);
  const absl::StatusOr<Layer*> layer = FindSnapshot(key, LayerState::kConfirmed);
  if (!layer.ok()) return loop_.Post(scope_.Bind(std::bind_front(std::move(callback), layer.status())));
  reader_.ReadRange(**layer, range, traffic_class, reader_.ReportDamage(range.offset, std::move(callback)),
                    mode);
}

absl::StatusOr<std::vector<ByteRange>> LayeredSnapshotStore::GetSnapshotAllocation(SnapshotKey key,
                                                                                   ByteRange range) const {
  SW_ASSIGN_OR_RETURN(const Layer* layer, FindSnapshot(key, LayerState::kConfirmed));
  return ListAllocatedRanges(state_.extents, *layer, range);
}

absl::StatusOr<std::vector<ByteRange>> LayeredSnapshotStore::GetChanges(SnapshotKey first, SnapshotKey second,
                                                                        ByteRange range) const {
  SW_ASSIGN_OR_RETURN(const Layer* first_layer, FindComparedLayer(first));
  SW_ASSIGN_OR_RETURN(const Layer* second_layer, FindComparedLayer(second));
  std::vector<ByteRange> ranges = ListChangedRanges(state_.extents, first_layer, second_layer, range);
  for (const Layer* layer : {first_layer, second_layer}) {
    if (layer == nullptr || layer->state != LayerState::kHead) continue;
    ranges = AddUnappliedRanges(std::move(ranges), mutations_, layer->replica_number, range,
                                /*includes_discards=*/true);
  }
  return ranges;
}

void LayeredSnapshotStore::CreateFillingSnapshot(ReplicaId replica_id, SnapshotLabel label,
                                                 SnapshotId base_snapshot_id, StatusCallback callback) {
  queue_.SubmitRequest({.type = RecordType::kSetLayer,
                        .replica_id = replica_id,
                        .callback = std::move(callback),
                        .plan = std::bind_front(&LayeredSnapshotStore::PlanFillingLayer, this, replica_id,
                                                std::move(label), base_snapshot_id)});
}

absl::Status LayeredSnapshotStore::PlanFillingLayer(ReplicaId replica_id, const SnapshotLabel& label,
                                                    SnapshotId base_snapshot_id, Mutation& mutation) {
  const ReplicaHandle* handle = queue_.FindUsableHandle(replica_id);
  if (handle == nullptr) return MakeReplicaNotFoundError(replica_id);
  SW_RETURN_IF_ERROR(CheckLayerSupport());
  Layer* base = nullptr;
  if (base_snapshot_id != 0) {
    SW_ASSIGN_OR_RETURN(base, FindParent({replica_id, base_snapshot_id}));
  }
  SW_RETURN_IF_ERROR(ReserveSnapshotId(*handle, label, state_.last_replica_number + 1));
  Layer layer = state_.layers.FindOrAddLayer(++state_.last_replica_number, base);
  layer.state = LayerState::kFilling;
  layer.replica_number = handle->replica_number;
  layer.label = label;
  layer.base_snapshot_id = base_snapshot_id;
  PlanSetLayer(replica_id, layer, mutation);
  return absl::OkStatus();
}

void LayeredSnapshotStore::WriteSnapshot(SnapshotKey key, LayerState required_state, ByteRange range,
                                         Buffer data, StatusCallback callback) {
  CheckRequestRange(range, data.empty() ? kMaxVolumeSize : kMaxTransferSize);
  const absl::StatusOr<Layer*> layer = FindSnapshot(key, required_state);
  if (!layer.ok()) return loop_.Post(scope_.Bind(std::bind_front(std::move(callback), layer.status())));
  const RecordType type = data.empty() ? RecordType::kWriteZeroes : RecordType::kWrite;
  queue_.SubmitRequest({type,
                        key.replica_id,
                        range,
                        std::move(data),
                        {.traffic_class = TrafficClass::kBackground},
                        std::move(callback),
                        (*layer)->number});
}

void LayeredSnapshotStore::FillSnapshot(SnapshotKey key, uint64_t offset, Buffer data,
                                        StatusCallback callback) {
  const ByteRange range{offset, data.size()};
  WriteSnapshot(key, LayerState::kFilling, range, std::move(data), std::move(callback));
}

void LayeredSnapshotStore::FillSnapshotWithZeroes(SnapshotKey key, ByteRange range, StatusCallback callback) {
  WriteSnapshot(key, LayerState::kFilling, range, {}, std::move(callback));
}

void LayeredSnapshotStore::FillSnapshotWithDamage(SnapshotKey key, ByteRange range, StatusCallback callback) {
  CheckRequestRange(range, kMaxTransferSize);
  Buffer data = Buffer::Allocate(range.length);
  state_.device.poison().FillSectors(data.span());
  FillSnapshot(key, range.offset, std::move(data), std::move(callback));
}

void LayeredSnapshotStore::RepairSnapshot(SnapshotKey key, uint64_t offset, Buffer data,
                                          StatusCallback callback) {
  auto write_damaged_ranges = [=, this,
                               callback = std::move(callback)](const absl::StatusOr<Buffer>& stored) mutable {
    const std::vector<ByteRange> ranges = GetDamagedRanges(stored.status());
    if (ranges.empty()) return callback(stored.status());
    CountRareBranch("store.snapshot_repaired");
    const auto result = std::make_shared<absl::Status>();
    auto write_range = [=, this](size_t index, Task done) {
      const ByteRange range = ranges[index];
      WriteSnapshot(key, LayerState::kConfirmed, range, data.Slice(range.offset - offset, range.length),
                    [result, done = std::move(done)](const absl::Status& status) mutable {
                      result->Update(status);
                      done();
                    });
    };
    RunConcurrently(ranges.size(), kRepairConcurrency, write_range,
                    [result, callback = std::move(callback)]() mutable { callback(*result); });
  };
  ReadSnapshot(key, {offset, data.size()}, TrafficClass::kBackground, std::move(write_damaged_ranges));
}

void LayeredSnapshotStore::AddSuspectRange(const Layer& layer, ByteRange range,
                                           std::map<SnapshotKey, RangeSet>& ranges) const {
  if (layer.state == LayerState::kHead || layer.state == LayerState::kConfirmed)
    return ranges[{state_.replicas.at(layer.replica_number).replica_id, layer.label.snapshot_id}].Add(range);
  for (const Layer* child : layer.children) AddSuspectRange(*child, range, ranges);
}

std::map<SnapshotKey, RangeSet> LayeredSnapshotStore::ListSuspectLayerRanges() const {
  std::map<SnapshotKey, RangeSet> ranges;
  for (const ByteRange range : ListSuspectRanges(state_)) {
    ForEachPart(AlignOutward(range, kBlockSize), state_.layout.GetUnitSize(), [&](ByteRange part) {
      if (const Layer* layer = state_.layers.FindLayer(state_.extents.FindOwner(part.offset)))
        AddSuspectRange(*layer, {state_.extents.GetReplicaOffset(part.offset), part.length}, ranges);
    });
  }
  merger_.ForEachUnreadableRange(
      [&](const Layer& layer, ByteRange range) { AddSuspectRange(layer, range, ranges); });
  return ranges;
}

std::map<SnapshotKey, RangeSet> LayeredSnapshotStore::GetSuspectSnapshotRanges() const {
  std::map<SnapshotKey, RangeSet> ranges = ListSuspectLayerRanges();
  std::erase_if(ranges, [](const auto& entry) { return entry.first.snapshot_id == 0; });
  return ranges;
}

LayerUsage LayeredSnapshotStore::GetLayerUsage() const {
  LayerUsage usage{.snapshot_count = state_.layers.GetSnapshotCount(),
                   .deleted_layer_count = state_.layers.deleted_numbers().size(),
                   .merge_count = merger_.GetMergeCount()};
  for (const auto& [number, layer] : state_.layers.layers()) {
    if (layer.IsSnapshot() || layer.state == LayerState::kDeleted)
      usage.snapshot_bytes += CountLayerExtents(state_.extents, layer) * state_.layout.extent_size;
  }
  return usage;
}

uint64_t LayeredSnapshotStore::GetInheritedBytes(ReplicaId replica_id) const {
  const ReplicaHandle* handle = queue_.FindUsableHandle(replica_id);
  uint64_t extent_count = 0;
  for (const Layer* layer = handle == nullptr ? nullptr : handle->replica->head->parent; layer != nullptr;
       layer = layer->parent)
    extent_count += CountLayerExtents(state_.extents, *layer);
  return extent_count * state_.layout.extent_size;
}

}  // namespace sidewinder
