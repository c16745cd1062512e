#pragma once

#include "controller/context.h"
#include "controller/work_queue.h"

namespace sidewinder {

// Compares a host's heartbeat with the cache, and submits one job for each volume that differs: to store its
// status, or to repeat a lost call. Without a difference it makes no call. Does not block.
void ReconcileHost(const ControllerContext& context, const std::string& host, const pb::HostStatus& status,
                   WorkQueue& queue);

}  // namespace sidewinder
