#include "store/layer_tree.h"

namespace sidewinder {

size_t LayerTree::GetMaxAncestorCount() const {
  if (max_ancestor_count_) return *max_ancestor_count_;
  size_t max_count = 0;
  for (const auto& [number, layer] : layers_) {
    if (layer.children.empty()) max_count = std::max(max_count, layer.CountAncestors());
  }
  return max_ancestor_count_.emplace(max_count);
}

Layer* LayerTree::FindLayer(LayerNumber number) {
  const auto position = layers_.find(number);
  return position == layers_.end() ? nullptr : &position->second;
}

Layer* LayerTree::FindSnapshot(ReplicaNumber replica_number, SnapshotId snapshot_id) {
  const auto entry = snapshots_.lower_bound({replica_number, snapshot_id, 0});
  if (entry == snapshots_.end() || *entry > SnapshotEntry{replica_number, snapshot_id, kMaxLayerNumber})
    return nullptr;
  return FindLayer(std::get<2>(*entry));
}

std::vector<Layer*> LayerTree::ListSnapshots(ReplicaNumber replica_number) {
  std::vector<Layer*> snapshots;
  for (auto entry = snapshots_.lower_bound({replica_number, 0, 0});
       entry != snapshots_.end() && std::get<0>(*entry) == replica_number; ++entry)
    snapshots.push_back(FindLayer(std::get<2>(*entry)));
  return snapshots;
}

Layer& LayerTree::FindOrAddLayer(LayerNumber number, Layer* parent) {
  const auto [position, is_new] = layers_.try_emplace(number);
  Layer& layer = position->second;
  if (!is_new) return layer;
  max_ancestor_count_.reset();
  layer.number = number;
  layer.tree_number = parent == nullptr ? number : parent->tree_number;
  layer.parent = parent;
  if (parent != nullptr) parent->children.push_back(&layer);
  return layer;
}

void LayerTree::SetState(Layer& layer, LayerState state, ReplicaNumber replica_number, SnapshotLabel label) {
  snapshots_.erase({layer.replica_number, layer.label.snapshot_id, layer.number});
  deleted_numbers_.erase(layer.number);
  layer.state = state;
  layer.replica_number = replica_number;
  layer.label = std::move(label);
  layer.base_snapshot_id = 0;
  layer.fill_offset = 0;
  if (layer.IsSnapshot()) snapshots_.insert({replica_number, layer.label.snapshot_id, layer.number});
  if (state == LayerState::kDeleted) deleted_numbers_.insert(layer.number);
}

void LayerTree::RemoveLayer(Layer& layer) {
  SetState(layer, LayerState::kPending);
  for (Layer* child : layer.children) child->parent = layer.parent;
  if (layer.parent != nullptr) {
    std::erase(layer.parent->children, &layer);
    std::ranges::copy(layer.children, std::back_inserter(layer.parent->children));
  }
  max_ancestor_count_.reset();
  layers_.erase(LayerNumber{layer.number});
}

pb::Layer EncodeLayer(const Layer& layer) {
  pb::Layer message;
  message.set_layer_number(layer.number);
  message.set_parent_number(layer.parent == nullptr ? 0 : layer.parent->number);
  message.set_state(static_cast<uint32_t>(layer.state));
  message.set_replica_number(layer.replica_number);
  message.set_snapshot_id(layer.label.snapshot_id);
  message.set_size_bytes(layer.label.size_bytes);
  message.set_metadata(layer.label.metadata);
  message.set_base_snapshot_id(layer.base_snapshot_id);
  message.set_fill_offset(layer.fill_offset);
  message.set_has_lost_writes(layer.has_lost_writes);
  return message;
}

SnapshotLabel DecodeLabel(const pb::Layer& message) {
  return {message.snapshot_id(), message.size_bytes(), message.metadata()};
}

bool IsValidLayer(const pb::Layer& message) {
  return message.parent_number() < message.layer_number() && message.layer_number() <= kMaxLayerNumber &&
         message.state() >= static_cast<uint32_t>(LayerState::kHead) &&
         message.state() <= static_cast<uint32_t>(LayerState::kDeleted) &&
         message.metadata().size() <= SnapshotStore::kMaxLabelMetadataSize;
}

}  // namespace sidewinder
