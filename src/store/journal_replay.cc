#include "store/journal_replay.h"

#include "base/coverage.h"
#include "base/status_macros.h"
#include "store/layer_records.h"
#include "store/ranges.h"

namespace sidewinder {
namespace {

// Bounds an open reply, to twice the writes that a host can have outstanding.
constexpr size_t kMaxReplayedWriteCount = 8192;

void AddIntent(const JournalRecord& record, IntentMap& intent) {
  intent.AddRange(intent.min_unit_size() == kSectorSize ? record.range : record.GetIntentRange(), 0);
}

void KeepChecksumsOfDirectWrites(StoreState& state, const std::vector<JournalEntry>& entries) {
  for (const JournalEntry& entry : entries) {
    const RecordType type = entry.record.type;
    if ((type == RecordType::kDirectWrite || type == RecordType::kRelocation) && !entry.checksums.empty())
      state.split_blocks.KeepReplayedChecksums(entry.record.GetDiskRange(state.layout), entry.checksums);
  }
}

// The valid sectors that a torn write has reached are written again. If a block has both those and others,
// its entry may fail to verify the others, which then become poison.
void ApplyTornWrite(StoreState& state, const JournalEntry& entry, const Buffer& data) {
  const JournalRecord& record = entry.record;
  if (state.extents.FindExtent(record.layer_number, record.range.offset) != record.extent) return;
  const SectorChecksums checksums = ComputeSectorChecksums(data.span());
  for (size_t index = 0; index < std::min(checksums.size(), entry.checksums.size()); ++index) {
    JournalRecord sector_record = record;
    sector_record.type = RecordType::kWrite;
    sector_record.range = {record.range.offset + index * kSectorSize, kSectorSize};
    const uint64_t unit = GetRangeMask(sector_record.range, state.layout.GetUnitSize());
    if (checksums[index] != entry.checksums[index] ||
        (state.extents.GetValidUnits(record.extent) & unit) == 0)
      continue;
    ApplyEntry(state, {sector_record,
                       data.Slice(AlignDown(index * kSectorSize, kBlockSize), kBlockSize),
                       {checksums[index]}});
  }
}

// A write that followed a relocation goes to the replaced extent if that relocation is missing or torn.
JournalEntry ResolveExtent(const StoreState& state, JournalEntry entry) {
  JournalRecord& record = entry.record;
  if ((record.type != RecordType::kWrite && record.type != RecordType::kWriteZeroMarkers) ||
      record.operand == 0)
    return entry;
  const std::optional<ExtentIndex> extent =
      state.extents.FindExtent(record.layer_number, record.range.offset);
  if (extent != record.operand - 1) return entry;
  CountRareBranch("store.replay_missing_relocation");
  record.extent = *extent;
  return entry;
}

// A direct write of format 1 has no checksums. Its extent must be unprotected for the earlier records too,
// whose effect would otherwise depend on the checksum table.
absl::btree_set<ExtentIndex> ListUnprotectedExtents(const std::vector<JournalEntry>& entries) {
  absl::btree_set<ExtentIndex> extents;
  for (const JournalEntry& entry : entries) {
    if (entry.record.HasExtent() && entry.checksums.empty()) extents.insert(entry.record.extent);
  }
  return extents;
}

// The pin releases an extent that gets no valid unit.
absl::Status ClaimAndApplyEntry(StoreState& state, const JournalEntry& entry, bool is_unprotected) {
  const JournalRecord& record = entry.record;
  SW_RETURN_IF_ERROR(ValidateNewHead(state, record));
  if (record.ChangesData()) AddMissingHead(state, record);
  if (!record.NamesExtent() || state.layers.FindLayer(record.layer_number) == nullptr) {
    ApplyEntry(state, entry);
    return absl::OkStatus();
  }
  SW_RETURN_IF_ERROR(ClaimRecordExtent(state, record));
  if (record.type == RecordType::kAdoptExtent) return absl::OkStatus();
  if (is_unprotected) state.extents.SetProtected(record.extent, false);
  state.extents.PinExtent(record.extent);
  ApplyEntry(state, entry);
  state.extents.UnpinExtent(record.extent);
  return absl::OkStatus();
}

}  // namespace

ReplayedWrites ReplayedWrites::SelectLatestWrites(size_t max_write_count) const {
  const size_t dropped_count = writes.size() - std::min(writes.size(), max_write_count);
  ReplayedWrites latest{
      base_sequence, {writes.begin() + dropped_count, writes.end()}, is_truncated, unproven_writes};
  for (size_t index = 0; index < dropped_count; ++index)
    latest.base_sequence = std::max(latest.base_sequence, writes[index].sequence);
  return latest;
}

JournalReplay::JournalReplay(JournalContents contents, const pb::Checkpoint& checkpoint)
    : applied_sequence_(checkpoint.applied_sequence()),
      durable_sequence_(contents.durable_sequence),
      has_destroyed_record_(contents.has_unreadable_header),
      confirmed_sequences_(checkpoint.verified_sequences().begin(), checkpoint.verified_sequences().end()) {
  for (JournalEntry& entry : contents.entries) {
    if (entry.record.type == RecordType::kConfirm) {
      ConfirmWrite(entry.record.sequence);
    } else if (entry.record.sequence > applied_sequence_) {
      AddEntry(std::move(entry));
    }
  }
  std::ranges::sort(entries_, {}, [](const JournalEntry& entry) { return entry.record.sequence; });
}

void JournalReplay::AddEntry(JournalEntry entry) {
  if (entry.damage != PayloadDamage::kNone) {
    const bool is_torn =
        entry.damage == PayloadDamage::kMismatch && entry.record.sequence > durable_sequence_;
    if (is_torn || !entry.record.HasExtent()) {
      has_destroyed_record_ |= !is_torn;
      return skipped_records_.push_back(entry.record);
    }
    CountRareBranch("store.replay_damaged_payload");
  }
  entries_.push_back(std::move(entry));
}

std::vector<JournalEntry> JournalReplay::ListUnconfirmedWrites() const {
  std::vector<JournalEntry> writes;
  for (const JournalEntry& entry : entries_) {
    if (IsUnconfirmed(entry.record)) writes.push_back(entry);
  }
  return writes;
}

absl::StatusOr<WriteMark> JournalReplay::ApplyRecords(StoreState& state) const {
  const std::map<ReplicaNumber, uint64_t> intact_sequences = FindIntactSequences(state);
  std::map<ReplicaNumber, ReplayedWrites> replayed_writes;
  for (const auto& [replica_number, replica] : state.replicas)
    replayed_writes[replica_number] =
        replica.replayed_writes.value_or(ReplayedWrites{replica.last_write_sequence});
  const absl::btree_set<ExtentIndex> unprotected_extents = ListUnprotectedExtents(entries_);
  DurableRecordSet durable_records(applied_sequence_);
  for (const JournalEntry& stored_entry : entries_) {
    const JournalEntry entry = ResolveExtent(state, stored_entry);
    const JournalRecord& record = entry.record;
    // The checkpoint may already include the replica's deletion.
    const auto replica = state.replicas.find(record.replica_number);
    const bool has_replica = replica != state.replicas.end();
    if (has_replica && record.ChangesData()) AddIntent(record, replica->second.intent);
    if (record.ChangesData() && record.sequence > durable_sequence_)
      replayed_writes[record.replica_number].unproven_writes.push_back({record.range, record.sequence});
    if (IsUnconfirmed(record)) {
      CountRareBranch("store.replay_torn_direct_write");
      ApplyTornWrite(state, entry, torn_data_.at(record.sequence));
      continue;
    }
    SW_RETURN_IF_ERROR(ClaimAndApplyEntry(state, entry, unprotected_extents.contains(record.extent)));
    durable_records.AddRecord(record.sequence);
    if (record.ChangesData() && record.host_sequence != 0) {
      replayed_writes[record.replica_number].writes.push_back(
          {record.range, record.host_sequence, record.IsDiscard()});
    }
  }
  KeepChecksumsOfDirectWrites(state, entries_);
  for (auto& [replica_number, replica] : state.replicas) {
    if (intact_sequences.contains(replica_number)) {
      replica.intact_write_sequence =
          std::min(intact_sequences.at(replica_number), replica.intact_write_sequence.value_or(UINT64_MAX));
    }
    replica.replayed_writes = replayed_writes[replica_number].SelectLatestWrites(kMaxReplayedWriteCount);
    // Without checksums, damage inside the intent looks like an unacknowledged write.
    replica.intent.SetMinUnitSize(
        state.extents.GetUnprotectedSize(replica.head->number) > 0 ? kSectorSize : kIntentUnitSize);
  }
  SW_RETURN_IF_ERROR(ValidateLayers(state));
  return durable_records.GetMark(state.mounts.back().mount_id);
}

// A replica without a write after a missing record needs no entry: its last write sequence shows any loss.
std::map<ReplicaNumber, uint64_t> JournalReplay::FindIntactSequences(const StoreState& state) const {
  std::map<ReplicaNumber, uint64_t> last_sequences;
  for (const auto& [replica_number, replica] : state.replicas)
    last_sequences[replica_number] = replica.last_write_sequence;
  std::map<ReplicaNumber, uint64_t> intact_sequences;
  uint64_t expected_sequence = applied_sequence_;
  for (const JournalEntry& entry : entries_) {
    const JournalRecord& record = entry.record;
    const bool follows_hole = record.sequence != ++expected_sequence;
    if (!record.ChangesData()) continue;
    uint64_t& last_sequence = last_sequences[record.replica_number];
    // The records of one write share its sequence.
    if (follows_hole || IsUnconfirmed(record))
      intact_sequences.emplace(record.replica_number, std::min(last_sequence, record.host_sequence - 1));
    last_sequence = std::max(last_sequence, record.host_sequence);
  }
  for (const JournalRecord& record : skipped_records_) {
    if (!record.ChangesData()) continue;
    uint64_t& sequence =
        intact_sequences.emplace(record.replica_number, last_sequences[record.replica_number]).first->second;
    sequence = std::min(sequence, record.host_sequence - 1);
  }
  return intact_sequences;
}

bool JournalReplay::IsUnconfirmed(const JournalRecord& record) const {
  return record.IsDirect() && record.sequence > durable_sequence_ &&
         !confirmed_sequences_.contains(record.sequence);
}

bool JournalReplay::HasLostRecords() const {
  uint64_t expected_sequence = applied_sequence_ + 1;
  for (const JournalEntry& entry : entries_) {
    if (entry.record.sequence != expected_sequence) {
      CountRareBranch("store.replay_hole");
      break;
    }
    ++expected_sequence;
  }
  return has_destroyed_record_ || expected_sequence <= durable_sequence_;
}

}  // namespace sidewinder
