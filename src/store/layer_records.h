#pragma once

#include "store/store_state.h"

// How journal records and checkpoints change the layers of a store. A replay may start from a checkpoint that
// already includes some of its records, so each change is idempotent.
namespace sidewinder {

// `parent_number` is 0 or unknown for a root.
void AddFirstHead(StoreState& state, ReplicaNumber replica_number, LayerNumber parent_number);
// Removes the replica's head, and marks its snapshots as deleted.
void DeleteReplicaLayers(StoreState& state, const StoredReplica& replica);
// Takes an entry of type kSeal, kSetLayer or kRemoveLayer.
void ApplyLayerEntry(StoreState& state, const JournalEntry& entry);

// For a replay, before each record. Fails if it would make a head of a layer that is in use.
absl::Status ValidateNewHead(StoreState& state, const JournalRecord& record);
// For a replay, before ApplyEntry. Creates the head that `record` changes, if the record of type kSeal is
// missing. Neither was acknowledged then, so the sealed layer is deleted.
void AddMissingHead(StoreState& state, const JournalRecord& record);
// For a replay. Gives the extent that `record` names to the record's layer, which must exist. If the parent
// holds it at the same offset, a merge has passed it on, so it keeps its valid units.
absl::Status ClaimRecordExtent(StoreState& state, const JournalRecord& record);
// For a mount, after the replay. Deletes the unconfirmed snapshots, and flags the others if records are lost.
void FinishLayerReplay(StoreState& state, bool has_lost_records);

// A replica that has never had a snapshot or a parent needs no entry. Returns the size of the entries.
uint64_t EncodeLayers(const StoreState& state, pb::Checkpoint& checkpoint);
// Restores the layers of `state.last_checkpoint`. Requires its replicas.
absl::Status LoadLayers(StoreState& state);
// Fails if the records of a replay have left layers that LoadLayers would reject.
absl::Status ValidateLayers(const StoreState& state);
// The numbers under which the layers may own extents.
std::vector<LayerNumber> ListExtentOwners(const StoreState& state);
// The part of StoreLayout::max_replica_count that these take. `layer_count` includes the heads.
size_t CountReplicaSlots(size_t replica_count, size_t layer_count);

}  // namespace sidewinder
