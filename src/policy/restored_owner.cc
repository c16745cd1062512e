#include "policy/restored_owner.h"

#include "base/coverage.h"
#include "policy/grants.h"
#include "policy/guest_hosts.h"
#include "protocol/messages.h"

namespace sidewinder {
namespace {

// The hash of the empty name stands for no host.
std::optional<std::string> FindHostByHash(uint64_t host_hash, const pb::VolumeRecord& volume,
                                          const Topology& topology) {
  for (const std::string& host : {std::string(), volume.owner_host(), volume.standby_host()}) {
    if (HashHostName(host) == host_hash) return host;
  }
  const auto entry =
      std::ranges::find(topology.hosts, host_hash, [](const auto& host) { return HashHostName(host.first); });
  return entry == topology.hosts.end() ? std::nullopt : std::optional(entry->first);
}

void ClearHosts(pb::VolumeRecord& volume) {
  volume.clear_owner_host();
  volume.clear_standby_host();
  volume.clear_is_repair();
  volume.clear_transition();
}

void AdoptAssignments(pb::VolumeRecord& volume, const FoundVolume& found) {
  for (const auto& [host, attachment] : found.attachments) {
    const pb::Assignment& assignment = attachment.assignment();
    const bool is_standby = assignment.mode() == pb::ATTACHMENT_MODE_STANDBY;
    if (attachment.generation() == volume.generation() && attachment.generation() != 0) {
      volume.mutable_session()->set_host(host);
    }
    if (assignment.sequence() <= volume.assignment_sequence()) continue;
    CountRareBranch("control.restore_adopts_owner");
    volume.clear_displaced_hosts();
    volume.set_assignment_sequence(assignment.sequence());
    volume.set_owner_host(is_standby ? assignment.peer_host() : host);
    volume.set_standby_host(is_standby ? host : assignment.peer_host());
    volume.set_is_repair(assignment.mode() == pb::ATTACHMENT_MODE_REPAIR);
    volume.clear_transition();
  }
}

// A host must go on refusing the clients that another host's guest has replaced.
void AdoptClientSequences(pb::VolumeRecord& volume, const FoundVolume& found) {
  for (const auto& [host, attachment] : found.attachments) {
    if (!volume.is_repair() && (host == volume.owner_host() || host == volume.standby_host()))
      RaiseClientSequences(volume, host, attachment.assignment());
  }
  RetainGuestHosts(volume);
}

// `restored_sequence` is the volume's assignment sequence in the restored record.
void AdoptDeviceHosts(pb::VolumeRecord& volume, const FoundVolume& found, uint64_t restored_sequence) {
  ForgetDeviceRequestsAfterReturn(volume, restored_sequence);
  for (const auto& [host, attachment] : found.attachments) {
    if (!volume.is_repair() && (host == volume.owner_host() || host == volume.standby_host()) &&
        !MapsDevice(volume, host) &&
        (attachment.assignment().maps_device() || !attachment.device_node().empty()))
      volume.add_device_hosts(host);
  }
}

// Call before the generation and the assignments are adopted. Without a grant that lists the hosts, as in
// plaintext, any host's guest may have written in a later generation.
void AdoptGrantedGuestHosts(pb::VolumeRecord& volume, const FoundVolume& found, const Topology& topology) {
  const pb::StoredGrant& grant = found.latest_grant;
  if (grant.generation() >= std::max(volume.generation(), found.highest_generation) &&
      !grant.guest_hosts().empty()) {
    if (grant.assignment_sequence() <= volume.assignment_sequence()) return;
    AdoptGuestHosts(volume, grant);
    const pb::StoredGuestHost& entry = grant.guest_hosts(0);
    volume.set_suspended_host(
        entry.is_suspended() ? FindHostByHash(entry.host_hash(), volume, topology).value_or("") : "");
  } else if (found.highest_generation > volume.generation()) {
    AdoptGuestHosts(volume, {});
  }
}

// A host that has lost power has forgotten its attachments, so only a grant tells that from a detach.
void AdoptGrant(pb::VolumeRecord& volume, const pb::StoredGrant& grant, const std::string& holder,
                const Topology& topology) {
  if (grant.assignment_sequence() <= volume.assignment_sequence()) return;
  CountRareBranch("control.restore_adopts_grant");
  volume.set_standby_host(FindHostByHash(grant.standby_hash(), volume, topology).value_or(""));
  volume.set_assignment_sequence(grant.assignment_sequence());
  volume.set_owner_host(holder);
  volume.set_is_repair(grant.is_repair());
  volume.clear_transition();
}

// An owner that has detached or was displaced must not attach again, since that would fence its successor.
bool HasOwnerLeft(const pb::VolumeRecord& volume, const FoundVolume& found, bool has_current_grant,
                  const std::set<std::string>& listed_hosts) {
  const auto owner = found.attachments.find(volume.owner_host());
  if (owner != found.attachments.end())
    return !has_current_grant && owner->second.generation() != 0 &&
           owner->second.generation() < volume.generation();
  // The servers that have answered may have missed the detach.
  const auto removal = found.removal_sequences.find(volume.owner_host());
  if (removal != found.removal_sequences.end() && removal->second > volume.assignment_sequence() &&
      volume.standby_host().empty())
    return true;
  return !has_current_grant && (listed_hosts.contains(volume.owner_host()) || !volume.has_session());
}

// Without grants, only an open stream shows a host that has not answered.
bool HasUnreportedStream(const FoundVolume& found) {
  return found.attachments.empty() && std::ranges::any_of(found.replicas, [&](const auto& entry) {
           return entry.second.is_open && entry.second.fence_generation == found.highest_generation;
         });
}

}  // namespace

void RemoveUnprovenAttachments(const pb::VolumeRecord& volume, FoundVolume& found) {
  const pb::StoredGrant grant = std::ranges::max(MakeStoredGrant(MakeAccessGrant(volume)), found.latest_grant,
                                                 {}, GetGrantVersion<pb::StoredGrant>);
  std::set<uint64_t> host_hashes = {grant.host_hash(), grant.standby_hash()};
  for (const auto& [host, attachment] : found.attachments) {
    if (HashHostName(host) == grant.host_hash())
      host_hashes.insert(HashHostName(attachment.assignment().peer_host()));
  }
  std::erase_if(found.attachments, [&](const auto& entry) {
    return !host_hashes.contains(HashHostName(entry.first)) || entry.second.generation() > grant.generation();
  });
}

bool AdoptHosts(pb::VolumeRecord& volume, const FoundVolume& found, const Topology& topology,
                const std::set<std::string>& listed_hosts) {
  const uint64_t restored_sequence = volume.assignment_sequence();
  AdoptGrantedGuestHosts(volume, found, topology);
  if (found.highest_generation > volume.generation()) {
    volume.set_generation(found.highest_generation);
    volume.clear_session();
  }
  volume.clear_status();
  AdoptAssignments(volume, found);
  const pb::StoredGrant& grant = found.latest_grant;
  const bool is_grant_current = grant.generation() != 0 && grant.generation() == volume.generation();
  const std::optional<std::string> holder =
      is_grant_current ? FindHostByHash(grant.host_hash(), volume, topology) : std::nullopt;
  if (holder) AdoptGrant(volume, grant, *holder, topology);
  const bool has_unknown_holder = is_grant_current && !holder && !grant.is_repair() &&
                                  grant.assignment_sequence() > volume.assignment_sequence();
  const bool is_abandoned = volume.recovery().is_owner_abandoned();
  if (is_abandoned || HasOwnerLeft(volume, found, holder.has_value(), listed_hosts)) ClearHosts(volume);
  AdoptClientSequences(volume, found);
  AdoptDeviceHosts(volume, found, restored_sequence);
  // Ends a handover that was in progress, and lets the servers supersede the grant of a host that has left.
  if (volume.generation() != 0 || !volume.owner_host().empty())
    volume.set_assignment_sequence(std::max(volume.assignment_sequence(), grant.assignment_sequence()) + 1);
  const bool has_unknown_owner = has_unknown_holder || (!is_grant_current && volume.owner_host().empty() &&
                                                        !volume.has_session() && HasUnreportedStream(found));
  return is_abandoned || !has_unknown_owner;
}

}  // namespace sidewinder
