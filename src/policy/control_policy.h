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
  // Lets a takeover of new volumes skip an unreachable server. It is off because their I/O then depends on
  // etcd when a server fails. Turn it on where hosts and servers fail together. See journal/quorum-mode.md.
  bool is_quorum_default = false;
  // Saves the `controller confirm-etcd` after a site's power loss. It is off because an undeclared old copy
  // of etcd's directories can then cause stale reads. Turn it on if nobody restores those. See
  // journal/quorum-mode.md.
  bool trusts_etcd_after_restart = false;

  // How long a new controller waits for the nodes' etcd positions before it acts on existing records. It has
  // no key. The simulator shortens it, so that more of its faults follow a restart or a restore.
  Duration startup_delay = 2s;
};

}  // namespace sidewinder
