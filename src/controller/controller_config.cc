#include "controller/controller_config.h"

#include "base/status_macros.h"

namespace sidewinder {

absl::StatusOr<ControllerConfig> ReadControllerConfig(const std::filesystem::path& path) {
  ConfigReader reader(path);
  ControllerConfig config{.node = ReadNodeConfig(reader, Role::kController),
                          .etcd_endpoints = reader.GetAddresses("etcd_endpoints"),
                          .dashboard = ReadDashboardConfig(reader)};
  const auto read_delay = [&](const std::string& key, Duration& delay) {
    delay = reader.GetDuration(key, delay);
    if (delay < 1s) reader.RejectValue(key, "must be at least 1s");
  };
  ControlPolicy& policy = config.policy;
  policy.overcommit_ratio = reader.GetNumber("overcommit_ratio", 0.1, 1e6, policy.overcommit_ratio);
  read_delay("rebuild_delay", policy.rebuild_delay);
  read_delay("failed_disk_rebuild_delay", policy.failed_disk_rebuild_delay);
  policy.max_unavailable_server_fraction =
      reader.GetNumber("max_unavailable_server_fraction", 0, 1, policy.max_unavailable_server_fraction);
  policy.scrub_interval = reader.GetDuration("scrub_interval", policy.scrub_interval);
  policy.is_quorum_default = reader.GetChoice("default_fencing", {"all", "quorum"}, "all") == "quorum";
  policy.trusts_etcd_after_restart = reader.GetBool("trust_etcd_after_restart", false);
  SW_RETURN_IF_ERROR(reader.Finish());
  return config;
}

}  // namespace sidewinder
