#include "store/replay_payloads.h"

#include "store/ranges.h"

namespace sidewinder {

void ReplayPayloads::CompactPayloads(std::vector<JournalEntry>& entries) {
  const size_t first_index = needed_block_counts_.size();
  for (size_t index = first_index; index < entries.size(); ++index) {
    const JournalEntry& entry = entries[index];
    needed_block_counts_.push_back(entry.payload.size() / kBlockSize);
    // Replay may skip a damaged write, and may apply one with an operand to another extent.
    if (entry.record.type == RecordType::kWrite && entry.record.operand == 0 &&
        entry.damage == PayloadDamage::kNone)
      RecordWholeBlocks(entries, index);
  }
  uint64_t size = 0;
  for (size_t index = first_index; index < entries.size(); ++index)
    size += needed_block_counts_[index] > 0 ? entries[index].payload.size() : 0;
  // With one allocation per payload, the heap would keep the memory after the mount.
  const Buffer copies = Buffer::Allocate(size);
  for (size_t index = first_index; index < entries.size(); ++index) {
    if (needed_block_counts_[index] == 0) continue;
    Buffer& payload = entries[index].payload;
    size -= payload.size();
    std::ranges::copy(payload.span(), copies.data() + size);
    payload = copies.Slice(size, payload.size());
  }
}

void ReplayPayloads::RecordWholeBlocks(std::vector<JournalEntry>& entries, uint32_t entry_index) {
  const JournalRecord& record = entries[entry_index].record;
  ForEachPart(AlignInward(record.GetDiskRange(layout_), kBlockSize), kBlockSize, [&](ByteRange block) {
    const auto [latest, is_new] =
        latest_entry_indexes_.try_emplace({record.layer_number, block.offset}, entry_index);
    if (is_new) return;
    const uint32_t older_index = entries[latest->second].record.sequence < record.sequence
                                     ? std::exchange(latest->second, entry_index)
                                     : entry_index;
    Buffer& payload = entries[older_index].payload;
    if (--needed_block_counts_[older_index] == 0) payload = zeroes_.Slice(0, payload.size());
  });
}

}  // namespace sidewinder
