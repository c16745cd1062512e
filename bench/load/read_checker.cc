#include "bench/load/read_checker.h"

#include <istream>
#include <ostream>

#include "absl/strings/str_cat.h"
#include "absl/strings/str_join.h"

namespace sidewinder {

WriteId ReadChecker::BeginWrite(ByteRange range, bool is_zeroing, MonotonicTime now) {
  const WriteId write_id = ++last_write_id_;
  const Version version{write_id, is_zeroing ? kZeroValue : write_id, ++current_time_, kNever,
                        now + kBlockedWriteAge};
  for (auto extent = IsolateRange(range); extent->first < range.end(); ++extent) {
    extent->second->versions.push_back(version);
  }
  return write_id;
}

void ReadChecker::EndWrite(ByteRange range, WriteId write_id, MonotonicTime now) {
  ++current_time_;
  for (auto extent = extents_.lower_bound(range.offset); extent->first < range.end(); ++extent) {
    for (Version& version : extent->second->versions) {
      if (version.write_id != write_id) continue;
      version.first_end_time = std::min(version.first_end_time, current_time_);
      if (now <= version.blocked_time) version.blocked_time = MonotonicTime::max();
    }
  }
}

ReadChecker::Timestamp ReadChecker::BeginRead() {
  read_begin_times_.insert(++current_time_);
  return current_time_;
}

void ReadChecker::CancelRead(Timestamp begin_time) { read_begin_times_.erase(begin_time); }

ReadVerdict ReadChecker::EndRead(Timestamp begin_time, ByteRange range, std::span<const SectorValue> values,
                                 MonotonicTime now) {
  ++current_time_;
  ReadVerdict verdict;
  for (auto extent = IsolateRange(range); extent->first < range.end(); ++extent) {
    // Sectors that returned different values have different histories from here on.
    const size_t first_index = (extent->first - range.offset) / kSectorSize;
    const size_t end_index = (extent->second->end_offset - range.offset) / kSectorSize;
    size_t index = first_index + 1;
    while (index < end_index && values[index] == values[first_index]) ++index;
    if (index < end_index) extent = std::prev(SplitExtent(extent, range.offset + index * kSectorSize));

    Versions& versions = extent->second->versions;
    for (const Version& version : versions)
      verdict.overlaps_blocked_write |= version.first_end_time > begin_time && now > version.blocked_time;
    if (!RecordValue(versions, values[first_index], begin_time) && !verdict.wrong_sector_index) {
      verdict.wrong_sector_index = first_index;
      verdict.allowed_values = DescribeReadableValues(versions, begin_time);
    }
  }
  CancelRead(begin_time);
  return verdict;
}

bool ReadChecker::IsReadable(const Versions& versions, const Version& version, Timestamp begin_time) {
  const Timestamp last_begin_time = std::max(version.last_begin_time, begin_time);
  return std::none_of(versions.begin(), versions.end(), [&](const Version& other) {
    return &other != &version && other.first_end_time < last_begin_time &&
           version.first_end_time < other.last_begin_time;
  });
}

std::string ReadChecker::DescribeReadableValues(const Versions& versions, Timestamp begin_time) {
  std::vector<std::string> descriptions;
  for (const Version& version : versions) {
    if (!IsReadable(versions, version, begin_time)) continue;
    descriptions.push_back(
        absl::StrCat("write ", version.write_id, version.value == kZeroValue ? " (zeroes)" : ""));
  }
  return absl::StrJoin(descriptions, " or ");
}

bool ReadChecker::RecordValue(Versions& versions, SectorValue value, Timestamp begin_time) const {
  Version* source = nullptr;
  for (Version& version : versions) {
    if (version.value != value || !IsReadable(versions, version, begin_time)) continue;
    if (source != nullptr) return true;
    source = &version;
  }
  if (source == nullptr) return false;
  source->last_begin_time = std::max(source->last_begin_time, begin_time);
  source->first_end_time = std::min(source->first_end_time, current_time_);
  return true;
}

// No read can return a version that precedes one which ended before every outstanding read began.
void ReadChecker::PruneVersions(Versions& versions) const {
  if (versions.size() == 1) return;
  const Timestamp oldest_read_time = read_begin_times_.empty() ? kNever : *read_begin_times_.begin();
  Version* successor = nullptr;
  for (Version& version : versions) {
    if (version.first_end_time >= oldest_read_time) continue;
    if (successor == nullptr || version.last_begin_time > successor->last_begin_time) successor = &version;
  }
  if (successor == nullptr) return;
  const auto is_obsolete = [newer = *successor](const Version& version) {
    return version.write_id != newer.write_id && version.first_end_time < newer.last_begin_time;
  };
  // Whatever preceded an obsolete version also precedes its successor.
  for (const Version& version : versions) {
    if (!is_obsolete(version)) continue;
    successor->last_begin_time = std::max(successor->last_begin_time, version.last_begin_time);
  }
  versions.erase(std::remove_if(versions.begin(), versions.end(), is_obsolete), versions.end());
}

auto ReadChecker::SplitExtent(ExtentMap::iterator extent, uint64_t offset) -> ExtentMap::iterator {
  if (extent->first == offset) return extent;
  ExtentPointer upper_part = extent->second;
  extent->second->end_offset = offset;
  return extents_.emplace_hint(std::next(extent), offset, std::move(upper_part));
}

auto ReadChecker::IsolateRange(ByteRange range) -> ExtentMap::iterator {
  auto extent = SplitExtent(std::prev(extents_.upper_bound(range.offset)), range.offset);
  Extent* previous = nullptr;
  std::ptrdiff_t extent_count = 0;
  while (extent->first < range.end()) {
    Extent& current = *extent->second;
    if (current.end_offset > range.end()) extent = std::prev(SplitExtent(extent, range.end()));
    PruneVersions(current.versions);
    if (previous != nullptr && previous->versions.size() == 1 && current.versions.size() == 1 &&
        previous->versions[0].write_id == current.versions[0].write_id) {
      previous->end_offset = current.end_offset;
      extent = extents_.erase(extent);
    } else {
      previous = &current;
      ++extent;
      ++extent_count;
    }
  }
  return std::prev(extent, extent_count);
}

std::vector<ByteRange> ReadChecker::ListWrittenRanges() const {
  std::vector<ByteRange> ranges;
  for (const auto& [offset, extent] : extents_) {
    if (extent->versions.back().write_id == 0) continue;
    if (ranges.empty() || ranges.back().end() != offset) ranges.push_back({offset, 0});
    ranges.back().length += extent->end_offset - offset;
  }
  return ranges;
}

void ReadChecker::Serialize(std::ostream& output) const {
  output << current_time_ << ' ' << last_write_id_ << '\n';
  for (const auto& [offset, extent] : extents_) {
    output << extent->end_offset << ' ' << extent->versions.size();
    for (const Version& version : extent->versions) {
      output << ' ' << version.write_id << ' ' << version.value << ' ' << version.last_begin_time << ' '
             << version.first_end_time;
    }
    output << '\n';
  }
}

void ReadChecker::Deserialize(std::istream& input) {
  input >> current_time_ >> last_write_id_;
  extents_.clear();
  for (uint64_t offset = 0; input && offset != UINT64_MAX;) {
    Extent& extent = *extents_.emplace(offset, Extent{.versions = {}}).first->second;
    size_t version_count = 0;
    input >> extent.end_offset >> version_count;
    if (extent.end_offset <= offset || version_count == 0) input.setstate(std::ios::failbit);
    while (input && extent.versions.size() < version_count) {
      Version& version = extent.versions.emplace_back();
      input >> version.write_id >> version.value >> version.last_begin_time >> version.first_end_time;
    }
    offset = extent.end_offset;
  }
}

}  // namespace sidewinder
