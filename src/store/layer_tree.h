#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "absl/container/btree_set.h"
#include "proto/store.pb.h"
#include "store/layout.h"
#include "store/snapshot_store.h"

namespace sidewinder {

// The values are stored, except kPending.
enum class LayerState : uint8_t {
  kPending = 0,  // The record that creates the layer has not been applied.
  kHead = 1,
  kSealed = 2,
  kConfirmed = 3,
  kFilling = 4,
  kDeleted = 5,  // Only its descendants use it.
};

struct Layer {
  bool IsSnapshot() const {
    return state == LayerState::kSealed || state == LayerState::kConfirmed || state == LayerState::kFilling;
  }
  size_t CountAncestors() const { return parent == nullptr ? 0 : 1 + parent->CountAncestors(); }

  LayerNumber number = 0;
  // Shared by all layers of a tree, and constant during a mount.
  LayerNumber tree_number = 0;
  Layer* parent = nullptr;
  std::vector<Layer*> children;
  LayerState state{};
  ReplicaNumber replica_number = 0;  // 0 once the layer is deleted.
  // These four are as in SnapshotInfo, and are set only for a snapshot.
  SnapshotLabel label;
  SnapshotId base_snapshot_id = 0;
  uint64_t fill_offset = 0;
  bool has_lost_writes = false;
};

// The layers of one disk. A replica's first head has the replica's number, and a child has a higher number
// than its parent. References stay valid until the layer is removed.
class LayerTree {
 public:
  const std::map<LayerNumber, Layer>& layers() const { return layers_; }
  const absl::btree_set<LayerNumber>& deleted_numbers() const { return deleted_numbers_; }
  size_t GetSnapshotCount() const { return snapshots_.size(); }
  // The most ancestors of any layer. It is computed again only after a layer was added or removed.
  size_t GetMaxAncestorCount() const;

  // Both return null if there is none.
  Layer* FindLayer(LayerNumber number);
  Layer* FindSnapshot(ReplicaNumber replica_number, SnapshotId snapshot_id);
  std::vector<Layer*> ListSnapshots(ReplicaNumber replica_number);

  // Returns the layer with `number`. If there is none, adds a pending child of `parent`, which may be null.
  Layer& FindOrAddLayer(LayerNumber number, Layer* parent);
  // `label` replaces the layer's.
  void SetState(Layer& layer, LayerState state, ReplicaNumber replica_number = 0, SnapshotLabel label = {});
  // The layer's parent takes over its children.
  void RemoveLayer(Layer& layer);

 private:
  using SnapshotEntry = std::tuple<ReplicaNumber, SnapshotId, LayerNumber>;

  std::map<LayerNumber, Layer> layers_;
  absl::btree_set<LayerNumber> deleted_numbers_;
  absl::btree_set<SnapshotEntry> snapshots_;  // During a replay, two layers may have the same snapshot id.
  mutable std::optional<size_t> max_ancestor_count_;
};

pb::Layer EncodeLayer(const Layer& layer);
SnapshotLabel DecodeLabel(const pb::Layer& message);
// Checks the fields against their limits, but not against other layers.
bool IsValidLayer(const pb::Layer& message);

}  // namespace sidewinder
