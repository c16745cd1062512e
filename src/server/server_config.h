#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "replica/replica_config.h"
#include "service/node_config.h"

namespace sidewinder {

enum class ThreadSharing : uint8_t { kAuto, kAlways, kNever };

// packaging/examples/server.toml describes each key.
struct ServerConfig {
  NodeConfig node;
  ListenConfig data;
  std::string failure_domain;
  std::filesystem::path run_directory;
  std::vector<std::filesystem::path> disk_paths;
  uint64_t create_disk_size = 0;                 // 0 means that a missing disk is an error.
  uint64_t disk_bandwidth_bytes_per_second = 0;  // 0 means the value stored on each disk.
  ReplicaConfig replica;
  // kNever has a lower latency under load, for more CPU time. kAlways shares on an idle server too, which
  // gains nothing and is for tests. See journal/server-threads.md.
  ThreadSharing thread_sharing = ThreadSharing::kAuto;
  // Both are off by default and only for test clusters: the first lets an administrator stall disks, and the
  // second makes a crash lose unsynced writes and adds disk rounds. See journal/server-threads.md.
  bool fault_injection = false;
  bool simulate_power_loss = false;
};

absl::StatusOr<ServerConfig> ReadServerConfig(const std::filesystem::path& path);

}  // namespace sidewinder
