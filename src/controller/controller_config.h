#pragma once

#include "dashboard/dashboard.h"
#include "policy/control_policy.h"
#include "service/node_config.h"

namespace sidewinder {

// packaging/examples/controller.toml describes the keys.
struct ControllerConfig {
  NodeConfig node;
  std::vector<std::string> etcd_endpoints;
  ControlPolicy policy;
  DashboardConfig dashboard;
};

absl::StatusOr<ControllerConfig> ReadControllerConfig(const std::filesystem::path& path);

}  // namespace sidewinder
