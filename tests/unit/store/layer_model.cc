#include "tests/unit/store/layer_model.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "fmt/format.h"
#include "store/checksum.h"

namespace sidewinder {
namespace {

constexpr uint64_t kModelSectorTag = 0x1a7e;

using SectorWords = std::array<uint64_t, kSectorSize / sizeof(uint64_t)>;

SectorWords CreateModelSector(LayerModel::WriteId write_id, uint64_t offset) {
  SectorWords words;
  words.fill(LayerModel::IsDiscard(write_id) ? 0
                                             : kModelSectorTag << 48 | offset / kSectorSize << 24 | write_id);
  return words;
}

}  // namespace

Buffer LayerModel::CreateData(WriteId write_id, ByteRange range) {
  Buffer data = Buffer::Allocate(range.length);
  for (uint64_t position = 0; position < range.length; position += kSectorSize)
    StoreValue(data.span(), position, CreateModelSector(write_id, range.offset + position));
  return data;
}

std::optional<uint64_t> LayerModel::DecodeOffset(std::span<const uint8_t> sector) {
  const auto word = LoadValue<uint64_t>(sector, 0);
  if (word >> 48 != kModelSectorTag) return std::nullopt;
  return (word >> 24 & 0xffffff) * kSectorSize;
}

void LayerModel::StartWrite(WriteId write_id, ByteRange range) {
  const Write write{write_id, range.Intersect(window_)};
  writes_.push_back(write);
  outstanding_writes_.push_back(write);
  for (size_t index = GetIndex(write.range.offset); index < GetIndex(write.range.end()); ++index)
    sectors_[index].candidates.push_back(write_id);
}

void LayerModel::FinishWrite(WriteId write_id, const absl::Status& status) {
  const auto write = std::ranges::find(outstanding_writes_, write_id, &Write::write_id);
  if (write == outstanding_writes_.end()) return;
  for (size_t index = GetIndex(write->range.offset); index < GetIndex(write->range.end()); ++index) {
    auto& candidates = sectors_[index].candidates;
    auto* const position = std::ranges::find(candidates, write_id);
    if (position == candidates.end()) continue;
    if (status.ok()) candidates.erase(candidates.begin(), position);
    if (absl::IsResourceExhausted(status)) candidates.erase(position);
  }
  outstanding_writes_.erase(write);
}

LayerModel::PendingRead LayerModel::StartRead(ByteRange range) const {
  PendingRead read{range, {}, std::vector<bool>(range.length / kSectorSize, true), writes_.size()};
  for (size_t index = GetIndex(range.offset); index < GetIndex(range.end()); ++index)
    read.candidates.push_back(sectors_[index].candidates);
  for (const Write& write : outstanding_writes_) {
    if (!write.range.Overlaps(range)) continue;
    const ByteRange overlap = write.range.Intersect(range);
    std::fill_n(read.is_quiet.begin() + (overlap.offset - range.offset) / kSectorSize,
                overlap.length / kSectorSize, false);
  }
  return read;
}

absl::Status LayerModel::FinishRead(const PendingRead& read, const Buffer& data) {
  for (size_t index = 0; index < read.candidates.size(); ++index) {
    const uint64_t offset = read.range.offset + index * kSectorSize;
    absl::InlinedVector<WriteId, 2> candidates = read.candidates[index];
    for (const Write& write : std::span(writes_).subspan(read.write_count)) {
      if (write.range.Overlaps({offset, 1})) candidates.push_back(write.write_id);
    }
    const auto words = LoadValue<SectorWords>(data.span(), index * kSectorSize);
    const auto* const match = std::ranges::find_if(
        candidates, [&](WriteId write_id) { return CreateModelSector(write_id, offset) == words; });
    if (match == candidates.end()) {
      return absl::InternalError(
          fmt::format("offset={:#x} has word={:#x} of write_id={}, expected write_id {}", offset, words[0],
                      words[0] & 0xffffff, fmt::join(candidates, " or ")));
    }
    if (read.is_quiet[index] && candidates.size() == read.candidates[index].size())
      sectors_[GetIndex(offset)].candidates = {*match};
  }
  return absl::OkStatus();
}

Buffer LayerModel::CreateContents(ByteRange range) const {
  Buffer data = Buffer::Allocate(range.length);
  for (uint64_t offset = range.offset; offset < range.end(); offset += kSectorSize) {
    StoreValue(data.span(), offset - range.offset,
               CreateModelSector(sectors_[GetIndex(offset)].candidates.back(), offset));
  }
  return data;
}

bool LayerModel::IsSettled(ByteRange range) const {
  return std::ranges::all_of(std::span(sectors_).subspan(GetIndex(range.offset), range.length / kSectorSize),
                             [](const Sector& sector) { return sector.candidates.size() == 1; });
}

RangeSet LayerModel::FindDifferences(const LayerModel& other) const {
  RangeSet differences;
  for (size_t index = 0; index < sectors_.size(); ++index) {
    const auto& own = sectors_[index].candidates;
    const auto& others = other.sectors_[index].candidates;
    if (own.size() == 1 && others.size() == 1 && own != others &&
        !(IsDiscard(own[0]) && IsDiscard(others[0])))
      differences.Add({window_.offset + index * kSectorSize, kSectorSize});
  }
  return differences;
}

}  // namespace sidewinder
