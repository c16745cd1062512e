#pragma once

#include "store/layer_merger.h"

namespace sidewinder {

// Validates the calls of SnapshotStore against the layers, and turns them into mutations and reads.
class LayeredSnapshotStore final : public SnapshotStore {
 public:
  // `mutations` are those that have not been applied.
  LayeredSnapshotStore(EventLoop& loop, StoreState& state, MutationQueue& queue, ReplicaReader& reader,
                       RelocationPlanner& relocations, CheckpointScheduler& checkpoints,
                       const std::list<Mutation>& mutations)
      : loop_(loop),
        state_(state),
        queue_(queue),
        reader_(reader),
        relocations_(relocations),
        mutations_(mutations),
        merger_({loop, state, queue, reader, relocations, checkpoints}) {}

  LayerMerger& merger() { return merger_; }
  // Takes the first record of each applied mutation.
  void HandleApplied(const JournalRecord& record);
  // The suspect ranges of heads and confirmed snapshots. Those of a deleted layer count for its children.
  std::map<SnapshotKey, RangeSet> ListSuspectLayerRanges() const;

  absl::Status CheckNewSnapshot(ReplicaId replica_id) const override;
  void SealHead(ReplicaId replica_id, SnapshotLabel label, StatusCallback callback) override;
  void ConfirmSnapshot(SnapshotKey key, StatusCallback callback) override;
  void DeleteSnapshot(SnapshotKey key, StatusCallback callback) override;
  std::vector<SnapshotInfo> ListSnapshots(ReplicaId replica_id) const override;
  std::vector<SnapshotId> ListUnappliedSnapshots(ReplicaId replica_id) const override;
  void CreateClone(ReplicaId replica_id, std::string metadata, SnapshotKey parent,
                   StatusCallback callback) override;

  void ReadSnapshot(SnapshotKey key, ByteRange range, TrafficClass traffic_class,
                    ResultCallback<Buffer> callback) override {
    StartRead(key, range, traffic_class, ReadMode::kNormal, std::move(callback));
  }
  void ScrubSnapshot(SnapshotKey key, ByteRange range, ResultCallback<Buffer> callback) override {
    StartRead(key, range, TrafficClass::kBackground, ReadMode::kReloadChecksums, std::move(callback));
  }
  absl::StatusOr<std::vector<ByteRange>> GetSnapshotAllocation(SnapshotKey key,
                                                               ByteRange range) const override;
  absl::StatusOr<std::vector<ByteRange>> GetChanges(SnapshotKey first, SnapshotKey second,
                                                    ByteRange range) const override;

  void CreateFillingSnapshot(ReplicaId replica_id, SnapshotLabel label, SnapshotId base_snapshot_id,
                             StatusCallback callback) override;
  void FillSnapshot(SnapshotKey key, uint64_t offset, Buffer data, StatusCallback callback) override;
  void FillSnapshotWithZeroes(SnapshotKey key, ByteRange range, StatusCallback callback) override;
  void FillSnapshotWithDamage(SnapshotKey key, ByteRange range, StatusCallback callback) override;
  void StoreFillOffset(SnapshotKey key, uint64_t offset, StatusCallback callback) override;

  void RepairSnapshot(SnapshotKey key, uint64_t offset, Buffer data, StatusCallback callback) override;
  std::map<SnapshotKey, RangeSet> GetSuspectSnapshotRanges() const override;

  bool HasLayers() const override {
    return state_.layers.GetSnapshotCount() > 0 || !state_.layers.deleted_numbers().empty();
  }
  size_t GetMaxAncestorCount() const override { return state_.layers.GetMaxAncestorCount(); }
  LayerUsage GetLayerUsage() const override;
  uint64_t GetInheritedBytes(ReplicaId replica_id) const override;
  void SetMergePacer(MergePacer& pacer) override { merger_.SetPacer(pacer); }

 private:
  // Fails unless the snapshot exists, and has `state` if that is set.
  absl::StatusOr<Layer*> FindSnapshot(SnapshotKey key, std::optional<LayerState> state) const;
  // Fails unless the snapshot can get another child.
  absl::StatusOr<Layer*> FindParent(SnapshotKey key) const;
  // See GetChanges. Returns null for SnapshotKey{}.
  absl::StatusOr<const Layer*> FindComparedLayer(SnapshotKey key) const;
  absl::Status CheckLayerSupport() const;
  // Checks `label`, and reserves its id until the record that creates `layer_number` is applied.
  absl::Status ReserveSnapshotId(const ReplicaHandle& handle, const SnapshotLabel& label,
                                 LayerNumber layer_number);

  absl::Status PlanSeal(ReplicaId replica_id, const SnapshotLabel& label, Mutation& mutation);
  absl::Status PlanFillingLayer(ReplicaId replica_id, const SnapshotLabel& label, SnapshotId base_snapshot_id,
                                Mutation& mutation);
  void PlanSetLayer(ReplicaId replica_id, const Layer& layer, Mutation& mutation);
  // Stores a copy of the snapshot's layer that `change` has edited, unless it fails.
  void ChangeSnapshot(SnapshotKey key, std::optional<LayerState> required_state,
                      absl::AnyInvocable<absl::Status(Layer&)> change, StatusCallback callback);

  void StartRead(SnapshotKey key, ByteRange range, TrafficClass traffic_class, ReadMode mode,
                 ResultCallback<Buffer> callback);
  // Empty `data` stands for a discard.
  void WriteSnapshot(SnapshotKey key, LayerState required_state, ByteRange range, Buffer data,
                     StatusCallback callback);
  void AddSuspectRange(const Layer& layer, ByteRange range, std::map<SnapshotKey, RangeSet>& ranges) const;

  EventLoop& loop_;
  StoreState& state_;
  MutationQueue& queue_;
  ReplicaReader& reader_;
  RelocationPlanner& relocations_;
  const std::list<Mutation>& mutations_;
  LayerMerger merger_;
  std::map<LayerNumber, SnapshotKey> reserved_keys_;  // See ReserveSnapshotId.
  CallbackScope scope_;
};

}  // namespace sidewinder
