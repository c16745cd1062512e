#pragma once

#include "store/metadata_format.h"
#include "tests/unit/store/store_harness.h"

namespace sidewinder {

// A mounted store with a chosen extent size, and blocking versions of the calls for snapshots.
class LayerHarness : public StoreHarness {
 public:
  // The default has the units of a 4.6 TB disk, but fills quickly.
  explicit LayerHarness(uint64_t disk_size = 128 * kMiB, uint64_t extent_size = kMiB, uint64_t seed = 1)
      : StoreHarness({.size = disk_size, .garbage_offset = kHeaderAreaSize}, seed),
        layout(ChooseLayout(disk_size)) {
    layout.extent_size = extent_size;
    layout.extent_count = (disk_size - layout.GetExtentOffset(0)) / extent_size;
    const Superblock superblock{{kDiskId, kServer, 1000 * kMiB}, /*checksum_seed=*/~seed, layout};
    pb::Checkpoint checkpoint;
    checkpoint.set_checkpoint_number(1);
    medium.WriteBytes(GetCheckpointOffset(layout, checkpoint),
                      EncodeCheckpoint(superblock, checkpoint).span());
    medium.WriteBytes(0, EncodeSuperblock(superblock)->span());
    SW_CHECK(Mount().ok());
  }

  SnapshotStore& snapshots() const { return store->GetSnapshotStore(); }

  absl::Status SealHead(SnapshotKey key, const std::string& metadata = "") {
    return AwaitResult([&](auto done) {
      snapshots().SealHead(key.replica_id, {key.snapshot_id, kGiB, metadata}, done);
    });
  }
  absl::Status ConfirmSnapshot(SnapshotKey key) {
    return AwaitResult([&](auto done) { snapshots().ConfirmSnapshot(key, done); });
  }
  absl::Status CreateSnapshot(SnapshotKey key, const std::string& metadata = "") {
    const absl::Status status = SealHead(key, metadata);
    return status.ok() ? ConfirmSnapshot(key) : status;
  }
  absl::Status DeleteSnapshot(SnapshotKey key) {
    return AwaitResult([&](auto done) { snapshots().DeleteSnapshot(key, done); });
  }
  absl::Status CreateClone(ReplicaId replica_id, SnapshotKey parent) {
    return AwaitResult([&](auto done) { snapshots().CreateClone(replica_id, "", parent, done); });
  }

  // Reads the head if `key.snapshot_id` is 0.
  void StartRead(SnapshotKey key, ByteRange range, ResultCallback<Buffer> callback) const {
    if (key.snapshot_id == 0)
      return store->Read(key.replica_id, range, TrafficClass::kGuest, std::move(callback));
    snapshots().ReadSnapshot(key, range, TrafficClass::kGuest, std::move(callback));
  }
  absl::StatusOr<Buffer> ReadLayer(SnapshotKey key, ByteRange range) {
    return AwaitResult<absl::StatusOr<Buffer>>([&](auto done) { StartRead(key, range, done); });
  }

  uint64_t CountFreeExtents() const {
    const StoreUsage usage = store->GetUsage();
    return (usage.capacity_bytes - usage.allocated_bytes) / layout.extent_size;
  }

  // Gives further extents to the existing `replica_id` until `free_count` remain.
  absl::Status FillDisk(ReplicaId replica_id, uint64_t free_count = 0) {
    absl::Status status;
    while (status.ok() && CountFreeExtents() > free_count)
      status = Write(replica_id, store->GetAllocatedBytes(replica_id), CreateFilledBuffer(kBlockSize, 0xff));
    return status;
  }

  // Returns false if deleted layers remain, other than `kept_count` of them.
  bool WaitForMerges(uint64_t kept_count = 0) {
    return scheduler.RunUntil([&] { return snapshots().GetLayerUsage().deleted_layer_count == kept_count; },
                              300s);
  }

  StoreLayout layout;
};

}  // namespace sidewinder
