#include "policy/failure_domains.h"

#include "policy/owner_suspension.h"
#include "policy/server_record.h"
#include "protocol/messages.h"

namespace sidewinder {

std::string GetAvoidedHost(const pb::VolumeRecord& volume) {
  return volume.layout().is_quorum_requested() ? std::string() : GetGuestHost(volume);
}

std::string_view GetOwnerDomain(const pb::VolumeRecord& volume, const Topology& topology) {
  const pb::HostRegistration* host = topology.FindHost(GetAvoidedHost(volume));
  return host != nullptr ? host->failure_domain() : std::string_view();
}

DomainConflictFinder::DomainConflictFinder(const Topology& topology) : topology_(topology) {
  absl::flat_hash_set<std::string_view> domains;
  for (const auto& [name, server] : topology.servers) {
    const std::string_view domain = domains_by_server_[name] = GetFailureDomain(*server);
    has_shared_domain_ |= !domains.insert(domain).second;
    if (!server->lost() && !server->draining()) placeable_domains_.insert(domain);
  }
  has_host_domain_ = std::ranges::any_of(
      topology.hosts, [&](const auto& entry) { return domains.contains(entry.second->failure_domain()); });
}

bool DomainConflictFinder::SharesPeerDomain(const pb::VolumeRecord& volume,
                                            const pb::ReplicaLocation& replica) const {
  if (!has_shared_domain_ || replica.retiring()) return false;
  const std::string_view domain = GetDomain(replica);
  return !domain.empty() && std::ranges::any_of(volume.layout().replicas(), [&](const auto& peer) {
    return peer.replica_id() != replica.replica_id() && !peer.retiring() && GetDomain(peer) == domain;
  });
}

bool DomainConflictFinder::CanAvoidOwnerDomain(const pb::VolumeRecord& volume) const {
  return std::ssize(placeable_domains_) - placeable_domains_.contains(GetOwnerDomain(volume, topology_)) >=
         GetReplicaCount(volume.layout());
}

bool DomainConflictFinder::SharesOwnerDomain(const pb::VolumeRecord& volume,
                                             const pb::ReplicaLocation& replica) const {
  if (!has_host_domain_ || replica.retiring()) return false;
  const std::string_view domain = GetOwnerDomain(volume, topology_);
  return !domain.empty() && GetDomain(replica) == domain && CanAvoidOwnerDomain(volume);
}

std::string_view DomainConflictFinder::GetDomain(const pb::ReplicaLocation& replica) const {
  const auto entry = domains_by_server_.find(replica.server());
  return entry == domains_by_server_.end() ? std::string_view() : entry->second;
}

}  // namespace sidewinder
