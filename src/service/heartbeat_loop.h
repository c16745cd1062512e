#pragma once

#include "absl/functional/function_ref.h"
#include "absl/status/statusor.h"
#include "proto/access.pb.h"
#include "service/wakeup_signal.h"

namespace sidewinder {

// Calls `send_heartbeat` until a stop request. After a success, waits for `trigger` or for the interval that
// it returned. After a failure, backs off up to `max_retry_delay`. Jitter only shortens the waits.
void RunHeartbeatLoop(const std::stop_token& stop_token, WakeupSignal& trigger, Duration max_retry_delay,
                      absl::FunctionRef<absl::StatusOr<Duration>()> send_heartbeat);

// Replaces this process's RevocationList if the version differs.
void ApplyRevocations(const pb::Revocations& revocations);

}  // namespace sidewinder
