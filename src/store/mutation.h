#pragma once

#include <list>

#include "store/large_write_stream.h"
#include "store/store_state.h"
#include "store/write_order.h"

namespace sidewinder {

inline constexpr uint64_t kMaxTransferSize = kMiB;  // Of a read or a write.

// Metadata is ordered as one byte after the data.
inline constexpr ByteRange kDataRange{0, kMaxVolumeSize};
inline constexpr ByteRange kMetadataRange{kMaxVolumeSize, 1};
inline constexpr ByteRange kWholeReplicaRange{0, kMetadataRange.end()};

struct Mutation;

// What a mounted store knows about a replica beyond its durable state. The mutations of another layer than a
// head have a handle without a replica.
struct ReplicaHandle {
  ReplicaId replica_id = 0;
  ReplicaNumber replica_number = 0;
  LayerNumber layer_number = 0;  // Takes the next write. It is pending while a seal is in flight.
  LayerNumber tree_number = 0;
  StoredReplica* replica = nullptr;  // Null until the creation is durable, and once the deletion is.
  bool is_deleting = false;
  WriteOrder<Mutation> order;
  size_t failed_mutation_count = 0;     // Not applied yet.
  size_t metadata_mutation_count = 0;   // Those that overlap kMetadataRange, and are not applied yet.
  uint64_t last_admitted_sequence = 0;  // The highest host sequence in this mount.
  LargeWriteStream large_writes;
};

// One call that changes a replica, from its admission until it has been applied.
struct Mutation {
  ReplicaHandle* handle = nullptr;
  ByteRange range;  // Mutations of a replica whose ranges overlap are applied in call order.
  uint64_t staged_size =
      0;  // A relocation extends `range` at its start by these bytes, which it leaves unchanged.
  TrafficClass traffic_class = TrafficClass::kMetadata;
  StatusCallback callback;  // Null after a failure.
  absl::InlinedVector<JournalEntry, 1> entries;
  bool tolerates_torn_blocks = false;  // See StoreWriteOptions.
  bool writes_records_first = false;   // The direct writes overwrite valid data.
  bool is_layer_copy = false;  // It fills or repairs a layer, so it has no replica, sequence or intent.

  // The progress in MutationPipeline.
  uint64_t earlier_attempt_count = 0;  // See RetryingDisk::GetAttemptCount.
  int pending_write_count = 0;
  int predecessor_count = 0;
  absl::InlinedVector<Mutation*, 2> successors;
  uint64_t failure_number = 0;  // The last failure of this mutation or of one before it, or 0.
  std::list<Mutation>::iterator position;

  ByteRange GetChangedRange() const { return {range.offset + staged_size, range.length - staged_size}; }
  bool IsWrite() const { return entries.front().record.HasExtent(); }
};

}  // namespace sidewinder
