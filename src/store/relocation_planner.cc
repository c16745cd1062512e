#include "store/relocation_planner.h"

#include "base/coverage.h"

namespace sidewinder {

bool RelocationPlanner::PlanWrite(JournalRecord record, const Buffer& data, bool is_sequential,
                                  Mutation& mutation) {
  const ByteRange range = record.range;
  const Key key = MakeKey(record.layer_number, range.offset);
  const ByteRange extent_range{key.second, state_.layout.extent_size};
  if (!range.IsAligned(kBlockSize)) return false;
  if (range.offset == extent_range.offset && (is_sequential || range == extent_range)) {
    CancelRelocations(record.layer_number, range);
    if (!CanStartRelocation(record, *mutation.handle)) return false;
    relocations_[key].replacement = state_.extents.AllocateReplacement(record.extent);
  }
  const auto position = relocations_.find(key);
  if (position == relocations_.end()) return false;
  Relocation& relocation = position->second;
  if (relocation.is_complete ||
      range.offset != extent_range.offset + relocation.checksums.size() * kSectorSize)
    return false;

  const Buffer blocks = PadToBlocks(data, range);
  const SectorChecksums checksums = ComputeSectorChecksums(blocks.span());
  relocation.checksums.insert(relocation.checksums.end(), checksums.begin(), checksums.end());
  relocation.host_sequence = std::max(relocation.host_sequence, record.host_sequence);
  relocation.is_idle = false;
  relocation.is_complete = range.end() == extent_range.end();
  if (!relocation.is_complete) {
    CountRareBranch("store.staged_write");
    record.type = RecordType::kStagedWrite;
    record.operand = relocation.replacement;
    ForEachPart(range, kMinExtentSize, [&](ByteRange part) {
      const uint64_t start = part.offset - range.offset;
      const auto first_checksum = checksums.begin() + start / kSectorSize;
      record.range = part;
      mutation.entries.push_back({record,
                                  blocks.Slice(start, part.length),
                                  {first_checksum, first_checksum + part.length / kSectorSize}});
    });
    return true;
  }
  // Replay may apply this record without the staged ones, so it has their intent and sequence. It is applied
  // after them.
  CountRareBranch("store.relocation");
  const uint64_t first_offset = std::min(mutation.range.offset, extent_range.offset);
  mutation.staged_size += mutation.range.offset - first_offset;
  mutation.range = {first_offset, mutation.range.end() - first_offset};
  record.type = RecordType::kRelocation;
  record.extent = relocation.replacement;
  record.range = extent_range;
  record.host_sequence = relocation.host_sequence;
  record.AddIntentRange(extent_range);
  mutation.entries.push_back({record, blocks, std::move(relocation.checksums)});
  return true;
}

// Replaced extents are free again after a checkpoint. Until then they take at most the journal's size, and
// half of the free space. A mount that allocates the reserved area could overwrite staged payloads.
bool RelocationPlanner::CanStartRelocation(const JournalRecord& record, const ReplicaHandle& handle) const {
  const StoreLayout& layout = state_.layout;
  const ExtentAllocator& allocator = state_.extents.allocator();
  const uint64_t unavailable_count = allocator.GetReclaimingCount() + relocations_.size();
  const uint64_t written_units = GetRangeMask(record.range, layout.GetUnitSize());
  return layout.extent_size <= kMaxRelocationSize && state_.area.IsAllocated() &&
         (state_.extents.GetValidUnits(record.extent) & written_units) != 0 &&
         unavailable_count + kMaxTransferSize / kMinExtentSize + 1 < allocator.GetFreeCount() &&
         unavailable_count * layout.extent_size < layout.GetJournalSize() &&
         !handle.order.HasOverlap({record.range.offset, layout.extent_size}) &&
         state_.cache.IsRangeIdle(layout.GetExtentRange(allocator.GetNextReplacement()));
}

void RelocationPlanner::CancelRelocations(LayerNumber layer_number, ByteRange range) {
  auto position = relocations_.lower_bound(MakeKey(layer_number, range.offset));
  while (position != relocations_.end() && position->first < Key(layer_number, range.end()))
    position = CancelRelocation(position);
}

void RelocationPlanner::CancelIdleRelocations() {
  for (auto position = relocations_.begin(); position != relocations_.end();)
    position =
        std::exchange(position->second.is_idle, true) ? CancelRelocation(position) : std::next(position);
}

RelocationPlanner::RelocationMap::iterator RelocationPlanner::CancelRelocation(
    RelocationMap::iterator position) {
  if (position->second.is_complete) return std::next(position);
  CountRareBranch("store.relocation_cancelled");
  state_.extents.UnpinExtent(position->second.replacement);
  ++released_count_;
  return relocations_.erase(position);
}

void RelocationPlanner::RedirectRecord(JournalRecord& record) const {
  const auto position = relocations_.find(MakeKey(record.layer_number, record.range.offset));
  if (position == relocations_.end()) return;
  CountRareBranch("store.write_follows_relocation");
  record.operand = std::exchange(record.extent, position->second.replacement) + uint64_t{1};
}

void RelocationPlanner::FinishRelocation(const JournalRecord& record) {
  relocations_.erase(MakeKey(record.layer_number, record.range.offset));
  state_.extents.UnpinExtent(record.extent);
  ++released_count_;
}

}  // namespace sidewinder
