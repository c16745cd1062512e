#include "cli/certificate_files.h"

#include "base/status_macros.h"
#include "service/files.h"

namespace sidewinder {

absl::StatusOr<Credentials> ReadCredentials(const std::filesystem::path& directory, const std::string& stem) {
  Credentials credentials;
  SW_ASSIGN_OR_RETURN(credentials.certificate_pem, ReadFile(directory / (stem + ".crt")));
  SW_ASSIGN_OR_RETURN(credentials.key_pem, ReadFile(directory / (stem + ".key")));
  return credentials;
}

absl::Status WriteCredentials(const std::filesystem::path& directory, const std::string& stem,
                              const Credentials& credentials, bool sync) {
  const std::filesystem::path key_file = directory / (stem + ".key");
  const std::filesystem::path certificate_file = directory / (stem + ".crt");
  for (const std::filesystem::path& file : {key_file, certificate_file}) {
    if (std::filesystem::exists(file)) {
      return absl::AlreadyExistsError(file.string() +
                                      " already exists; use another directory or remove the file");
    }
  }
  std::filesystem::create_directories(directory);
  SW_RETURN_IF_ERROR(ReplaceFile(key_file, credentials.key_pem, {.mode = 0600, .sync = sync}));
  return ReplaceFile(certificate_file, credentials.certificate_pem, {.sync = sync});
}

}  // namespace sidewinder
