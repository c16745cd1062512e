#include "store/extent_map.h"

#include "base/coverage.h"
#include "fmt/core.h"
#include "store/ranges.h"

namespace sidewinder {

absl::Status ExtentMap::IndexTable(std::span<const LayerNumber> layer_numbers) {
  // Logical index in the upper half and extent in the lower. Inserting in order leaves the tree's nodes full.
  absl::flat_hash_map<LayerNumber, std::vector<uint64_t>> mappings;
  for (const LayerNumber layer_number : layer_numbers) mappings[layer_number];
  for (ExtentIndex extent = 0; extent / kTableEntriesPerPage < table_.GetPageCount(); ++extent) {
    const ExtentEntry& entry = table_.GetEntry(extent);
    if (entry.layer_number == 0) continue;
    if (extent >= layout_.extent_count || entry.reserved_flags != 0 ||
        entry.logical_index >= kMaxVolumeSize / layout_.extent_size) {
      return absl::DataLossError(
          fmt::format("invalid table entry: extent={} logical_index={} reserved_flags={}", extent,
                      uint32_t{entry.logical_index}, uint32_t{entry.reserved_flags}));
    }
    CountUnprotectedUnits(entry, 1);
    allocator_.ClaimExtent(extent);
    const auto layer = mappings.find(entry.layer_number);
    if (layer == mappings.end() || entry.valid_units == 0) {
      SetEntry(extent, {});
      allocator_.ReleaseExtent(extent);
    } else {
      layer->second.push_back(uint64_t{entry.logical_index} << 32 | extent);
    }
  }
  for (const LayerNumber layer_number : layer_numbers) {
    IndexLayer(layer_number, std::move(mappings[layer_number]));
  }
  return absl::OkStatus();
}

void ExtentMap::IndexLayer(LayerNumber layer_number, std::vector<uint64_t> mappings) {
  if (mappings.empty()) return;
  std::ranges::sort(mappings);
  auto& layer_extents = extents_[layer_number];
  for (const uint64_t mapping : mappings) {
    const auto extent = static_cast<ExtentIndex>(mapping);
    if (layer_extents.try_emplace(layer_extents.end(), mapping >> 32, extent)->second == extent) continue;
    CountRareBranch("store.duplicate_table_entry");
    SetEntry(extent, {});
    allocator_.ReleaseExtent(extent);
  }
}

absl::Status ExtentMap::ClaimExtent(LayerNumber layer_number, uint64_t offset, ExtentIndex extent) {
  const std::optional<ExtentIndex> previous_extent = FindExtent(layer_number, offset);
  if (previous_extent == extent) return absl::OkStatus();
  if (extent / kTableEntriesPerPage < table_.GetPageCount() && GetValidUnits(extent) != 0) {
    CountRareBranch("store.replay_reused_extent");
    SetValidUnits(extent, 0);
  }
  if (!allocator_.IsClaimable(extent)) {
    return absl::DataLossError(
        fmt::format("the journal and the table give extent={} different owners", extent));
  }
  if (previous_extent) {
    CountRareBranch("store.replay_remapped_extent");
    SetValidUnits(*previous_extent, 0);
  }
  allocator_.ClaimExtent(extent);
  MapExtent(layer_number, offset, extent);
  return absl::OkStatus();
}

std::optional<ExtentIndex> ExtentMap::FindExtent(LayerNumber layer_number, uint64_t offset) const {
  const auto layer = extents_.find(layer_number);
  if (layer == extents_.end()) return std::nullopt;
  const auto mapping = layer->second.find(offset / layout_.extent_size);
  if (mapping == layer->second.end()) return std::nullopt;
  return mapping->second;
}

ExtentIndex ExtentMap::AllocateExtent(LayerNumber layer_number, uint64_t offset) {
  const ExtentIndex extent = allocator_.AllocateExtent();
  MapExtent(layer_number, offset, extent);
  return extent;
}

void ExtentMap::TransferExtent(ExtentIndex extent, LayerNumber layer_number) {
  ExtentEntry entry = table_.GetEntry(extent);
  if (const auto previous_extent = FindExtent(layer_number, entry.logical_index * layout_.extent_size))
    SetValidUnits(*previous_extent, 0);
  UnmapExtent(entry);
  entry.layer_number = layer_number;
  SetEntry(extent, entry);
  extents_[layer_number][entry.logical_index] = extent;
}

ExtentIndex ExtentMap::AllocateReplacement(ExtentIndex extent) {
  const ExtentEntry entry = table_.GetEntry(extent);
  const ExtentIndex replacement = allocator_.GetNextReplacement();
  allocator_.ClaimExtent(replacement);
  table_.SetEntry(replacement, {entry.layer_number, entry.logical_index, area_.IsAllocated()});
  PinExtent(replacement);
  return replacement;
}

ExtentIndex ExtentMap::SwitchToReplacement(ExtentIndex replacement) {
  const ExtentEntry entry = table_.GetEntry(replacement);
  const ExtentIndex extent =
      std::exchange(extents_.at(entry.layer_number).at(entry.logical_index), replacement);
  if (extent != replacement) SetValidUnits(extent, 0);
  return extent;
}

void ExtentMap::ForEachExtent(LayerNumber layer_number, ByteRange range,
                              absl::FunctionRef<void(ByteRange, ExtentIndex)> visit) const {
  for (uint64_t offset = range.offset; offset < range.end();) {
    const auto layer = extents_.find(layer_number);
    if (layer == extents_.end()) return;
    const auto mapping = layer->second.lower_bound(offset / layout_.extent_size);
    if (mapping == layer->second.end()) return;
    const ByteRange extent_range{mapping->first * layout_.extent_size, layout_.extent_size};
    if (extent_range.Overlaps(range)) visit(extent_range.Intersect(range), mapping->second);
    offset = extent_range.end();
  }
}

std::optional<uint64_t> ExtentMap::FindNextOffset(LayerNumber layer_number, uint64_t offset) const {
  const auto layer = extents_.find(layer_number);
  if (layer == extents_.end()) return std::nullopt;
  const auto mapping = layer->second.lower_bound(offset / layout_.extent_size);
  if (mapping == layer->second.end()) return std::nullopt;
  return mapping->first * layout_.extent_size;
}

uint64_t ExtentMap::GetOffsetAfterExtents(LayerNumber layer_number, size_t extent_count) const {
  const auto layer = extents_.find(layer_number);
  if (layer == extents_.end() || layer->second.size() <= extent_count) return kMaxVolumeSize;
  return std::next(layer->second.begin(), extent_count)->first * layout_.extent_size;
}

std::vector<ByteRange> ExtentMap::GetValidRanges(LayerNumber layer_number, ByteRange range,
                                                 bool skips_protected) const {
  std::vector<ByteRange> ranges;
  const uint64_t unit_size = layout_.GetUnitSize();
  ForEachExtent(layer_number, range, [&](ByteRange part, ExtentIndex extent) {
    if (skips_protected && IsProtected(extent)) return;
    const uint64_t extent_start = AlignDown(part.offset, layout_.extent_size);
    ForEachBitRun(GetValidUnits(extent) & GetRangeMask(part, unit_size), unit_size, [&](ByteRange run) {
      AppendRange(ranges, part.Intersect({extent_start + run.offset, run.length}));
    });
  });
  return ranges;
}

bool ExtentMap::HasValidUnit(LayerNumber layer_number, ByteRange range) const {
  const std::optional<ExtentIndex> extent = FindExtent(layer_number, range.offset);
  return extent && (GetValidUnits(*extent) & GetRangeMask(range, layout_.GetUnitSize())) != 0;
}

LayerNumber ExtentMap::FindOwner(uint64_t disk_offset) const {
  const LayerNumber owner = FindExtentOwner(disk_offset);
  if (owner == 0 || owner > kMaxLayerNumber) return 0;
  const uint64_t unit = GetRangeMask({disk_offset - layout_.GetExtentOffset(0), 1}, layout_.GetUnitSize());
  return (GetValidUnits(layout_.GetExtentIndex(disk_offset)) & unit) != 0 ? owner : 0;
}

LayerNumber ExtentMap::FindExtentOwner(uint64_t disk_offset) const {
  const uint64_t extent = layout_.GetExtentIndex(disk_offset);
  return extent / kTableEntriesPerPage < table_.GetPageCount() ? table_.GetEntry(extent).layer_number : 0;
}

uint64_t ExtentMap::GetReplicaOffset(uint64_t disk_offset) const {
  const uint64_t offset = disk_offset - layout_.GetExtentOffset(0);
  return table_.GetEntry(offset / layout_.extent_size).logical_index * layout_.extent_size +
         offset % layout_.extent_size;
}

void ExtentMap::SetValidUnits(ExtentIndex extent, uint64_t valid_units) {
  ExtentEntry entry = table_.GetEntry(extent);
  if (std::exchange(entry.valid_units, valid_units) == valid_units) return;
  SetEntry(extent, entry);
  ReleaseIfUnused(extent);
}

void ExtentMap::SetProtected(ExtentIndex extent, bool is_protected) {
  ExtentEntry entry = table_.GetEntry(extent);
  entry.is_protected = is_protected;
  SetEntry(extent, entry);
  checksummed_units_.erase(extent);
}

void ExtentMap::AddChecksummedUnits(ExtentIndex extent, uint64_t units) {
  uint64_t& checksummed_units = checksummed_units_[extent];
  checksummed_units |= units;
  if ((GetValidUnits(extent) & ~checksummed_units) == 0) SetProtected(extent, true);
}

uint64_t ExtentMap::GetUnprotectedSize(LayerNumber layer_number) const {
  const auto count = unprotected_unit_counts_.find(layer_number);
  return count == unprotected_unit_counts_.end() ? 0 : count->second * layout_.GetUnitSize();
}

void ExtentMap::SetEntry(ExtentIndex extent, const ExtentEntry& entry) {
  CountUnprotectedUnits(entry, 1);
  CountUnprotectedUnits(table_.GetEntry(extent), -1);
  table_.SetEntry(extent, entry);
}

void ExtentMap::CountUnprotectedUnits(const ExtentEntry& entry, int sign) {
  if (entry.is_protected || entry.valid_units == 0) return;
  int64_t& unit_count = unprotected_unit_counts_[entry.layer_number];
  unit_count += sign * std::popcount(entry.valid_units);
  if (unit_count == 0) unprotected_unit_counts_.erase(entry.layer_number);
}

void ExtentMap::UnpinExtent(ExtentIndex extent) {
  const auto pin_count = pin_counts_.find(extent);
  if (--pin_count->second == 0) pin_counts_.erase(pin_count);
  ReleaseIfUnused(extent);
}

void ExtentMap::MapExtent(LayerNumber layer_number, uint64_t offset, ExtentIndex extent) {
  const uint32_t logical_index = offset / layout_.extent_size;
  table_.SetEntry(extent, {layer_number, logical_index, area_.IsAllocated()});
  extents_[layer_number][logical_index] = extent;
}

void ExtentMap::UnmapExtent(const ExtentEntry& entry) {
  const auto layer = extents_.find(entry.layer_number);
  layer->second.erase(entry.logical_index);
  if (layer->second.empty()) extents_.erase(layer);
}

void ExtentMap::ReleaseIfUnused(ExtentIndex extent) {
  const ExtentEntry entry = table_.GetEntry(extent);
  if (entry.valid_units != 0) return static_cast<void>(pinned_empty_extents_.erase(extent));
  if (pin_counts_.contains(extent)) return static_cast<void>(pinned_empty_extents_.insert(extent));
  // Replay may need the contents of a replacement, or of the extent that it replaced.
  const bool is_mapped = FindExtent(entry.layer_number, entry.logical_index * layout_.extent_size) == extent;
  if (is_mapped) UnmapExtent(entry);
  table_.SetEntry(extent, {});
  checksummed_units_.erase(extent);
  allocator_.ReleaseExtent(extent, /*is_reusable=*/is_mapped);
  if (pinned_empty_extents_.erase(extent) > 0) on_unpinned_();
}

}  // namespace sidewinder
