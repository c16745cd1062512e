#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "runtime/file_descriptor.h"
#include "service/message_json.h"

namespace sidewinder {

// A directory for a local cluster, driven through the `sidewinder` executable beside this one. The cluster is
// stopped and deleted on destruction, or else when this process ends for any reason.
class TemporaryCluster {
 public:
  static absl::StatusOr<std::unique_ptr<TemporaryCluster>> Create();
  ~TemporaryCluster();

  // Runs `sidewinder ARGUMENTS --json` and returns its output.
  absl::StatusOr<Json> RunCommand(std::vector<std::string> arguments) const;

 private:
  TemporaryCluster() = default;

  std::filesystem::path directory_;
  pid_t cleanup_pid_ = 0;
  FileDescriptor cleanup_input_;
};

}  // namespace sidewinder
