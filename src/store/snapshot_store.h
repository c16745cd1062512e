#pragma once

#include <compare>
#include <map>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/range_set.h"
#include "disk/disk.h"

namespace sidewinder {

// Names a snapshot of a replica, or with `snapshot_id` 0 the replica's present contents.
struct SnapshotKey {
  ReplicaId replica_id = 0;
  SnapshotId snapshot_id = 0;

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the generated comparison with 0.
  auto operator<=>(const SnapshotKey&) const = default;
};

// What the caller stores with a snapshot. The store interprets only `snapshot_id`.
struct SnapshotLabel {
  SnapshotId snapshot_id = 0;  // Non-zero, and unique among the snapshots of the replica.
  uint64_t size_bytes = 0;     // The volume's size at the snapshot.
  std::string metadata;        // At most SnapshotStore::kMaxLabelMetadataSize bytes.

  bool operator==(const SnapshotLabel&) const = default;
};

enum class SnapshotState : uint8_t {
  kSealed,   // From SealHead until ConfirmSnapshot. A mount deletes it.
  kFilling,  // From CreateFillingSnapshot until ConfirmSnapshot. A mount keeps it.
  kConfirmed,
};

struct SnapshotInfo {
  SnapshotLabel label;
  SnapshotState state{};
  uint64_t allocated_bytes = 0;  // The extents of its own layer. Merges of older snapshots add to them.
  // The arguments of CreateFillingSnapshot and of the last StoreFillOffset. Both are 0 unless it is filling.
  SnapshotId base_snapshot_id = 0;
  uint64_t fill_offset = 0;
  // A mount has found that the disk lost acknowledged records, so the contents may be wrong. This never ends.
  // The snapshot can be read and deleted, but not confirmed or used as a parent.
  bool has_lost_writes = false;
};

struct LayerUsage {
  uint64_t snapshot_bytes =
      0;  // The part of StoreUsage::allocated_bytes in snapshots, deleted ones included.
  uint64_t snapshot_count = 0;
  uint64_t deleted_layer_count = 0;  // Awaiting a merge, or kept because several layers inherit from them.
  uint64_t merge_count = 0;          // The merges in progress.
};

// Limits the background traffic of merges.
class MergePacer {
 public:
  // Runs `start`, possibly inside the call, once `byte_count` bytes may be transferred. ReleaseBudget follows
  // each `start`. At most two budgets are requested or held at a time.
  virtual void AcquireBudget(uint64_t byte_count, Task start) = 0;
  virtual void ReleaseBudget(uint64_t byte_count) = 0;

 protected:
  ~MergePacer() = default;
};

// The snapshots and clones of a Store, whose rules for ranges, durability and errors apply here too.
//
// A disk holds trees of layers. A layer inherits from its parent whatever it has not written or discarded. A
// replica is a writable layer, its head. A snapshot is an immutable layer, and belongs to one replica. Above
// a snapshot, overwrites and discards allocate extents, so both may fail with ResourceExhausted.
// Store::DeleteReplica deletes the replica's snapshots too.
//
// Errors: NotFound (replica or snapshot), InvalidArgument (label), AlreadyExists (snapshot id),
// FailedPrecondition (the snapshot's state, and see CheckNewSnapshot), ResourceExhausted (extents or layers).
class SnapshotStore {
 public:
  static constexpr size_t kMaxLabelMetadataSize = 256;
  static constexpr size_t kMaxAncestorCount = 256;
  // This many layers other than heads count as one replica toward the disk's replica limit.
  static constexpr size_t kLayersPerReplicaSlot = 8;

  // Returns the error that SealHead would have now, whatever the label: the disk has no version table, the
  // replica has unprotected data or kMaxAncestorCount ancestors, or the disk is at its replica limit.
  virtual absl::Status CheckNewSnapshot(ReplicaId replica_id) const = 0;
  // Makes the replica's contents an unconfirmed snapshot, and allocates nothing. It is ordered like a write
  // of the whole replica: the snapshot has every earlier call's write that takes effect, and no later one.
  // Later writes reach the disk in parallel, and complete after it.
  virtual void SealHead(ReplicaId replica_id, SnapshotLabel label, StatusCallback callback) = 0;
  // Requires that SealHead, or each write of a filling snapshot, has succeeded. Succeeds if already
  // confirmed. This call, DeleteSnapshot and StoreFillOffset wait for all earlier mutations of the disk, and
  // take effect in call order. No other request waits for them.
  virtual void ConfirmSnapshot(SnapshotKey key, StatusCallback callback) = 0;
  // Works in any state and on a full disk, and changes no other snapshot or replica. The space returns in the
  // background, once at most one layer inherits from the snapshot. Reads in flight may fail with NotFound.
  virtual void DeleteSnapshot(SnapshotKey key, StatusCallback callback) = 0;
  // In order of snapshot id. Reflects at least every successful mutation. Empty for an unknown replica.
  virtual std::vector<SnapshotInfo> ListSnapshots(ReplicaId replica_id) const = 0;
  // Those whose creation is admitted and not applied. A failed one stays until a retry applies it.
  virtual std::vector<SnapshotId> ListUnappliedSnapshots(ReplicaId replica_id) const = 0;

  // As Store::CreateReplica, but the replica starts with the contents of the confirmed snapshot `parent`, and
  // with no intent. Copies nothing.
  virtual void CreateClone(ReplicaId replica_id, std::string metadata, SnapshotKey parent,
                           StatusCallback callback) = 0;

  // These three are as Store::Read, ReadAndScrub and GetAllocatedRanges, for a confirmed snapshot.
  virtual void ReadSnapshot(SnapshotKey key, ByteRange range, TrafficClass traffic_class,
                            ResultCallback<Buffer> callback) = 0;
  virtual void ScrubSnapshot(SnapshotKey key, ByteRange range, ResultCallback<Buffer> callback) = 0;
  virtual absl::StatusOr<std::vector<ByteRange>> GetSnapshotAllocation(SnapshotKey key,
                                                                       ByteRange range) const = 0;
  // Sorted, disjoint parts of `range`, outside which `first` and `second` have equal contents. They are whole
  // units, and whole extents after discards. Each key names a confirmed snapshot or a head, of any replica
  // and in any order. SnapshotKey{} stands for zeroes. The cost grows with the extents in `range`.
  virtual absl::StatusOr<std::vector<ByteRange>> GetChanges(SnapshotKey first, SnapshotKey second,
                                                            ByteRange range) const = 0;

  // Creates a snapshot that starts with the contents of the replica's confirmed snapshot `base_snapshot_id`,
  // or with zeroes if that is 0. A later deletion of the base does not affect it.
  virtual void CreateFillingSnapshot(ReplicaId replica_id, SnapshotLabel label, SnapshotId base_snapshot_id,
                                     StatusCallback callback) = 0;
  // These three are as Store::Write, WriteZeroes and WriteUnreadable, for a filling snapshot. They are
  // background traffic, have no sequence or intent, and are not ordered with the replica's own writes.
  virtual void FillSnapshot(SnapshotKey key, uint64_t offset, Buffer data, StatusCallback callback) = 0;
  virtual void FillSnapshotWithZeroes(SnapshotKey key, ByteRange range, StatusCallback callback) = 0;
  virtual void FillSnapshotWithDamage(SnapshotKey key, ByteRange range, StatusCallback callback) = 0;
  // Stores SnapshotInfo::fill_offset. Requires that the writes below `offset` have succeeded.
  virtual void StoreFillOffset(SnapshotKey key, uint64_t offset, StatusCallback callback) = 0;

  // `data`, at most 1 MiB, is another disk's copy of the confirmed snapshot at `offset`. Reads that range,
  // and writes only its damaged sectors, into the snapshot's own layer. That also repairs the layers that
  // inherit them. A repair of inherited sectors may need an extent.
  virtual void RepairSnapshot(SnapshotKey key, uint64_t offset, Buffer data, StatusCallback callback) = 0;
  // As Store::GetSuspectRanges, for confirmed snapshots. A merge waits until its ranges are readable or
  // repaired. Store::SetDamageHandler covers these too.
  virtual std::map<SnapshotKey, RangeSet> GetSuspectSnapshotRanges() const = 0;

  // True if a layer may inherit from another. Takes constant time, unlike GetLayerUsage.
  virtual bool HasLayers() const = 0;
  // The most layers below its own that a read of this disk can visit.
  virtual size_t GetMaxAncestorCount() const = 0;
  virtual LayerUsage GetLayerUsage() const = 0;
  // The extents of the replica's ancestors, which Store::GetAllocatedBytes omits. Requires that it exists.
  virtual uint64_t GetInheritedBytes(ReplicaId replica_id) const = 0;
  // Without a pacer, merges are limited only to two steps of 256 KiB at a time. `pacer` must outlive the
  // store. Call it before the store's loop runs again after the mount.
  virtual void SetMergePacer(MergePacer& pacer) = 0;

 protected:
  ~SnapshotStore() = default;
};

}  // namespace sidewinder
