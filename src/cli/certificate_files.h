#pragma once

#include <filesystem>

#include "service/certificates.h"

// Credentials on disk: DIRECTORY/STEM.crt and DIRECTORY/STEM.key.
namespace sidewinder {

inline constexpr char kAuthorityStem[] = "ca";

absl::StatusOr<Credentials> ReadCredentials(const std::filesystem::path& directory, const std::string& stem);

// Creates `directory`. Refuses to replace a file. Only the owner can read the key.
absl::Status WriteCredentials(const std::filesystem::path& directory, const std::string& stem,
                              const Credentials& credentials, bool sync);

}  // namespace sidewinder
