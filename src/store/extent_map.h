#pragma once

#include <optional>

#include "absl/container/btree_map.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/flat_hash_set.h"
#include "absl/functional/any_invocable.h"
#include "absl/functional/function_ref.h"
#include "store/extent_allocator.h"
#include "store/extent_table.h"
#include "store/reserved_area.h"

namespace sidewinder {

// A layer's zero bits mark the extents in which it inherits nothing. They are the valid units of a second
// owner, whose addresses are a 64th of the layer's. So an entry with 64 of them occupies one unused extent.
constexpr LayerNumber GetZeroBitOwner(LayerNumber layer_number) { return kMaxLayerNumber + 1 + layer_number; }
constexpr uint64_t GetZeroBitOffset(uint64_t offset) { return offset / kUnitsPerExtent; }

// Maps the offsets of each layer to physical extents. An extent is released as soon as it has no valid unit
// and no request has it pinned. A new extent is protected if `area` is allocated.
class ExtentMap {
 public:
  ExtentMap(const StoreLayout& layout, const ReservedArea& area, uint64_t checksum_seed)
      : layout_(layout), area_(area), table_(layout, checksum_seed), allocator_(layout.extent_count) {}

  ExtentTable& table() { return table_; }
  ExtentAllocator& allocator() { return allocator_; }
  const ExtentAllocator& allocator() const { return allocator_; }

  // Builds the map from the loaded table. Drops the entries of unknown layers, and a second extent for one
  // offset. If an unfinished checkpoint wrote them, replay restores them.
  absl::Status IndexTable(std::span<const LayerNumber> layer_numbers);
  // Makes `extent` the one that holds `offset`, as a replayed record says. Another owner loses it: that is an
  // earlier one whose data was discarded, or a later one whose records follow.
  absl::Status ClaimExtent(LayerNumber layer_number, uint64_t offset, ExtentIndex extent);

  std::optional<ExtentIndex> FindExtent(LayerNumber layer_number, uint64_t offset) const;
  // Requires a free or reusable extent, and that `offset` has none. The caller must pin the result.
  ExtentIndex AllocateExtent(LayerNumber layer_number, uint64_t offset);
  // Gives `extent` and its valid units to `layer_number`, at the same offset. An extent that it had there,
  // which happens only in a replay, is released.
  void TransferExtent(ExtentIndex extent, LayerNumber layer_number);
  // Allocates and pins a second extent for the offset that `extent` holds. Requires a free extent.
  ExtentIndex AllocateReplacement(ExtentIndex extent);
  // Makes `replacement` the extent of its offset. Returns the previous one, which loses its valid units.
  ExtentIndex SwitchToReplacement(ExtentIndex replacement);
  // Calls `visit`, which may release the extent, with each mapped part of `range` in ascending order.
  void ForEachExtent(LayerNumber layer_number, ByteRange range,
                     absl::FunctionRef<void(ByteRange, ExtentIndex)> visit) const;

  // Returns the start of the first extent that ends after `offset`.
  std::optional<uint64_t> FindNextOffset(LayerNumber layer_number, uint64_t offset) const;

  uint64_t GetExtentCount(LayerNumber layer_number) const {
    const auto layer = extents_.find(layer_number);
    return layer == extents_.end() ? 0 : layer->second.size();
  }
  // The end of a range from 0 that holds the layer's first `extent_count` extents; kMaxVolumeSize if that
  // is all.
  uint64_t GetOffsetAfterExtents(LayerNumber layer_number, size_t extent_count) const;

  // The parts of `range` that are in valid units, sorted and disjoint.
  std::vector<ByteRange> GetValidRanges(LayerNumber layer_number, ByteRange range,
                                        bool skips_protected = false) const;
  // `range` lies in one extent.
  bool HasValidUnit(LayerNumber layer_number, ByteRange range) const;
  uint64_t GetValidUnits(ExtentIndex extent) const { return table_.GetEntry(extent).valid_units; }
  // Returns the layer that has valid data at `disk_offset`, or 0.
  LayerNumber FindOwner(uint64_t disk_offset) const;
  // Likewise whatever the valid units are, and including the owners of zero bits.
  LayerNumber FindExtentOwner(uint64_t disk_offset) const;
  uint64_t GetReplicaOffset(uint64_t disk_offset) const;  // Requires an owner.
  void SetValidUnits(ExtentIndex extent, uint64_t valid_units);
  void AddValidUnits(ExtentIndex extent, uint64_t units) {
    SetValidUnits(extent, GetValidUnits(extent) | units);
  }

  bool IsProtected(ExtentIndex extent) const { return table_.GetEntry(extent).is_protected; }
  // Requires that the extent at `disk_offset` is or has been mapped.
  bool IsOffsetProtected(uint64_t disk_offset) const {
    return IsProtected((disk_offset - layout_.GetExtentOffset(0)) / layout_.extent_size);
  }
  // Also true in a unit that AddChecksummedUnits has recorded.
  bool IsOffsetChecksummed(uint64_t disk_offset) const {
    if (IsOffsetProtected(disk_offset)) return true;
    const uint64_t offset = disk_offset - layout_.GetExtentOffset(0);
    const auto units = checksummed_units_.find(offset / layout_.extent_size);
    return units != checksummed_units_.end() &&
           (units->second >> offset / layout_.GetUnitSize() % kUnitsPerExtent & 1) != 0;
  }
  void SetProtected(ExtentIndex extent, bool is_protected);
  // Records that `units` of an unprotected extent have checksums, and protects it once all valid units do.
  void AddChecksummedUnits(ExtentIndex extent, uint64_t units);
  // The size of the valid units in the layer's unprotected extents.
  uint64_t GetUnprotectedSize(LayerNumber layer_number) const;

  void PinExtent(ExtentIndex extent) { ++pin_counts_[extent]; }
  void UnpinExtent(ExtentIndex extent);
  // True if an extent has lost its valid units, and only pins delay its release.
  bool HasPinnedEmptyExtent() const { return !pinned_empty_extents_.empty(); }
  // `handler` runs at the release of such an extent, and must not change this map.
  void SetUnpinHandler(absl::AnyInvocable<void()> handler) { on_unpinned_ = std::move(handler); }

 private:
  void IndexLayer(LayerNumber layer_number, std::vector<uint64_t> mappings);
  void MapExtent(LayerNumber layer_number, uint64_t offset, ExtentIndex extent);
  void UnmapExtent(const ExtentEntry& entry);
  void ReleaseIfUnused(ExtentIndex extent);
  void SetEntry(ExtentIndex extent, const ExtentEntry& entry);
  void CountUnprotectedUnits(const ExtentEntry& entry, int sign);

  const StoreLayout layout_;
  const ReservedArea& area_;
  ExtentTable table_;
  ExtentAllocator allocator_;
  // By layer and logical index. No inner map is empty.
  absl::flat_hash_map<LayerNumber, absl::btree_map<uint32_t, ExtentIndex>> extents_;
  absl::flat_hash_map<ExtentIndex, uint32_t> pin_counts_;
  absl::flat_hash_set<ExtentIndex> pinned_empty_extents_;
  absl::AnyInvocable<void()> on_unpinned_ = [] {};
  absl::flat_hash_map<LayerNumber, int64_t> unprotected_unit_counts_;
  absl::flat_hash_map<ExtentIndex, uint64_t> checksummed_units_;  // Of unprotected extents.
};

}  // namespace sidewinder
