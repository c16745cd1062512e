#pragma once

#include <string>

namespace sidewinder {

// Returns the serialized ReplicaLabel that a server stores when `update` arrives, possibly late. The size
// never falls. A replica id is dropped only for a later layout; two lists that conflict become the empty one.
std::string MergeReplicaLabels(const std::string& stored, const std::string& update);

}  // namespace sidewinder
