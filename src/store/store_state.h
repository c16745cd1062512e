#pragma once

#include <map>
#include <string>

#include "store/bad_block_disk.h"
#include "store/cache_loss_detecting_disk.h"
#include "store/checksum_table.h"
#include "store/extent_map.h"
#include "store/inherited_block_cache.h"
#include "store/intent_map.h"
#include "store/journal_format.h"
#include "store/layer_tree.h"
#include "store/metadata_format.h"
#include "store/split_blocks.h"

namespace sidewinder {

struct StoredReplica {
  ReplicaId replica_id = 0;
  std::string metadata;
  uint64_t last_write_sequence = 0;
  IntentMap intent;
  bool has_lost_writes = false;
  bool may_lack_last_writes = false;
  std::optional<uint64_t> intact_write_sequence;
  std::optional<ReplayedWrites> replayed_writes;
  Layer* head = nullptr;
};

// The contents of a store: the last checkpoint plus the durable journal records. A mount builds it, and the
// mounted store takes it over.
struct StoreState {
  StoreState(EventLoop& loop, Disk& raw_disk, Superblock decoded_superblock);

  Superblock superblock;  // Only its `cluster_id` changes.
  const StoreLayout& layout = superblock.layout;
  CacheLossDetectingDisk raw_device;
  BadBlockDisk device;  // On top of `raw_device`.
  RetryingDisk disk;    // On top of `device`.
  WriteBackCache cache;
  ReservedArea area;
  ExtentMap extents;
  ChecksumTable checksums;
  SplitBlocks split_blocks;  // Every change of `cache` goes through it.
  std::map<ReplicaNumber, StoredReplica> replicas;
  LayerTree layers;
  InheritedBlockCache inherited_blocks;
  ReplicaNumber last_replica_number = 0;    // Also of the layers.
  std::vector<LayerNumber> removed_owners;  // They may still have extents. A mount releases those too.

  pb::Checkpoint last_checkpoint;
  uint64_t committed_checkpoint_number = 0;  // Both slots durably have at least this number.
  bool has_retained_sectors = false;         // In `last_checkpoint`, or in the one being written.
  uint64_t journal_seed = 0;
  absl::Status read_only_error;  // Not OK if the mount is read-only.
  ReplicaSizeDecoder decode_replica_size;
  std::vector<WriteMark> mounts;  // Ends with the current mount, whose sequence is 0.
};

// Allocates the reserved area if it is missing and there is room. Returns true if that calls for a
// checkpoint. Requires that no checkpoint is being written.
bool AllocateReservedArea(StoreState& state);

// The disk ranges in which write-back has found data or checksums to be unreadable, or a write to be lost,
// and those that the store has poisoned.
std::vector<ByteRange> ListSuspectRanges(const StoreState& state);

// Stores the checksums of `data`, the present contents of `range`, in the unprotected extents of `range`.
// Skips an extent with an unreadable block.
void ProtectData(StoreState& state, LayerNumber layer_number, ByteRange range, const Buffer& data);

// Releases a bounded number of extents of `removed_owners`. Releasing a whole layer at once could block
// the event loop for longer than the stall timeout.
void ReleaseRemovedExtents(StoreState& state);

// Gives a durable record its effect, other than its intent. Normal operation and replay both use it, so they
// cannot disagree. Overlapping records must be applied in order of sequence, and the record's extent must be
// mapped. Starts no I/O.
void ApplyEntry(StoreState& state, const JournalEntry& entry);

}  // namespace sidewinder
