#include "store/replica_reader.h"

#include "store/ranges.h"

namespace sidewinder {
namespace {

// The part of a read that lies in one extent, as the state was when the read started.
struct PartSnapshot {
  ByteRange disk_range;
  uint8_t* output = nullptr;
  std::vector<ByteRange> valid_ranges;
  std::vector<CachedRun> cached_runs;

  // `source` holds the bytes of the disk range `source_range`.
  void CopyOverlap(ByteRange source_range, const uint8_t* source) const {
    if (!source_range.Overlaps(disk_range)) return;
    const ByteRange overlap = source_range.Intersect(disk_range);
    std::copy_n(source + (overlap.offset - source_range.offset), overlap.length,
                output + (overlap.offset - disk_range.offset));
  }

  void CopyCachedBlocks() const {
    for (const CachedRun& run : cached_runs) {
      if (!run.IsPartial()) {
        CopyOverlap(run.range(), run.data.data());
        continue;
      }
      ForEachBitRun(run.sector_mask, kSectorSize, [&](ByteRange sectors) {
        CopyOverlap({run.offset + sectors.offset, sectors.length}, run.data.data() + sectors.offset);
      });
    }
  }

  bool NeedsDiskRead() const {
    uint64_t uncached_size = 0;
    for (const ByteRange range : valid_ranges) uncached_size += range.length;
    for (const CachedRun& run : cached_runs) {
      if (!run.IsPartial()) uncached_size -= run.data.size();
    }
    return uncached_size > 0;
  }
};

PartSnapshot TakeSnapshot(const StoreState& state, ByteRange part, ExtentIndex extent) {
  const uint64_t extent_offset = state.layout.GetExtentOffset(extent);
  const uint64_t unit_size = state.layout.GetUnitSize();
  const uint64_t valid_units = state.extents.GetValidUnits(extent) & GetRangeMask(part, unit_size);
  PartSnapshot snapshot{.disk_range = {state.layout.GetDiskOffset(extent, part.offset), part.length}};
  const ByteRange blocks = AlignOutward(snapshot.disk_range, kBlockSize);
  ForEachBitRun(valid_units, unit_size, [&](ByteRange run) {
    snapshot.valid_ranges.push_back(blocks.Intersect({extent_offset + run.offset, run.length}));
  });
  // The cache alone does not decide: a block that is discarded during its write-back stays until a flush.
  for (const ByteRange range : snapshot.valid_ranges) state.cache.FindRuns(range, snapshot.cached_runs);
  return snapshot;
}

}  // namespace

struct ReplicaReader::Assembly {
  ByteRange range;
  TrafficClass traffic_class{};
  Buffer output;
  ResultCallback<Buffer> callback;
  absl::Status status;
  int pending_read_count = 0;
};

void ReplicaReader::ReadRange(ReplicaNumber replica_number, ByteRange range, TrafficClass traffic_class,
                              ResultCallback<Buffer> callback) {
  if (TryReadInPlace(replica_number, range, traffic_class, callback)) return;
  auto assembly = std::make_shared<Assembly>(
      Assembly{range, traffic_class, Buffer::AllocateZeroed(range.length), std::move(callback)});
  state_.extents.ForEachExtent(replica_number, range,
                               [&](ByteRange part, ExtentIndex extent) { ReadPart(assembly, part, extent); });
  if (assembly->pending_read_count > 0) return;
  loop_.Post(scope_.Bind([assembly] { assembly->callback(std::move(assembly->output)); }));
}

bool ReplicaReader::TryReadInPlace(ReplicaNumber replica_number, ByteRange range, TrafficClass traffic_class,
                                   ResultCallback<Buffer>& callback) {
  const StoreLayout& layout = state_.layout;
  if (!range.IsAligned(kBlockSize) || range.offset % layout.extent_size + range.length > layout.extent_size) {
    return false;
  }
  const std::optional<ExtentIndex> extent = state_.extents.FindExtent(replica_number, range.offset);
  if (!extent || (GetRangeMask(range, layout.GetUnitSize()) & ~state_.extents.GetValidUnits(*extent)) != 0) {
    return false;
  }
  const ByteRange disk_range{layout.GetDiskOffset(*extent, range.offset), range.length};
  if (!state_.cache.IsRangeIdle(disk_range)) return false;
  ReadExtent(*extent, disk_range, traffic_class, std::move(callback));
  return true;
}

void ReplicaReader::ReadPart(const std::shared_ptr<Assembly>& assembly, ByteRange part, ExtentIndex extent) {
  PartSnapshot snapshot = TakeSnapshot(state_, part, extent);
  snapshot.output = assembly->output.data() + (part.offset - assembly->range.offset);
  if (!snapshot.NeedsDiskRead()) return snapshot.CopyCachedBlocks();
  const uint64_t offset = snapshot.valid_ranges.front().offset;
  const ByteRange disk_range{offset, snapshot.valid_ranges.back().end() - offset};
  ++assembly->pending_read_count;
  auto copy_result = [assembly, offset, snapshot = std::move(snapshot)](absl::StatusOr<Buffer> data) {
    assembly->status.Update(data.status());
    if (data.ok()) {
      for (const ByteRange range : snapshot.valid_ranges) {
        snapshot.CopyOverlap(range, data->data() + (range.offset - offset));
      }
      snapshot.CopyCachedBlocks();
    }
    if (--assembly->pending_read_count > 0) return;
    if (!assembly->status.ok()) return assembly->callback(assembly->status);
    assembly->callback(std::move(assembly->output));
  };
  ReadExtent(extent, disk_range, assembly->traffic_class, std::move(copy_result));
}

// The pin keeps a delayed read from returning the data of the extent's next owner.
void ReplicaReader::ReadExtent(ExtentIndex extent, ByteRange disk_range, TrafficClass traffic_class,
                               ResultCallback<Buffer> callback) {
  state_.extents.PinExtent(extent);
  disk_.Read(disk_range, traffic_class,
             [this, extent, callback = std::move(callback)](absl::StatusOr<Buffer> data) mutable {
               state_.extents.UnpinExtent(extent);
               callback(std::move(data));
             });
}

}  // namespace sidewinder
