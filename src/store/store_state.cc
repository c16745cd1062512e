#include "store/store_state.h"

#include "store/layer_records.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

constexpr uint64_t kMaxCacheSize = 128 * kMiB;
constexpr size_t kExtentsPerReleaseStep = 2048;
static_assert(kBlockGroupSize % kMinExtentSize == 0, "a journal record must lie in one block group");

// The parts of the first and the last unit that a first write leaves out must not show the extent's old data.
void PadUnitRemainders(StoreState& state, ByteRange range, ExtentIndex extent) {
  const uint64_t unit_size = state.layout.GetUnitSize();
  ForEachRemainder(AlignOutward(range, unit_size), range, [&](ByteRange remainder) {
    if ((state.extents.GetValidUnits(extent) & GetRangeMask(remainder, unit_size)) != 0) return;
    state.split_blocks.PadUnit({state.layout.GetDiskOffset(extent, remainder.offset), remainder.length});
  });
}

// A merge copies the damage that it finds as poison, and replay replaces a damaged payload with it. The
// poison of Store::WriteUnreadable stands for data that the caller knows to be lost.
void RecordPoisonedSectors(StoreState& state, const JournalEntry& entry) {
  const Poison& poison = state.device.poison();
  const std::span<const uint8_t> sectors = entry.GetSectors();
  const uint64_t offset = state.layout.GetDiskOffset(entry.record.extent, entry.GetPayloadRange().offset);
  for (uint64_t position = 0; position < sectors.size(); position += kSectorSize) {
    const std::span<const uint8_t> sector = sectors.subspan(position, kSectorSize);
    if (entry.has_poisoned_payload ? poison.IsPoisoned(sector) : poison.HasLostChecksum(sector))
      state.split_blocks.poisoned_ranges().Add({offset + position, kSectorSize});
  }
}

void ApplyWrite(StoreState& state, const JournalEntry& entry) {
  const JournalRecord& record = entry.record;
  const ByteRange disk_range = record.GetDiskRange(state.layout);
  if (record.type == RecordType::kRelocation) {
    const ExtentIndex replaced_extent = state.extents.SwitchToReplacement(record.extent);
    state.split_blocks.DiscardRange(state.layout.GetExtentRange(replaced_extent));
  }
  if (record.type == RecordType::kDirectWrite || record.type == RecordType::kRelocation) {
    state.split_blocks.DiscardRange(disk_range);
    if (state.area.IsAllocated()) state.checksums.SetChecksums(disk_range.offset, entry.checksums);
  } else {
    PadUnitRemainders(state, record.range, record.extent);
    state.split_blocks.WriteSectors(disk_range, entry.payload, entry.checksums);
  }
  state.extents.AddValidUnits(record.extent, GetRangeMask(record.range, state.layout.GetUnitSize()));
  if (record.replica_number == 0 || entry.has_poisoned_payload) RecordPoisonedSectors(state, entry);
}

// Whole units become invalid. The rest of `range` is zeroed where it is valid.
void ZeroExtentPart(StoreState& state, ByteRange range, ExtentIndex extent) {
  const uint64_t unit_size = state.layout.GetUnitSize();
  const uint64_t valid_units = state.extents.GetValidUnits(extent);
  const ByteRange units = AlignInward(range, unit_size);
  state.inherited_blocks.RemoveBlocks(
      AlignOutward({state.layout.GetDiskOffset(extent, range.offset), range.length}, kBlockSize));
  ForEachRemainder(range, units, [&](ByteRange remainder) {
    if ((valid_units & GetRangeMask(remainder, unit_size)) == 0) return;
    state.split_blocks.WriteZeroes({state.layout.GetDiskOffset(extent, remainder.offset), remainder.length});
  });
  if (units.length == 0) return;
  state.split_blocks.DiscardRange({state.layout.GetDiskOffset(extent, units.offset), units.length});
  state.extents.SetValidUnits(extent, valid_units & ~GetRangeMask(units, unit_size));
}

void ZeroRange(StoreState& state, LayerNumber layer_number, ByteRange range) {
  state.extents.ForEachExtent(
      layer_number, range, [&](ByteRange part, ExtentIndex extent) { ZeroExtentPart(state, part, extent); });
}

void WriteZeroMarkers(StoreState& state, const JournalRecord& record) {
  const uint64_t unit_size = state.layout.GetUnitSize();
  PadUnitRemainders(state, record.range, record.extent);
  ForEachPart(record.GetDiskRange(state.layout), unit_size,
              [&](ByteRange part) { state.split_blocks.WriteZeroes(part); });
  state.extents.AddValidUnits(record.extent, GetRangeMask(record.range, unit_size));
}

// The marked blocks of a root need no entry in the cache, since reads do not continue from there.
void UpdateInheritedBlocks(StoreState& state, const Layer& layer, const JournalRecord& record) {
  const uint64_t unit_size = state.layout.GetUnitSize();
  const ByteRange blocks = AlignOutward(record.GetDiskRange(state.layout), kBlockSize);
  state.inherited_blocks.RemoveBlocks(blocks);
  if (layer.parent == nullptr) return;
  ForEachRemainder(AlignOutward(blocks, unit_size), blocks, [&](ByteRange remainder) {
    if (state.extents.FindOwner(remainder.offset) == 0) state.inherited_blocks.AddBlocks(remainder);
  });
}

void ApplyDataChange(StoreState& state, const Layer& layer, const JournalEntry& entry) {
  const JournalRecord& record = entry.record;
  if (record.HasExtent() || record.type == RecordType::kWriteZeroMarkers) {
    UpdateInheritedBlocks(state, layer, record);
    return record.HasExtent() ? ApplyWrite(state, entry) : WriteZeroMarkers(state, record);
  }
  ZeroRange(state, layer.number, record.range);
  if (record.type == RecordType::kSetZeroBits && layer.parent != nullptr)
    state.extents.AddValidUnits(record.extent, record.operand);
}

// True if the replicas can be filled without the reserved area, but not with it.
bool WouldAreaOvercommitDisk(const StoreState& state) {
  const StoreLayout& layout = state.layout;
  uint64_t extent_count = 0;
  for (const auto& [replica_number, replica] : state.replicas)
    extent_count +=
        AlignUp(state.decode_replica_size(replica.metadata), layout.extent_size) / layout.extent_size;
  return extent_count <= layout.extent_count &&
         extent_count + state.area.GetRequiredExtentCount() > layout.extent_count;
}

}  // namespace

StoreState::StoreState(EventLoop& loop, Disk& raw_disk, Superblock decoded_superblock)
    : superblock(std::move(decoded_superblock)),
      raw_device(raw_disk),
      device(raw_device, superblock.checksum_seed),
      disk(loop, device, [this] { return raw_device.TakeCacheLoss(); }),
      cache(disk, std::min(kMaxCacheSize, layout.GetJournalSize() / 2), layout.GetMaxRetainedBlockCount()),
      area(layout),
      extents(layout, area, superblock.checksum_seed),
      checksums(loop, disk, device, cache, layout, area, extents, superblock.checksum_seed),
      split_blocks(disk, device, cache, checksums, area, extents) {}

bool AllocateReservedArea(StoreState& state) {
  ExtentAllocator& allocator = state.extents.allocator();
  // Taking the last free extents would make guest writes fail.
  if (state.area.IsAllocated() || allocator.GetFreeCount() / 2 < state.area.GetRequiredExtentCount() ||
      WouldAreaOvercommitDisk(state))
    return false;
  std::vector<ExtentIndex> extents(state.area.GetRequiredExtentCount());
  std::generate(extents.rbegin(), extents.rend(), [&] { return allocator.AllocateHighestExtent(); });
  state.area.SetExtents(std::move(extents));
  state.checksums.SetConversionProgress({state.area.GetBlockPageCount(), state.area.GetBlockPageCount()});
  state.extents.table().SetAllPagesDirty();
  return true;
}

std::vector<ByteRange> ListSuspectRanges(const StoreState& state) {
  std::vector<ByteRange> ranges = state.checksums.ListSuspectRanges();
  std::ranges::copy(state.cache.ListUnreadableBlocks(), std::back_inserter(ranges));
  for (const uint64_t offset : state.device.incomplete_offsets()) ranges.push_back({offset, kBlockSize});
  for (const ByteRange range : state.split_blocks.poisoned_ranges().GetRuns()) {
    if (range.offset < state.layout.GetExtentOffset(0)) continue;
    ForEachPart(range, state.layout.GetUnitSize(), [&](ByteRange part) {
      if (state.extents.FindOwner(part.offset) != 0) ranges.push_back(part);
    });
  }
  return ranges;
}

void ProtectData(StoreState& state, LayerNumber layer_number, ByteRange range, const Buffer& data) {
  const uint64_t unit_size = state.layout.GetUnitSize();
  state.extents.ForEachExtent(
      layer_number, AlignInward(range, unit_size), [&](ByteRange part, ExtentIndex extent) {
        if (state.extents.IsProtected(extent)) return;
        const std::span<const uint8_t> bytes = data.span().subspan(part.offset - range.offset, part.length);
        if (state.device.poison().HasUnreadableSector(bytes)) return;
        state.split_blocks.AddChecksums({state.layout.GetDiskOffset(extent, part.offset), part.length},
                                        ComputeSectorChecksums(bytes));
        state.extents.AddChecksummedUnits(extent, GetRangeMask(part, unit_size));
      });
}

void ReleaseRemovedExtents(StoreState& state) {
  for (size_t count = 0; !state.removed_owners.empty() && count < kExtentsPerReleaseStep;) {
    const LayerNumber owner = state.removed_owners.back();
    const uint64_t end = state.extents.GetOffsetAfterExtents(owner, kExtentsPerReleaseStep);
    count += state.extents.GetExtentCount(owner);
    ZeroRange(state, owner, {0, end});
    if (end == kMaxVolumeSize) state.removed_owners.pop_back();
  }
}

// A record of type kAdoptExtent took effect when it was planned, or in ClaimRecordExtent.
void ApplyEntry(StoreState& state, const JournalEntry& entry) {
  const JournalRecord& record = entry.record;
  if (record.ChangesLayerList()) return ApplyLayerEntry(state, entry);
  if (record.type == RecordType::kCreateReplica && !state.replicas.contains(record.replica_number)) {
    state.replicas[record.replica_number].replica_id = record.operand;
    AddFirstHead(state, record.replica_number, record.layer_number);
  }
  const auto position = state.replicas.find(record.replica_number);
  StoredReplica* replica = position == state.replicas.end() ? nullptr : &position->second;
  if (record.ChangesData()) {
    const bool is_head = replica != nullptr && replica->head->number == record.layer_number;
    if (const Layer* layer = is_head ? replica->head : state.layers.FindLayer(record.layer_number))
      ApplyDataChange(state, *layer, entry);
  }
  if (replica == nullptr) return;
  replica->last_write_sequence = std::max(replica->last_write_sequence, record.host_sequence);
  if (record.ChangesData() && record.host_sequence != 0) {
    replica->intact_write_sequence.reset();
    replica->replayed_writes.reset();
  } else if (record.type == RecordType::kCreateReplica || record.type == RecordType::kSetMetadata) {
    replica->metadata.assign(entry.payload.data(), entry.payload.data() + record.range.length);
    replica->has_lost_writes = false;
    replica->may_lack_last_writes = false;
  } else if (record.type == RecordType::kDeleteReplica) {
    DeleteReplicaLayers(state, *replica);
    state.replicas.erase(position);
  }
}

}  // namespace sidewinder
