#include "store/journal_format.h"

#include "fmt/core.h"
#include "store/checksum.h"
#include "store/ranges.h"
#include "store/store.h"

namespace sidewinder {
namespace {

constexpr size_t kMarkerSize = kChecksumSize + sizeof(uint64_t);

constexpr size_t GetRecordOffset(size_t index) { return sizeof(BatchHeader) + index * sizeof(JournalRecord); }

bool IsValidDataRecord(const StoreLayout& layout, const JournalRecord& record) {
  const ByteRange range = record.range;
  if (range.length == 0 || !range.FitsIn(kMaxVolumeSize) || record.intent_unit_count == 0 ||
      !record.GetIntentRange().FitsIn(kMaxVolumeSize) ||
      !range.IsAligned(record.type == RecordType::kDirectWrite ? kBlockSize : kSectorSize)) {
    return false;
  }
  return !record.HasExtent() || (record.extent < layout.extent_count &&
                                 range.offset % kMinExtentSize + range.length <= kMinExtentSize);
}

bool IsValidRecord(const StoreLayout& layout, const JournalRecord& record) {
  switch (record.type) {
    case RecordType::kWrite:
    case RecordType::kDirectWrite:
    case RecordType::kWriteZeroes:
      return IsValidDataRecord(layout, record);
    case RecordType::kCreateReplica:
    case RecordType::kSetMetadata:
      return record.replica_number != 0 && record.range.length <= Store::kMaxMetadataSize;
    case RecordType::kConfirm:
    case RecordType::kDeleteReplica:
      return true;
  }
  return false;
}

// Decodes the batch at the start of `bytes`, if there is an intact one. Returns how many bytes to advance.
absl::StatusOr<uint64_t> DecodeBatch(const StoreLayout& layout, const Buffer& bytes, uint64_t epoch,
                                     uint64_t seed, JournalContents& contents) {
  const auto header = LoadValue<BatchHeader>(bytes.span(), 0);
  if (header.magic != BatchHeader::kMagic || header.epoch != epoch ||
      header.record_count > kMaxRecordsPerBatch ||
      !HasValidChecksum(bytes.span().first(GetRecordOffset(header.record_count)), seed)) {
    return kBlockSize;
  }
  std::vector<JournalEntry> entries;
  uint64_t batch_size = kBlockSize;
  uint64_t payload_checksum = seed;
  for (size_t index = 0; index < header.record_count; ++index) {
    const auto record = LoadValue<JournalRecord>(bytes.span(), GetRecordOffset(index));
    if (!IsValidRecord(layout, record) || batch_size + record.GetPayloadSize() > bytes.size()) {
      return absl::DataLossError(
          fmt::format("the journal record with sequence={} is invalid", record.sequence));
    }
    Buffer payload = bytes.Slice(batch_size, record.GetPayloadSize());
    if (!payload.empty()) payload_checksum = ComputeChecksum(payload.span(), payload_checksum);
    batch_size += payload.size();
    entries.push_back({record, std::move(payload)});
  }
  if (payload_checksum != header.payload_checksum) return kBlockSize;
  std::ranges::move(entries, std::back_inserter(contents.entries));
  contents.durable_sequence = std::max(contents.durable_sequence, header.durable_sequence);
  return batch_size;
}

}  // namespace

uint64_t JournalRecord::GetPayloadSize() const {
  if (type == RecordType::kWrite) return AlignOutward(range, kBlockSize).length;
  return type == RecordType::kCreateReplica || type == RecordType::kSetMetadata ? kBlockSize : 0;
}

BufferList EncodeBatch(std::span<const JournalEntry> entries, uint64_t epoch, uint64_t durable_sequence,
                       uint64_t seed) {
  BatchHeader header{.epoch = epoch, .durable_sequence = durable_sequence, .payload_checksum = seed};
  BufferList buffers;
  buffers.reserve(entries.size() + 1);
  const std::span<uint8_t> first_block = buffers.emplace_back(Buffer::AllocateZeroed(kBlockSize)).span();
  for (const JournalEntry& entry : entries) {
    StoreValue(first_block, GetRecordOffset(header.record_count++), entry.record);
    if (entry.record.GetPayloadSize() == 0) continue;
    header.payload_checksum = ComputeChecksum(entry.payload.span(), header.payload_checksum);
    buffers.push_back(entry.payload);
  }
  StoreValue(first_block, 0, header);
  StoreChecksum(first_block.first(GetRecordOffset(entries.size())), seed);
  return buffers;
}

absl::Status DecodeSegment(const StoreLayout& layout, const Buffer& segment, uint64_t epoch, uint64_t seed,
                           JournalContents& contents) {
  for (uint64_t offset = 0; offset < segment.size();) {
    const absl::StatusOr<uint64_t> size =
        DecodeBatch(layout, segment.Slice(offset, segment.size() - offset), epoch, seed + offset, contents);
    if (!size.ok()) return size.status();
    offset += *size;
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
