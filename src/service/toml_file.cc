#include "service/toml_file.h"

#include <fmt/format.h>

#include <sstream>

#include "base/status_macros.h"
#include "service/files.h"

namespace sidewinder {

absl::StatusOr<toml::table> ReadTomlFile(const std::filesystem::path& path) {
  SW_ASSIGN_OR_RETURN(const std::string text, ReadFile(path));
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    return absl::InvalidArgumentError(
        fmt::format("{}:{}: {}", path.string(), error.source().begin.line, error.description()));
  }
}

std::string GetTomlText(const toml::node& node) {
  if (node.is_string()) return node.as_string()->get();
  std::ostringstream text;
  text << toml::node_view(node);
  return text.str();
}

}  // namespace sidewinder
