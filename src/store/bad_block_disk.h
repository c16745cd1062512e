#pragma once

#include "absl/container/btree_set.h"
#include "store/block_checksums.h"
#include "store/poison.h"
#include "store/remap_table.h"

namespace sidewinder {

// Hides the bad blocks of a device that otherwise works, so that no retry loop above it meets an error that
// lasts for ever. An unreadable block reads as poison; see Poison::IsUnreadable. An unwritable block moves to
// a spare block, and so does an unreadable one at its next write. Errors remain when the whole device fails
// or no spare block is left.
//
// A block is bad if it keeps failing while probes of the same kind keep succeeding. Ranges are aligned to
// kBlockSize.
class BadBlockDisk final : public Disk {
 public:
  BadBlockDisk(Disk& device, uint64_t checksum_seed)
      : device_(device), poison_(checksum_seed), remap_table_(device, checksum_seed) {}

  const Poison& poison() const { return poison_; }
  RemapTable& remap_table() { return remap_table_; }
  // True if the poison of the block at `offset` stands for a read error, and is not what the block stores.
  bool IsUnreadable(uint64_t offset) const {
    return unreadable_offsets_.contains(remap_table_.GetDeviceOffset(AlignDown(offset, kBlockSize)));
  }
  bool HasUnreadableBlock() const { return !unreadable_offsets_.empty(); }
  // Lets a write of the unreadable block at `offset` include sectors as they were read. It then goes to a
  // spare block, and reads take those sectors from the original. Returns false if the block cannot move.
  bool PreserveBlock(uint64_t offset);
  // The preserved blocks that lacked sectors when they were last written, and still may.
  const absl::btree_set<uint64_t>& incomplete_offsets() const { return incomplete_offsets_; }
  // Makes the next write of the block at `offset` go to a spare block, so that ReadOriginalBlock can still
  // read its present contents. Returns false if the block cannot move.
  bool DivertBlock(uint64_t offset);
  // Makes one attempt to read the block at `offset` from where it was before it moved.
  void ReadOriginalBlock(uint64_t offset, TrafficClass traffic_class, ResultCallback<Buffer> callback) {
    device_.Read({offset, kBlockSize}, traffic_class, std::move(callback));
  }
  // The sector checksums of the original of the preserved block at `offset`, if a read has merged it.
  const BlockChecksums* FindOriginalChecksums(uint64_t offset) const {
    const auto entry = original_checksums_.find(offset);
    return entry == original_checksums_.end() ? nullptr : &entry->second;
  }
  // See Store::Probe.
  void Probe(ProbeKind kind, StatusCallback callback);

  uint64_t GetSize() const override { return device_.GetSize(); }
  uint32_t GetSectorSize() const override { return kBlockSize; }
  bool IsInFileSystem() const override { return device_.IsInFileSystem(); }
  void Read(ByteRange range, TrafficClass traffic_class, ResultCallback<Buffer> callback) override;
  void Write(uint64_t offset, BufferList data, Durability durability, TrafficClass traffic_class,
             StatusCallback callback) override;
  // Only frees space: a block that has moved keeps its contents.
  void WriteZeroes(ByteRange range, TrafficClass traffic_class, StatusCallback callback) override {
    device_.WriteZeroes(range, traffic_class, std::move(callback));
  }
  void Flush(StatusCallback callback) override { device_.Flush(std::move(callback)); }

 private:
  struct Transfer;
  using TransferPointer = std::shared_ptr<Transfer>;

  int& GetSkipCount(ProbeKind kind) { return skip_counts_[static_cast<size_t>(kind)]; }
  bool ReserveReplacement(uint64_t offset);
  // The steps of an operation that has failed or that touches a bad block.
  void TransferBlocks(const TransferPointer& transfer);
  void TransferBlock(Transfer& transfer, size_t index, Task done);
  void ReadPreservedSectors(uint64_t offset, const Buffer& block, TrafficClass traffic_class, Task done);
  void UpdateIncompleteOffsets(uint64_t offset, const Buffer& block);
  void DiagnoseFailure(const TransferPointer& transfer);
  void PoisonBlocks(Transfer& transfer);
  void MoveBlocks(const TransferPointer& transfer);

  Disk& device_;
  const Poison poison_;
  RemapTable remap_table_;
  // By ProbeKind: how many more failures are reported without a diagnosis, because a probe has just failed.
  std::array<int, 2> skip_counts_{};
  // By ProbeKind. A probe that fails may have met a bad block, so the next one takes the other block.
  std::array<bool, 2> uses_alternate_probe_block_{};
  absl::btree_set<uint64_t> incomplete_offsets_;
  absl::btree_set<uint64_t> diverted_offsets_;
  absl::btree_map<uint64_t, BlockChecksums> original_checksums_;
  // Both are by device offset. Concurrent writes of one bad block share its replacement.
  absl::btree_set<uint64_t> unreadable_offsets_;
  absl::btree_map<uint64_t, uint64_t> replacement_offsets_;
};

}  // namespace sidewinder
