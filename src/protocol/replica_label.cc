#include "protocol/replica_label.h"

#include <algorithm>

#include "proto/volume.pb.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

bool IncludesReplicas(const pb::ReplicaLabel& label, const pb::ReplicaLabel& other) {
  const auto is_named = [&](uint64_t replica_id) {
    return std::ranges::count(label.replica_ids(), replica_id) > 0;
  };
  return !other.replica_ids().empty() && std::ranges::all_of(other.replica_ids(), is_named);
}

}  // namespace

uint32_t HashServerName(std::string_view server) { return HashDiskId(HashHostName(server)); }

std::string MergeReplicaLabels(const std::string& stored, const std::string& update) {
  pb::ReplicaLabel previous;
  pb::ReplicaLabel label;
  if (!previous.ParseFromString(stored) || previous.size_bytes() == 0) return update;
  if (!label.ParseFromString(update)) return stored;
  const uint64_t size_bytes = std::max(label.size_bytes(), previous.size_bytes());
  if (label.layout_revision() <= previous.layout_revision()) {
    const bool is_outdated =
        label.layout_revision() < previous.layout_revision() && IncludesReplicas(previous, label);
    if (IncludesReplicas(label, previous) && !is_outdated) {
      label.set_layout_revision(previous.layout_revision());
    } else {
      if (!IncludesReplicas(previous, label)) previous.clear_replica_ids();
      label = previous;
    }
  }
  label.set_size_bytes(size_bytes);
  return label.SerializeAsString();
}

}  // namespace sidewinder
