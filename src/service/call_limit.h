#pragma once

#include "absl/status/status.h"

namespace sidewinder {

// Limits the running gRPC calls of each host and server in this process, since each call takes a thread. A
// further call is cancelled. Call it before the first gRPC server is built.
void SetNodeCallLimit(int max_call_count);

// Unavailable if the call that this thread serves exceeds the limit. gRPC runs its handler regardless.
absl::Status CheckNodeCallLimit();

}  // namespace sidewinder
