#pragma once

#include "absl/container/flat_hash_map.h"
#include "store/journal_format.h"

namespace sidewinder {

// Keeps only the payloads that replay needs, as a mount decodes segments. The write-back cache bounds the
// distinct blocks in the journal, but not their overwrites. Any order of segments is correct, and the newest
// first frees the most. See journal/server-restart.md.
class ReplayPayloads {
 public:
  explicit ReplayPayloads(const StoreLayout& layout) : layout_(layout) {}

  // Copies the payloads that `entries` has gained since the last call, so that their segment can be freed.
  // A write whose blocks have all been overwritten keeps its record and checksums, but its payload becomes
  // shared zeroes, which replay replaces before any write-back.
  void CompactPayloads(std::vector<JournalEntry>& entries);

 private:
  void RecordWholeBlocks(std::vector<JournalEntry>& entries, uint32_t entry_index);

  const StoreLayout layout_;
  const Buffer zeroes_ = Buffer::AllocateZeroed(kMinExtentSize);
  // The index of the latest entry that writes a whole block, by layer and disk offset.
  absl::flat_hash_map<std::pair<LayerNumber, uint64_t>, uint32_t> latest_entry_indexes_;
  std::vector<uint32_t> needed_block_counts_;  // By entry index.
};

}  // namespace sidewinder
