#pragma once

#include "absl/status/statusor.h"
#include "service/node_config.h"
#include "service/rpc.h"

namespace sidewinder {

// Prepares the process. Call it before starting any thread. It checks that the certificate is valid and names
// this node, blocks SIGTERM and SIGINT, ignores SIGPIPE, raises the open file limit, and makes spdlog's
// default logger asynchronous: when stderr blocks, it drops the oldest lines and never blocks the caller.
//
// Points `config.tls` at the last valid TLS files, which exist as long as the returned transport.
absl::StatusOr<RpcTransport> InitializeDaemon(NodeConfig& config);

// Returns after SIGTERM or SIGINT.
void WaitForTerminationSignal();

// Waits up to 1 s for queued log lines to be written.
void FlushLog();

// Raises the soft limit on open files to the hard limit.
absl::Status RaiseOpenFileLimit();

}  // namespace sidewinder
