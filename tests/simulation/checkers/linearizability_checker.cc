#include "tests/simulation/checkers/linearizability_checker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <cstring>

namespace sidewinder {

namespace {

using OperationId = LinearizabilityChecker::OperationId;

// Returns 0 for zeroes.
OperationId GetWriteId(std::span<const uint8_t> sector) {
  OperationId write_id = 0;
  std::memcpy(&write_id, sector.data(), sizeof(write_id));
  return write_id;
}

// Omits repetitions.
std::string ListWriteIds(std::span<const uint8_t> data) {
  std::vector<OperationId> write_ids;
  for (; !data.empty(); data = data.subspan(kSectorSize)) write_ids.push_back(GetWriteId(data));
  return fmt::format("{}",
                     fmt::join(write_ids.begin(), std::unique(write_ids.begin(), write_ids.end()), ","));
}

}  // namespace

OperationId LinearizabilityChecker::StartWrite(ByteRange range) {
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
    Versions& versions = sectors_[offset];
    if (!versions.empty()) continue;
    versions.push_back({.first_finish_time = 0, .is_zero = true, .is_applied = true});
    for (const auto& [write_id, write] : writes_) {
      if (write.range.Overlaps({offset, kSectorSize}))
        versions.push_back({write_id, write_id, kNever, write.is_zero});
    }
  }
  return AddWrite({range, /*is_zero=*/false});
}

OperationId LinearizabilityChecker::StartWriteZeroes(ByteRange range) {
  return AddWrite({range, /*is_zero=*/true});
}

OperationId LinearizabilityChecker::AddWrite(Write write) {
  const OperationId write_id = ++time_;
  writes_.emplace(write_id, write);
  const auto end = sectors_.lower_bound(write.range.end());
  for (auto sector = sectors_.lower_bound(write.range.offset); sector != end; ++sector)
    sector->second.push_back({write_id, write_id, kNever, write.is_zero});
  return write_id;
}

Buffer LinearizabilityChecker::BuildWriteData(OperationId write_id) const {
  const ByteRange range = writes_.at(write_id).range;
  Buffer data = Buffer::Allocate(range.length);
  for (uint64_t position = 0; position < range.length; position += kSectorSize)
    FillSector(write_id, range.offset + position, data.data() + position);
  return data;
}

void LinearizabilityChecker::FillSector(OperationId write_id, uint64_t offset, uint8_t* output) const {
  std::array<uint64_t, kSectorSize / sizeof(uint64_t)> words;
  for (size_t index = 0; index < words.size(); ++index)
    words[index] = write_id * (1 + index * (salt_ + offset));
  std::memcpy(output, words.data(), kSectorSize);
}

void LinearizabilityChecker::FinishWrite(OperationId write_id, bool is_acknowledged) {
  const ByteRange range = writes_.extract(write_id).mapped().range;
  ++time_;
  const auto end = sectors_.lower_bound(range.end());
  for (auto sector = sectors_.lower_bound(range.offset); sector != end; ++sector) {
    Versions& versions = sector->second;
    const auto version = std::ranges::find(versions, write_id, &Version::write_id);
    if (version == versions.end()) continue;
    version->first_finish_time = std::min(version->first_finish_time, time_);
    version->is_applied |= is_acknowledged;
    PruneVersions(versions);
  }
}

OperationId LinearizabilityChecker::StartRead(ByteRange range) {
  reads_.emplace(++time_, range);
  return time_;
}

absl::Status LinearizabilityChecker::FinishRead(OperationId read_id, std::span<const uint8_t> data) {
  const ByteRange range = reads_.extract(read_id).mapped();
  ++time_;
  if (data.size() != range.length)
    return absl::DataLossError(
        fmt::format("read {} of length={} returned {} bytes", read_id, range.length, data.size()));
  if (spdlog::should_log(spdlog::level::debug))
    spdlog::debug("read {} returns writes {}", read_id, ListWriteIds(data));
  absl::Status status;
  for (uint64_t position = 0; position < range.length && status.ok(); position += kSectorSize)
    status = CheckSector(read_id, range.offset + position, data.subspan(position, kSectorSize));
  return status;
}

absl::Status LinearizabilityChecker::CheckSector(OperationId read_id, uint64_t offset,
                                                 std::span<const uint8_t> data) {
  const OperationId write_id = GetWriteId(data);
  std::array<uint8_t, kSectorSize> expected;
  FillSector(write_id, offset, expected.data());
  if (std::memcmp(data.data(), expected.data(), kSectorSize) != 0)
    return absl::DataLossError(
        fmt::format("read {} returned bytes that were never written at offset={}", read_id, offset));
  if (write_id == 0 && !sectors_.contains(offset)) return absl::OkStatus();

  Versions& versions = sectors_[offset];
  absl::InlinedVector<Version*, 2> candidates;
  for (Version& version : versions) {
    const bool has_same_data = write_id == 0 ? version.is_zero : version.write_id == write_id;
    if (has_same_data && FindSuccessor(versions, version, read_id) == nullptr) candidates.push_back(&version);
  }
  if (candidates.size() == 1) {
    Version& version = *candidates.front();
    version.last_start_time = std::max(version.last_start_time, read_id);
    version.first_finish_time = std::min(version.first_finish_time, time_);
    version.is_applied = true;
  }
  if (!candidates.empty()) return absl::OkStatus();

  return absl::DataLossError(fmt::format("read {} returned write {} at offset={}, expected write {}", read_id,
                                         write_id, offset,
                                         fmt::join(ListReadableIds(versions, read_id), " or ")));
}

std::vector<OperationId> LinearizabilityChecker::ListReadableIds(const Versions& versions, uint64_t time) {
  std::vector<OperationId> write_ids;
  for (const Version& version : versions) {
    if (FindSuccessor(versions, version, time) == nullptr)
      write_ids.push_back(version.is_zero ? 0 : version.write_id);
  }
  return write_ids;
}

absl::Status LinearizabilityChecker::IdentifySectors(uint64_t offset, std::span<const uint8_t> data,
                                                     Contents& contents) const {
  std::array<uint8_t, kSectorSize> expected;
  for (; !data.empty(); data = data.subspan(kSectorSize), offset += kSectorSize) {
    const OperationId write_id = GetWriteId(data);
    FillSector(write_id, offset, expected.data());
    if (std::memcmp(data.data(), expected.data(), kSectorSize) != 0)
      return absl::DataLossError(fmt::format("offset={} has bytes that were never written there", offset));
    if (write_id != 0) contents.write_ids[offset] = write_id;
  }
  return absl::OkStatus();
}

absl::Status LinearizabilityChecker::CheckAtomicRead(OperationId read_id, const Contents& contents) const {
  // The read took effect after the start of each write that it returned.
  uint64_t time = read_id;
  for (const auto& [offset, write_id] : contents.write_ids) {
    if (!sectors_.contains(offset))
      return absl::DataLossError(fmt::format("offset={} has the later write {}", offset, write_id));
    time = std::max(time, write_id);
  }
  for (const auto& [offset, versions] : sectors_) {
    const std::vector<OperationId> expected_ids = ListReadableIds(versions, time);
    if (std::ranges::count(expected_ids, contents.GetWriteId(offset)) == 0 &&
        !contents.damaged_ranges.Overlaps({offset, kSectorSize})) {
      return absl::DataLossError(fmt::format("offset={} has write {}, expected write {} at time={}", offset,
                                             contents.GetWriteId(offset), fmt::join(expected_ids, " or "),
                                             time));
    }
  }
  return absl::OkStatus();
}

void LinearizabilityChecker::ReplaceContents(const Contents& contents) {
  ++time_;
  for (auto& [offset, versions] : sectors_) {
    const OperationId write_id = contents.GetWriteId(offset);
    versions = {{write_id, time_, time_, /*is_zero=*/write_id == 0, /*is_applied=*/true}};
  }
}

absl::Status CompareContents(const LinearizabilityChecker::Contents& first,
                             const LinearizabilityChecker::Contents& second) {
  for (const auto& [contents, other] : {std::pair(&first, &second), std::pair(&second, &first)}) {
    for (const auto& [offset, write_id] : contents->write_ids) {
      if (other->GetWriteId(offset) == write_id || other->damaged_ranges.Overlaps({offset, kSectorSize}))
        continue;
      return absl::DataLossError(fmt::format("offset={} has write {} in one copy, and write {} in another",
                                             offset, write_id, other->GetWriteId(offset)));
    }
  }
  return absl::OkStatus();
}

const LinearizabilityChecker::Version* LinearizabilityChecker::FindSuccessor(const Versions& versions,
                                                                             const Version& version,
                                                                             uint64_t time) {
  for (const Version& other : versions) {
    if (&other != &version && other.is_applied && version.first_finish_time < other.last_start_time &&
        other.first_finish_time < time)
      return &other;
  }
  return nullptr;
}

void LinearizabilityChecker::PruneVersions(Versions& versions) const {
  const uint64_t oldest_read_time = reads_.empty() ? time_ + 1 : reads_.begin()->first;
  Versions readable;
  for (const Version& version : versions) {
    if (version.first_finish_time >= oldest_read_time ||
        FindSuccessor(versions, version, oldest_read_time) == nullptr)
      readable.push_back(version);
  }
  versions = std::move(readable);
}

std::vector<ByteRange> LinearizabilityChecker::ListWrittenRanges() const {
  std::vector<ByteRange> ranges;
  for (const auto& [offset, versions] : sectors_) {
    if (ranges.empty() || ranges.back().end() != offset) ranges.push_back({offset, 0});
    ranges.back().length += kSectorSize;
  }
  return ranges;
}

}  // namespace sidewinder
