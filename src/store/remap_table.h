#pragma once

#include "absl/container/btree_map.h"
#include "store/metadata_format.h"
#include "store/reserved_area.h"

namespace sidewinder {

// The bad blocks of a disk that have moved to spare blocks. It is stored twice in the header area, and does
// not depend on checkpoints, so any later block can move.
class RemapTable {
 public:
  RemapTable(Disk& disk, uint64_t checksum_seed) : disk_(disk), checksum_seed_(checksum_seed) {}

  void LoadTable(const Buffer& header_area);
  // True if a read error hid a slot from LoadTable.
  bool HasUnreadableSlot() const { return unreadable_slot_count_ > 0; }
  // Writes both slots, so that no later mount loads the table that a read error hid from this one.
  void ReplaceUnreadableSlots(StatusCallback callback);
  // Makes the spare blocks of `area` available. Requires that a durable checkpoint lists its extents.
  void AddSpareBlocks(const ReservedArea& area) { area_ = &area; }

  uint64_t GetRemappedCount() const { return spare_offsets_.size(); }
  uint64_t GetStoredCount() const {
    return stored_count_;
  }  // Of the entries that both slots are known to hold.
  uint64_t GetFreeSpareCount() const;
  bool HasRemappedBlock(ByteRange range) const;
  // Where the block at `offset` is stored.
  uint64_t GetDeviceOffset(uint64_t offset) const;

  // Requires a free spare block, and returns its offset.
  uint64_t AllocateSpareBlock();
  // Requires that the spare block durably holds the block's data.
  void RemapBlock(uint64_t offset, uint64_t spare_offset);
  // Makes every earlier RemapBlock durable. `callback` runs inside the call if they already are.
  void StoreTable(StatusCallback callback);

 private:
  using Waiters = std::vector<StatusCallback>;

  void WriteSlot(uint64_t version, StatusCallback callback);
  void WriteNextCopy(std::shared_ptr<Waiters> waiters);

  Disk& disk_;
  const uint64_t checksum_seed_;
  const ReservedArea* area_ = nullptr;
  absl::btree_map<uint64_t, uint64_t> spare_offsets_;  // By the offset of the bad block.
  int unreadable_slot_count_ = 0;
  uint64_t used_spare_count_ = 0;
  uint64_t stored_version_ = 0;
  uint64_t stored_count_ = 0;
  uint64_t required_version_ = 0;   // From this version on, both slots hold every entry.
  std::weak_ptr<Waiters> waiters_;  // The write in flight owns them.
};

}  // namespace sidewinder
