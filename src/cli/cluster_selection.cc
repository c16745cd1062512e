#include "cli/cluster_selection.h"

#include "base/status_macros.h"
#include "cli/cluster/manifest.h"

namespace sidewinder {
namespace {

constexpr char kInstalledConfigPath[] = "/etc/sidewinder/admin.toml";

std::string GetEnvironmentVariable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

absl::StatusOr<std::filesystem::path> SelectClusterDirectory(const Arguments& arguments) {
  if (arguments.IsGiven("--config")) {
    return absl::InvalidArgumentError(
        "--config selects a deployed cluster; this command needs --cluster DIR");
  }
  const std::string directory = arguments.IsGiven("--cluster") ? arguments.GetText("--cluster")
                                                               : GetEnvironmentVariable("SIDEWINDER_CLUSTER");
  if (directory.empty()) {
    return absl::InvalidArgumentError("no cluster is selected; pass --cluster DIR or set SIDEWINDER_CLUSTER");
  }
  return directory;
}

absl::StatusOr<std::filesystem::path> SelectAdminConfig(const Arguments& arguments) {
  const bool has_option = arguments.IsGiven("--cluster") || arguments.IsGiven("--config");
  const std::string directory =
      has_option ? arguments.GetText("--cluster") : GetEnvironmentVariable("SIDEWINDER_CLUSTER");
  const std::string config_path =
      has_option ? arguments.GetText("--config") : GetEnvironmentVariable("SIDEWINDER_CONFIG");
  if (!directory.empty() && !config_path.empty()) {
    return absl::InvalidArgumentError(
        has_option ? "--cluster and --config conflict; pass only one"
                   : "SIDEWINDER_CLUSTER and SIDEWINDER_CONFIG conflict; set only one");
  }
  if (!config_path.empty()) return config_path;
  if (!directory.empty()) {
    const ClusterPaths paths(directory);
    SW_RETURN_IF_ERROR(RequireCluster(paths));
    return paths.GetAdminConfigFile();
  }
  if (std::filesystem::exists(kInstalledConfigPath)) return kInstalledConfigPath;
  return absl::InvalidArgumentError(
      "no cluster is selected; pass --cluster DIR or --config FILE, or set SIDEWINDER_CLUSTER");
}

}  // namespace sidewinder
