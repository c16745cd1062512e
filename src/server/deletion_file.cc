#include "server/deletion_file.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <iterator>
#include <sstream>

#include "service/files.h"

namespace sidewinder {

DeletionFile::DeletionFile(const std::filesystem::path& run_directory) : path_(run_directory / "deletions") {
  std::istringstream text(ReadFile(path_).value_or(""));
  volume_ids_.assign(std::istream_iterator<VolumeId>(text), {});
}

void DeletionFile::AddVolume(VolumeId volume_id) {
  constexpr size_t kMaxVolumeCount = 4096;
  const std::lock_guard lock(mutex_);
  if (volume_ids_.size() >= kMaxVolumeCount) volume_ids_.pop_front();
  volume_ids_.push_back(volume_id);
  const std::string text = fmt::format("{}\n", fmt::join(volume_ids_, "\n"));
  if (const absl::Status status = ReplaceFile(path_, text, {.mode = 0600}); !status.ok())
    spdlog::error(status.ToString());
}

std::deque<VolumeId> DeletionFile::ListVolumes() const {
  const std::lock_guard lock(mutex_);
  return volume_ids_;
}

}  // namespace sidewinder
