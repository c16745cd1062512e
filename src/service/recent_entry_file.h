#pragma once

#include <deque>
#include <filesystem>
#include <mutex>
#include <vector>

namespace sidewinder {

// A bounded list in a memory-backed text file, with one line of `field_count` numbers per entry. Thread-safe.
class RecentEntryFile {
 public:
  using Entry = std::vector<uint64_t>;

  RecentEntryFile(std::filesystem::path path, size_t field_count, size_t max_entry_count);

  // Drops the oldest entry of a full list. If the file cannot be written, `entry` lasts as long as the
  // process.
  void AddEntry(Entry entry);
  // Oldest first.
  std::deque<Entry> ListEntries() const;

 private:
  const std::filesystem::path path_;
  const size_t max_entry_count_;
  mutable std::mutex mutex_;
  std::deque<Entry> entries_;
};

}  // namespace sidewinder
