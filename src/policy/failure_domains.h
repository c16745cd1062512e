#pragma once

#include <string_view>

#include "absl/container/flat_hash_set.h"
#include "policy/topology.h"

// A volume's replicas belong in different failure domains, and outside that of its guests' host: a takeover
// has to fence every in-sync replica, so it would wait for one that has failed with the host. See
// journal/failure-domains.md.
namespace sidewinder {

// The volume's owner for guests, suspended or not. Empty in quorum mode, whose takeover skips a replica.
std::string GetAvoidedHost(const pb::VolumeRecord& volume);
// The domain of that host. Empty if it has none.
std::string_view GetOwnerDomain(const pb::VolumeRecord& volume, const Topology& topology);

// Finds the replicas that violate these rules, as after an attach or a change of `failure_domain`. It ignores
// retiring replicas. `topology` must outlive it.
class DomainConflictFinder {
 public:
  explicit DomainConflictFinder(const Topology& topology);

  // False if no volume can have a conflict.
  bool MayFindConflicts() const { return has_shared_domain_ || has_host_domain_; }
  bool SharesPeerDomain(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) const;
  // False if the cluster has too few other domains for the volume's replicas.
  bool CanAvoidOwnerDomain(const pb::VolumeRecord& volume) const;
  // False unless CanAvoidOwnerDomain.
  bool SharesOwnerDomain(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) const;
  bool HasConflict(const pb::VolumeRecord& volume, const pb::ReplicaLocation& replica) const {
    return SharesPeerDomain(volume, replica) || SharesOwnerDomain(volume, replica);
  }

 private:
  std::string_view GetDomain(const pb::ReplicaLocation& replica) const;  // Empty for an unknown server.

  const Topology& topology_;
  absl::flat_hash_map<std::string_view, std::string_view> domains_by_server_;
  absl::flat_hash_set<std::string_view>
      placeable_domains_;  // With a server that is neither lost nor draining.
  bool has_shared_domain_ = false;
  bool has_host_domain_ = false;
};

}  // namespace sidewinder
