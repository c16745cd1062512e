#pragma once

#include <filesystem>

#include "host/guest_sockets.h"
#include "mirror/mirror_config.h"
#include "service/node_config.h"

namespace sidewinder {

// packaging/examples/host.toml describes each key.
struct HostConfig {
  NodeConfig node;
  std::string failure_domain;  // Empty means none.
  std::filesystem::path run_directory;
  GuestSocketConfig sockets;
  size_t max_data_thread_count = 1;
  MirrorConfig mirror;
};

absl::StatusOr<HostConfig> ReadHostConfig(const std::filesystem::path& path);

}  // namespace sidewinder
