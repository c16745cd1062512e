#include "mirror/mirror_config.h"

#include <array>

#include "fmt/format.h"

namespace sidewinder {

absl::Status ValidateMirrorConfig(const MirrorConfig& config, std::string* invalid_field) {
  struct Bound {
    const char* name;
    Duration value;
    Duration minimum;
    Duration maximum;
    const char* reason;
  };
  const std::array<Bound, 4> bounds = {{
      {"poll_interval", config.poll_interval, 5ms, 100ms, "a stall needs several polls as evidence"},
      {"stall_timeout", config.stall_timeout, kHealthyPause + 25ms + config.poll_interval, kMaxStallTimeout,
       "a 300 ms pause must not eject, and an ejection must finish within 2 s"},
      {"request_deadline", config.request_deadline, kHealthyLatency + 100ms, kMaxPlannedWait,
       "a healthy replica may take 1 s, and a guest may wait 2 s"},
      {"unavailable_timeout", config.unavailable_timeout, 2s, 24h,
       "a short outage must not degrade an idle volume"},
  }};
  for (const Bound& bound : bounds) {
    if (bound.value >= bound.minimum && bound.value <= bound.maximum) continue;
    if (invalid_field != nullptr) *invalid_field = bound.name;
    return absl::InvalidArgumentError(fmt::format("{}={}ms must be between {}ms and {}ms: {}", bound.name,
                                                  ToMilliseconds(bound.value), ToMilliseconds(bound.minimum),
                                                  ToMilliseconds(bound.maximum), bound.reason));
  }
  return absl::OkStatus();
}

}  // namespace sidewinder
