#pragma once

#include "mirror/mirror_config.h"
#include "policy/control_policy.h"
#include "protocol/messages.h"
#include "replica/replica_config.h"
#include "tests/simulation/simulated/simulated_disk.h"
#include "tests/simulation/simulated/simulated_network.h"

namespace sidewinder {

struct WorldConfig {
  uint64_t seed = 1;
  int server_count = 2;
  int disks_per_server = 1;
  bool uses_grants = false;  // As with TLS, but without signatures.
  // Otherwise servers hide their snapshots from the controller, and SnapshotTracker takes its role.
  bool controller_manages_snapshots = false;
  int host_count = 2;
  int controller_count = 1;
  int volume_count = 1;
  int three_replica_volume_count = 0;  // The first volumes start with three replicas.
  int quorum_volume_count = 0;         // The first volumes start in quorum mode.
  bool has_common_server = false;      // server0 holds one replica of each volume, and the others take turns.
  // If not 0, each volume is a clone of written data, on at most this many replicas. The others are rebuilt.
  int cloned_replica_count = 0;
  uint64_t volume_size = 256 * kMiB;
  uint64_t disk_bytes_per_second = 200 * kMiB;
  MediumOptions medium{.size = kGiB, .garbage_offset = kMiB};
  SimulatedDiskOptions disk;
  SimulatedNetworkOptions network;
  std::function<void(const FrameHeader&)>
      observe_request;  // Optional. Gets each frame that a server receives.
  MirrorConfig mirror;
  ReplicaConfig replica;
  // The controller acts as one that has been running for a while.
  ControlPolicy control{.overcommit_ratio = 1e9, .startup_delay = 0s};
  // False only to measure waits and false ejections instead of reporting them as violations.
  bool checks_timing = true;
};

}  // namespace sidewinder
