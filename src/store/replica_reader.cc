#include "store/replica_reader.h"

#include "base/coverage.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

// Calls `visit` with each run of valid units inside `range`, which lies in one extent.
template <typename Visitor>
void ForEachValidRange(const StoreLayout& layout, ByteRange range, uint64_t valid_units, Visitor visit) {
  const uint64_t extent_start = AlignDown(range.offset, layout.extent_size);
  ForEachBitRun(valid_units, layout.GetUnitSize(), [&](ByteRange run) {
    visit(range.Intersect({extent_start + run.offset, run.length}));
  });
}

}  // namespace

std::span<uint8_t> ReplicaReader::Read::GetOutput(ByteRange part) {
  if (output.empty()) output = Buffer::AllocateZeroed(range.length);
  return output.span().subspan(part.offset - range.offset, part.length);
}

void ReplicaReader::Read::OverrideSectors(ByteRange source_range, const uint8_t* source) {
  if (!source_range.Overlaps(range)) return;
  const ByteRange overlap = source_range.Intersect(range);
  if (source == nullptr) {
    std::ranges::fill(GetOutput(overlap), 0);
  } else {
    std::copy_n(source + (overlap.offset - source_range.offset), overlap.length, GetOutput(overlap).data());
  }
  for (uint64_t offset = overlap.offset; offset < overlap.end(); offset += kSectorSize)
    overridden_sectors[(offset - range.offset) / kSectorSize] = true;
}

void ReplicaReader::Read::OverrideSectors(const Mutation& mutation) {
  for (const JournalEntry& entry : mutation.entries) {
    if (entry.record.ChangesData()) OverrideSectors(entry.GetPayloadRange(), entry.GetSectors().data());
  }
}

void ReplicaReader::ReadRange(ReplicaNumber replica_number, ByteRange range, TrafficClass traffic_class,
                              ResultCallback<Buffer> callback, ReadMode mode) {
  const auto position =
      reads_.emplace(std::piecewise_construct, std::tuple(replica_number, range.offset), std::tuple());
  Read& read = position->second;
  read.range = range;
  read.mode = mode;
  read.callback = std::move(callback);
  state_.extents.ForEachExtent(replica_number, range,
                               [&](ByteRange part, ExtentIndex extent) { PlanPart(read, part, extent); });
  for (Part& part : read.parts) StartPart(position, part, traffic_class);
  if (read.pending_count > 0) return;
  ++read.pending_count;
  loop_.Post(scope_.Bind([this, position] { HandleCompletion(position, absl::OkStatus()); }));
}

template <typename Visitor>
void ReplicaReader::ForEachNearbyRead(ReplicaNumber replica_number, ByteRange range, Visitor visit) {
  for (auto read =
           reads_.lower_bound({replica_number, range.offset - std::min(range.offset, kMaxTransferSize)});
       read != reads_.end() && read->first < std::pair(replica_number, range.end()); ++read)
    visit(read->second);
}

void ReplicaReader::HandleApplied(const Mutation& mutation) {
  ForEachNearbyRead(mutation.handle->replica_number, mutation.range,
                    [&](Read& read) { read.OverrideSectors(mutation); });
}

void ReplicaReader::HandleMarkerResolved(ByteRange disk_range, const uint8_t* data) {
  const ReplicaNumber replica_number = reads_.empty() ? 0 : state_.extents.FindOwner(disk_range.offset);
  if (replica_number == 0) return;
  const ByteRange range{state_.extents.GetReplicaOffset(disk_range.offset), disk_range.length};
  ForEachNearbyRead(replica_number, range, [&](Read& read) { read.OverrideSectors(range, data); });
}

void ReplicaReader::PlanPart(Read& read, ByteRange range, ExtentIndex extent) {
  const StoreLayout& layout = state_.layout;
  const uint64_t valid_units =
      state_.extents.GetValidUnits(extent) & GetRangeMask(range, layout.GetUnitSize());
  const uint64_t displacement = layout.GetDiskOffset(extent, range.offset) - range.offset;
  uint64_t start = range.end();
  uint64_t end = range.offset;
  ForEachValidRange(layout, range, valid_units, [&](ByteRange valid_range) {
    state_.cache.ForEachCachedRange(
        {valid_range.offset + displacement, valid_range.length}, [&](ByteRange cached, const uint8_t* data) {
          read.OverrideSectors({cached.offset - displacement, cached.length}, data);
        });
    for (uint64_t offset = valid_range.offset; offset < valid_range.end(); offset += kSectorSize) {
      if (read.IsOverridden(offset)) continue;
      start = std::min(start, offset);
      end = offset + kSectorSize;
    }
  });
  if (start >= end) return;
  const ByteRange uncached{start, end - start};
  read.parts.push_back({uncached, extent, valid_units & GetRangeMask(uncached, layout.GetUnitSize()),
                        state_.extents.IsProtected(extent)});
}

ByteRange ReplicaReader::GetDiskRange(const Part& part) const {
  return {state_.layout.GetDiskOffset(part.extent, part.range.offset), part.range.length};
}

// The extent's pin keeps a delayed read from returning the data of its next owner. Reads do not share the
// load of a checksum page, so none waits for another's slow operation.
void ReplicaReader::StartPart(ReadMap::iterator position, Part& part, TrafficClass traffic_class) {
  state_.extents.PinExtent(part.extent);
  ++position->second.pending_count;
  state_.device.Read(AlignOutward(GetDiskRange(part), kBlockSize), traffic_class,
                     [this, position, &part](absl::StatusOr<Buffer> blocks) {
                       if (blocks.ok()) part.blocks = std::move(*blocks);
                       HandleCompletion(position, blocks.status());
                     });
  if (!part.is_protected) return;
  const bool reloads_pages = position->second.mode == ReadMode::kReloadChecksums;
  state_.checksums.PinRange(GetDiskRange(part), reloads_pages, [&](uint64_t page_index) {
    CountRareBranch("store.checksum_page_loaded");
    ++position->second.pending_count;
    state_.checksums.LoadPage(
        page_index, reloads_pages,
        traffic_class == TrafficClass::kGuest ? TrafficClass::kMetadata : traffic_class,
        [this, position](const absl::Status& status) { HandleCompletion(position, status); });
  });
}

void ReplicaReader::HandleCompletion(ReadMap::iterator position, const absl::Status& status) {
  position->second.status.Update(status);
  if (--position->second.pending_count > 0) return;
  const auto node = reads_.extract(position);
  Read& read = node.mapped();
  if (read.mode == ReadMode::kIncludeUnappliedWrites) {
    for (const Mutation& mutation : mutations_) {
      if (mutation.handle->replica_number == node.key().first) read.OverrideSectors(mutation);
    }
  }
  for (const Part& part : read.parts) {
    if (read.status.ok()) {
      Buffer data = part.blocks.Slice(part.range.offset % kBlockSize, part.range.length);
      if (part.is_protected) VerifyPart(part, data.span());
      CopyPart(read, part, std::move(data));
    }
    if (part.is_protected) state_.checksums.UnpinRange(GetDiskRange(part));
    state_.extents.UnpinExtent(part.extent);
  }
  if (!read.status.ok()) return read.callback(read.status);
  read.callback(read.output.empty() ? Buffer::AllocateZeroed(read.range.length) : std::move(read.output));
}

void ReplicaReader::VerifyPart(const Part& part, std::span<uint8_t> data) const {
  const auto fill_marked = [](std::span<uint8_t> sectors, BlockMarker) { std::ranges::fill(sectors, 0); };
  state_.checksums.VerifySectors(
      GetDiskRange(part), data, fill_marked, [&](std::span<uint8_t> sector, SectorChecksum checksum) {
        const uint8_t* new_data =
            FindDirectWrite(part.extent, part.range.offset + (sector.data() - data.data()));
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

void ReplicaReader::CopyPart(Read& read, const Part& part, Buffer data) const {
  if (read.output.empty() && part.range == read.range &&
      part.valid_units == GetRangeMask(part.range, state_.layout.GetUnitSize())) {
    read.output = std::move(data);
    return;
  }
  uint8_t* output = read.GetOutput(part.range).data();
  ForEachValidRange(state_.layout, part.range, part.valid_units, [&](ByteRange range) {
    for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
      const uint64_t position = offset - part.range.offset;
      if (!read.IsOverridden(offset)) std::memcpy(output + position, data.data() + position, kSectorSize);
    }
  });
}

}  // namespace sidewinder
