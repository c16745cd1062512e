#include "store/layer_records.h"

#include "base/coverage.h"
#include "fmt/core.h"

namespace sidewinder {
namespace {

// An upper bound of the tag and the length of a layer in a checkpoint.
constexpr uint64_t kLayerFramingSize = 4;

StoredReplica* FindStoredReplica(StoreState& state, ReplicaNumber replica_number) {
  const auto position = state.replicas.find(replica_number);
  return position == state.replicas.end() ? nullptr : &position->second;
}

Layer& FindOrAddNumberedLayer(StoreState& state, LayerNumber number, Layer* parent) {
  state.last_replica_number = std::max(state.last_replica_number, number);
  return state.layers.FindOrAddLayer(number, parent);
}

void SetHead(StoreState& state, ReplicaNumber replica_number, LayerNumber number, Layer* parent) {
  Layer& head = FindOrAddNumberedLayer(state, number, parent);
  state.layers.SetState(head, LayerState::kHead, replica_number);
  state.replicas.at(replica_number).head = &head;
}

// Returns the previous head, which the caller must give its new state, or null if nothing changes.
Layer* ReplaceHead(StoreState& state, const JournalRecord& record) {
  const StoredReplica* replica = FindStoredReplica(state, record.replica_number);
  if (replica == nullptr || replica->head->number >= record.layer_number) return nullptr;
  Layer* previous_head = replica->head;
  SetHead(state, record.replica_number, record.layer_number, previous_head);
  return previous_head;
}

// The extents are released in the background, and a mount drops those of an unknown layer.
void RemoveLayerAndExtents(StoreState& state, Layer& layer) {
  if (layer.parent != nullptr) {
    state.removed_owners.push_back(GetZeroBitOwner(layer.number));
  } else {
    for (const Layer* child : layer.children) state.removed_owners.push_back(GetZeroBitOwner(child->number));
  }
  state.removed_owners.push_back(layer.number);
  state.layers.RemoveLayer(layer);
  ReleaseRemovedExtents(state);
}

void SetFillingLayer(StoreState& state, const pb::Layer& message) {
  Layer& layer =
      FindOrAddNumberedLayer(state, message.layer_number(), state.layers.FindLayer(message.parent_number()));
  if (layer.state != LayerState::kPending && layer.state != LayerState::kFilling) return;
  if (!state.replicas.contains(message.replica_number()))
    return state.layers.SetState(layer, LayerState::kDeleted);
  state.layers.SetState(layer, LayerState::kFilling, message.replica_number(), DecodeLabel(message));
  layer.base_snapshot_id = message.base_snapshot_id();
  layer.fill_offset = message.fill_offset();
}

void SetLayer(StoreState& state, const pb::Layer& message) {
  const auto new_state = static_cast<LayerState>(message.state());
  if (new_state == LayerState::kFilling) return SetFillingLayer(state, message);
  Layer* layer = state.layers.FindLayer(message.layer_number());
  if (layer == nullptr || !layer->IsSnapshot()) return;
  if (new_state == LayerState::kConfirmed)
    return state.layers.SetState(*layer, new_state, layer->replica_number, layer->label);
  if (new_state == LayerState::kDeleted) state.layers.SetState(*layer, new_state);
}

bool LoadLayer(StoreState& state, const pb::Layer& message) {
  Layer* parent = state.layers.FindLayer(message.parent_number());
  const auto layer_state = static_cast<LayerState>(message.state());
  StoredReplica* replica = FindStoredReplica(state, message.replica_number());
  if (!IsValidLayer(message) || message.layer_number() > state.last_replica_number ||
      state.layers.FindLayer(message.layer_number()) != nullptr ||
      (parent == nullptr ? message.parent_number() != 0 : parent->state == LayerState::kHead) ||
      (replica == nullptr) != (layer_state == LayerState::kDeleted))
    return false;
  Layer& layer = state.layers.FindOrAddLayer(message.layer_number(), parent);
  state.layers.SetState(layer, layer_state, message.replica_number(), DecodeLabel(message));
  layer.base_snapshot_id = message.base_snapshot_id();
  layer.fill_offset = message.fill_offset();
  layer.has_lost_writes = message.has_lost_writes();
  return layer_state != LayerState::kHead || std::exchange(replica->head, &layer) == nullptr;
}

}  // namespace

void AddFirstHead(StoreState& state, ReplicaNumber replica_number, LayerNumber parent_number) {
  SetHead(state, replica_number, replica_number, state.layers.FindLayer(parent_number));
}

void DeleteReplicaLayers(StoreState& state, const StoredReplica& replica) {
  for (Layer* snapshot : state.layers.ListSnapshots(replica.head->replica_number))
    state.layers.SetState(*snapshot, LayerState::kDeleted);
  RemoveLayerAndExtents(state, *replica.head);
}

void ApplyLayerEntry(StoreState& state, const JournalEntry& entry) {
  const JournalRecord& record = entry.record;
  if (record.type == RecordType::kRemoveLayer) {
    Layer* layer = state.layers.FindLayer(record.layer_number);
    if (layer != nullptr && layer->state != LayerState::kHead) RemoveLayerAndExtents(state, *layer);
    return;
  }
  pb::Layer message;
  if (!message.ParseFromArray(entry.payload.data(), static_cast<int>(record.range.length)) ||
      !IsValidLayer(message))
    return;
  if (record.type == RecordType::kSetLayer) return SetLayer(state, message);
  if (Layer* snapshot = ReplaceHead(state, record))
    state.layers.SetState(*snapshot, LayerState::kSealed, record.replica_number, DecodeLabel(message));
}

absl::Status ValidateNewHead(StoreState& state, const JournalRecord& record) {
  const StoredReplica* replica = FindStoredReplica(state, record.replica_number);
  LayerNumber number = 0;
  if (replica == nullptr && record.type == RecordType::kCreateReplica) number = record.replica_number;
  if (replica != nullptr && (record.type == RecordType::kSeal || record.ChangesData()) &&
      record.layer_number > replica->head->number)
    number = record.layer_number;
  const Layer* layer = state.layers.FindLayer(number);
  if (layer == nullptr || layer->state == LayerState::kDeleted) return absl::OkStatus();
  return absl::DataLossError(
      fmt::format("the journal record with sequence={} reuses layer_number={}", record.sequence, number));
}

void AddMissingHead(StoreState& state, const JournalRecord& record) {
  Layer* previous_head = ReplaceHead(state, record);
  if (previous_head == nullptr) return;
  CountRareBranch("store.replay_missing_seal");
  state.layers.SetState(*previous_head, LayerState::kDeleted);
}

absl::Status ClaimRecordExtent(StoreState& state, const JournalRecord& record) {
  const Layer* parent = state.layers.FindLayer(record.layer_number)->parent;
  const bool has_zero_bits = record.type == RecordType::kSetZeroBits;
  const auto get_owner = [&](LayerNumber number) { return has_zero_bits ? GetZeroBitOwner(number) : number; };
  const uint64_t offset = has_zero_bits ? GetZeroBitOffset(record.range.offset) : record.range.offset;
  if (parent != nullptr && state.extents.FindExtent(get_owner(parent->number), offset) == record.extent) {
    CountRareBranch("store.replay_adopted_extent");
    state.extents.TransferExtent(record.extent, get_owner(record.layer_number));
  }
  if (record.type == RecordType::kAdoptExtent) return absl::OkStatus();
  return state.extents.ClaimExtent(get_owner(record.layer_number), offset, record.extent);
}

void FinishLayerReplay(StoreState& state, bool has_lost_records) {
  for (const auto& [replica_number, replica] : state.replicas) {
    for (Layer* snapshot : state.layers.ListSnapshots(replica_number)) {
      snapshot->has_lost_writes |= has_lost_records;
      if (snapshot->state == LayerState::kSealed) state.layers.SetState(*snapshot, LayerState::kDeleted);
    }
  }
}

uint64_t EncodeLayers(const StoreState& state, pb::Checkpoint& checkpoint) {
  uint64_t size = 0;
  for (const auto& [number, layer] : state.layers.layers()) {
    const bool is_default =
        layer.state == LayerState::kHead && number == layer.replica_number && layer.parent == nullptr;
    if (is_default || layer.state == LayerState::kPending) continue;
    size += kLayerFramingSize + (*checkpoint.add_layers() = EncodeLayer(layer)).ByteSizeLong();
  }
  return size;
}

absl::Status LoadLayers(StoreState& state) {
  const auto make_error = [](LayerNumber number) {
    return absl::DataLossError(fmt::format("the checkpoint's entry for layer_number={} is invalid", number));
  };
  if (state.last_replica_number > kMaxLayerNumber) return make_error(state.last_replica_number);
  for (const pb::Layer& message : state.last_checkpoint.layers()) {
    if (!LoadLayer(state, message)) return make_error(message.layer_number());
  }
  for (const auto& [replica_number, replica] : state.replicas) {
    if (replica.head != nullptr) continue;
    if (state.layers.FindLayer(replica_number) != nullptr) return make_error(replica_number);
    AddFirstHead(state, replica_number, /*parent_number=*/0);
  }
  return absl::OkStatus();
}

absl::Status ValidateLayers(const StoreState& state) {
  for (const auto& [number, layer] : state.layers.layers()) {
    const Layer* parent = layer.parent;
    if (parent == nullptr || (parent->number < number && parent->state != LayerState::kHead)) continue;
    return absl::DataLossError(fmt::format("the journal gives layer_number={} the invalid parent_number={}",
                                           number, parent->number));
  }
  return absl::OkStatus();
}

std::vector<LayerNumber> ListExtentOwners(const StoreState& state) {
  std::vector<LayerNumber> owners;
  for (const auto& [number, layer] : state.layers.layers()) {
    owners.push_back(number);
    if (layer.parent != nullptr) owners.push_back(GetZeroBitOwner(number));
  }
  return owners;
}

size_t CountReplicaSlots(size_t replica_count, size_t layer_count) {
  const size_t other_count = layer_count - std::min(layer_count, replica_count);
  return replica_count +
         AlignUp(other_count, SnapshotStore::kLayersPerReplicaSlot) / SnapshotStore::kLayersPerReplicaSlot;
}

}  // namespace sidewinder
