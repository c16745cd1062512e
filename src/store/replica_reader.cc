#include "store/replica_reader.h"

#include "base/coverage.h"
#include "base/damage.h"
#include "store/layer_ranges.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

// The sectors of a layer above another are scattered. A longer gap costs more than a second disk operation.
constexpr uint64_t kMaxLayerGapSize = 64 * kKiB;

absl::StatusOr<Buffer> RejectPoison(const Poison& poison, uint64_t offset, absl::StatusOr<Buffer> data) {
  std::vector<ByteRange> damaged_ranges;
  std::vector<SectorChecksum> lost_checksums;
  for (uint64_t position = 0; data.ok() && position < data->size(); position += kSectorSize) {
    if (!poison.IsPoisoned(data->span().subspan(position))) continue;
    AppendRange(damaged_ranges, {offset + position, kSectorSize});
    lost_checksums.push_back(poison.LoadLostChecksum(data->span().subspan(position)));
  }
  if (damaged_ranges.empty()) return data;
  CountRareBranch("store.damaged_read");
  return MakeDamageError(damaged_ranges, poison.HasUnreadableSector(data->span()), lost_checksums);
}

}  // namespace

void ReplicaReader::Read::ResolveSectors(ByteRange part, const uint8_t* source, bool is_top_layer) {
  if (output.empty()) output = Buffer::AllocateZeroed(range.length);
  uint8_t* destination = output.data() + (part.offset - range.offset);
  source == nullptr ? std::fill_n(destination, part.length, 0)
                    : std::copy_n(source, part.length, destination);
  unresolved_sectors.Remove(part);
  if (parent_sectors) is_top_layer ? parent_sectors->Remove(part) : parent_sectors->Add(part);
}

void ReplicaReader::Read::OverrideSectors(const JournalEntry& entry) {
  const JournalRecord& record = entry.record;
  const ByteRange source_range = entry.GetPayloadRange();
  if (!record.ChangesData() || !source_range.Overlaps(range)) return;
  const uint8_t* source = entry.GetSectors().data();
  const bool changes_top_layer = replica_number != 0
                                     ? record.replica_number == replica_number
                                     : record.layer_number == layer_number && mode != ReadMode::kInherited;
  if (changes_top_layer) {
    const ByteRange overlap = source_range.Intersect(range);
    ResolveSectors(overlap, source == nullptr ? nullptr : source + (overlap.offset - source_range.offset));
  } else if (record.HasExtent()) {
    OverrideParts(record.extent, source_range, source);
  }
}

void ReplicaReader::Read::OverrideParts(ExtentIndex extent, ByteRange source_range, const uint8_t* source) {
  for (const Part& part : parts) {
    if (part.extent != extent || !part.range.Overlaps(source_range)) continue;
    SectorBitmap sectors = part.sectors;
    sectors.Intersect(unresolved_sectors);
    sectors.ForEachRun(source_range, [&](ByteRange run) {
      ResolveSectors(run, source + (run.offset - source_range.offset), part.is_top_layer);
    });
  }
}

void ReplicaReader::ReadRange(const Layer& layer, ByteRange range, TrafficClass traffic_class,
                              ResultCallback<Buffer> callback, ReadMode mode) {
  const auto position = AddRead(layer, range, traffic_class, mode, std::move(callback));
  Read& read = position->second;
  if (layer.state == LayerState::kHead) read.replica_number = layer.replica_number;
  read.unresolved_sectors.Add(range);
  StartFirstRound(position, layer);
}

void ReplicaReader::ReadUnmergedSectors(const Layer& child, ByteRange range, UnmergedCallback callback) {
  const auto sectors = std::make_shared<SectorBitmap>(range);
  const auto position =
      AddRead(child, range, TrafficClass::kBackground, ReadMode::kUnmerged,
              [sectors, callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
                callback(std::move(data), *sectors);
              });
  Read& read = position->second;
  read.parent_sectors = sectors;
  state_.extents.ForEachExtent(child.parent->number, range, [&](ByteRange part, ExtentIndex extent) {
    AddValidSectors(part, extent, read.unresolved_sectors);
  });
  StartFirstRound(position, child);
}

ResultCallback<Buffer> ReplicaReader::ReportDamage(uint64_t offset, ResultCallback<Buffer> callback) const {
  return [this, offset, callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
    callback(RejectPoison(state_.device.poison(), offset, std::move(data)));
  };
}

const Layer* ReplicaReader::FindOwnerLayer(uint64_t disk_offset) const {
  return state_.layers.FindLayer(state_.extents.FindExtentOwner(disk_offset));
}

bool ReplicaReader::HasInheritedData(ByteRange disk_range) const {
  const Layer* layer = FindOwnerLayer(disk_range.offset);
  return layer != nullptr &&
         InheritsData(state_.extents, *layer,
                      {state_.extents.GetReplicaOffset(disk_range.offset), disk_range.length});
}

// The contents of a released extent or a removed layer do not matter.
void ReplicaReader::ReadInheritedData(ByteRange disk_range, ResultCallback<Buffer> callback) {
  const Layer* layer = FindOwnerLayer(disk_range.offset);
  if (layer == nullptr)
    return loop_.Post(
        scope_.Bind(std::bind_front(std::move(callback), Buffer::AllocateZeroed(disk_range.length))));
  // During a mount `callback` owns this reader, so only the operations in flight may own `callback`.
  const auto callback_owner = std::make_shared<ResultCallback<Buffer>>(std::move(callback));
  const ByteRange range{state_.extents.GetReplicaOffset(disk_range.offset), disk_range.length};
  const auto position =
      AddRead(*layer, range, TrafficClass::kMetadata, ReadMode::kInherited,
              [&callback = *callback_owner](absl::StatusOr<Buffer> data) { callback(std::move(data)); });
  position->second.callback_owner = callback_owner;
  position->second.unresolved_sectors.Add(range);
  StartFirstRound(position, *layer);
}

template <typename Visitor>
void ReplicaReader::ForEachNearbyRead(LayerNumber tree_number, ByteRange range, Visitor visit) {
  for (auto read = reads_.lower_bound({tree_number, range.offset - std::min(range.offset, kMaxTransferSize)});
       read != reads_.end() && read->first < std::pair(tree_number, range.end()); ++read)
    visit(read->second);
}

void ReplicaReader::HandleApplied(const Mutation& mutation) {
  ForEachNearbyRead(mutation.handle->tree_number, mutation.range, [&](Read& read) {
    for (const JournalEntry& entry : mutation.entries) read.OverrideSectors(entry);
  });
}

void ReplicaReader::HandleMarkerResolved(ByteRange disk_range, const uint8_t* data) {
  const Layer* layer = reads_.empty() ? nullptr : FindOwnerLayer(disk_range.offset);
  if (layer == nullptr) return;
  const ExtentIndex extent = state_.layout.GetExtentIndex(disk_range.offset);
  const ByteRange range{state_.extents.GetReplicaOffset(disk_range.offset), disk_range.length};
  ForEachNearbyRead(layer->tree_number, range, [&](Read& read) { read.OverrideParts(extent, range, data); });
}

ReplicaReader::ReadMap::iterator ReplicaReader::AddRead(const Layer& layer, ByteRange range,
                                                        TrafficClass traffic_class, ReadMode mode,
                                                        ResultCallback<Buffer> callback) {
  const auto position =
      reads_.emplace(std::piecewise_construct, std::tuple(layer.tree_number, range.offset), std::tuple());
  Read& read = position->second;
  read.range = range;
  read.unresolved_sectors = SectorBitmap(range);
  read.layer_number = layer.number;
  read.traffic_class = traffic_class;
  read.mode = mode;
  read.callback = std::move(callback);
  return position;
}

void ReplicaReader::StartFirstRound(ReadMap::iterator position, const Layer& top_layer) {
  StartRound(position, top_layer);
  if (position->second.pending_count == 0)
    loop_.Post(scope_.Bind(
        [this, position, owner = position->second.callback_owner.lock()] { FinishRead(position); }));
}

void ReplicaReader::StartRound(ReadMap::iterator position, const Layer& top_layer) {
  Read& read = position->second;
  const Layer* end_layer = read.mode == ReadMode::kUnmerged ? top_layer.parent->parent : nullptr;
  read.last_page_index.reset();
  SectorBitmap unassigned_sectors = read.unresolved_sectors;
  for (const Layer* layer = &top_layer; layer != end_layer && !unassigned_sectors.IsEmpty();
       layer = layer->parent) {
    const bool is_top_layer = layer == &top_layer;
    if (!is_top_layer || read.mode != ReadMode::kInherited) {
      state_.extents.ForEachExtent(layer->number, read.range, [&](ByteRange part, ExtentIndex extent) {
        PlanPart(read, part, extent, *layer, is_top_layer, unassigned_sectors);
      });
    }
    if (layer->parent == nullptr) break;
    for (const ByteRange zeroed_range : ListZeroedRanges(state_.extents, *layer, read.range)) {
      unassigned_sectors.ForEachRun(zeroed_range,
                                    [&](ByteRange run) { read.unresolved_sectors.Remove(run); });
      unassigned_sectors.Remove(zeroed_range);
    }
  }
  read.unresolved_sectors.Remove(unassigned_sectors);
  for (Part& part : std::span(read.parts).subspan(read.finished_part_count)) StartPart(position, part);
}

void ReplicaReader::PlanPart(Read& read, ByteRange range, ExtentIndex extent, const Layer& layer,
                             bool is_top_layer, SectorBitmap& unassigned_sectors) {
  SectorBitmap sectors(read.range);
  AddValidSectors(range, extent, sectors);
  sectors.Intersect(unassigned_sectors);
  for (const Part& part : std::span(read.parts).first(read.finished_part_count)) {
    if (part.extent == extent) sectors.Remove(part.sectors);
  }
  if (sectors.IsEmpty()) return;
  const uint64_t displacement = state_.layout.GetDiskOffset(extent, range.offset) - range.offset;
  state_.cache.ForEachCachedRange(
      {range.offset + displacement, range.length}, [&](ByteRange disk_range, const uint8_t* data) {
        const ByteRange cached_range{disk_range.offset - displacement, disk_range.length};
        sectors.ForEachRun(cached_range, [&](ByteRange run) {
          read.ResolveSectors(run, data + (run.offset - cached_range.offset), is_top_layer);
        });
      });
  sectors.Intersect(read.unresolved_sectors);
  if (layer.parent != nullptr && read.mode != ReadMode::kReloadChecksums)
    RemoveInheritedSectors(extent, sectors);
  unassigned_sectors.Intersect(read.unresolved_sectors);
  unassigned_sectors.Remove(sectors);
  uint64_t max_gap = layer.parent == nullptr ? kMaxTransferSize : kMaxLayerGapSize;
  // A merge step reserves background budget for its valid units only, not for the gaps between them.
  if (read.mode == ReadMode::kUnmerged) max_gap = kBlockSize;
  const size_t first_index = read.parts.size();
  sectors.ForEachRun([&](ByteRange run) {
    if (read.parts.size() == first_index || run.offset - read.parts.back().range.end() > max_gap)
      read.parts.push_back(
          {run, SectorBitmap(read.range), extent, state_.extents.IsProtected(extent), is_top_layer});
    Part& part = read.parts.back();
    part.range.length = run.end() - part.range.offset;
    part.sectors.Add(run);
  });
}

void ReplicaReader::AddValidSectors(ByteRange range, ExtentIndex extent, SectorBitmap& sectors) const {
  const uint64_t unit_size = state_.layout.GetUnitSize();
  const uint64_t extent_start = AlignDown(range.offset, state_.layout.extent_size);
  ForEachBitRun(state_.extents.GetValidUnits(extent) & GetRangeMask(range, unit_size), unit_size,
                [&](ByteRange run) {
                  sectors.Add(range.Intersect({extent_start + run.offset, run.length}));
                });
}

void ReplicaReader::RemoveInheritedSectors(ExtentIndex extent, SectorBitmap& sectors) const {
  sectors.ForEachRun([&](ByteRange run) {
    ForEachPart(run, kBlockSize, [&](ByteRange block) {
      const uint64_t offset = AlignDown(state_.layout.GetDiskOffset(extent, block.offset), kBlockSize);
      if (state_.inherited_blocks.HasBlock(offset) ||
          state_.split_blocks.FindKnownMarker(offset) == BlockMarker::kInherit)
        sectors.Remove(block);
    });
  });
}

ByteRange ReplicaReader::GetDiskRange(const Part& part) const {
  return {state_.layout.GetDiskOffset(part.extent, part.range.offset), part.range.length};
}

// The extent's pin keeps a delayed read from returning the data of its next owner. Reads do not share the
// load of a checksum page, so none waits for another's slow operation.
void ReplicaReader::StartPart(ReadMap::iterator position, Part& part) {
  const TrafficClass traffic_class = position->second.traffic_class;
  state_.extents.PinExtent(part.extent);
  ++position->second.pending_count;
  state_.device.Read(
      AlignOutward(GetDiskRange(part), kBlockSize), traffic_class,
      [this, position, &part, owner = position->second.callback_owner.lock()](absl::StatusOr<Buffer> blocks) {
        if (blocks.ok()) part.blocks = std::move(*blocks);
        HandleCompletion(position, blocks.status());
      });
  if (!part.is_protected) return;
  const bool reloads_pages = position->second.mode == ReadMode::kReloadChecksums;
  state_.checksums.PinRange(GetDiskRange(part), reloads_pages, [&](uint64_t page_index) {
    if (std::exchange(position->second.last_page_index, page_index) == page_index) return;
    CountRareBranch("store.checksum_page_loaded");
    ++position->second.pending_count;
    state_.checksums.LoadPage(page_index, reloads_pages,
                              traffic_class == TrafficClass::kGuest ? TrafficClass::kMetadata : traffic_class,
                              [this, position, owner = position->second.callback_owner.lock()](
                                  const absl::Status& status) { HandleCompletion(position, status); });
  });
}

void ReplicaReader::HandleCompletion(ReadMap::iterator position, const absl::Status& status) {
  Read& read = position->second;
  read.status.Update(status);
  if (--read.pending_count > 0) return;
  for (; read.finished_part_count < read.parts.size(); ++read.finished_part_count) {
    Part& part = read.parts[read.finished_part_count];
    if (read.status.ok()) FinishPart(read, part);
    if (part.is_protected) state_.checksums.UnpinRange(GetDiskRange(part));
  }
  // After a deletion, a merge may have given the extents to a head that has overwritten them.
  const Layer* layer = FindTopLayer(read);
  if (layer == nullptr && read.mode != ReadMode::kInherited)
    read.status.Update(absl::NotFoundError("the replica or snapshot was deleted during the read"));
  if (layer != nullptr && read.status.ok() && !read.unresolved_sectors.IsEmpty()) {
    CountRareBranch("store.read_continued_in_parent");
    StartRound(position, *layer);
  }
  if (read.pending_count == 0) FinishRead(position);
}

void ReplicaReader::FinishPart(Read& read, Part& part) {
  SectorBitmap sectors = part.sectors;
  if (part.is_protected) VerifyPart(part, part.blocks.span(), sectors);
  Buffer data = std::exchange(part.blocks, {}).Slice(part.range.offset % kBlockSize, part.range.length);
  if (sectors != part.sectors) CacheInheritedBlocks(part);
  sectors.Intersect(read.unresolved_sectors);
  sectors.ForEachRun([&](ByteRange run) {
    if (run != read.range || !read.output.empty() || read.parent_sectors)
      return read.ResolveSectors(run, data.data() + (run.offset - part.range.offset), part.is_top_layer);
    read.output = std::move(data);
    read.unresolved_sectors.Remove(run);
  });
}

void ReplicaReader::VerifyPart(const Part& part, std::span<uint8_t> data, SectorBitmap& sectors) const {
  const auto get_offset = [&](std::span<uint8_t> bytes) -> uint64_t {
    return AlignDown(part.range.offset, kBlockSize) + (bytes.data() - data.data());
  };
  const auto handle_marker = [&](std::span<uint8_t> bytes, BlockMarker marker) {
    if (marker == BlockMarker::kZero) return static_cast<void>(std::ranges::fill(bytes, 0));
    const ByteRange range{get_offset(bytes), bytes.size()};
    if (range.Overlaps(part.range)) sectors.Remove(range.Intersect(part.range));
  };
  const ByteRange blocks = AlignOutward(GetDiskRange(part), kBlockSize);
  state_.checksums.VerifySectors(
      blocks, data, handle_marker, [&](std::span<uint8_t> sector, SectorChecksum checksum) {
        const uint8_t* new_data = FindDirectWrite(part.extent, get_offset(sector));
        if (new_data == nullptr) {
          const Poison& poison = state_.device.poison();
          checksum != kUnknownChecksum && !poison.IsUnreadable(sector) ? poison.FillSectors(sector)
                                                                       : poison.FillUnreadableSectors(sector);
          if (state_.area.HasPageVersion(GetDiskRange(part).end() - 1))
            poison.StoreLostChecksum(sector, checksum);
          return;
        }
        CountRareBranch("store.read_during_direct_write");
        std::copy_n(new_data, kSectorSize, sector.data());
      });
}

// The marker of a block in the write-back cache may be about to end.
void ReplicaReader::CacheInheritedBlocks(const Part& part) {
  const Layer* layer = FindOwnerLayer(GetDiskRange(part).offset);
  if (layer == nullptr || layer->parent == nullptr ||
      state_.extents.FindExtent(layer->number, part.range.offset) != part.extent)
    return;
  const uint64_t displacement = GetDiskRange(part).offset - part.range.offset;
  const ByteRange nearby_range =
      AlignOutward(part.range, std::min(kMaxTransferSize, state_.layout.extent_size));
  for (const ByteRange range : state_.extents.GetValidRanges(layer->number, nearby_range)) {
    ForEachPart({range.offset + displacement, range.length}, kBlockSize, [&](ByteRange block) {
      if (state_.split_blocks.FindKnownMarker(block.offset) == BlockMarker::kInherit &&
          state_.cache.IsRangeIdle(block))
        state_.inherited_blocks.AddBlocks(block);
    });
  }
}

const Layer* ReplicaReader::FindTopLayer(const Read& read) const {
  if (read.replica_number != 0) {
    const auto replica = state_.replicas.find(read.replica_number);
    return replica == state_.replicas.end() ? nullptr : replica->second.head;
  }
  const Layer* layer = state_.layers.FindLayer(read.layer_number);
  if (layer == nullptr || read.mode == ReadMode::kInherited) return layer;
  const bool is_usable =
      read.mode == ReadMode::kUnmerged ? layer->parent != nullptr : layer->state != LayerState::kDeleted;
  return is_usable ? layer : nullptr;
}

void ReplicaReader::FinishRead(ReadMap::iterator position) {
  const auto node = reads_.extract(position);
  Read& read = node.mapped();
  for (const Part& part : read.parts) state_.extents.UnpinExtent(part.extent);
  if (!read.status.ok()) return read.callback(read.status);
  if (read.mode == ReadMode::kIncludeUnappliedWrites) {
    for (const Mutation& mutation : mutations_) {
      if (mutation.handle->replica_number != read.replica_number) continue;
      for (const JournalEntry& entry : mutation.entries) read.OverrideSectors(entry);
    }
  }
  read.callback(read.output.empty() ? Buffer::AllocateZeroed(read.range.length) : std::move(read.output));
}

const uint8_t* ReplicaReader::FindDirectWrite(ExtentIndex extent, uint64_t offset) const {
  if (!state_.cache.IsBlockLocked(state_.layout.GetDiskOffset(extent, offset))) return nullptr;
  for (const Mutation& mutation : mutations_) {
    for (const JournalEntry& entry : mutation.entries) {
      const JournalRecord& record = entry.record;
      if (record.type == RecordType::kDirectWrite && record.extent == extent &&
          record.range.Overlaps({offset, 1}))
        return entry.payload.data() + (offset - record.range.offset);
    }
  }
  return nullptr;
}

}  // namespace sidewinder
