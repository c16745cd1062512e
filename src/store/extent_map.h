#pragma once

#include <optional>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "absl/functional/function_ref.h"
#include "store/extent_allocator.h"
#include "store/extent_table.h"
#include "store/reserved_area.h"

namespace sidewinder {

// Maps the offsets of each replica to physical extents. An extent is released as soon as it has no valid unit
// and no request has it pinned. A new extent is protected if `area` is allocated.
class ExtentMap {
 public:
  ExtentMap(const StoreLayout& layout, const ReservedArea& area, uint64_t checksum_seed)
      : layout_(layout), area_(area), table_(layout, checksum_seed), allocator_(layout.extent_count) {}

  ExtentTable& table() { return table_; }
  ExtentAllocator& allocator() { return allocator_; }
  const ExtentAllocator& allocator() const { return allocator_; }

  // Builds the map from the loaded table. Drops the entries of unknown replicas, and a second extent for one
  // offset. If an unfinished checkpoint wrote them, replay restores them.
  absl::Status IndexTable(std::span<const ReplicaNumber> replica_numbers);
  // Makes `extent` the one that holds `offset`, as a replayed record says. Another owner loses it: that is an
  // earlier one whose data was discarded, or a later one whose records follow.
  absl::Status ClaimExtent(ReplicaNumber replica_number, uint64_t offset, ExtentIndex extent);

  std::optional<ExtentIndex> FindExtent(ReplicaNumber replica_number, uint64_t offset) const;
  // Requires a free or reusable extent, and that `offset` has none. The caller must pin the result.
  ExtentIndex AllocateExtent(ReplicaNumber replica_number, uint64_t offset);
  // Allocates and pins a second extent for the offset that `extent` holds. Requires a free extent.
  ExtentIndex AllocateReplacement(ExtentIndex extent);
  // Makes `replacement` the extent of its offset. Returns the previous one, which loses its valid units.
  ExtentIndex SwitchToReplacement(ExtentIndex replacement);
  // Calls `visit`, which may release the extent, with each mapped part of `range` in ascending order.
  void ForEachExtent(ReplicaNumber replica_number, ByteRange range,
                     absl::FunctionRef<void(ByteRange, ExtentIndex)> visit) const;

  uint64_t GetExtentCount(ReplicaNumber replica_number) const {
    const auto replica = extents_.find(replica_number);
    return replica == extents_.end() ? 0 : replica->second.size();
  }
  // The end of a range from 0 that holds the replica's first `extent_count` extents; kMaxVolumeSize if that
  // is all.
  uint64_t GetOffsetAfterExtents(ReplicaNumber replica_number, size_t extent_count) const;

  // The parts of `range` that are in valid units, sorted and disjoint.
  std::vector<ByteRange> GetValidRanges(ReplicaNumber replica_number, ByteRange range,
                                        bool skips_protected = false) const;
  uint64_t GetValidUnits(ExtentIndex extent) const { return table_.GetEntry(extent).valid_units; }
  // Returns the replica that has valid data at `disk_offset`, or 0.
  ReplicaNumber FindOwner(uint64_t disk_offset) const;
  uint64_t GetReplicaOffset(uint64_t disk_offset) const;  // Requires an owner.
  void SetValidUnits(ExtentIndex extent, uint64_t valid_units);

  bool IsProtected(ExtentIndex extent) const { return table_.GetEntry(extent).is_protected; }
  // Requires that the extent at `disk_offset` is or has been mapped.
  bool IsOffsetProtected(uint64_t disk_offset) const {
    return IsProtected((disk_offset - layout_.GetExtentOffset(0)) / layout_.extent_size);
  }
  void SetProtected(ExtentIndex extent, bool is_protected);
  // Records that `units` of an unprotected extent have checksums, and protects it once all valid units do.
  void AddChecksummedUnits(ExtentIndex extent, uint64_t units);
  // The size of the valid units in the replica's unprotected extents.
  uint64_t GetUnprotectedSize(ReplicaNumber replica_number) const;

  void PinExtent(ExtentIndex extent) { ++pin_counts_[extent]; }
  void UnpinExtent(ExtentIndex extent);

 private:
  void IndexReplica(ReplicaNumber replica_number, std::vector<uint64_t> mappings);
  void MapExtent(ReplicaNumber replica_number, uint64_t offset, ExtentIndex extent);
  void ReleaseIfUnused(ExtentIndex extent);
  void SetEntry(ExtentIndex extent, const ExtentEntry& entry);
  void CountUnprotectedUnits(const ExtentEntry& entry, int sign);

  const StoreLayout layout_;
  const ReservedArea& area_;
  ExtentTable table_;
  ExtentAllocator allocator_;
  // By replica and logical index. No inner map is empty.
  absl::flat_hash_map<ReplicaNumber, absl::btree_map<uint32_t, ExtentIndex>> extents_;
  absl::flat_hash_map<ExtentIndex, uint32_t> pin_counts_;
  absl::flat_hash_map<ReplicaNumber, int64_t> unprotected_unit_counts_;
  absl::flat_hash_map<ExtentIndex, uint64_t> checksummed_units_;  // Of unprotected extents.
};

}  // namespace sidewinder
