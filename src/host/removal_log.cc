#include "host/removal_log.h"

#include <spdlog/spdlog.h>

#include <sstream>

#include "service/files.h"

namespace sidewinder {

RemovalLog::RemovalLog(const std::filesystem::path& run_directory) : path_(run_directory / "removals") {
  std::istringstream text(ReadFile(path_).value_or(""));
  for (std::pair<VolumeId, uint64_t> removal; text >> removal.first >> removal.second;)
    removals_.push_back(removal);
}

void RemovalLog::AddRemoval(VolumeId volume_id, uint64_t sequence) {
  constexpr size_t kMaxRemovalCount = 1024;
  const std::lock_guard lock(mutex_);
  if (removals_.size() >= kMaxRemovalCount) removals_.pop_front();
  removals_.emplace_back(volume_id, sequence);
  std::string text;
  for (const auto& removal : removals_) text += fmt::format("{} {}\n", removal.first, removal.second);
  if (const absl::Status status = ReplaceFile(path_, text, {.mode = 0600}); !status.ok())
    spdlog::error(status.ToString());
}

void RemovalLog::AddToStatus(pb::HostStatus& status) const {
  const std::lock_guard lock(mutex_);
  for (const auto& [volume_id, sequence] : removals_)
    (*status.mutable_removal_sequences())[volume_id] = sequence;
}

}  // namespace sidewinder
