#pragma once

#include "absl/container/btree_map.h"
#include "store/mutation.h"

namespace sidewinder {

// Lets the overwrite of a whole extent reach the disk once, in one disk round. The data goes to a replacement
// extent, so a torn write damages nothing. Consecutive writes can share a relocation: each is staged in the
// replacement, and the last one switches to it. See journal/write-once.md.
class RelocationPlanner {
 public:
  explicit RelocationPlanner(StoreState& state) : state_(state) {}

  // `record` describes the write of `data` to one mapped extent. Adds its entries to `mutation` and returns
  // true if it starts, continues or completes a relocation. `is_sequential` says that more writes are likely
  // to follow it.
  bool PlanWrite(JournalRecord record, const Buffer& data, bool is_sequential, Mutation& mutation);
  // Every other change of data must be passed to CancelRelocations, and its write records to RedirectRecord.
  void CancelRelocations(LayerNumber layer_number, ByteRange range);
  void RedirectRecord(JournalRecord& record) const;
  // Cancels those that no write has continued since the last call.
  void CancelIdleRelocations();
  // Call when a record of type kRelocation has been applied.
  void FinishRelocation(const JournalRecord& record);

  size_t GetReplacementCount() const { return relocations_.size(); }
  // Each relocation releases one extent, whether it is finished or cancelled.
  uint64_t GetReleasedCount() const { return released_count_; }

 private:
  // Pins `replacement`.
  struct Relocation {
    ExtentIndex replacement = 0;
    SectorChecksums checksums;  // Of the sectors planned so far.
    uint64_t host_sequence = 0;
    bool is_idle = false;
    bool is_complete = false;  // Its last record is planned, so it can no longer be cancelled.
  };
  using Key = std::pair<LayerNumber, uint64_t>;  // The layer, and the extent's offset in it.
  using RelocationMap = absl::btree_map<Key, Relocation>;

  Key MakeKey(LayerNumber layer_number, uint64_t offset) const {
    return {layer_number, AlignDown(offset, state_.layout.extent_size)};
  }
  bool CanStartRelocation(const JournalRecord& record, const ReplicaHandle& handle) const;
  // Has no effect on a complete relocation. Returns the next position.
  RelocationMap::iterator CancelRelocation(RelocationMap::iterator position);

  StoreState& state_;
  RelocationMap relocations_;
  uint64_t released_count_ = 0;
};

}  // namespace sidewinder
