#pragma once

#include <string>
#include <vector>

#include "host/mapped_state_file.h"
#include "runtime/file_descriptor.h"

namespace sidewinder {

// The run directory, which holds one state file per attached volume. Locked against other daemons.
class StateDirectory {
 public:
  static absl::StatusOr<StateDirectory> Open(const std::filesystem::path& path);

  // Returns the valid state files and deletes the invalid ones. Ignores those of another cluster. If a file
  // is unreadable or has an unknown format version, fails and changes nothing.
  absl::StatusOr<std::vector<std::unique_ptr<MappedStateFile>>> LoadFiles() const;

  // Thread-safe.
  absl::StatusOr<std::unique_ptr<MappedStateFile>> CreateFile(const pb::Assignment& assignment) const;

 private:
  StateDirectory(std::filesystem::path path, std::string boot_id, FileDescriptor lock)
      : path_(std::move(path)), boot_id_(std::move(boot_id)), lock_(std::move(lock)) {}

  std::filesystem::path GetFilePath(const pb::Assignment& assignment) const;

  std::filesystem::path path_;
  std::string boot_id_;
  FileDescriptor lock_;
};

}  // namespace sidewinder
