#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

// Blocking access to small files. A data-path thread may use these only on a memory-backed file system.
namespace sidewinder {

struct FileOptions {
  mode_t mode = 0644;
  bool sync = false;  // Makes the content durable before it replaces the old file.
};

// Refuses a file larger than 16 MiB.
absl::StatusOr<std::string> ReadFile(const std::filesystem::path& path);

// Returns the text that identifies the current boot of the machine.
absl::StatusOr<std::string> ReadBootId();

// Readers see the old content or the new content, never a mix. The new file keeps the old file's owner.
absl::Status ReplaceFile(const std::filesystem::path& path, std::string_view content,
                         FileOptions options = {});

}  // namespace sidewinder
