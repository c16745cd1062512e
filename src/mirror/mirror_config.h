#pragma once

#include "absl/status/status.h"
#include "mirror/detection/timing.h"

namespace sidewinder {

struct MirrorConfig {
  // A replica that a write waits for is ejected after this long without progress on its disk.
  Duration stall_timeout = kDefaultStallTimeout;
  // With progress, it is ejected once one write has waited this long, unless a queue explains that.
  Duration request_deadline = kDefaultRequestDeadline;
  // The shortest interval between progress polls.
  Duration poll_interval = 25ms;
  // An unavailable replica is ejected after this long even if no write waits for it.
  Duration unavailable_timeout = 90s;
  // How often a resync records its progress. Not a setting: only the simulator varies it.
  Duration resync_checkpoint_interval = 250ms;
};

// Refuses values that cannot meet the 2 s bound or that would eject a replica for a 300 ms pause.
absl::Status ValidateMirrorConfig(const MirrorConfig& config, std::string* invalid_field = nullptr);

}  // namespace sidewinder
