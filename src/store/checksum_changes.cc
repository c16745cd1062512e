#include "store/checksum_changes.h"

#include <algorithm>

#include "store/ranges.h"

namespace sidewinder {
namespace {

// Bytes of memory, with the unused space of their containers.
constexpr uint64_t kEntrySlotSize = sizeof(std::pair<uint16_t, BlockEntry>) + 1;
constexpr uint64_t kOverrideSize = 112;
constexpr uint64_t kGroupSize = 224;
// Groups become due at multiples of this many log blocks, and then share a flush and the version table's
// writes.
constexpr uint64_t kDeadlineAlignment = 8;
// Adjacent groups share a block of the version table.
constexpr uint64_t kGroupsPerPhase = 4;
// The multiples of the golden ratio spread the phases of any set of adjacent groups evenly.
constexpr uint32_t kPhaseMultiplier = 0x9e3779b9;

LogRun MakeEntryRun(uint64_t first_block, std::span<const BlockEntry> entries) {
  return {LogRunKind::kBlockEntries,
          first_block * kWordsPerBlockEntry,
          {&entries.front().sum, entries.size() * kWordsPerBlockEntry}};
}

}  // namespace

// The first bound gives 64 scattered changes per page, beyond which a longer period saves little. With the
// last, such changes take under half of the memory.
uint64_t ChecksumChanges::GetPeriod() const {
  const uint64_t period =
      std::min({context_.area.GetBlockPageCount() / 4, context_.area.GetLogBlockCount() * 5 / 8,
                std::bit_floor(context_.GetMemoryCapacity() * 7 / 10 / kBlockSize)});
  return period < kDeadlineAlignment ? std::max<uint64_t>(period, 1) : AlignDown(period, kDeadlineAlignment);
}

uint64_t ChecksumChanges::GetClock() const {
  return log_.GetEndCursor() - std::min(log_.GetEndCursor(), visit_log_size_ / kBlockSize);
}

ChecksumChanges::Group& ChecksumChanges::GetOrCreateGroup(uint64_t group_index, uint64_t cursor) {
  const auto [position, is_new] = groups_.try_emplace(group_index);
  Group& group = position->second;
  if (!is_new) return group;
  const uint64_t period = GetPeriod();
  const uint64_t phase =
      AlignDown(static_cast<uint32_t>(group_index / kGroupsPerPhase * kPhaseMultiplier) * period >> 32,
                kDeadlineAlignment);
  const uint64_t start = cursor - std::min(cursor, visit_log_size_ / kBlockSize) + 2;
  group.first_cursor = cursor;
  group.deadline = start + (period + phase - start % period) % period;
  first_cursors_.insert(cursor);
  queue_.emplace(group.deadline, group_index);
  return group;
}

void ChecksumChanges::EraseGroup(uint64_t group_index) {
  const auto node = groups_.extract(group_index);
  if (node.empty()) return;
  const Group& group = node.mapped();
  entry_capacity_ -= group.entries.capacity() + group.visited_entries.capacity();
  changed_page_count_ -= std::popcount(group.page_mask);
  first_cursors_.erase(first_cursors_.find(group.first_cursor));
  queue_.erase({group.deadline, group_index});
}

void ChecksumChanges::StoreEntries(uint64_t first_block, size_t block_count,
                                   std::span<const BlockEntry> entries, uint64_t cursor) {
  ForEachPart({first_block, block_count}, kBlocksPerSweepGroup, [&](ByteRange blocks) {
    Group& group = GetOrCreateGroup(blocks.offset / kBlocksPerSweepGroup, cursor);
    entry_capacity_ -= group.entries.capacity();
    for (uint64_t block = blocks.offset; block < blocks.end(); ++block) {
      const BlockEntry entry = entries[entries.size() == 1 ? 0 : block - first_block];
      if (context_.codec.marker_codec().DecodeMarkerEntry(entry))
        group.marker_page_mask |= GetRangeMask({block, 1}, kBlocksPerBlockPage);
      if (is_loading_) {
        group.loaded_entries.emplace_back(block % kBlocksPerSweepGroup, entry);
      } else {
        group.entries[block % kBlocksPerSweepGroup] = entry;
      }
    }
    entry_capacity_ += group.entries.capacity();
    const uint64_t new_pages = GetRangeMask(blocks, kBlocksPerBlockPage) & ~group.page_mask;
    changed_page_count_ += std::popcount(new_pages);
    group.page_mask |= new_pages;
  });
  if (!is_loading_) on_entries_set_({first_block, block_count});
  if (overrides_.empty()) return;
  overrides_.erase(overrides_.lower_bound(first_block), overrides_.lower_bound(first_block + block_count));
}

void ChecksumChanges::LoadRun(const LogRun& run, uint64_t cursor) {
  is_loading_ = true;
  if (run.kind == LogRunKind::kVisitedGroup) {
    const uint64_t first_block = run.words.front() * kBlocksPerSweepGroup;
    overrides_.erase(overrides_.lower_bound(first_block),
                     overrides_.lower_bound(first_block + kBlocksPerSweepGroup));
    return EraseGroup(run.words.front());
  }
  const size_t words_per_block =
      run.kind == LogRunKind::kBlockEntries ? kWordsPerBlockEntry : kSectorsPerBlock;
  if (run.first_word + run.words.size() > context_.GetBlockCount() * words_per_block) return;
  if (run.kind != LogRunKind::kBlockEntries) return LoadSectorChecksums(run, cursor);
  const std::span entries(reinterpret_cast<const BlockEntry*>(run.words.data()),
                          run.words.size() / kWordsPerBlockEntry);
  StoreEntries(run.first_word / kWordsPerBlockEntry, entries.size(), entries, cursor);
}

void ChecksumChanges::FinishLoading() {
  is_loading_ = false;
  for (auto& [group_index, group] : groups_) {
    group.entries.reserve(std::min<size_t>(group.loaded_entries.size(), kBlocksPerSweepGroup));
    for (const auto& [index, entry] : std::exchange(group.loaded_entries, {})) group.entries[index] = entry;
    if (group.entries.size() < group.entries.capacity() / 4) group.entries.rehash(0);
    entry_capacity_ += group.entries.capacity();
  }
}

// Formats 2 to 4 log every change by sector, and write parts of blocks in place at any time.
void ChecksumChanges::LoadSectorChecksums(const LogRun& run, uint64_t cursor) {
  const BlockMarkerCodec& codec = context_.codec.marker_codec();
  ForEachPart({run.first_word, run.words.size()}, kSectorsPerBlock, [&](ByteRange sectors) {
    const uint64_t block = sectors.offset / kSectorsPerBlock;
    const auto words = run.words.subspan(sectors.offset - run.first_word, sectors.length);
    const bool is_base = run.kind == LogRunKind::kBaseChecksums;
    if (const auto marker = is_base ? std::nullopt : codec.DecodeMarker(words)) {
      const BlockEntry entry = codec.GetMarkerEntry(*marker);
      return StoreEntries(block, 1, {&entry, 1}, cursor);
    }
    GetOrCreateGroup(block / kBlocksPerSweepGroup, cursor);
    SectorOverride& sector_override = overrides_[block];
    sector_override.is_logged = true;
    BlockChecksums& checksums = is_base ? sector_override.base_checksums : sector_override.checksums;
    std::ranges::copy(words, checksums.begin() + sectors.offset % kSectorsPerBlock);
  });
}

void ChecksumChanges::SetEntries(uint64_t first_block, std::span<const BlockEntry> entries) {
  if (entries.empty()) return;
  StoreEntries(first_block, entries.size(), entries, log_.GetAppendCursor());
  log_.AppendRun(MakeEntryRun(first_block, entries));
}

void ChecksumChanges::FillEntries(uint64_t first_block, size_t block_count, BlockEntry entry) {
  StoreEntries(first_block, block_count, {&entry, 1}, log_.GetAppendCursor());
  log_.AppendRepeatedRun(MakeEntryRun(first_block, {&entry, 1}), block_count);
}

BlockEntry ChecksumChanges::FindEntry(uint64_t block) const {
  const auto group = groups_.find(block / kBlocksPerSweepGroup);
  if (group == groups_.end()) return {};
  for (const Entries* entries : {&group->second.entries, &group->second.visited_entries}) {
    if (entries->empty()) continue;
    if (const auto entry = entries->find(block % kBlocksPerSweepGroup); entry != entries->end())
      return entry->second;
  }
  return {};
}

SectorOverride* ChecksumChanges::FindOverride(uint64_t block) {
  const auto position = overrides_.find(block);
  return position == overrides_.end() ? nullptr : &position->second;
}

const SectorOverride* ChecksumChanges::FindOverride(uint64_t block) const {
  const auto position = overrides_.find(block);
  return position == overrides_.end() ? nullptr : &position->second;
}

void ChecksumChanges::LogOverride(uint64_t block) {
  GetOrCreateGroup(block / kBlocksPerSweepGroup, log_.GetAppendCursor());
  SectorOverride& sector_override = overrides_.at(block);
  sector_override.is_logged = true;
  log_.AppendRun({LogRunKind::kSectorChecksums, block * kSectorsPerBlock, sector_override.checksums});
  if (HasUnknownChecksum(sector_override.checksums) && !HasUnknownChecksum(sector_override.base_checksums))
    log_.AppendRun({LogRunKind::kBaseChecksums, block * kSectorsPerBlock, sector_override.base_checksums});
}

uint64_t ChecksumChanges::GetMemorySize() const {
  return GetEntryMemorySize() + overrides_.size() * kOverrideSize;
}

uint64_t ChecksumChanges::GetEntryMemorySize() const {
  return entry_capacity_ * kEntrySlotSize + groups_.size() * kGroupSize;
}

uint64_t ChecksumChanges::GetGroupMemorySize(uint64_t group_index) const {
  return groups_.at(group_index).entries.capacity() * kEntrySlotSize + kGroupSize;
}

void ChecksumChanges::ExpediteGroup(uint64_t group_index) {
  const auto group = groups_.find(group_index);
  if (group == groups_.end() || queue_.erase({group->second.deadline, group_index}) == 0) return;
  group->second.deadline = std::min(group->second.deadline, GetClock());
  queue_.emplace(group->second.deadline, group_index);
}

void ChecksumChanges::ExpediteAllGroups() {
  while (!queue_.empty() && queue_.rbegin()->first > GetClock()) ExpediteGroup(queue_.rbegin()->second);
}

std::vector<BlockChange> ChecksumChanges::ListChanges(uint64_t group_index, const Entries& entries) {
  std::vector<BlockChange> changes;
  changes.reserve(entries.size());
  for (const auto& [index, entry] : entries)
    changes.push_back({group_index * kBlocksPerSweepGroup + index, entry});
  std::ranges::sort(changes, {}, &BlockChange::block);
  return changes;
}

std::vector<BlockChange> ChecksumChanges::StartVisit(uint64_t group_index) {
  Group& group = groups_.at(group_index);
  queue_.erase({group.deadline, group_index});
  changed_page_count_ -= std::popcount(std::exchange(group.page_mask, 0));
  group.visited_entries.swap(group.entries);
  return ListChanges(group_index, group.visited_entries);
}

// Adjacent blocks share a run.
void ChecksumChanges::SetChanges(std::span<const BlockChange> changes) {
  std::vector<BlockEntry> entries;
  for (size_t index = 0; index < changes.size(); ++index) {
    entries.push_back(changes[index].entry);
    if (index + 1 < changes.size() && changes[index + 1].block == changes[index].block + 1) continue;
    SetEntries(changes[index].block + 1 - entries.size(), entries);
    entries.clear();
  }
}

// The run of the visit makes a mount drop the whole group, so all that stays is logged again after it.
uint64_t ChecksumChanges::FinishVisit(uint64_t group_index, std::span<const BlockChange> retained_changes) {
  Entries remaining_entries = groups_.at(group_index).entries;
  for (const BlockChange& change : retained_changes)
    remaining_entries.try_emplace(change.block % kBlocksPerSweepGroup, change.entry);
  const uint64_t first_block = group_index * kBlocksPerSweepGroup;
  EraseGroup(group_index);
  const uint64_t initial_size = log_.appended_size();
  const auto group_word = static_cast<uint32_t>(group_index);
  log_.AppendRun({LogRunKind::kVisitedGroup, 0, {&group_word, 1}});
  SetChangesBelowOverrides(ListChanges(group_index, remaining_entries), first_block,
                           first_block + kBlocksPerSweepGroup);
  const uint64_t logged_size = log_.appended_size() - initial_size;
  visit_log_size_ += logged_size;
  log_.TruncateBlocks(GetFirstCursor());
  return logged_size;
}

void ChecksumChanges::SetChangesBelowOverrides(std::span<const BlockChange> changes, uint64_t first_block,
                                               uint64_t end_block) {
  const auto selection = SelectOverrides(first_block, end_block);
  const std::vector<std::pair<uint64_t, SectorOverride>> overrides(selection.begin(), selection.end());
  SetChanges(changes);
  for (const auto& [block, sector_override] : overrides) {
    overrides_[block] = sector_override;
    if (sector_override.is_logged) LogOverride(block);
  }
}

uint64_t ChecksumChanges::GetFirstCursor() const {
  return first_cursors_.empty() ? log_.GetEndCursor() : *first_cursors_.begin();
}

bool ChecksumChanges::MayHaveChanges(uint64_t page_index) const {
  const auto group = groups_.find(page_index / kPagesPerSweepGroup);
  return group != groups_.end() && ((group->second.page_mask >> page_index % kPagesPerSweepGroup & 1) != 0 ||
                                    !group->second.visited_entries.empty());
}

bool ChecksumChanges::MayHaveMarkers(uint64_t page_index) const {
  const auto group = groups_.find(page_index / kPagesPerSweepGroup);
  return group != groups_.end() &&
         (group->second.marker_page_mask >> page_index % kPagesPerSweepGroup & 1) != 0;
}

}  // namespace sidewinder
