#pragma once

#include <cstdint>
#include <string>

#include "absl/status/status.h"

namespace sidewinder {

// The elements of ReplicaLabel.server_hashes and disk_hashes. Never 0.
uint32_t HashServerName(std::string_view server);
constexpr uint32_t HashDiskId(uint64_t disk_id) { return static_cast<uint32_t>(disk_id % 0xffffffff) + 1; }

// Aborted if the serialized ReplicaLabel `stored` is of a later layout than `update`. An update with revision
// 0 only raises the size.
absl::Status CheckLabelNotSuperseded(const std::string& stored, const std::string& update);

// Returns the serialized ReplicaLabel that a server stores when `update` arrives, possibly late. It is the
// later of the two, with the larger size. Two labels of one layout also keep the replacement that either
// announces; two lists that conflict become the empty one.
std::string MergeReplicaLabels(const std::string& stored, const std::string& update);

}  // namespace sidewinder
