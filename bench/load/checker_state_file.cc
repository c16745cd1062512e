#include "bench/load/checker_state_file.h"

#include <fstream>

namespace sidewinder {

absl::StatusOr<CheckersByVolume> ReadCheckerStateFile(const std::filesystem::path& path) {
  std::ifstream input(path);
  if (!input) return absl::ErrnoToStatus(errno, "cannot read state_file=" + path.string());
  CheckersByVolume checkers;
  for (std::string name; input >> name;) {
    checkers[name].Deserialize(input);
    if (!input) return absl::InvalidArgumentError("state_file=" + path.string() + " is malformed");
  }
  return checkers;
}

absl::Status WriteCheckerStateFile(const std::filesystem::path& path, const CheckersByVolume& checkers) {
  std::ofstream output(path);
  for (const auto& [name, checker] : checkers) checker.Serialize(output << name << ' ');
  output.close();
  return output ? absl::OkStatus() : absl::UnavailableError("cannot write state_file=" + path.string());
}

}  // namespace sidewinder
