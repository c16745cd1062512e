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
};

}  // namespace sidewinder
