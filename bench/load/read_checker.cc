#include "bench/load/read_checker.h"

#include <algorithm>
#include <bit>
#include <istream>
#include <ostream>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace sidewinder {
namespace {

constexpr size_t kSectorsPerBlock = kBlockSize / kSectorSize;
constexpr auto kGetWriteId = [](const auto& version) -> WriteId { return version.write_id; };

auto FindVersionsOfWrite(auto& versions, WriteId write_id) {
  const auto first = std::ranges::lower_bound(versions, write_id, {}, kGetWriteId);
  return std::span(first,
                   std::ranges::find_if(
                       first, versions.end(), [&](WriteId other) { return other != write_id; }, kGetWriteId));
}

void EraseEmptyVersions(auto& versions) {
  versions.erase(std::remove_if(versions.begin(), versions.end(),
                                [](const auto& version) { return version.sectors == 0; }),
                 versions.end());
}

}  // namespace

void ReadChecker::VisitBlocks(ByteRange range, auto visit) {
  std::vector<Versions>* chunk = nullptr;
  for (uint64_t offset = AlignDown(range.offset, kBlockSize); offset < range.end(); offset += kBlockSize) {
    if (chunk == nullptr || offset % kChunkSize == 0) {
      chunk = &chunks_[AlignDown(offset, kChunkSize)];
      if (chunk->empty()) chunk->assign(kChunkSize / kBlockSize, {Version{}});
    }
    const ByteRange part = range.Intersect({offset, kBlockSize});
    const SectorMask sectors = ((1U << part.length / kSectorSize) - 1)
                               << (part.offset - offset) / kSectorSize;
    visit((*chunk)[offset % kChunkSize / kBlockSize], sectors, offset);
  }
}

WriteId ReadChecker::BeginWrite(ByteRange range, bool is_zeroing, MonotonicTime now) {
  ++last_write_id_;
  ++current_time_;
  VisitBlocks(range, [&](Versions& versions, SectorMask sectors, uint64_t) {
    // Pruning only a full vector, and leaving half of it free, takes constant time per write.
    if (versions.size() == versions.capacity()) {
      PruneVersions(versions);
      if (versions.size() == 1 || 4 * versions.size() < versions.capacity()) versions.shrink_to_fit();
      versions.reserve(2 * versions.size());
    }
    versions.push_back({last_write_id_, is_zeroing, sectors, current_time_, kNever, now + kBlockedWriteAge});
  });
  return last_write_id_;
}

void ReadChecker::EndWrite(ByteRange range, WriteId write_id, MonotonicTime now) {
  ++current_time_;
  VisitBlocks(range, [&](Versions& versions, SectorMask, uint64_t) {
    for (Version& version : FindVersionsOfWrite(versions, write_id)) {
      version.first_end_time = std::min(version.first_end_time, current_time_);
      if (now <= version.blocked_time) version.blocked_time = MonotonicTime::max();
    }
  });
}

ReadChecker::Timestamp ReadChecker::BeginRead() {
  read_begin_times_.insert(read_begin_times_.end(), ++current_time_);
  return current_time_;
}

void ReadChecker::CancelRead(Timestamp begin_time) { read_begin_times_.erase(begin_time); }

ReadCheckResult ReadChecker::EndRead(Timestamp begin_time, ByteRange range,
                                     std::span<const SectorValue> values, MonotonicTime now) {
  ++current_time_;
  ReadCheckResult result;
  VisitBlocks(range, [&](Versions& versions, SectorMask sectors, uint64_t block_offset) {
    result.overlaps_blocked_write =
        result.overlaps_blocked_write || std::ranges::any_of(versions, [&](const Version& version) {
          return version.first_end_time > begin_time && now > version.blocked_time &&
                 (version.sectors & sectors) != 0;
        });
    const auto get_index = [&](unsigned bit) {
      return (block_offset + bit * kSectorSize - range.offset) / kSectorSize;
    };
    const unsigned end_bit = std::bit_width(sectors);
    for (unsigned bit = std::countr_zero(sectors); bit < end_bit;) {
      const SectorValue value = values[get_index(bit)];
      SectorMask equal_sectors = 0;
      for (; bit < end_bit && values[get_index(bit)] == value; ++bit) equal_sectors |= 1U << bit;
      const SectorMask wrong_sectors = RecordValue(versions, equal_sectors, value, begin_time);
      if (wrong_sectors == 0 || result.wrong_sector_index) continue;
      const unsigned wrong_bit = std::countr_zero(wrong_sectors);
      result.wrong_sector_index = get_index(wrong_bit);
      result.allowed_values = DescribeReadableValues(versions, 1U << wrong_bit, begin_time);
    }
  });
  CancelRead(begin_time);
  return result;
}

auto ReadChecker::GetReadableSectors(const Versions& versions, const Version& version, SectorMask sectors,
                                     Timestamp begin_time) -> SectorMask {
  const Timestamp last_begin_time = std::max(version.last_begin_time, begin_time);
  sectors &= version.sectors;
  for (const Version& other : versions) {
    if (sectors == 0) break;
    if (other.first_end_time < last_begin_time && version.first_end_time < other.last_begin_time &&
        &other != &version) {
      sectors &= ~other.sectors;
    }
  }
  return sectors;
}

std::string ReadChecker::DescribeReadableValues(const Versions& versions, SectorMask sector,
                                                Timestamp begin_time) {
  std::vector<std::string> descriptions;
  for (const Version& version : versions) {
    if (GetReadableSectors(versions, version, sector, begin_time) == 0) continue;
    descriptions.push_back(
        absl::StrCat("write ", kGetWriteId(version), version.is_zeroing ? " (zeroes)" : ""));
  }
  return absl::StrJoin(descriptions, " or ");
}

auto ReadChecker::RecordValue(Versions& versions, SectorMask sectors, SectorValue value,
                              Timestamp begin_time) const -> SectorMask {
  std::span<Version> candidates = versions;
  if (value != kZeroValue) candidates = FindVersionsOfWrite(versions, value);
  absl::InlinedVector<std::pair<size_t, SectorMask>, kSectorsPerBlock> sources;  // Indexes into `versions`.
  SectorMask explained_sectors = 0;
  SectorMask ambiguous_sectors = 0;
  for (const Version& version : candidates) {
    if (version.value() != value) continue;
    const SectorMask readable =
        GetReadableSectors(versions, version, sectors & ~ambiguous_sectors, begin_time);
    if ((readable & ~explained_sectors) != 0) sources.emplace_back(&version - versions.data(), readable);
    ambiguous_sectors |= explained_sectors & readable;
    explained_sectors |= readable;
  }
  // In reverse, because an insertion changes the later indexes.
  for (auto entry = sources.rbegin(); entry != sources.rend(); ++entry) {
    Version& source = versions[entry->first];
    Version updated = source;
    updated.last_begin_time = std::max(source.last_begin_time, begin_time);
    updated.first_end_time = std::min(source.first_end_time, current_time_);
    updated.sectors = entry->second & ~ambiguous_sectors;
    if (updated.sectors == source.sectors) {
      source = updated;
    } else if (updated.sectors != 0) {
      source.sectors &= ~updated.sectors;  // The other sectors have a different history from here on.
      versions.insert(&source, updated);
    }
  }
  return sectors & ~explained_sectors;
}

// No read can return a version that precedes one which ended before every outstanding read began. Whatever
// preceded the former also precedes the latter, so no constraint is lost.
void ReadChecker::PruneVersions(Versions& versions) const {
  const Timestamp oldest_read_time = read_begin_times_.empty() ? kNever : *read_begin_times_.begin();
  for (SectorMask remaining_sectors = UINT8_MAX; remaining_sectors != 0;) {
    const Version* successor = nullptr;
    for (const Version& version : versions) {
      if (version.first_end_time >= oldest_read_time || (version.sectors & remaining_sectors) == 0) continue;
      if (successor == nullptr || version.last_begin_time > successor->last_begin_time) successor = &version;
    }
    if (successor == nullptr) break;
    const SectorMask sectors = successor->sectors & remaining_sectors;
    for (Version& version : versions) {
      if (&version != successor && version.first_end_time < successor->last_begin_time)
        version.sectors &= ~sectors;
    }
    remaining_sectors &= ~sectors;
  }
  EraseEmptyVersions(versions);
}

void ReadChecker::VisitExtents(absl::FunctionRef<void(ByteRange, const Versions&)> visit) const {
  std::vector<uint64_t> chunk_offsets;
  for (const auto& [offset, chunk] : chunks_) chunk_offsets.push_back(offset);
  std::ranges::sort(chunk_offsets);
  ByteRange extent;
  Versions extent_versions;
  const auto extend_to = [&](uint64_t end_offset, const Versions& versions) {
    if (end_offset == extent.end()) return;
    if (versions != extent_versions) {
      if (extent.length > 0) visit(extent, extent_versions);
      extent = {extent.end(), 0};
      extent_versions = versions;
    }
    extent.length = end_offset - extent.offset;
  };
  for (const uint64_t chunk_offset : chunk_offsets) {
    extend_to(chunk_offset, {Version{}});
    for (Versions versions : chunks_.at(chunk_offset)) {
      PruneVersions(versions);
      for (unsigned bit = 0; bit < kSectorsPerBlock; ++bit) {
        Versions sector_versions;
        for (const Version& version : versions) {
          if ((version.sectors >> bit & 1) != 0) sector_versions.emplace_back(version).sectors = UINT8_MAX;
        }
        extend_to(extent.end() + kSectorSize, sector_versions);
      }
    }
  }
  extend_to(UINT64_MAX, {Version{}});
  visit(extent, extent_versions);
}

std::vector<ByteRange> ReadChecker::ListWrittenRanges() const {
  std::vector<ByteRange> ranges;
  VisitExtents([&](ByteRange extent, const Versions& versions) {
    if (versions.back().write_id == 0) return;
    if (ranges.empty() || ranges.back().end() != extent.offset) ranges.push_back({extent.offset, 0});
    ranges.back().length += extent.length;
  });
  return ranges;
}

void ReadChecker::Serialize(std::ostream& output) const {
  output << current_time_ << ' ' << last_write_id_ << '\n';
  VisitExtents([&](ByteRange extent, const Versions& versions) {
    output << extent.end() << ' ' << versions.size();
    for (const Version& version : versions) {
      output << ' ' << version.write_id << ' ' << version.value() << ' ' << version.last_begin_time << ' '
             << version.first_end_time;
    }
    output << '\n';
  });
}

void ReadChecker::Deserialize(std::istream& input) {
  input >> current_time_ >> last_write_id_;
  chunks_.clear();
  for (uint64_t offset = 0, end_offset = 0; input && offset != UINT64_MAX; offset = end_offset) {
    size_t version_count = 0;
    input >> end_offset >> version_count;
    Versions extent_versions;
    while (input && extent_versions.size() < version_count) {
      WriteId write_id = 0;
      SectorValue value = 0;
      Version& version = extent_versions.emplace_back();
      input >> write_id >> value >> version.last_begin_time >> version.first_end_time;
      version.write_id = write_id;
      version.is_zeroing = value == kZeroValue;
    }
    if (!input || end_offset <= offset || version_count == 0) return input.setstate(std::ios::failbit);
    if (extent_versions.back().write_id == 0) continue;
    const ByteRange extent{offset, end_offset - offset};
    if (!extent.FitsIn(kMaxVolumeSize) || !extent.IsAligned(kSectorSize))
      return input.setstate(std::ios::failbit);
    VisitBlocks(extent, [&](Versions& versions, SectorMask sectors, uint64_t) {
      for (Version& version : versions) version.sectors &= ~sectors;
      EraseEmptyVersions(versions);
      for (Version version : extent_versions) {
        version.sectors = sectors;
        versions.insert(std::ranges::upper_bound(versions, kGetWriteId(version), {}, kGetWriteId), version);
      }
    });
  }
}

}  // namespace sidewinder
