#pragma once

#include <toml++/toml.h>

#include <filesystem>
#include <string>

#include "absl/status/statusor.h"

namespace sidewinder {

// A syntax error names the file and the line.
absl::StatusOr<toml::table> ReadTomlFile(const std::filesystem::path& path);

// Returns a string's content, or the TOML text of any other value.
std::string GetTomlText(const toml::node& node);

}  // namespace sidewinder
