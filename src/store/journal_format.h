#pragma once

#include <optional>
#include <vector>

#include "base/buffer.h"
#include "base/range_set.h"
#include "store/layout.h"
#include "store/poison.h"

// The encoding of journal batches and segment markers. Each `seed` is the mount's secret journal seed plus
// the disk offset of the bytes, so guest data never passes for a batch.
namespace sidewinder {

// The granularity of stored intent ranges.
inline constexpr uint64_t kIntentUnitSize = 64 * kKiB;
// Bounds the checksums of one record.
inline constexpr uint64_t kMaxRelocationSize = 4 * kMiB;

enum class RecordType : uint32_t {
  // The payload is the blocks that `range` touches. If a kRelocation to `extent` was in flight, `operand` is
  // the replaced extent plus 1.
  kWrite = 1,
  kDirectWrite = 2,  // The data is written in place. In format 1, `operand` is its checksum.
  // The data of the direct record with the same sequence is durable, so replay need not verify it.
  kConfirm = 3,
  kWriteZeroes = 4,
  kCreateReplica = 5,  // As kSetMetadata. `operand` is the replica id, and `layer_number` any parent.
  kSetMetadata = 6,    // The first `range.length` bytes of the payload are the metadata.
  kDeleteReplica = 7,
  kRelocation = 8,   // As kDirectWrite, of a whole extent. `extent` replaces the one that held `range`.
  kStagedWrite = 9,  // As kWrite, but the payload is in the extent `operand`, which a kRelocation may adopt.
  // `layer_number` becomes the replica's head. The payload is a pb::Layer with the label of the previous one.
  kSeal = 10,
  kSetLayer = 11,  // The payload is a pb::Layer that is filling, confirmed or deleted.
  kRemoveLayer =
      12,  // Its parent takes over its children. The operand is the lowest valid checkpoint number.
  kWriteZeroMarkers =
      13,  // As kWriteZeroes, but the units of `range` become valid in `extent`. `operand` is as for kWrite.
  kSetZeroBits = 14,  // As kWriteZeroes, and sets the zero bits `operand` in the entry of `extent`.
  kAdoptExtent = 15,  // The layer takes `extent`, which holds `range`, from its parent.
};

// Self-contained, so that replay can apply it although earlier records are missing.
struct JournalRecord {
  RecordType type{};
  LayerNumber layer_number = 0;      // A stored record of data may have 0 for the replica's number.
  uint64_t sequence = 0;             // Consecutive from 1 in each mount.
  ReplicaNumber replica_number = 0;  // 0 if a snapshot or a merge causes the change.
  ExtentIndex extent = 0;            // Holds `range` of a write.
  ByteRange range;
  uint64_t host_sequence = 0;
  uint32_t intent_first_unit = 0;
  uint32_t intent_unit_count = 0;
  uint64_t operand = 0;

  bool HasReplacement() const { return type == RecordType::kRelocation || type == RecordType::kStagedWrite; }
  // True if the data is written to an extent instead of the journal.
  bool IsDirect() const { return type == RecordType::kDirectWrite || HasReplacement(); }
  bool HasExtent() const { return type == RecordType::kWrite || IsDirect(); }
  bool IsDiscard() const {
    return type == RecordType::kWriteZeroes || type == RecordType::kWriteZeroMarkers ||
           type == RecordType::kSetZeroBits;
  }
  bool ChangesData() const { return HasExtent() || IsDiscard(); }
  // Also true for the records that use `extent` but have no data.
  bool NamesExtent() const {
    return type == RecordType::kAdoptExtent || (ChangesData() && type != RecordType::kWriteZeroes);
  }
  bool ChangesLayerList() const {
    return type == RecordType::kSeal || type == RecordType::kSetLayer || type == RecordType::kRemoveLayer;
  }
  ByteRange GetIntentRange() const {
    return {intent_first_unit * kIntentUnitSize, intent_unit_count * kIntentUnitSize};
  }
  // Widens the intent to include `intent_range`, which is aligned to kIntentUnitSize.
  void AddIntentRange(ByteRange intent_range);
  ExtentIndex GetDirectExtent() const { return type == RecordType::kStagedWrite ? operand : extent; }
  // Where the data of a direct record is.
  ByteRange GetDirectRange(const StoreLayout& layout) const {
    return {layout.GetDiskOffset(GetDirectExtent(), range.offset), range.length};
  }
  ByteRange GetDiskRange(const StoreLayout& layout) const {
    return {layout.GetDiskOffset(extent, range.offset), range.length};
  }
  uint64_t GetPayloadSize() const;
  uint64_t GetChecksumCount() const { return (HasExtent() ? range.length : GetPayloadSize()) / kSectorSize; }
};
static_assert(sizeof(JournalRecord) == 64);

// Starts a batch, and is followed by the records and then their sector checksums. The payloads start at the
// next block.
struct BatchHeader {
  static constexpr uint64_t kMagic = 0x32435441424a5753;         // "SWJBATC2"
  static constexpr uint64_t kFormat1Magic = 0x48435441424a5753;  // "SWJBATCH". It has no sector checksums.

  uint64_t checksum = 0;  // Covers the rest of the header and the records.
  uint64_t magic = kMagic;
  uint64_t epoch = 0;
  // Every record up to this sequence was durable when the batch was written. Tells corruption from a crash.
  uint64_t durable_sequence = 0;
  // Covers the sector checksums. In format 1 it covers the payloads, each seeded with the previous result.
  uint64_t payload_checksum = 0;
  uint64_t record_count = 0;
};
static_assert(sizeof(BatchHeader) == 48);

inline constexpr size_t kMaxRecordsPerBatch = (kBlockSize - sizeof(BatchHeader)) / sizeof(JournalRecord);

enum class PayloadDamage : uint8_t {
  kNone,
  kUnreadable,  // No crash causes that.
  kMismatch,    // Torn or corrupt.
};

struct JournalEntry {
  JournalRecord record;
  Buffer payload;             // Of a kRelocation, only the last part, which has not been staged.
  SectorChecksums checksums;  // Of all the record's sectors. A direct write of format 1 has none.
  PayloadDamage damage = PayloadDamage::kNone;  // The worst that decoding found. It poisons those sectors.
  bool has_poisoned_payload = false;  // Set with `damage`, and for a damaged payload of a kStagedWrite.

  // The part of the replica that GetSectors() holds.
  ByteRange GetPayloadRange() const {
    if (record.type != RecordType::kRelocation) return record.range;
    return {record.range.end() - payload.size(), payload.size()};
  }
  // The payload without the padding of a write.
  std::span<uint8_t> GetSectors() const {
    if (payload.empty() || record.IsDirect()) return payload.span();
    return payload.span().subspan(record.HasExtent() ? record.range.offset % kBlockSize : 0,
                                  record.GetChecksumCount() * kSectorSize);
  }
};

// The size of a batch, as its records are added.
class BatchSize {
 public:
  void AddRecord(const JournalRecord& record) {
    header_size_ += sizeof(record) + record.GetChecksumCount() * sizeof(SectorChecksum);
    payload_size_ += record.GetPayloadSize();
  }
  uint64_t GetPayloadOffset() const { return AlignUp(header_size_, kBlockSize); }
  uint64_t GetTotalSize() const { return GetPayloadOffset() + payload_size_; }

 private:
  uint64_t header_size_ = sizeof(BatchHeader);
  uint64_t payload_size_ = 0;
};

struct JournalContents {
  std::vector<JournalEntry> entries;
  uint64_t durable_sequence = 0;       // The maximum over the batches and the stored mark.
  bool has_unreadable_header = false;  // Of a batch whose first block is intact.
  bool may_lack_batch = false;         // A block outside the decoded batches is unreadable.
};

// A segment as a mount has read it.
struct SegmentImage {
  Buffer bytes;
  uint64_t epoch = 0;
  uint64_t seed = 0;
  RangeSet unreadable_ranges;  // Relative to the segment.
};

// Returns the payload for `data`: the whole, aligned blocks that `range` touches.
Buffer PadToBlocks(Buffer data, ByteRange range);

BufferList EncodeBatch(std::span<const JournalEntry> entries, uint64_t epoch, uint64_t durable_sequence,
                       uint64_t seed);
// Returns the epoch of the batch that starts with `block`, if there is one.
std::optional<uint64_t> DecodeBatchEpoch(const Buffer& block, uint64_t seed);
// Adds the batches of the segment's epoch to `contents`, wherever they are. Fails if one has an invalid
// record.
absl::Status DecodeSegment(const StoreLayout& layout, const SegmentImage& segment, const Poison& poison,
                           JournalContents& contents);

// A segment's marker names the epoch in which the segment was last opened.
Buffer EncodeMarker(uint64_t epoch, uint64_t seed);
std::optional<uint64_t> DecodeMarker(const Buffer& block, uint64_t seed);

}  // namespace sidewinder
