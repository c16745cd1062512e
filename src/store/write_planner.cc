#include "store/write_planner.h"

#include "store/checksum.h"
#include "store/discard_planner.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

// A smaller guest write is cheaper to write twice in batches than once with its own flush.
constexpr uint64_t kMinDirectWriteSize = 64 * kKiB;

JournalRecord CreateDataRecord(const Mutation& mutation, ByteRange intent_range, uint64_t host_sequence) {
  ReplicaHandle& handle = *mutation.handle;
  JournalRecord record{.layer_number = handle.layer_number};
  if (mutation.is_layer_copy) {
    record.AddIntentRange(AlignOutward(intent_range, kIntentUnitSize));
    return record;
  }
  handle.last_admitted_sequence = std::max(handle.last_admitted_sequence, host_sequence);
  record.replica_number = handle.replica_number;
  record.host_sequence = host_sequence;
  record.AddIntentRange(
      AlignOutward(handle.replica->intent.AddRange(intent_range, host_sequence), kIntentUnitSize));
  return record;
}

// A direct write must need no padding, and must not race with the write-back of older data.
bool CanWriteInPlace(const StoreState& state, const JournalRecord& record) {
  const uint64_t unit_size = state.layout.GetUnitSize();
  const uint64_t valid_units = state.extents.GetValidUnits(record.extent);
  for (const uint64_t boundary : {record.range.offset, record.range.end()}) {
    if (boundary % unit_size != 0 && (valid_units & GetRangeMask({boundary, 1}, unit_size)) == 0)
      return false;
  }
  return record.range.IsAligned(kBlockSize) && state.cache.IsRangeIdle(record.GetDiskRange(state.layout));
}

void ChooseDirectWrite(const StoreState& state, JournalEntry& entry, Mutation& mutation) {
  JournalRecord& record = entry.record;
  if (!CanWriteInPlace(state, record)) return;
  // Data in invalid units stays invisible without its record. An overwrite is visible as soon as it lands.
  const bool is_overwrite = (state.extents.GetValidUnits(record.extent) &
                             GetRangeMask(record.range, state.layout.GetUnitSize())) != 0;
  if (is_overwrite) {
    // Without the checksums in its record, nothing could tell that data from corruption. So the record goes
    // first, which takes a second disk round. See journal/write-once.md.
    if (mutation.traffic_class != TrafficClass::kBackground || !mutation.tolerates_torn_blocks) return;
    mutation.writes_records_first = true;
  }
  record.type = RecordType::kDirectWrite;
}

// `record` describes the write of `data` to one extent.
void PlanExtentWrite(const StoreState& state, const JournalRecord& record, const Buffer& data,
                     bool tries_direct_write, Mutation& mutation) {
  ForEachPart(record.range, kMinExtentSize, [&](ByteRange part) {
    JournalEntry& entry = mutation.entries.emplace_back();
    entry.record = record;
    entry.record.range = part;
    entry.payload = PadToBlocks(data.Slice(part.offset - record.range.offset, part.length), part);
    entry.checksums = ComputeSectorChecksums(entry.GetSectors());
    if (tries_direct_write) ChooseDirectWrite(state, entry, mutation);
  });
}

}  // namespace

uint32_t CountMissingExtents(const StoreState& state, LayerNumber layer_number, ByteRange range) {
  uint32_t missing_count = 0;
  ForEachPart(range, state.layout.extent_size, [&](ByteRange part) {
    if (!state.extents.FindExtent(layer_number, part.offset)) ++missing_count;
  });
  return missing_count;
}

void PlanWrite(StoreState& state, RelocationPlanner& relocations, const Buffer& data, uint64_t host_sequence,
               bool allows_direct_writes, Mutation& mutation) {
  ReplicaHandle& handle = *mutation.handle;
  const ByteRange range = mutation.range;
  const bool is_large = range.length >= kMinDirectWriteSize;
  const bool is_background = mutation.traffic_class == TrafficClass::kBackground;
  const bool is_sequential =
      is_large && !mutation.is_layer_copy && handle.large_writes.AddWrite(range, state.layout.extent_size);
  const bool tries_direct_write =
      allows_direct_writes && (is_large || is_background) && !handle.order.HasOverlap(range);
  JournalRecord first_record = CreateDataRecord(mutation, range, host_sequence);
  first_record.type = RecordType::kWrite;
  ForEachPart(range, state.layout.extent_size, [&](ByteRange part) {
    const std::optional<ExtentIndex> extent = state.extents.FindExtent(handle.layer_number, part.offset);
    JournalRecord record = first_record;
    record.extent = extent ? *extent : state.extents.AllocateExtent(handle.layer_number, part.offset);
    record.range = part;
    const Buffer part_data = data.Slice(part.offset - range.offset, part.length);
    if (tries_direct_write && !is_background &&
        relocations.PlanWrite(record, part_data, is_sequential, mutation))
      return;
    relocations.CancelRelocations(handle.layer_number, part);
    relocations.RedirectRecord(record);
    PlanExtentWrite(state, record, part_data, tries_direct_write, mutation);
  });
}

uint32_t CountMissingDiscardExtents(const StoreState& state, const Layer& layer, ByteRange range) {
  return std::ranges::count_if(SplitDiscard(state, layer, range), [&](const DiscardPart& part) {
    const auto [owner, offset] = part.GetExtentKey(layer.number);
    return part.NeedsExtent() && !state.extents.FindExtent(owner, offset);
  });
}

void PlanWriteZeroes(StoreState& state, RelocationPlanner& relocations, uint64_t host_sequence,
                     Mutation& mutation) {
  const Layer& layer = *state.layers.FindLayer(mutation.handle->layer_number);
  relocations.CancelRelocations(layer.number, mutation.range);
  for (const DiscardPart& part : SplitDiscard(state, layer, mutation.range)) {
    JournalRecord record = CreateDataRecord(mutation, part.range, host_sequence);
    record.type = part.type;
    record.range = part.range;
    record.operand = part.zero_bits;
    if (part.NeedsExtent()) {
      const auto [owner, offset] = part.GetExtentKey(layer.number);
      const std::optional<ExtentIndex> extent = state.extents.FindExtent(owner, offset);
      record.extent = extent ? *extent : state.extents.AllocateExtent(owner, offset);
    }
    if (part.type == RecordType::kWriteZeroMarkers) relocations.RedirectRecord(record);
    mutation.entries.push_back({record, {}});
  }
}

}  // namespace sidewinder
