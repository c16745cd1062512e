#include "protocol/replica_label.h"

#include <fmt/format.h>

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

// Requires that `other` includes the replicas of `label`. Its further ones are announced replacements.
void AddAnnouncedReplicas(pb::ReplicaLabel& label, const pb::ReplicaLabel& other) {
  for (int index = 0; index < other.replica_ids_size(); ++index) {
    if (std::ranges::count(label.replica_ids(), other.replica_ids(index)) > 0) continue;
    const int count = label.replica_ids_size();
    if (count == kMaxReplicaCount) return label.clear_replica_ids();
    label.set_incomplete_mask(label.incomplete_mask() | 1U << count);
    label.add_replica_ids(other.replica_ids(index));
    if (label.disk_hashes_size() == count &&
        index < std::min(other.server_hashes_size(), other.disk_hashes_size())) {
      label.add_server_hashes(other.server_hashes(index));
      label.add_disk_hashes(other.disk_hashes(index));
    } else {
      label.set_newest_server(other.newest_server());
    }
  }
}

// Of two labels of one layout, true if `label` describes an earlier version of the volume's record.
bool HasEarlierPosition(const pb::ReplicaLabel& label, const pb::ReplicaLabel& other) {
  return label.etcd_term_id() == other.etcd_term_id() ? label.etcd_revision() < other.etcd_revision()
                                                      : label.etcd_term_id() == 0;
}

}  // namespace

uint32_t HashServerName(std::string_view server) { return HashDiskId(HashHostName(server)); }

absl::Status CheckLabelNotSuperseded(const std::string& stored, const std::string& update) {
  pb::ReplicaLabel previous;
  pb::ReplicaLabel label;
  if (!previous.ParseFromString(stored) || !label.ParseFromString(update) || label.layout_revision() == 0 ||
      label.layout_revision() >= previous.layout_revision())
    return absl::OkStatus();
  return absl::AbortedError(fmt::format("the label has layout_revision={}, which supersedes {}",
                                        previous.layout_revision(), label.layout_revision()));
}

std::string MergeReplicaLabels(const std::string& stored, const std::string& update) {
  pb::ReplicaLabel previous;
  pb::ReplicaLabel label;
  if (!previous.ParseFromString(stored) || previous.size_bytes() == 0) return update;
  if (!label.ParseFromString(update)) return stored;
  const uint64_t size_bytes = std::max(label.size_bytes(), previous.size_bytes());
  if (label.layout_revision() == 0 || label.layout_revision() < previous.layout_revision()) {
    label = previous;
  } else if (label.layout_revision() == previous.layout_revision()) {
    if (HasEarlierPosition(label, previous)) label.Swap(&previous);
    if (IncludesReplicas(previous, label)) {
      AddAnnouncedReplicas(label, previous);
    } else if (!IncludesReplicas(label, previous)) {
      label.clear_replica_ids();
      label.clear_incomplete_mask();
    }
  }
  label.set_size_bytes(size_bytes);
  return label.SerializeAsString();
}

}  // namespace sidewinder
