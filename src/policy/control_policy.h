#pragma once

#include "base/time.h"

namespace sidewinder {

// The controller's settings. packaging/examples/controller.toml describes each.
struct ControlPolicy {
  double overcommit_ratio = 2;
  Duration rebuild_delay = 5min;
  Duration failed_disk_rebuild_delay = 30s;
  double max_unavailable_server_fraction = 0.02;
  Duration scrub_interval = 30 * 24h;

  // How long a new controller waits for the nodes' etcd positions before it acts on existing records. It has
  // no key. The simulator shortens it, so that more of its faults follow a restart or a restore.
  Duration startup_delay = 2s;
};

}  // namespace sidewinder
