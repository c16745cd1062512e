#include "tests/unit/store/replica_model.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "fmt/format.h"

namespace sidewinder {

ReplicaModel::WriteId ReplicaModel::StartWrite(ByteRange range, bool is_zeroes) {
  writes_.push_back({range, is_zeroes, true, true});
  for (uint64_t index = range.offset / kSectorSize; index < range.end() / kSectorSize; ++index) {
    sectors_[index].history.push_back(GetLastWriteId());
    ++sectors_[index].outstanding_count;
  }
  return GetLastWriteId();
}

void ReplicaModel::FillSector(WriteId write_id, uint64_t sector_index, uint8_t* output) const {
  std::array<uint64_t, kSectorSize / sizeof(uint64_t)> words;
  words.fill(writes_[write_id].is_zeroes ? 0 : replica_id_ << 48 | sector_index << 24 | write_id);
  std::memcpy(output, words.data(), kSectorSize);
}

Buffer ReplicaModel::CreateData(WriteId write_id) const {
  const ByteRange range = writes_[write_id].range;
  Buffer data = Buffer::Allocate(range.length);
  for (uint64_t offset = 0; offset < range.length; offset += kSectorSize) {
    FillSector(write_id, (range.offset + offset) / kSectorSize, data.data() + offset);
  }
  return data;
}

absl::Status ReplicaModel::FinishWrite(WriteId write_id, bool succeeded) {
  Write& write = writes_[write_id];
  write.is_outstanding = false;
  if (succeeded) last_acknowledged_id_ = std::max(last_acknowledged_id_, write_id);
  for (uint64_t index = write.range.offset / kSectorSize; index < write.range.end() / kSectorSize; ++index) {
    Sector& sector = sectors_[index];
    --sector.outstanding_count;
    if (!succeeded) continue;
    const auto position =
        std::find(sector.history.begin() + sector.oldest_index, sector.history.end(), write_id);
    if (position == sector.history.end()) {
      return absl::InternalError(
          fmt::format("write_id={} succeeded after a later overlapping write", write_id));
    }
    sector.oldest_index = position - sector.history.begin();
  }
  return absl::OkStatus();
}

ReplicaModel::PendingRead ReplicaModel::StartRead(ByteRange range) const {
  PendingRead read{range};
  for (uint64_t index = range.offset / kSectorSize; index < range.end() / kSectorSize; ++index) {
    const Sector& sector = sectors_[index];
    read.oldest_indexes.push_back(sector.oldest_index);
    read.quiet_history_sizes.push_back(sector.outstanding_count == 0 ? sector.history.size() : 0);
  }
  return read;
}

absl::Status ReplicaModel::FinishRead(const PendingRead& read, const Buffer& data) {
  if (data.size() != read.range.length) return absl::InternalError(fmt::format("wrong size={}", data.size()));
  for (size_t index = 0; index < read.oldest_indexes.size(); ++index) {
    const uint64_t sector_index = read.range.offset / kSectorSize + index;
    Sector& sector = sectors_[sector_index];
    const uint8_t* actual = data.data() + index * kSectorSize;
    const auto candidates = std::span(sector.history).subspan(read.oldest_indexes[index]);
    const auto match = std::ranges::find_if(candidates, [&](WriteId write_id) {
      std::array<uint8_t, kSectorSize> expected;
      FillSector(write_id, sector_index, expected.data());
      return std::memcmp(expected.data(), actual, kSectorSize) == 0;
    });
    if (match == candidates.end()) {
      return absl::InternalError(
          fmt::format("replica_id={} sector={} starts with {:02x}, expected write_id {}", replica_id_,
                      sector_index, fmt::join(actual, actual + 8, " "), fmt::join(candidates, " or ")));
    }
    // With no write outstanding, the value that was read is final.
    if (read.quiet_history_sizes[index] == sector.history.size() && candidates.size() > 1) {
      sector.oldest_index = sector.history.size();
      sector.history.push_back(WriteId{*match});
    }
  }
  return absl::OkStatus();
}

void ReplicaModel::ClearIntent(WriteId sequence) {
  for (WriteId write_id = 0; write_id <= std::max(sequence, last_id_before_mount_); ++write_id) {
    if (!writes_[write_id].is_outstanding) writes_[write_id].needs_intent = false;
  }
}

void ReplicaModel::Crash() {
  last_id_before_mount_ = GetLastWriteId();
  for (WriteId write_id = 0; write_id < writes_.size(); ++write_id) {
    if (writes_[write_id].is_outstanding) FinishWrite(write_id, false).IgnoreError();
  }
}

absl::Status ReplicaModel::CheckIntent(const std::vector<ByteRange>& ranges) const {
  return CheckCoverage(ranges, &Write::needs_intent, true, "intent");
}

absl::Status ReplicaModel::CheckAllocation(const std::vector<ByteRange>& ranges) const {
  return CheckCoverage(ranges, &Write::is_zeroes, false, "allocated");
}

// Checks that `ranges` contain each sector whose current write has `flag` equal to `value`.
absl::Status ReplicaModel::CheckCoverage(const std::vector<ByteRange>& ranges, bool Write::*flag, bool value,
                                         const char* name) const {
  auto range = ranges.begin();
  for (uint64_t index = 0; index < sectors_.size(); ++index) {
    while (range != ranges.end() && range->end() <= index * kSectorSize) ++range;
    const WriteId write_id = sectors_[index].history.back();
    if (writes_[write_id].*flag == value && (range == ranges.end() || range->offset > index * kSectorSize)) {
      return absl::InternalError(
          fmt::format("replica_id={} sector={} of write_id={} is outside the {} ranges", replica_id_, index,
                      write_id, name));
    }
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
