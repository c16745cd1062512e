#include "service/recent_entry_file.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <sstream>

#include "service/files.h"

namespace sidewinder {

RecentEntryFile::RecentEntryFile(std::filesystem::path path, size_t field_count, size_t max_entry_count)
    : path_(std::move(path)), max_entry_count_(max_entry_count) {
  std::istringstream text(ReadFile(path_).value_or(""));
  const auto read_field = [&](uint64_t& field) { return !(text >> field).fail(); };
  for (Entry entry(field_count); std::ranges::all_of(entry, read_field);) entries_.push_back(entry);
}

void RecentEntryFile::AddEntry(Entry entry) {
  const std::lock_guard lock(mutex_);
  if (entries_.size() >= max_entry_count_) entries_.pop_front();
  entries_.push_back(std::move(entry));
  std::string text;
  for (const Entry& stored_entry : entries_) text += fmt::format("{}\n", fmt::join(stored_entry, " "));
  if (const absl::Status status = ReplaceFile(path_, text, {.mode = 0600}); !status.ok())
    spdlog::error(status.ToString());
}

std::deque<RecentEntryFile::Entry> RecentEntryFile::ListEntries() const {
  const std::lock_guard lock(mutex_);
  return entries_;
}

}  // namespace sidewinder
