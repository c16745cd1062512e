#pragma once

#include <cstdint>
#include <string>

namespace sidewinder {

// The elements of ReplicaLabel.server_hashes and disk_hashes. Never 0.
uint32_t HashServerName(std::string_view server);
constexpr uint32_t HashDiskId(uint64_t disk_id) { return static_cast<uint32_t>(disk_id % 0xffffffff) + 1; }

// Returns the serialized ReplicaLabel that a server stores when `update` arrives, possibly late. The size
// never falls. A replica id is dropped only for a later layout; two lists that conflict become the empty one.
std::string MergeReplicaLabels(const std::string& stored, const std::string& update);

}  // namespace sidewinder
