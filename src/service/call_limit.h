#pragma once

#include "absl/status/status.h"

namespace sidewinder {

// Shares `max_call_count` running gRPC calls among hosts and servers, since each call takes a thread. A call
// is cancelled if its caller would have more than remain free, or if it has many and is revoked. Call it
// before the first gRPC server is built. Returns the number of threads that the server needs, so that these
// calls leave some for other callers.
int SetNodeCallLimit(int max_call_count);

// Unavailable if the call that this thread serves exceeds the limit. gRPC runs its handler regardless.
absl::Status CheckNodeCallLimit();

}  // namespace sidewinder
