#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/event_loop.h"
#include "base/range_set.h"
#include "base/write_mark.h"
#include "disk/disk.h"
#include "store/disk_area.h"
#include "store/snapshot_store.h"

namespace sidewinder {

// Written when the disk is formatted.
struct StoreIdentity {
  DiskId disk_id = 0;
  std::string server;  // The node that owns the disk.
  uint64_t bandwidth_bytes_per_second = 0;
  ClusterId cluster_id = 0;  // 0 until Store::StoreClusterId.
};

struct StoreUsage {
  uint64_t capacity_bytes = 0;
  uint64_t allocated_bytes = 0;
  uint64_t extent_size_bytes = 0;
  // False while a disk from format 1 has no room for checksums. All its data is then unprotected.
  bool has_checksums = true;
  uint64_t unprotected_bytes = 0;
  // Bad blocks that have moved to spare blocks, and the spare blocks that remain. With none left, a write to
  // another bad block fails.
  uint64_t remapped_block_count = 0;
  uint64_t spare_block_count = 0;
};

struct StoreWriteOptions {
  // The host's write sequence. Not unique, and it may decrease. A write with sequence 0 changes neither
  // GetIntactWriteSequence nor GetReplayedWrites.
  uint64_t sequence = 0;
  TrafficClass traffic_class = TrafficClass::kGuest;
  // A kBackground overwrite then reaches the disk once instead of twice. But it takes two disk rounds, and
  // after a power loss the old sectors of a block that it has torn may read as damaged.
  bool tolerates_torn_blocks = false;
};

// The latest writes to one replica that mounts found in the journal, in their order.
struct ReplayedWrites {
  struct Write {
    ByteRange range;
    uint64_t sequence = 0;
    bool is_zero = false;
  };
  uint64_t base_sequence = 0;  // `writes` includes every stored write with a higher sequence.
  std::vector<Write> writes;
  bool is_truncated = false;  // A checkpoint has raised `base_sequence` for lack of room.
  // The writes, torn ones too, that the last mount found without proof on the disk that they were durable.
  // Their `sequence` is that of the journal record. No checkpoint stores this list.
  std::vector<Write> unproven_writes{};

  ReplayedWrites SelectLatestWrites(size_t max_write_count) const;
};

enum class ProbeKind : uint8_t { kRead, kDurableWrite };

// The thin replicas on one disk. Belongs to the disk's event loop. Knows nothing of streams, fences or
// fairness.
//
// A replica is a sparse address space of kMaxVolumeSize bytes that starts as zeroes. Ranges are non-empty and
// aligned to kSectorSize. Every mutation is durable when it succeeds, and costs one disk round.
// Overlapping writes take effect and succeed in call order, across crashes too; others are independent. A
// read returns, per sector, the last write that completed before the call, or a later one. What a read
// returns while no overlapping write is outstanding survives a crash, also just after a mount. Errors:
// NotFound (replica), ResourceExhausted (no space; never for metadata), DataLoss (a read of damaged sectors;
// see base/damage.h), others (disk error). The store works again once the disk does: a mutation that failed
// with a disk error may then still take effect, in call order. Until it has, overlapping reads and writes
// wait for its next attempt and share its error. The error of such a read is a refusal (base/refusal.h).
class Store {
 public:
  static constexpr size_t kMaxMetadataSize = 2048;

  virtual ~Store() = default;

  virtual const StoreIdentity& GetIdentity() const = 0;
  // Sets StoreIdentity::cluster_id durably. After an error, a later mount finds the old or the new value.
  virtual void StoreClusterId(ClusterId cluster_id, StatusCallback callback) = 0;
  virtual StoreUsage GetUsage() const = 0;

  // Covers every mutation that has completed. Every later mount of this disk covers it, whatever the crash; a
  // mount of an older copy of the disk does not.
  virtual WriteMark GetWriteMark() const = 0;
  // See IsMarkCovered. At most 64 entries.
  virtual std::vector<WriteMark> GetMountHistory() const = 0;

  virtual SnapshotStore& GetSnapshotStore() = 0;
  const SnapshotStore& GetSnapshotStore() const { return const_cast<Store*>(this)->GetSnapshotStore(); }

  virtual std::vector<ReplicaId> ListReplicas() const = 0;
  // Fails with AlreadyExists, or ResourceExhausted at the disk's replica limit. `metadata` is opaque to the
  // store.
  virtual void CreateReplica(ReplicaId replica_id, std::string metadata, StatusCallback callback) = 0;
  virtual void DeleteReplica(ReplicaId replica_id, StatusCallback callback) = 0;

  // These four require that the replica exists. They reflect at least every successful mutation, and the last
  // three also every write that may still take effect after a failure.
  virtual const std::string& GetMetadata(ReplicaId replica_id) const = 0;
  virtual uint64_t GetAllocatedBytes(ReplicaId replica_id) const = 0;     // The extents of its head layer.
  virtual uint64_t GetLastWriteSequence(ReplicaId replica_id) const = 0;  // The maximum stored.
  // Sorted, disjoint ranges that contain every write since the last ClearIntent, torn writes included.
  // They may extend past the end of the volume.
  std::vector<ByteRange> GetIntentRanges(ReplicaId replica_id) const {
    return GetWidenedIntentRanges(replica_id, SIZE_MAX);
  }
  // The same, widened until there are at most `max_range_count`, which is at least 1.
  virtual std::vector<ByteRange> GetWidenedIntentRanges(ReplicaId replica_id,
                                                        size_t max_range_count) const = 0;
  // For a replica with unprotected data: whether GetIntentRanges may include sectors that were not written.
  virtual bool IsIntentWidened(ReplicaId replica_id) const = 0;
  // The sorted, disjoint parts of `range` that may hold non-zero data, inherited data included.
  virtual std::vector<ByteRange> GetAllocatedRanges(ReplicaId replica_id, ByteRange range) const = 0;

  // Set from a mount that skipped a torn or missing record, which may have been a write of this replica with
  // a higher sequence, until the next write. Damage to the newest records looks the same. Requires that the
  // replica exists.
  virtual std::optional<uint64_t> GetIntactWriteSequence(ReplicaId replica_id) const = 0;
  // Set from a mount until the replica's next write. A further mount keeps the writes above the intact
  // sequence, or sets `is_truncated`. Requires that the replica exists.
  virtual const std::optional<ReplayedWrites>& GetReplayedWrites(ReplicaId replica_id) const = 0;
  // True if a mount found damage to the journal and could not tell whose acknowledged mutations it destroyed.
  // Stays true, across mounts too, until the next SetMetadata. Requires that the replica exists.
  virtual bool HasLostWrites(ReplicaId replica_id) const = 0;
  // Likewise if a mount could not read a block that was either unused or the start of the newest records.
  // Only the mark of the replica's last acknowledged write can tell which.
  virtual bool MayLackLastWrites(ReplicaId replica_id) const = 0;

  // The blocks in which the store itself has found damage that has neither ended nor been overwritten. A read
  // tells which of their sectors are affected.
  virtual std::map<ReplicaId, RangeSet> GetSuspectRanges() const = 0;
  // `handler` runs every few seconds while there are any.
  virtual void SetDamageHandler(Task handler) = 0;

  // Data from format 1 has no checksums, so reads cannot verify it. Both require that the replica exists.
  virtual uint64_t GetUnprotectedBytes(ReplicaId replica_id) const = 0;
  virtual std::vector<ByteRange> GetUnprotectedRanges(ReplicaId replica_id, ByteRange range) const = 0;
  // Reads at most 1 MiB in the background, and stores the checksums of its unprotected data as it is. An
  // extent becomes protected once calls have covered each of its units, which an aligned MiB never splits. A
  // crash may undo that. Fails with ResourceExhausted unless StoreUsage::has_checksums.
  virtual void ProtectRange(ReplicaId replica_id, ByteRange range, StatusCallback callback) = 0;

  // Atomic. Calls for one replica take effect in call order. Does not queue behind data.
  virtual void SetMetadata(ReplicaId replica_id, std::string metadata, StatusCallback callback) = 0;
  // Clears the intent of each region, unless it has a write outstanding or was written in this mount with a
  // sequence above `sequence`. A crash may undo the clear.
  virtual void ClearIntent(ReplicaId replica_id, uint64_t sequence, StatusCallback callback) = 0;

  // Reads and writes are at most 1 MiB; WriteZeroes has no limit and frees whole extents.
  virtual void Read(ReplicaId replica_id, ByteRange range, TrafficClass traffic_class,
                    ResultCallback<Buffer> callback) = 0;
  // As Read, but also reads the stored copy of cached checksums, and repairs it by the next checkpoint.
  virtual void ReadAndScrub(ReplicaId replica_id, ByteRange range, TrafficClass traffic_class,
                            ResultCallback<Buffer> callback) = 0;
  // A background read that does not wait for failed writes, but includes them. A crash may undo them.
  virtual void ReadWithFailedWrites(ReplicaId replica_id, ByteRange range,
                                    ResultCallback<Buffer> callback) = 0;
  virtual void Write(ReplicaId replica_id, uint64_t offset, Buffer data, StoreWriteOptions options,
                     StatusCallback callback) = 0;
  virtual void WriteZeroes(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                           StatusCallback callback) = 0;
  // A write of at most 1 MiB after which `range` reads as damaged, until it is overwritten.
  virtual void WriteUnreadable(ReplicaId replica_id, ByteRange range, StoreWriteOptions options,
                               StatusCallback callback) = 0;

  // `handler` gets the bytes that a kBackground write will later cause as kMetadata, such as its write-back
  // and the update of its checksums. It runs before the write's callback, and must not call the store.
  virtual void SetDeferredWorkHandler(std::function<void(uint64_t byte_count)> handler) = 0;

  // True while a write waits for write-back or a checkpoint to free space. Later writes would queue behind
  // it. Becomes false only in the completion of a disk operation.
  virtual bool HasWaitingWrite() const = 0;
  // True while the disk's latest write has failed. New writes then wait for its next attempt, and are refused
  // if that fails too. So are the metadata updates of a replica that has 16 unapplied ones.
  virtual bool IsFailingWrites() const = 0;

  // Sends one small operation on a reserved area straight to the disk. Probes do not wait for each other.
  virtual void Probe(ProbeKind kind, StatusCallback callback) = 0;
  // That area, of at least 256 KiB. Its contents have no meaning, so others may overwrite it.
  virtual ByteRange GetProbeArea() const = 0;
  virtual DiskArea FindArea(uint64_t disk_offset) const = 0;
};

// Returns the size of the volume whose replica has this metadata, or 0.
using ReplicaSizeDecoder = std::function<uint64_t(const std::string&)>;

// Decides whether a disk may be mounted. It may answer at any later time.
using DiskClusterCheck = std::function<void(const StoreIdentity&, StatusCallback)>;

struct MountOptions {
  std::string server;
  // Optional. Runs before the first write, and its error ends the mount.
  DiskClusterCheck check_cluster;
  // A mount replaces the journal and the checkpoint. Without this, it writes nothing and fails with Aborted
  // if a read error may hide a part of them, of the stored mark or of the remap table.
  bool accepts_unreadable_journal = true;
  // Requires a disk that fails writes. The store keeps the journal in memory, and refuses every mutation.
  bool is_read_only = false;
  // If not OK, the disk lacks spare blocks or space. Probes miss that, so a read-only mount needs none to
  // fail.
  absl::Status space_error;
  // Takes the superblock's copy even if another format may own the disk. Requires a write-protected disk.
  bool accepts_foreign_header = false;
  uint32_t min_mount_count = 1;  // See WriteMark::mount_id.
  ReplicaSizeDecoder decode_replica_size = [](const std::string&) { return 0; };
};

// Fails with NotFound if the disk is blank, FailedPrecondition if it holds foreign data, an unknown format
// version or the store of a server other than `options.server`, and DataLoss if it is readable but corrupt;
// the disk is then untouched. `loop` and `disk` must outlive the store, which is destroyed only together with
// the disk, and not inside one of its callbacks. A failed mount leaves no disk operation in flight.
void MountStore(EventLoop& loop, Disk& disk, MountOptions options,
                ResultCallback<std::unique_ptr<Store>> callback);

// Requires that MountStore reported a blank disk. After a crash the disk is blank or formatted.
void FormatStore(EventLoop& loop, Disk& disk, StoreIdentity identity, StatusCallback callback);

}  // namespace sidewinder
