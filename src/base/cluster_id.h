#pragma once

#include <string>

#include "absl/status/status.h"
#include "base/types.h"

// The cluster to which this process belongs; see journal/cluster-identity.md. Thread-safe.
namespace sidewinder {

// 0 until the first BindClusterId.
ClusterId GetClusterId();
// Has no effect once the process has an id. Returns false if `cluster_id` is foreign.
bool BindClusterId(ClusterId cluster_id);
// True if `cluster_id` and the id of the process are both known, and differ.
bool IsForeignCluster(ClusterId cluster_id);

// 16 hexadecimal digits, or "none" for 0.
std::string FormatClusterId(ClusterId cluster_id);
// Returns "SUBJECT has cluster_id=..., but OWNER has cluster_id=...", where the latter is that of the
// process.
std::string DescribeClusterMismatch(const std::string& subject, ClusterId cluster_id,
                                    const std::string& owner);
// True if the message of `status` has such a description.
bool IsClusterMismatch(const absl::Status& status);

}  // namespace sidewinder
