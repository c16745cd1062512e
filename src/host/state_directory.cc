#include "host/state_directory.h"

#include <spdlog/spdlog.h>

#include "base/cluster_id.h"
#include "base/status_macros.h"
#include "host/private_directory.h"
#include "service/files.h"

namespace sidewinder {
namespace {

constexpr std::string_view kExtension = ".state";

}  // namespace

absl::StatusOr<StateDirectory> StateDirectory::Open(const std::filesystem::path& path) {
  SW_ASSIGN_OR_RETURN(std::string boot_id, ReadBootId());
  SW_ASSIGN_OR_RETURN(FileDescriptor lock,
                      LockPrivateDirectory(path, std::filesystem::perms::owner_all, "state.lock"));
  return StateDirectory(path, std::move(boot_id), std::move(lock));
}

absl::StatusOr<std::vector<std::unique_ptr<MappedStateFile>>> StateDirectory::LoadFiles() const {
  std::vector<std::unique_ptr<MappedStateFile>> files;
  std::vector<std::pair<std::filesystem::path, std::string>> invalid_files;
  std::error_code error;
  for (const std::filesystem::path& path : std::filesystem::directory_iterator(path_, error)) {
    if (path.extension() != kExtension) continue;
    auto file = MappedStateFile::Open(path, boot_id_);
    if (absl::IsDataLoss(file.status())) {
      invalid_files.emplace_back(path, file.status().message());
    } else if (absl::IsAlreadyExists(file.status())) {
      spdlog::error("{}; ignoring the file", std::string(file.status().message()));
    } else if (!file.ok()) {
      return file.status();
    } else if (path.filename() == GetFilePath((*file)->content().assignment()).filename()) {
      files.push_back(*std::move(file));
    } else {
      spdlog::warn("ignoring state file {}: its name is not its volume_id", path.string());
    }
  }
  if (error) return absl::ErrnoToStatus(error.value(), "cannot list run_directory " + path_.string());
  // Only a host that has lost its own record of the id is not bound yet.
  for (const auto& file : files) {
    if (BindClusterId(file->content().cluster_id())) continue;
    return absl::FailedPreconditionError(
        DescribeClusterMismatch("state file " + GetFilePath(file->content().assignment()).string(),
                                file->content().cluster_id(), "another one") +
        "; remove those of the other cluster");
  }

  for (const auto& [path, reason] : invalid_files) {
    spdlog::warn("{}; deleting it", reason);
    SW_RETURN_IF_ERROR(MappedStateFile::RemoveFiles(path));
  }
  return files;
}

absl::StatusOr<std::unique_ptr<MappedStateFile>> StateDirectory::CreateFile(
    const pb::Assignment& assignment) const {
  return MappedStateFile::Create(GetFilePath(assignment), boot_id_, assignment);
}

std::filesystem::path StateDirectory::GetFilePath(const pb::Assignment& assignment) const {
  return GetVolumeFilePath(path_, assignment.layout().volume_id(), kExtension);
}

}  // namespace sidewinder
