#include "store/journal_format.h"

#include "fmt/core.h"
#include "store/checksum.h"
#include "store/ranges.h"
#include "store/store.h"

namespace sidewinder {
namespace {

constexpr size_t kMarkerSize = kChecksumSize + sizeof(uint64_t);

constexpr size_t GetRecordOffset(size_t index) { return sizeof(BatchHeader) + index * sizeof(JournalRecord); }

BatchSize GetBatchSize(std::span<const JournalEntry> entries) {
  BatchSize size;
  for (const JournalEntry& entry : entries) size.AddRecord(entry.record);
  return size;
}

// `bytes` are part of the segment's.
bool IsUnreadable(const SegmentImage& segment, std::span<const uint8_t> bytes) {
  return segment.unreadable_ranges.Overlaps(
      {static_cast<uint64_t>(bytes.data() - segment.bytes.data()), bytes.size()});
}

bool IsValidDataRecord(const StoreLayout& layout, const JournalRecord& record) {
  const ByteRange range = record.range;
  if (range.length == 0 || !range.FitsIn(kMaxVolumeSize) || record.intent_unit_count == 0 ||
      !record.GetIntentRange().FitsIn(kMaxVolumeSize) ||
      !range.IsAligned(record.IsDirect() ? kBlockSize : kSectorSize)) {
    return false;
  }
  if (!record.NamesExtent()) return true;
  if (record.extent >= layout.extent_count) return false;
  if (!record.HasExtent()) {
    const uint64_t size =
        layout.extent_size * (record.type == RecordType::kSetZeroBits ? kUnitsPerExtent : 1);
    return range.offset % size + range.length <= size;
  }
  if (record.type == RecordType::kRelocation) {
    return range.offset % layout.extent_size == 0 && range.length == layout.extent_size &&
           range.length <= kMaxRelocationSize;
  }
  return (record.type != RecordType::kStagedWrite || record.operand < layout.extent_count) &&
         range.offset % kMinExtentSize + range.length <= kMinExtentSize;
}

bool IsValidRecord(const StoreLayout& layout, const JournalRecord& record) {
  if (std::max(record.layer_number, record.replica_number) > kMaxLayerNumber) return false;
  switch (record.type) {
    case RecordType::kWrite:
    case RecordType::kDirectWrite:
    case RecordType::kRelocation:
    case RecordType::kStagedWrite:
    case RecordType::kWriteZeroes:
    case RecordType::kWriteZeroMarkers:
    case RecordType::kSetZeroBits:
    case RecordType::kAdoptExtent:
      return IsValidDataRecord(layout, record);
    case RecordType::kCreateReplica:
    case RecordType::kSetMetadata:
    case RecordType::kSeal:
    case RecordType::kSetLayer:
      return record.replica_number != 0 && record.range.length <= Store::kMaxMetadataSize;
    case RecordType::kConfirm:
    case RecordType::kDeleteReplica:
    case RecordType::kRemoveLayer:
      return true;
  }
  return false;
}

// These two take the entries of a batch, and add the rest of it to their records.
// They return the size of the batch, or nothing if it is torn.
std::optional<uint64_t> DecodeFormat1Payloads(const Buffer& bytes, uint64_t seed,
                                              std::vector<JournalEntry>& entries) {
  uint64_t offset = kBlockSize;
  uint64_t checksum = seed;
  for (JournalEntry& entry : entries) {
    const uint64_t size = entry.record.GetPayloadSize();
    if (size == 0) continue;
    if (offset + size > bytes.size()) return std::nullopt;
    entry.payload = bytes.Slice(offset, size);
    entry.checksums = ComputeSectorChecksums(entry.GetSectors());
    checksum = ComputeChecksum(entry.payload.span(), checksum);
    offset += size;
  }
  if (checksum != LoadValue<BatchHeader>(bytes.span(), 0).payload_checksum) return std::nullopt;
  return offset;
}

std::optional<uint64_t> DecodePayloads(const Buffer& bytes, uint64_t seed, const SegmentImage& segment,
                                       const Poison& poison, std::vector<JournalEntry>& entries) {
  const BatchSize size = GetBatchSize(entries);
  size_t checksum_count = 0;
  for (const JournalEntry& entry : entries) checksum_count += entry.record.GetChecksumCount();
  if (size.GetTotalSize() > bytes.size()) return std::nullopt;
  const auto checksum_bytes =
      bytes.span().subspan(GetRecordOffset(entries.size()), checksum_count * sizeof(SectorChecksum));
  if (ComputeChecksum(checksum_bytes, seed) != LoadValue<BatchHeader>(bytes.span(), 0).payload_checksum)
    return std::nullopt;
  const auto* checksums = reinterpret_cast<const SectorChecksum*>(checksum_bytes.data());
  uint64_t offset = size.GetPayloadOffset();
  for (JournalEntry& entry : entries) {
    entry.checksums.assign(checksums, checksums + entry.record.GetChecksumCount());
    checksums += entry.checksums.size();
    if (entry.record.GetPayloadSize() == 0) continue;
    entry.payload = bytes.Slice(offset, entry.record.GetPayloadSize());
    offset += entry.payload.size();
    ForEachMismatchedSector(entry.GetSectors(), entry.checksums, [&](std::span<uint8_t> sector) {
      poison.FillSectors(sector);
      entry.has_poisoned_payload = true;
      entry.damage = std::max(entry.damage, IsUnreadable(segment, sector) ? PayloadDamage::kUnreadable
                                                                          : PayloadDamage::kMismatch);
    });
  }
  return offset;
}

// Decodes the batch at `offset`, if there is one. Returns its size, or 0.
absl::StatusOr<uint64_t> DecodeBatch(const StoreLayout& layout, const SegmentImage& segment, uint64_t offset,
                                     const Poison& poison, JournalContents& contents) {
  const Buffer bytes = segment.bytes.Slice(offset, segment.bytes.size() - offset);
  const uint64_t seed = segment.seed + offset;
  if (DecodeBatchEpoch(bytes, seed) != segment.epoch) return 0;
  const auto header = LoadValue<BatchHeader>(bytes.span(), 0);
  std::vector<JournalEntry> entries;
  for (size_t index = 0; index < header.record_count; ++index) {
    auto record = LoadValue<JournalRecord>(bytes.span(), GetRecordOffset(index));
    if (record.ChangesData() && record.layer_number == 0) record.layer_number = record.replica_number;
    if (!IsValidRecord(layout, record)) {
      return absl::DataLossError(
          fmt::format("the journal record with sequence={} is invalid", record.sequence));
    }
    entries.push_back({record});
  }
  contents.durable_sequence = std::max(contents.durable_sequence, header.durable_sequence);
  const std::optional<uint64_t> batch_size = header.magic == BatchHeader::kMagic
                                                 ? DecodePayloads(bytes, seed, segment, poison, entries)
                                                 : DecodeFormat1Payloads(bytes, seed, entries);
  if (!batch_size) {
    contents.has_unreadable_header |=
        segment.unreadable_ranges.Overlaps({offset, GetBatchSize(entries).GetTotalSize()});
    return 0;
  }
  std::ranges::move(entries, std::back_inserter(contents.entries));
  return *batch_size;
}

}  // namespace

uint64_t JournalRecord::GetPayloadSize() const {
  if (type == RecordType::kWrite) return AlignOutward(range, kBlockSize).length;
  const bool has_metadata = type == RecordType::kCreateReplica || type == RecordType::kSetMetadata ||
                            type == RecordType::kSeal || type == RecordType::kSetLayer;
  return has_metadata ? kBlockSize : 0;
}

void JournalRecord::AddIntentRange(ByteRange intent_range) {
  const ByteRange previous = intent_unit_count == 0 ? intent_range : GetIntentRange();
  intent_first_unit = std::min(previous.offset, intent_range.offset) / kIntentUnitSize;
  intent_unit_count = std::max(previous.end(), intent_range.end()) / kIntentUnitSize - intent_first_unit;
}

Buffer PadToBlocks(Buffer data, ByteRange range) {
  if (range.IsAligned(kBlockSize) && reinterpret_cast<uintptr_t>(data.data()) % kBlockSize == 0) return data;
  Buffer blocks = Buffer::Allocate(AlignOutward(range, kBlockSize).length);
  uint8_t* const data_start = std::fill_n(blocks.data(), range.offset % kBlockSize, 0);
  std::fill(std::copy_n(data.data(), data.size(), data_start), blocks.data() + blocks.size(), 0);
  return blocks;
}

BufferList EncodeBatch(std::span<const JournalEntry> entries, uint64_t epoch, uint64_t durable_sequence,
                       uint64_t seed) {
  const BatchSize size = GetBatchSize(entries);
  BufferList buffers;
  buffers.reserve(entries.size() + 1);
  const std::span<uint8_t> bytes =
      buffers.emplace_back(Buffer::AllocateZeroed(size.GetPayloadOffset())).span();
  BatchHeader header{.epoch = epoch, .durable_sequence = durable_sequence};
  uint8_t* const checksums_start = bytes.data() + GetRecordOffset(entries.size());
  uint8_t* checksums_end = checksums_start;
  for (const JournalEntry& entry : entries) {
    SW_CHECK(entry.checksums.size() == entry.record.GetChecksumCount());
    StoreValue(bytes, GetRecordOffset(header.record_count++), entry.record);
    checksums_end = std::copy_n(reinterpret_cast<const uint8_t*>(entry.checksums.data()),
                                entry.checksums.size() * sizeof(SectorChecksum), checksums_end);
    if (entry.record.GetPayloadSize() > 0) buffers.push_back(entry.payload);
  }
  header.payload_checksum = ComputeChecksum({checksums_start, checksums_end}, seed);
  StoreValue(bytes, 0, header);
  StoreChecksum(bytes.first(GetRecordOffset(entries.size())), seed);
  return buffers;
}

std::optional<uint64_t> DecodeBatchEpoch(const Buffer& block, uint64_t seed) {
  const auto header = LoadValue<BatchHeader>(block.span(), 0);
  if ((header.magic != BatchHeader::kMagic && header.magic != BatchHeader::kFormat1Magic) ||
      header.record_count > kMaxRecordsPerBatch ||
      !HasValidChecksum(block.span().first(GetRecordOffset(header.record_count)), seed)) {
    return std::nullopt;
  }
  return header.epoch;
}

absl::Status DecodeSegment(const StoreLayout& layout, const SegmentImage& segment, const Poison& poison,
                           JournalContents& contents) {
  for (uint64_t offset = 0; offset < segment.bytes.size();) {
    // Batches complete in any order, so an acknowledged one may follow blocks that were never written.
    contents.may_lack_batch |= segment.unreadable_ranges.Overlaps({offset, kBlockSize});
    const absl::StatusOr<uint64_t> size = DecodeBatch(layout, segment, offset, poison, contents);
    if (!size.ok()) return size.status();
    offset += std::max(*size, kBlockSize);
  }
  return absl::OkStatus();
}

Buffer EncodeMarker(uint64_t epoch, uint64_t seed) {
  Buffer block = Buffer::AllocateZeroed(kBlockSize);
  StoreValue(block.span(), kChecksumSize, epoch);
  StoreChecksum(block.span().first(kMarkerSize), seed);
  return block;
}

std::optional<uint64_t> DecodeMarker(const Buffer& block, uint64_t seed) {
  if (!HasValidChecksum(block.span().first(kMarkerSize), seed)) return std::nullopt;
  return LoadValue<uint64_t>(block.span(), kChecksumSize);
}

}  // namespace sidewinder
