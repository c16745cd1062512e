#pragma once

#include "proto/access.pb.h"

// After a restore of etcd, its list and a node's list can each have changes that the other lacks.
namespace sidewinder {

// Records the change of a node's subject under `change_version`, also if the list already agrees.
void SetNodeRevoked(pb::Revocations& list, const std::string& subject, bool is_revoked,
                    uint64_t change_version);

// Adds to `list` the keys of `other`, and its later changes of nodes. Returns whether `list` lacked any.
// Leaves its version and signature as they are.
bool MergeRevocations(const pb::Revocations& other, pb::Revocations& list);

}  // namespace sidewinder
