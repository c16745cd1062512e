#pragma once

#include "absl/container/btree_set.h"
#include "store/store_state.h"

namespace sidewinder {

// The records that a mount found after its checkpoint. A record that is missing or torn was never
// acknowledged, and neither was any later record that overlaps it, so the others are applied regardless. But
// if that record is unreadable, or a later batch or the stored mark calls it durable, it is corrupt: its
// damaged sectors are applied as poison, or HasLostRecords() is true.
class JournalReplay {
 public:
  JournalReplay(JournalContents contents, const pb::Checkpoint& checkpoint);

  // The direct writes whose data may be torn. Pass each to one of the next two methods.
  std::vector<JournalEntry> ListUnconfirmedWrites() const;
  void ConfirmWrite(uint64_t sequence) { confirmed_sequences_.insert(sequence); }
  // `data` is what the disk holds in the write's range.
  void ReportTornWrite(uint64_t sequence, Buffer data) { torn_data_[sequence] = std::move(data); }

  bool HasLostRecords() const;
  // Returns the last mark of the mount that wrote the records.
  absl::StatusOr<WriteMark> ApplyRecords(StoreState& state) const;

 private:
  void AddEntry(JournalEntry entry);
  bool IsUnconfirmed(const JournalRecord& record) const;
  // See Store::GetIntactWriteSequence.
  std::map<ReplicaNumber, uint64_t> FindIntactSequences(const StoreState& state) const;

  const uint64_t applied_sequence_;
  const uint64_t durable_sequence_;
  bool has_destroyed_record_;
  std::vector<JournalEntry> entries_;           // By sequence.
  std::vector<JournalRecord> skipped_records_;  // Their payloads are torn.
  absl::btree_set<uint64_t> confirmed_sequences_;
  std::map<uint64_t, Buffer> torn_data_;  // By sequence.
};

}  // namespace sidewinder
