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
  // Above 0, a missing disk is created as a sparse file of this size, which saves a set-up step. It is off
  // because a mistyped path or an unmounted file system would then become an empty disk. Turn it on for test
  // clusters. See journal/local-cluster.md.
  uint64_t create_disk_size = 0;
  uint64_t disk_bandwidth_bytes_per_second = 0;  // 0 means the value stored on each disk.
  ReplicaConfig replica;
  // kNever has a lower latency under load. It is off because it costs more CPU time, so choose it on servers
  // with idle cores. kAlways shares on an idle server too, which gains nothing and is for tests. See
  // journal/server-threads.md.
  ThreadSharing thread_sharing = ThreadSharing::kAuto;
  // Accepts `sidewinder fault`. It is off because an administrator could then stall or corrupt a production
  // disk. Turn it on in test clusters. See journal/server-threads.md.
  bool fault_injection = false;
  // Makes a crash of the process drop its unsynced writes, as a power loss does. It is off because that also
  // adds a round of disk operations. Turn it on to test durability. See journal/server-threads.md.
  bool simulate_power_loss = false;
};

absl::StatusOr<ServerConfig> ReadServerConfig(const std::filesystem::path& path);

}  // namespace sidewinder
