#pragma once

#include <thread>

#include "server/access_control.h"
#include "server/disk_pool.h"
#include "service/cluster_binding.h"
#include "service/revocation_file.h"
#include "service/rpc.h"
#include "service/wakeup_signal.h"

namespace sidewinder {

// Starts the thread that registers the server, reports its disks, and has them check the controller's marks.
// Nothing else waits for it. Every argument must outlive the thread.
std::jthread StartServerHeartbeats(const ServerConfig& config, const RpcTransport& transport, DiskPool& disks,
                                   AccessControl& access, RevocationFile& revocations,
                                   ClusterBinding& binding, WakeupSignal& trigger);

}  // namespace sidewinder
